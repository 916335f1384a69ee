"""The cores with slow and failing devices, on the virtual clock."""

import logging
from functools import cache, partial
from itertools import chain

import numpy as np
import pytest

from benchmarks.fault_schedules import check_schedule
from benchmarks.simulated_run import provision_scenario
from checking.dynamic_shares import DynamicShareSchedule
from checking.fuzzing import FaultSchedule
from checking.machine_faults import MachineSchedule
from checking.operator import MigrationSchedule, OperatorSchedule
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, IntentWrite, Version
from geltrun.model.node import Role
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.router.device_gate import MAX_LAG_S
from geltrun.router.shares.timing import DETECTION_BOUND_S
from tests.drivers import planted_bugs

APPLY_DURATION_S = 0.02
SCHEDULE_TYPES = (
    FaultSchedule,
    OperatorSchedule,
    DynamicShareSchedule,
    MigrationSchedule,
    MachineSchedule,
)


class Device:
    def __init__(self, cluster, router):
        self._cluster, self._router = cluster, router
        self.state, self.is_failing = None, False

    def is_running(self):
        return True

    def start_apply(self, state):
        def finish_apply():
            self.state = self.state if self.is_failing else state
            process.finish_apply("failed" * self.is_failing)

        process = self._cluster.routers[self._router]
        self._cluster.scheduler.call_later(APPLY_DURATION_S, finish_apply)


@cache
def build_network():
    scenario = generate_scenario("small", 101, cycle_count=2)
    return scenario, provision_scenario(scenario, worker_count=1)


def start_cluster(share_mode, has_devices=True):
    scenario, deployment = build_network()
    cluster = SimulatedCluster(
        scenario,
        deployment,
        ClusterSettings(share_mode=share_mode),
        range(deployment.network.slice_count),
        lambda _: lambda _: None,
        has_share_agents=share_mode is ShareMode.DYNAMIC,
    )
    devices = {}
    for node, machine in cluster.machines.items():
        if node.role is Role.ROUTER and has_devices:
            machine.device = devices[node.index] = Device(cluster, node.index)
    cluster.start_nodes()
    advance_time(cluster, 20.0)
    return cluster, devices


def advance_time(cluster, duration_s):
    cluster.scheduler.run_until(cluster.scheduler.now_s + duration_s)


def compute_admitted_rate(cluster, router, policies):
    return policies.compute_path_flow(cluster.get_offered_rates(router)).sum()


def find_bundle(cluster):
    """Return a neighbour of router 0, and the links to it."""
    return next(iter(cluster.routers[0].synchronizer.bundles.items()))


def find_wide_bundle(cluster):
    """Return the ends and the links of a bundle of several members."""
    return next(
        (router, neighbour, links)
        for router, process in cluster.routers.items()
        for neighbour, links in process.synchronizer.bundles.items()
        if len(links) > 1
    )


@pytest.mark.parametrize("share_mode", ShareMode)
@pytest.mark.parametrize("router", [0, 3, 7])
def test_a_restart_of_the_agent_loses_no_traffic(router, share_mode):
    cluster, devices = start_cluster(share_mode)
    device, config = devices[router], devices[router].state.config
    expected_gbps = compute_admitted_rate(cluster, router, device.state.policies)
    cluster.crash_process(cluster.routers[router], delay_s=1.0)
    for _ in range(500):
        advance_time(cluster, 0.01)
        assert compute_admitted_rate(cluster, router, device.state.policies) > 0.97 * expected_gbps
        assert not any(each.state.blocked_links for each in devices.values())
    assert device.state.config is not config


@pytest.mark.parametrize(
    ("slice_count", "spread_s"),
    [
        (1, 0.0),
        (4, 0.8),
        pytest.param(
            4,
            1.5,
            marks=pytest.mark.xfail(
                reason="A starting router waits only 1 s for a neighbour that restarts too.",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_agents_that_restart_together_throttle_no_device(slice_count, spread_s):
    def compute_rates():
        return np.array(
            [compute_admitted_rate(cluster, r, devices[r].state.policies) for r in devices]
        )

    cluster, devices = start_cluster(ShareMode.DYNAMIC)
    expected_gbps = compute_rates()
    for router in np.flatnonzero(cluster.deployment.network.router_slice < slice_count).tolist():
        cluster.crash_process(cluster.routers[router], delay_s=1.0 + spread_s * (router % 2))
    for _ in range(300):
        advance_time(cluster, 0.02)
        assert (compute_rates() > 0.97 * expected_gbps).all()


def test_a_restarted_router_uses_its_grants_before_it_has_metered_its_traffic():
    cluster, _ = start_cluster(ShareMode.DYNAMIC, has_devices=False)
    expected_gbps = compute_admitted_rate(cluster, 3, cluster.routers[3].core.policies)
    cluster.crash_process(cluster.routers[3], delay_s=0.0)
    advance_time(cluster, 0.8)
    assert compute_admitted_rate(cluster, 3, cluster.routers[3].core.policies) > 0.9 * expected_gbps


def test_a_router_advertises_a_link_as_down_only_once_its_device_blocks_it():
    cluster, devices = start_cluster(ShareMode.STATIC)
    neighbour, links = find_bundle(cluster)
    database = cluster.routers[neighbour].synchronizer.database
    devices[0].is_failing = True
    cluster.routers[0].set_down_links(sorted(links))
    advance_time(cluster, 3.0)
    assert not database.link_state.down_links
    devices[0].is_failing = False
    advance_time(cluster, 1.5)
    assert database.link_state.down_links == devices[0].state.blocked_links == links


def test_the_failure_of_a_member_is_advertised_without_waiting_for_the_device():
    cluster, devices = start_cluster(ShareMode.STATIC)
    router, neighbour, links = find_wide_bundle(cluster)
    devices[router].is_failing = True
    cluster.routers[router].set_down_links([min(links)])
    advance_time(cluster, 0.3)
    assert cluster.routers[neighbour].synchronizer.database.link_state.down_links == {min(links)}


def test_a_router_sends_no_share_message_while_its_device_is_behind(monkeypatch):
    cluster, devices = start_cluster(ShareMode.DYNAMIC)
    envelopes, send_messages = [], cluster.share_network.send_messages
    devices[3].is_failing = True
    cluster.routers[3].run_step(cluster.routers[3].sequencer.gate.record_state_loss)
    monkeypatch.setattr(
        cluster.share_network, "send_messages", lambda e: (envelopes.extend(e), send_messages(e))
    )
    cluster.routers[3].sequencer.share_agent._reports.is_urgent = True
    advance_time(cluster, 2.0)
    assert not any(message.sender == 3 for _, message in envelopes)
    devices[3].is_failing = False
    advance_time(cluster, 1.5)
    assert any(message.sender == 3 for _, message in envelopes)


def test_a_healed_link_stays_blocked_until_the_device_behind_it_has_caught_up():
    cluster, devices = start_cluster(ShareMode.STATIC)
    neighbour, links = find_bundle(cluster)
    devices[0].is_failing = True
    for is_failed in True, False:
        for link in links:
            cluster.link_layer.set_link_failure(link, is_failed)
        advance_time(cluster, 3.0)
    assert devices[neighbour].state.blocked_links == links
    devices[0].is_failing = False
    advance_time(cluster, 3.0)
    assert not devices[neighbour].state.blocked_links


def test_a_failing_device_stays_in_service_until_link_state_changes():
    cluster, devices = start_cluster(ShareMode.STATIC)
    neighbour, links = find_bundle(cluster)
    devices[0].is_failing = True
    advance_time(cluster, 400.0)
    assert cluster.routers[0].sequencer.gate.error
    assert not devices[neighbour].state.blocked_links

    own_links = cluster.scenario.topology.find_router_links(0)
    link = min(set(range(cluster.scenario.topology.link_count)).difference(own_links))
    cluster.link_layer.set_link_failure(link, True)
    advance_time(cluster, MAX_LAG_S + 4.0)
    assert devices[neighbour].state.blocked_links >= links


def list_violations(seed):
    try:
        return check_schedule(SCHEDULE_TYPES[seed % 6], seed, None, (), False, has_devices=True)[1]
    finally:
        logging.disable(logging.NOTSET)


@pytest.mark.parametrize("seed", [22, 26, 34, 39, 46, 60, 97, 3063, 3112])
def test_schedules_with_devices_keep_every_invariant(seed):
    assert not list_violations(seed)


@pytest.mark.parametrize(
    ("plant_bug", "known_seeds"),
    [
        (planted_bugs.reply_before_the_device, [22, 4, 19, 16]),
        (planted_bugs.take_a_failure_for_success, [4, 22, 33, 34]),
    ],
)
def test_the_schedules_detect_a_planted_bug(monkeypatch, plant_bug, known_seeds):
    """A change of timing can move the violation to another seed of the same kind of schedule."""
    plant_bug(monkeypatch)
    seeds = chain(known_seeds, range(known_seeds[0] % 6, 600, 6))
    assert any(": device " in each for seed in seeds for each in list_violations(seed))


def test_a_member_leaves_its_bundle_once_its_drain_is_enforced():
    def write_record(record):
        process = cluster.routers[router]
        process.run_step(partial(process.core.receive_intent, IntentWrite((record,))))
        advance_time(cluster, 3.0)
        return {
            end: each.state.drained_links
            for end, each in devices.items()
            if each.state.drained_links
        }

    cluster, devices = start_cluster(ShareMode.STATIC)
    router, neighbour, links = find_wide_bundle(cluster)
    key = IntentKey(IntentKind.LINK_DRAIN, min(links))
    drain = IntentRecord(key, Version(1, 0, 1), True)
    assert write_record(drain) == {}
    assert write_record(drain.mark_enforced()) == {router: {min(links)}, neighbour: {min(links)}}
    assert write_record(IntentRecord(key, Version(2), False)) == {}


def test_a_router_whose_device_lacks_an_undrained_member_withdraws():
    cluster, devices = start_cluster(ShareMode.STATIC)
    router, neighbour, links = find_wide_bundle(cluster)
    key, process = IntentKey(IntentKind.LINK_DRAIN, min(links)), cluster.routers[neighbour]
    for record in IntentRecord(key, Version(1, 0, -1), True), IntentRecord(key, Version(2)):
        assert not devices[neighbour].state.blocked_links
        devices[router].is_failing = not record.is_set
        process.run_step(partial(process.core.receive_intent, IntentWrite((record,))))
        advance_time(cluster, DETECTION_BOUND_S)
    assert devices[neighbour].state.blocked_links >= links
