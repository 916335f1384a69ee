"""Whatever the order of their starts, routers with a minority of wrong clocks agree on one time."""

import random
from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.model.clock import MIN_CORRECTION_FRACTION, VOTE_RADIUS, ClockVoting, PeerClocks
from geltrun.model.events import ClockOffsetMeasured
from geltrun.model.messages import LinkStateUpdate
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import TrafficSeries
from geltrun.protocols.rpc.forwarding_messages import decode_link_state, encode_link_state
from geltrun.router.synchronization import Synchronizer
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.router.test_clocks import SITES, Ring
from tests.topologies import build_topology

NETWORKS = {
    "star": [(0, 3), (1, 3), (2, 3), (5, 3), (2, 4)],
    "chain": [(site, site + 1) for site in range(6)],
    "grid": [(s, s + 1) for s in range(9) if s % 3 < 2] + [(s, s + 3) for s in range(6)],
}
EPOCH_S = 10.0

pytestmark = pytest.mark.usefixtures("silence_logging")


@cache
def provision_network(name):
    topology = build_topology([(*ends, 100, 10) for ends in NETWORKS[name]])
    sites = np.arange(topology.site_count, dtype=np.int32)
    traffic = TrafficSeries(sites, np.roll(sites, 1), np.full((4, len(sites)), 5.0), 0, 300)
    settings = ProvisionSettings(1, training_sample_count=0, worker_count=1)
    scenario = Scenario(topology, traffic, traffic, 1)
    return scenario, provision_deployment(topology, traffic, settings)


def run_first_start(name, errors_s, start_times_s):
    """Both are by site. The controller starts first, and cycle 0 begins at ``EPOCH_S``."""
    settings = ClusterSettings(epoch_s=EPOCH_S)
    cluster = SimulatedCluster(*provision_network(name), settings, [0], lambda _: lambda _: None)
    cluster.scheduler.now_s = 0.0
    cluster.start_controller(cluster.machines[NodeId(Role.CONTROLLER, 0)])
    for site, start_s in sorted(enumerate(start_times_s), key=lambda each: each[1]):
        cluster.scheduler.run_until(start_s)
        cluster.step_wall_clock(NodeId(Role.ROUTER, site), error_s := errors_s.get(site, 0.0))
        speaker = cluster._create_speaker(site, settings.is_before_epoch(start_s + error_s))
        cluster.link_layer.attach_speakers({site: speaker})
    cluster.scheduler.run_until(EPOCH_S + 110)
    return cluster


def run_random_first_start(seed, min_error_s):
    generator = random.Random(seed)
    name = generator.choice(list(NETWORKS))
    site_count = provision_network(name)[0].topology.site_count
    sites = generator.sample(range(site_count), generator.randint(1, (site_count - 1) // 2))
    errors_s = {
        site: generator.choice([-1, 1]) * generator.uniform(min_error_s, 4.5) for site in sites
    }
    start_times_s = [generator.choice([0.0, 8.1, 10.0, 13.0]) for _ in range(site_count)]
    return run_first_start(name, errors_s, start_times_s)


def assert_one_time(cluster):
    processes = [*cluster.routers.values(), *cluster.controllers[0]]
    errors_s = [process.read_clock() - cluster.scheduler.now_s for process in processes]
    assert errors_s == pytest.approx([0] * len(processes), abs=0.5)
    for router in cluster.routers.values():
        assert not router.synchronizer.clocks.is_provisional
        assert not router.synchronizer.database.link_state.down_links


@pytest.mark.parametrize("late_start_s", [5.0, EPOCH_S - 1.9, EPOCH_S, EPOCH_S + 1])
def test_two_opposite_errors_on_the_first_routers_do_not_split_the_network(late_start_s):
    start_times_s = [0.0 if site in (1, 2) else late_start_s for site in range(6)]
    assert_one_time(run_first_start("star", {1: 1.8, 2: -1.8}, start_times_s))


@pytest.mark.parametrize("error_s", [-1.7, 0.6, 1.7])
def test_a_controller_follows_the_median_after_a_wrong_first_router(error_s):
    """The controller has taken a time that all of its routers tolerate, but none of them has."""
    ring = Ring()
    ring.controllers[0][0].clock.correct_offset(error_s)
    ring.run_for(101)
    assert_one_time(ring)


@pytest.mark.parametrize("seed", range(30))
def test_no_order_of_starts_leaves_a_minority_of_wrong_clocks_in_force(seed):
    assert_one_time(run_random_first_start(seed, min_error_s=2.1))


def test_a_bare_majority_of_distant_right_clocks_confirms_a_time_for_a_wrong_one():
    ring = Ring()
    ring.stop_routers(SITES)
    for site, error_s in enumerate([1.0, 1.0, 1.0, 0.3, 0.3, -1.0, 50.0]):
        ring.step_wall_clocks([site], error_s)
    ring.start_routers(range(7))
    ring.run_for(10)
    assert ring.list_clock_errors() == pytest.approx([0] * 7, abs=1.0)
    assert all(router.core.admits_traffic for router in ring.routers.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a vote of skewed clocks takes 3.5 s")
def test_a_majority_of_skewed_clocks_confirms_a_time_before_the_timeout():
    """No majority supports the median of the six right votes, so the vote awaits its timeout."""
    ring = Ring()
    ring.stop_routers(SITES)
    for site, error_s in enumerate([1.0, 1.0, 1.0, 0.3, 0.3, -1.0, 50.0]):
        ring.step_wall_clocks([site], error_s)
    ring.start_routers(range(7))
    assert not any(router.synchronizer.clocks.is_provisional for router in ring.routers.values())


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="without a response, a neighbour's clock within 0.1 s counts as equal",
)
def test_a_first_start_does_not_step_past_the_votes_that_a_neighbour_relays():
    """At true time 0, routers 1, 2 and 4 read 1, router 0 reads -1, and router 3 reads -0.912."""
    topology = build_topology([(0, site, 100, 1) for site in range(1, 5)])
    clocks = ClockVoting(1.0, topology, 3, is_first_start=True)
    offsets_s = dict.fromkeys([1, 2, 4], 2.0)
    update = LinkStateUpdate(clock_s=-1.0, is_clock_provisional=True, clock_voters=frozenset([0]))
    clocks.record_update(0, replace(update, clock_vote_offsets_s=offsets_s), -0.912)
    clocks.select_time(1, is_starting=False)
    assert -0.912 + clocks.correction_s <= VOTE_RADIUS


def test_a_controller_leaves_a_time_that_one_router_barely_rejects():
    clocks = PeerClocks(1.0)
    for site, offset_s in enumerate([-0.11, -0.11, -2.09]):
        clocks.record_response(site, offset_s, 0.0)
    assert clocks.compute_correction() < -MIN_CORRECTION_FRACTION * clocks.tolerance_s


def test_routers_of_release_5_that_send_no_offsets_count_as_voters(monkeypatch):
    def build_old_update(synchronizer, *arguments):
        update = build_update(synchronizer, *arguments)
        return replace(update, clock_vote_offsets_s={}) if synchronizer._router % 2 else update

    build_update = Synchronizer.build_update
    monkeypatch.setattr(Synchronizer, "build_update", build_old_update)
    ring = Ring()
    ring.stop_routers(SITES)
    ring.step_wall_clocks([2, 3], 1.8)
    ring.start_routers(SITES)
    ring.assert_recovered()


def test_the_offsets_of_votes_cross_the_wire():
    update = LinkStateUpdate(clock_voters=frozenset([1]), clock_vote_offsets_s={2: -1.8})
    assert decode_link_state(encode_link_state(update)) == update


@pytest.mark.parametrize("error_s", [2.0, 1000.0])
def test_requests_that_the_neighbours_read_late_leave_no_clock_ahead(error_s):
    """The starting router measures the same as if it had read the responses late."""
    ring = Ring()
    ring.stop_routers([1])
    ring.step_wall_clocks([1], error_s)
    ring.start_router(1)
    router, receive_response = ring.routers[1], ring.routers[1].receive_response
    router.receive_response = lambda neighbour, response, sent_at_s: receive_response(
        neighbour, response, sent_at_s - 0.6
    )
    ring.run_for(5)
    ring.assert_recovered()


@pytest.mark.parametrize("error_s", [0.0, -0.5, 0.5])
def test_routers_log_a_tolerated_difference_of_their_clocks(error_s):
    ring = Ring([error_s])
    offsets_s = [each.min_offset_s for each in ring.events if isinstance(each, ClockOffsetMeasured)]
    assert max(offsets_s, default=0.0) == pytest.approx(abs(error_s), abs=0.02)
