"""Real routers and controllers on a ring of six sites, in two slices."""

from functools import cache

import numpy as np
import pytest
from msgspec import structs

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.environment import Environment
from geltrun.model.codec import encode_value
from geltrun.model.errors import InputError
from geltrun.model.events import ClockStepped, RolloutFinished
from geltrun.model.scenario import Scenario, TelemetrySettings
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import (
    MemberReport,
    RelayUpdate,
    ShareMode,
    SliceClaims,
    decode_granted_share,
)
from geltrun.model.traffic import TrafficSeries
from geltrun.protocols.rpc.share_messages import decode_share_message
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.topologies import build_topology

TOPOLOGY = build_topology([(site, (site + 1) % 6, 100, 10) for site in range(6)])
STEP_AT_S = 60.0
RELAYS = {0, 1}  # all sites are equally central


def build_traffic(rows):
    """Slice 0 sends from site 2 to site 3, and slice 1 from site 1 across the same link."""
    source, target = np.array([[1, 2], [3, 3]], np.int32)
    return TrafficSeries(source, target, np.array(rows, float), 0.0, 30.0)


@cache
def provision_ring():
    settings = ProvisionSettings(2, site_slice=(0, 1) * 3, training_sample_count=0, worker_count=1)
    return provision_deployment(TOPOLOGY, build_traffic([[40, 40]] * 4), settings)


class Ring(Environment):
    def __init__(self, is_lost=lambda receiver, message: False):
        self.is_lost, self.events, self.messages = is_lost, [], {}
        traffic = build_traffic([[40, 40]] * 2 + [[10, 150]] * 8)
        telemetry = TelemetrySettings(peak_read_loss=0.0)
        scenario = Scenario(TOPOLOGY, traffic, traffic, 2, telemetry=telemetry, rows_per_cycle=10)
        self.cluster = SimulatedCluster(
            scenario,
            provision_ring(),
            ClusterSettings(share_mode=ShareMode.DYNAMIC),
            [0, 1],
            lambda writer: lambda event: self.events.append((writer, event)),
            self,
            has_share_agents=True,
        )
        self.cluster.start_nodes()

    def draw_share_delays(self, receiver, message):
        self.messages[type(message)] = receiver, message
        return () if self.is_lost(receiver, message) else (0.0,)

    def run_until(self, time_s):
        def check_capacity():
            routers = self.cluster.routers.values()
            assert sum(each.core.allowance.to_dense(12) for each in routers).max() <= 1

        self.cluster.scheduler.run_until(time_s, check_capacity)

    def get_admitted_gbps(self, site):
        offered_gbps = self.cluster.scenario.get_offered_rates(
            site, 0, self.cluster.scheduler.now_s
        )
        return self.cluster.routers[site].core.policies.compute_path_flow(offered_gbps).sum()

    def get_granted_share(self, site):
        return decode_granted_share(self.cluster.routers[site].status.granted_units, 12)

    def count_replans(self, since_s):
        rollouts = [each for each in self.events if isinstance(each[1], RolloutFinished)]
        return sum(name == "controller-0" and e.planned_at_s > since_s for name, e in rollouts)


def test_shares_and_plans_follow_a_step_within_20_seconds():
    ring = Ring()
    ring.run_until(STEP_AT_S + 5)
    assert ring.get_admitted_gbps(2) < 110
    ring.run_until(STEP_AT_S + 20)
    assert [ring.get_admitted_gbps(site) for site in (1, 2)] == pytest.approx([10, 150])


def test_without_claims_the_shares_stay_and_their_leases_are_renewed():
    ring = Ring(lambda _, message: isinstance(message, SliceClaims))
    ring.run_until(200)
    assert ring.get_granted_share(2) == pytest.approx(provision_ring().share[0], abs=1e-4)


def test_grants_reach_every_router_if_only_the_relays_cannot_reach_each_other():
    ring = Ring(lambda receiver, message: {receiver, message.sender} == RELAYS)
    for time_s in range(10, 200):
        ring.run_until(time_s)
        assert all(ring.get_granted_share(site).all() for site in range(6)), time_s


@pytest.mark.parametrize("site", [0, 2], ids=["relay", "member"])
def test_a_restarted_process_keeps_its_grants_while_another_router_is_down(site):
    ring = Ring()
    ring.run_until(50)
    ring.cluster.stop_router(5)
    ring.run_until(153)
    expected = [ring.get_granted_share(each) for each in range(5)]
    ring.cluster.stop_router(site)
    ring.cluster.start_router(site)
    for time_s in 153.2, 156, 170:
        ring.run_until(time_s)
        for each in range(5):
            assert np.array_equal(ring.get_granted_share(each) > 0, expected[each] > 0)


@pytest.mark.parametrize("site", [0, 2], ids=["relay", "member"])
def test_a_router_regains_its_shares_within_five_seconds_of_a_power_loss(site):
    ring = Ring()
    ring.run_until(103)
    ring.cluster.stop_router(site)
    ring.cluster.share_network.checkpoints.clear()
    ring.cluster.start_router(site)
    ring.run_until(108)
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


@pytest.mark.parametrize("is_restart", [True, False], ids=["restart", "clock_step"])
def test_an_owner_that_forgot_its_grants_polices_at_the_shares_in_force(is_restart):
    ring = Ring(lambda receiver, message: receiver == 5 and message.sent_at_s > 103)
    ring.run_until(103)
    expected = ring.cluster.routers[2].core.shares.policer_share
    if is_restart:
        ring.cluster.stop_router(2)
        ring.cluster.share_network.checkpoints.clear()
        ring.cluster.start_router(2)
        expected = provision_ring().share[:, TOPOLOGY.find_outgoing_arcs(2)]
    else:
        ring.cluster.routers[2].clock.correct_offset(20.0)
        ring.cluster.routers[2].synchronizer.correction_s = -20.0
        ring.cluster.routers[2].run_step(lambda _: None)
    ring.run_until(110)
    shares = ring.cluster.routers[2].core.shares
    assert shares.has_unknown_grants
    assert shares.policer_share == pytest.approx(expected)


@pytest.mark.parametrize("step_s", [20.0, -30.0])
def test_a_clock_step_changes_no_share_while_another_router_is_unreachable(step_s):
    ring = Ring(lambda receiver, message: receiver == 5 and message.sent_at_s > 103)
    ring.run_until(103)
    arcs = TOPOLOGY.find_outgoing_arcs(2)
    expected = [ring.get_granted_share(site)[arcs].tolist() for site in (0, 1)]
    ring.cluster.routers[2].step_clock(step_s)
    ring.run_until(106)
    ring.cluster.routers[2].step_clock(-step_s)
    for time_s in range(107, 145):
        ring.run_until(time_s)
        assert [ring.get_granted_share(site)[arcs].tolist() for site in (0, 1)] == expected, time_s
    assert not any(isinstance(event, ClockStepped) for _, event in ring.events)


def test_a_router_without_share_messages_holds_its_slice_back_for_one_lease_only():
    def is_lost(receiver, message):
        return 5 in (receiver, message.sender) and message.sent_at_s > STEP_AT_S

    ring = Ring(is_lost)
    ring.run_until(STEP_AT_S + 30)
    assert ring.get_granted_share(2)[4] < 0.65
    ring.run_until(STEP_AT_S + 80)
    assert ring.get_granted_share(2)[4] > 0.8
    assert not ring.get_granted_share(5).any()


def test_a_heal_causes_at_most_two_replans():
    ring = Ring()
    for time_s, is_failed in (92, True), (142, False):
        for link in 0, 3:
            ring.run_until(time_s + link / 10)
            ring.cluster.link_layer.set_link_failure(link, is_failed)
    ring.run_until(149.9)
    assert 1 <= ring.count_replans(since_s=142) <= 2
    assert ring.get_admitted_gbps(2) == pytest.approx(150)


def test_every_message_survives_the_wire_and_a_damaged_one_is_refused():
    def decode_message(receiver, message, **changes):
        content = encode_value(structs.replace(message, **changes))
        return decode_share_message(content, provision_ring().network, message.sender, receiver)

    ring = Ring()
    ring.run_until(20)
    assert len(ring.messages) == 4
    for receiver, message in ring.messages.values():
        assert encode_value(decode_message(receiver, message)) == encode_value(message)
    for message_type, name, value in [
        (MemberReport, "sender", 99),
        (MemberReport, "rate_gbps", np.full((1, 6), np.nan)),
        (SliceClaims, "price", np.zeros((2, 2))),
        (RelayUpdate, "acknowledged_at_s", np.zeros(3)),
    ]:
        with pytest.raises(InputError, match=name):
            decode_message(*ring.messages[message_type], **{name: value})


@pytest.mark.parametrize("seed", range(18))
def test_shares_converge_after_lost_and_late_messages_without_further_change(seed, monkeypatch):
    def draw_delays(receiver, message):
        if not STEP_AT_S < message.sent_at_s < STEP_AT_S + 40 or rng.random() > probability:
            return (0.0,)
        return tuple(rng.uniform(0, 25, rng.integers(2)))

    monkeypatch.setattr("geltrun.lab.emulator.readings.LOG_ERROR_DEVIATION", 0.0)
    rng, probability, ring = np.random.default_rng(seed), (0.1, 0.5, 0.9)[seed % 3], Ring()
    ring.draw_share_delays = draw_delays
    ring.run_until(220)
    assert [ring.get_admitted_gbps(site) for site in (1, 2)] == pytest.approx([10, 150])


def test_a_controller_plans_around_an_owner_that_grants_nothing():
    ring = Ring(lambda _, message: message.sender == 2)
    ring.run_until(55)
    assert ring.get_granted_share(1)[4] == 0
    assert ring.get_admitted_gbps(1) == pytest.approx(40)
