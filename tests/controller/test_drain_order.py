"""A drain moves traffic only once its detour has room, on a ring of six sites."""

from dataclasses import replace

import numpy as np
import pytest

from checking.operator import MigratingDeployment, OperatedCluster
from geltrun.controller.core import Controller
from geltrun.controller.scheduler import SHARE_TRANSFER_S
from geltrun.model.intent import IntentKind, Version
from geltrun.model.link_state import LinkState
from geltrun.model.migration import Step
from geltrun.model.shares import quantize_shares
from geltrun.ops.operations import ballot, circuits
from tests.controller.test_scheduler import set_rates, start_scheduler
from tests.intent_writes import build_write
from tests.router.shares.test_lending import start_cluster
from tests.te.test_planner import LADDER

pytestmark = pytest.mark.usefixtures("silence_logging")

RING_LINKS = [(site, (site + 1) % 6, 400, 2) for site in range(6)]
RATES_GBPS = {(a, b): [1.0] for a in range(6) for b in range(6) if a != b} | {(0, 1): [300.0]}
HISTORY_GBPS = {pair: rates[0] for pair, rates in RATES_GBPS.items()} | {(4, 3): 380, (3, 2): 380}


@pytest.mark.parametrize("site_slice", [(0,) * 6, (0, 0, 1, 1, 2, 2)], ids=["allowances", "loans"])
def test_drain_loses_no_traffic_while_its_detour_is_released(site_slice):
    def compute_admitted_gbps():
        offered_gbps = np.array([0.0, 300.0, 1.0, 1.0, 1.0, 1.0])
        return router.core.policies.compute_path_flow(offered_gbps).sum()

    cluster = start_cluster(RATES_GBPS, RING_LINKS, site_slice, HISTORY_GBPS)
    cluster.environment.draw_message_delays = lambda *_: (0.02,)
    cluster.scheduler.run_until(50)
    router, write, samples_gbps = cluster.routers[0], build_write(IntentKind.LINK_DRAIN, 0), []
    router.run_step(lambda now_s: router.core.receive_intent(write, now_s))
    for time_s in np.arange(50, 55, 0.01):
        cluster.scheduler.run_until(time_s)
        samples_gbps.append(compute_admitted_gbps())
    assert router.core.get_operational_state().avoided_links == {0}
    assert min(samples_gbps) > 0.98 * 304


@pytest.mark.parametrize("read_at_s", [20, 30.5], ids=["before", "during"])
def test_a_counter_read_does_not_end_the_wait_for_a_detours_loans(read_at_s):
    scheduler, drain = start_scheduler(), LinkState(drained_links=frozenset([2]))
    granted_units = quantize_shares(np.ones(LADDER.arc_count)).astype("<u2").tobytes()
    scheduler.set_granted_units(0, granted_units, 10)
    if read_at_s < 30:
        set_rates(scheduler, 2.1, 10, read_at_s)
    scheduler.defer_gain()
    scheduler.set_link_state(drain, 30)
    scheduler.set_installing(False, 30)
    if read_at_s > 30:
        set_rates(scheduler, 2.1, 10, read_at_s)
    assert scheduler.get_start_time(max(read_at_s, 30)) == pytest.approx(30 + SHARE_TRANSFER_S)


@pytest.mark.parametrize("capacity_gbps", [0, 20], ids=["retire", "resize"])
def test_a_reduced_circuit_loses_no_traffic_while_its_detour_is_borrowed(
    capacity_gbps, monkeypatch
):
    check_reduction(capacity_gbps, monkeypatch)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first plan waits only for 3 s")
def test_a_retired_circuit_loses_no_traffic_while_the_relays_solve_slowly(monkeypatch):
    check_reduction(0, monkeypatch, bid_duration_s=4.0)


def check_reduction(capacity_gbps, monkeypatch, bid_duration_s=None):
    def build_controller(config, settings, log, now_s, instance):
        """As ``controller.service`` does."""
        previous = cores.get(config.slice_index)
        follows_reduction = previous is not None and previous.is_reduced_by(config)
        instance = replace(instance, follows_reduction=follows_reduction)
        cores[config.slice_index] = Controller(config, settings, log, now_s, instance)
        return cores[config.slice_index]

    def apply_steps():
        current = ballot.Ballot(deployment.network.router_slice.tolist())
        ids = deployment.deployment_id, target.deployment_id
        yield from current.read_states()
        yield from current.acquire(Version(1))
        yield from ballot.apply_migration_step(current, Step.PREPARE, *ids, ())
        yield from ballot.apply_migration_step(current, Step.COMMIT, *ids, [0])

    monkeypatch.setattr("checking.operator.FOLLOW_INTERVAL_S", 0.1)
    cores, base = {}, start_cluster(RATES_GBPS, RING_LINKS, (0, 0, 1, 1, 2, 2), HISTORY_GBPS)
    topology = circuits.set_capacity(base.scenario.topology, "0", capacity_gbps)
    target = circuits.recompute_safe_plans(circuits.replace_topology(base.deployment, topology))
    deployment = MigratingDeployment.from_deployment(base.deployment, target)
    inputs = base.scenario, deployment, base.settings, range(3), base.environment
    cluster = OperatedCluster(*inputs, build_controller, has_share_agents=True)
    cluster.environment.draw_message_delays = lambda *_: (0.1,)
    cluster.start_nodes()
    cluster.scheduler.run_until(50)
    if bid_duration_s:
        cluster.environment.draw_bid_duration = lambda _: bid_duration_s
    outcomes, core, samples_gbps = (
        cluster.start_command(apply_steps(), {}),
        cluster.routers[0].core,
        [],
    )
    for time_s in np.arange(50, 60, 0.02):
        cluster.scheduler.run_until(time_s)
        samples_gbps.append(core.policies.compute_path_flow(cluster.get_offered_rates(0)).sum())
    assert outcomes == [None]
    assert core.forwarding.get_leased_plan().deployment_id == target.deployment_id
    assert min(samples_gbps) > 0.98 * 304
