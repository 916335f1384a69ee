"""Clock faults on a ring of ten routers, where any three in a row have a wrong local majority."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.model.clock import ClockState, ClockVoting
from geltrun.model.events import ClockStepped
from geltrun.model.messages import LinkStateUpdate
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import TrafficSeries
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.controller.scripted_cluster import (
    CONTROLLER,
    build_cluster,
    restart_router_without_store,
    run_cycles,
    run_seconds,
)
from tests.topologies import build_topology

SITES = range(10)
TOPOLOGY = build_topology([(site, (site + 1) % len(SITES), 100, 10) for site in SITES])
TRAFFIC = TrafficSeries(
    np.int32(SITES), np.roll(np.int32(SITES), 1), np.full((4, 10), 10.0), 0, 300
)

pytestmark = pytest.mark.usefixtures("silence_logging")


@cache
def provision_ring():
    settings = ProvisionSettings(1, training_sample_count=0, worker_count=1)
    return provision_deployment(TOPOLOGY, TRAFFIC, settings)


class Ring(SimulatedCluster):
    def __init__(self, wall_clock_errors_s=(), epoch_s=0.0):
        self.events = []
        scenario = Scenario(TOPOLOGY, TRAFFIC, TRAFFIC, 1)
        super().__init__(
            scenario,
            provision_ring(),
            ClusterSettings(epoch_s=epoch_s),
            [0],
            lambda _: self.events.append,
        )
        self.scheduler.now_s = 0.0
        for site, error_s in enumerate(wall_clock_errors_s):
            self.step_wall_clocks([site], error_s)
        self.start_nodes()
        self.run_for(10)

    def run_for(self, duration_s):
        self.scheduler.run_until(self.scheduler.now_s + duration_s)

    def step_wall_clocks(self, sites, step_s):
        for site in sites:
            self.step_wall_clock(NodeId(Role.ROUTER, site), step_s)

    def stop_routers(self, sites):
        for site in sites:
            self.stop_router(site)

    def start_routers(self, sites):
        for site in sites:
            self.start_router(site)
        self.run_for(3)

    def stop_clocks(self, sites, duration_s, stops_wall_clocks=False):
        """A hypervisor stops the machine of ``sites`` with its boot clock."""
        for site in sites:
            self.link_layer.set_paused(site, True)
        self.run_for(duration_s)
        self.step_wall_clocks(sites, -duration_s * stops_wall_clocks)
        for site in sites:
            self.routers[site].boot_offset_s -= duration_s
            self.link_layer.set_paused(site, False)

    def list_clock_errors(self):
        return [router.read_clock() - self.scheduler.now_s for router in self.routers.values()]

    def assert_recovered(self):
        assert self.list_clock_errors() == pytest.approx([0] * len(self.routers), abs=0.05)
        for router in self.routers.values():
            assert router.core.policies.rate_limit_gbps.any()
            assert not router.synchronizer.database.link_state.down_links


@pytest.mark.parametrize("error_s", [-1000.0, -1.5, 1.5, 1000.0])
@pytest.mark.parametrize("site_count", [2, 4, 9])
def test_a_region_that_restarts_with_one_error_takes_the_confirmed_time(site_count, error_s):
    ring, sites = Ring(), range(site_count)
    ring.stop_routers(sites)
    ring.step_wall_clocks(sites, error_s)
    ring.start_routers(sites)
    ring.assert_recovered()


@pytest.mark.parametrize("error_s", [-1000.0, -1.5, 1.5, 1000.0])
def test_the_first_region_to_start_after_a_blackout_does_not_decide_the_time(error_s):
    ring = Ring()
    ring.stop_routers(SITES)
    ring.step_wall_clocks(range(4), error_s)
    ring.start_routers(range(4))
    for site in SITES[4:]:
        ring.start_routers([site])
    ring.assert_recovered()


def test_a_running_router_does_not_stop_for_a_tolerated_difference_of_unconfirmed_clocks():
    ring = Ring([-0.9, 0.9, -0.9])
    ring.stop_routers(SITES)
    ring.start_routers([0, 1])
    boot_nonce = ring.routers[1].status.boot_nonce
    ring.start_routers([2])
    assert ring.routers[1].status.boot_nonce == boot_nonce


def test_routers_without_a_majority_follow_their_wall_clocks_once_these_are_set():
    ring = Ring()
    ring.stop_routers(SITES)
    ring.step_wall_clocks(range(3), 500.0)
    ring.start_routers(range(3))
    ring.step_wall_clocks(range(3), -500.0)
    ring.run_for(2)
    assert ring.list_clock_errors() == pytest.approx([0, 0, 0], abs=0.05)
    assert all(router.core.admits_traffic for router in ring.routers.values())


def test_plans_from_an_unconfirmed_time_in_the_future_do_not_block_the_slice():
    ring = Ring()
    ring.stop_controller(controller := ring.controllers[0][0])
    ring.stop_routers(SITES)
    ring.step_wall_clocks(range(4), 1e5)
    ring.start_routers(range(4))
    for router in ring.routers.values():
        plan = router.core._record.plan
        lease = {"bridge_at_s": plan.bridge_at_s + 99_900, "safe_at_s": plan.safe_at_s + 99_900}
        plan = replace(plan, version=plan.version + 1, boot_nonce=router.status.boot_nonce, **lease)
        router.receive_request(plan, controller)
    ring.run_for(1)
    assert ring.routers[0].status.bridge_at_s > 1e5
    ring.start_routers(SITES[4:])
    ring.start_controller(controller.machine)
    ring.run_for(5)
    ring.assert_recovered()
    assert {router.status.safe_at_s for router in ring.routers.values()} == {1200.0}


def test_an_unconfirmed_time_before_the_last_write_revives_no_plan():
    ring = Ring()
    ring.run_for(610)
    ring.stop_routers(SITES)
    ring.step_wall_clocks(range(2), -100.0)
    ring.start_routers(range(2))
    assert not any(router.core.admits_traffic for router in ring.routers.values())
    ring.start_routers(SITES[2:])
    ring.run_for(2)
    ring.assert_recovered()


@pytest.mark.parametrize("stop_s", [0.5, 1.9, 2000.0])
def test_a_region_whose_clocks_were_stopped_has_the_time_within_a_second(stop_s):
    ring = Ring()
    ring.stop_clocks(range(4), stop_s)
    ring.run_for(1)
    assert ring.list_clock_errors() == pytest.approx([0] * len(SITES), abs=0.05)
    ring.run_for(4)
    ring.assert_recovered()


def test_a_response_from_before_a_stop_does_not_confirm_the_stopped_clock_for_good():
    ring = Ring()
    for is_failed in True, False:
        ring.link_layer.set_link_failure(0, is_failed)
        ring.run_for(0.045)
    ring.stop_clocks([0], 1.9)
    ring.run_for(5)
    ring.assert_recovered()


def test_stopped_clocks_whose_wall_clocks_are_not_set_outvote_no_healthy_router():
    ring = Ring()
    boot_nonce = ring.routers[1].status.boot_nonce
    ring.stop_clocks([0, 2], 100.0, stops_wall_clocks=True)
    ring.run_for(5)
    ring.assert_recovered()
    assert ring.routers[1].status.boot_nonce == boot_nonce


def test_a_wall_clock_near_a_stopped_clock_moves_no_confirmed_clock_back():
    ring = Ring()
    ring.step_wall_clocks([1], -2.0)
    ring.run_for(1)
    boot_nonce = ring.routers[1].status.boot_nonce
    ring.stop_clocks([0, 9], 2.5, stops_wall_clocks=True)
    ring.run_for(5)
    assert ring.routers[1].status.boot_nonce == boot_nonce


@pytest.mark.parametrize(("stop_s", "stops_wall_clocks"), [(0.24, False), (1.5, True)])
def test_a_short_stop_leaves_no_bundle_down_between_skewed_clocks(stop_s, stops_wall_clocks):
    ring = Ring([1.0, -1.0, -1.0])
    ring.stop_clocks([1], stop_s, stops_wall_clocks)
    ring.run_for(310)
    assert not ring.routers[0].synchronizer.database.link_state.down_links


def build_holdover_clock():
    clocks = ClockVoting(1.0, TOPOLOGY, 1, is_first_start=False)
    clocks.state = ClockState.HOLDOVER
    return clocks


def test_a_short_stop_is_corrected_although_no_clock_was_confirmed_at_the_resume():
    clocks = build_holdover_clock()
    clocks.detect_wall_step(1.8, 0.0)
    response = LinkStateUpdate(
        clock_s=2.8, is_clock_provisional=True, clock_voters=frozenset(SITES)
    )
    clocks.record_sample(0, response, 0.02, 1.0)
    clocks.select_time(2, is_starting=False)
    assert not clocks.is_provisional
    assert clocks.record_update(0, LinkStateUpdate(clock_s=3.8), 2.0)
    clocks.record_sample(0, LinkStateUpdate(clock_s=3.9), 0.02, 2.1)
    clocks.select_time(2, is_starting=False)
    assert clocks.correction_s == pytest.approx(1.8, abs=0.01)


@pytest.mark.parametrize(("offsets_s", "step_s"), [((2.5, 0.7), 0.7), ((2.5, 0.0), 0.0)])
def test_a_short_stop_is_corrected_before_the_first_vote_has_ended(offsets_s, step_s):
    """If one neighbour's clock is not ahead, only the wall clock may have stepped."""
    clocks = ClockVoting(1.0, TOPOLOGY, 1, is_first_start=True)
    clocks.detect_wall_step(0.7, 0.0)
    for neighbour, offset_s in zip((0, 2), offsets_s, strict=True):
        response = LinkStateUpdate(clock_s=0.99 + offset_s, is_clock_provisional=True)
        clocks.record_sample(neighbour, response, 0.02, 1.0)
    clocks.select_time(2, is_starting=False)
    assert clocks.correction_s == pytest.approx(step_s, abs=0.02)


def test_a_router_in_holdover_hears_all_neighbours_before_it_takes_an_earlier_time():
    clocks = build_holdover_clock()
    for neighbour, clock_s in (0, -100.0), (2, 0.0):
        clocks.record_sample(neighbour, LinkStateUpdate(clock_s=clock_s), 0.02, 0.01)
        clocks.select_time(2, is_starting=False)
        assert clocks.correction_s == 0


def test_a_machine_whose_clocks_jump_ahead_returns_to_the_confirmed_time():
    ring = Ring()
    for site in range(4):
        ring.routers[site].set_paused(True)
        ring.routers[site].boot_offset_s += 1e4
    ring.step_wall_clocks(range(4), 1e4)
    for site in range(4):
        ring.routers[site].set_paused(False)
    ring.run_for(5)
    ring.assert_recovered()


def test_a_stopped_clock_is_no_time_source_for_routers_that_start():
    ring = Ring()
    ring.stop_routers(SITES[3:])
    ring.stop_clocks(range(3), 40.0)
    ring.start_routers(SITES[3:])
    ring.run_for(2)
    ring.assert_recovered()


@pytest.mark.parametrize("step_s", [-20.0, 0.9, 20.0])
@pytest.mark.parametrize("site_count", [4, 10])
def test_a_step_of_many_wall_clocks_steps_no_node_clock(site_count, step_s):
    ring = Ring()
    ring.step_wall_clocks(range(site_count), step_s)
    ring.run_for(5)
    assert not any(isinstance(event, ClockStepped) for event in ring.events)
    ring.stop_routers([1])
    ring.start_routers([1])
    ring.assert_recovered()


@pytest.mark.parametrize("is_isolated", [False, True])
def test_one_drifting_wall_clock_pulls_no_node_clock_past_the_tolerance(is_isolated):
    ring = Ring([1.0] * len(SITES))
    ring.stop_routers([0, 2] if is_isolated else [])
    for _ in range(100):
        ring.step_wall_clocks([1], 0.009)
        ring.run_for(1)
    assert max(ring.list_clock_errors()) == pytest.approx(1.0)


@pytest.mark.parametrize("rate_error", [-1e-4, 1e-4])
def test_node_clocks_follow_the_wall_clocks_when_all_oscillators_drift(rate_error):
    ring = Ring()
    for _ in range(200):
        for router in ring.routers.values():
            router.boot_offset_s += 5 * rate_error
        ring.step_wall_clocks(SITES, 0.0)
        ring.run_for(5)
    assert ring.list_clock_errors() == pytest.approx([0] * len(SITES), abs=0.012)


def test_a_controller_moves_between_routers_at_both_ends_of_the_tolerance():
    ring = Ring([-1.05] + [0.96] * 9)
    controller = ring.controllers[0][0]
    ring.step_wall_clock(controller.node, 1.1)
    ring.crash_process(controller)
    ring.run_for(8)
    plans = [router.core.forwarding.get_leased_plan() for router in ring.routers.values()]
    assert {plan.election_id for plan in plans} == {ring.routers[1].status.election_id}


def test_a_router_without_a_confirmed_time_takes_a_neighbours_within_the_tolerance():
    ring = Ring()
    ring.stop_routers([0, 1, 2, 3])
    ring.step_wall_clocks([1, 2], 0.96)
    ring.start_routers([1, 2])
    ring.start_routers([0, 3])
    ring.run_for(3)
    ring.assert_recovered()


def test_a_controller_serves_two_routers_whose_confirmed_times_differ():
    """Each is within the tolerance of the hubs, but not of the other."""
    cluster = build_cluster(2)
    errors_s = {NodeId(Role.ROUTER, 2): -1.0, NodeId(Role.ROUTER, 3): 1.96, CONTROLLER: 1.96}
    cluster.environment.clock_offsets_s = errors_s
    cluster.start_nodes()
    run_cycles(cluster, 1.5)
    assert [router.status.safe_at_s for router in cluster.routers.values()] == [1500.0] * 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="routers that start alone with one clock error fall back at the wrong time",
)
def test_a_region_that_starts_alone_with_one_error_keeps_its_plans():
    ring = Ring()
    ring.stop_controller(ring.controllers[0][0])
    ring.stop_routers(SITES)
    ring.step_wall_clocks(range(4), 3600.0)
    ring.start_routers(range(4))
    assert {router.status.kind for router in ring.routers.values()} == {"plan"}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a router admits nothing while its only neighbour is in a group with a wrong time",
)
def test_a_router_with_the_right_time_admits_traffic_beside_a_group_with_a_wrong_one():
    ring = Ring()
    ring.stop_routers(SITES)
    ring.step_wall_clocks(range(2), 3600.0)
    ring.start_routers(range(2))
    ring.start_routers([2])
    assert ring.routers[2].core.admits_traffic


def test_a_controller_serves_routers_whose_clocks_are_4_seconds_apart():
    cluster = build_cluster(3)
    for site, error_s in (2, 2.05), (3, -2.05):
        cluster.environment.clock_offsets_s[NodeId(Role.ROUTER, site)] = error_s
        cluster.clock_tolerances_s[site] = abs(error_s)
    cluster.start_nodes()
    run_cycles(cluster, 0.5)
    if any(router.synchronizer.down_links for router in cluster.routers.values()):
        pytest.fail("a neighbour does not tolerate the clock error")
    assert [router.status.kind for router in cluster.routers.values()] == ["plan"] * 3


def test_a_controller_serves_a_router_whose_time_only_its_neighbours_tolerate():
    cluster = build_cluster(3)
    errors_s = dict.fromkeys([NodeId(Role.ROUTER, 2), NodeId(Role.ROUTER, 3), CONTROLLER], -1.0)
    cluster.environment.clock_offsets_s = errors_s | {NodeId(Role.ROUTER, 4): 1.96}
    cluster.start_nodes()
    run_cycles(cluster, 1.5)
    assert cluster.routers[4].status.kind == "plan"


def test_a_vote_does_not_count_for_a_time_that_the_voter_would_not_tolerate():
    clocks = ClockVoting(1.0, TOPOLOGY, 1, is_first_start=False)
    response = LinkStateUpdate(clock_s=98.4, is_clock_provisional=True)
    clocks.record_sample(0, response, 0.01, 100.0)
    clocks.select_time(2, is_starting=False)
    clocks.correction_s = 2.07
    clocks.record_correction()
    assert 0 not in clocks.get_votes(0).voters


def test_a_step_to_a_neighbours_time_counts_the_voters_that_it_has_already_sent():
    clocks = ClockVoting(1.0, TOPOLOGY, 1, is_first_start=False)
    voters = frozenset([2, 3, 4])
    response = LinkStateUpdate(clock_s=102.0, is_clock_provisional=True, clock_voters=voters)
    clocks.record_sample(2, response, 0.01, 100.0)
    assert not clocks.get_votes(0).voters
    clocks.correction_s = 2.0
    clocks.record_correction()
    assert clocks.get_votes(0).voters == voters


def restart_on_corrected_clocks(groups):
    ring = Ring([250.0] * len(SITES))
    ring.run_for(10)
    ring.stop_routers(SITES)
    ring.step_wall_clocks(SITES, -250.0)
    for sites in groups:
        ring.start_routers(sites)
    ring.crash_process(ring.controllers[0][0])
    ring.run_for(10)
    return ring


@pytest.mark.parametrize("groups", [[SITES], [[site] for site in SITES]])
def test_a_majority_confirms_a_time_before_its_last_writes(groups):
    restart_on_corrected_clocks(groups).assert_recovered()


def test_a_minority_resumes_plans_that_it_got_after_its_clocks_were_set_back():
    ring = restart_on_corrected_clocks([SITES])
    ring.stop_routers(SITES)
    ring.start_routers(range(3))
    assert all(router.core.admits_traffic for router in ring.routers.values())


@pytest.mark.parametrize("error_s", [-1000.0, 0.9, 1000.0])
def test_a_pause_before_a_response_is_read_does_not_set_the_clock_back(error_s):
    ring = Ring()
    ring.stop_routers([1])
    ring.step_wall_clocks([1], error_s)
    ring.start_router(1)
    for duration_s, is_paused in (0.005, True), (0.6, False):
        ring.run_for(duration_s)
        ring.link_layer.set_paused(1, is_paused)
    ring.run_for(5)
    ring.assert_recovered()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a starting router that reads two responses in a row late steps too far back",
)
def test_two_late_responses_in_a_row_do_not_set_the_clock_back():
    clocks = ClockVoting(1.0, TOPOLOGY, 1, is_first_start=False)
    for sent_at_s in 100.0, 101.0:
        clocks.record_sample(0, LinkStateUpdate(clock_s=sent_at_s - 2), 0.6, sent_at_s + 0.6)
    clocks.select_time(2, is_starting=True)
    assert clocks.correction_s == pytest.approx(-2, abs=0.05)


@pytest.mark.parametrize("error_s", [-2.0, 2.0, 1000.0])
def test_a_later_update_corrects_the_step_of_late_responses(error_s):
    def delay_response(neighbour, response, sent_at_s):
        ring.scheduler.call_later(0.6, lambda: receive_response(neighbour, response, sent_at_s))

    ring = Ring()
    ring.stop_routers([1])
    ring.step_wall_clocks([1], error_s)
    ring.start_router(1)
    router = ring.routers[1]
    receive_response, router.receive_response = router.receive_response, delay_response
    ring.run_for(5)
    ring.assert_recovered()


@pytest.mark.parametrize("errors_s", [(1.8, -1.8, 0.0), (-1.8, 1.8, 0.0), (-1.0, -1.0, 1.96)])
def test_routers_with_distant_clocks_stay_within_their_share_at_a_fallback(errors_s):
    cluster = build_cluster(3)
    for site, error_s in zip((2, 3, 4), errors_s, strict=True):
        cluster.environment.clock_offsets_s[NodeId(Role.ROUTER, site)] = error_s
        cluster.clock_tolerances_s[site] = abs(error_s)  # for the time of its fallback
    cluster.start_nodes()
    run_cycles(cluster, 0.5)
    assert [router.status.kind for router in cluster.routers.values()] == ["plan"] * 3
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    run_cycles(cluster, 4)
    assert [router.status.kind for router in cluster.routers.values()] == ["safe"] * 3


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="routers with one clock error use it if they lose their time source within a round trip",
)
def test_routers_that_start_beside_a_time_source_admit_traffic_only_on_its_time():
    """The invariant ``clock`` of version 0.4.0 required this, however brief the contact."""
    ring = Ring()
    ring.stop_routers(range(3))
    ring.step_wall_clocks(range(2), 3600.0)
    for site in range(2):
        ring.start_router(site)
    ring.run_for(0.002)
    ring.stop_routers([9])
    ring.run_for(5)
    for router, error_s in zip(ring.routers.values(), ring.list_clock_errors(), strict=True):
        assert abs(error_s) <= ring.settings.clock_error_s or not router.core.admits_traffic


@pytest.mark.parametrize("errors_s", [[1.8, 0.0, -0.8], [-1.8, 0.0, 0.8], [1.8, -1.8], [1.8, 1.8]])
def test_a_first_start_corrects_a_clock_that_only_its_neighbours_would_tolerate(errors_s):
    ring = Ring(errors_s, epoch_s=20.0)
    ring.run_for(20)
    assert ring.list_clock_errors() == pytest.approx([0] * len(SITES), abs=1.0)
    assert all(router.core.policies.rate_limit_gbps.any() for router in ring.routers.values())


def test_a_first_start_confirms_tolerated_clocks_that_all_differ():
    ring = Ring([0.9, -0.9] * 5, epoch_s=20.0)
    ring.run_for(12)
    assert ring.list_clock_errors() == pytest.approx([0] * len(SITES), abs=1.0)
    assert not any(router.synchronizer.clocks.is_provisional for router in ring.routers.values())


def test_a_controller_that_is_ahead_of_its_routers_sends_no_interim_plan_of_the_next_cycle():
    cluster = build_cluster(1)
    cluster.environment.clock_offsets_s = {CONTROLLER: 1.9}
    cluster.start_nodes()
    cluster.find_controller(CONTROLLER).core.receive_telemetry = lambda *_: None
    cluster.run_until(1499.4)
    controller = cluster.find_controller(CONTROLLER)
    controller.clock.correct_offset(cluster.scheduler.now_s + 1.9 - controller.read_clock())
    restart_router_without_store(cluster, 2)
    cluster.run_until(1499.99)
    assert (cluster.routers[2].status.kind, cluster.routers[2].status.safe_at_s) == ("plan", 2400.0)


def test_a_first_start_at_cycle_0_corrects_a_clock_that_only_its_neighbours_would_tolerate():
    ring = Ring([1.8, 0.0, -0.8], epoch_s=1.9)
    ring.run_for(20)
    assert ring.list_clock_errors() == pytest.approx([0] * len(SITES), abs=1.0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no vote crosses another time")
def test_right_clocks_form_a_majority_across_routers_with_wrong_ones():
    ring = Ring()
    ring.stop_routers(SITES)
    ring.step_wall_clocks([3, 5], -2000.0)
    ring.start_routers(range(9))
    ring.run_for(10)
    ring.assert_recovered()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a clock in holdover may differ by the tolerance"
)
def test_no_majority_confirms_a_clock_that_was_stopped_for_under_two_clock_errors():
    cluster = build_cluster(1, slices=(0, 1))
    cluster.environment.draw_clock_offset = lambda _: -0.9
    cluster.start_nodes()
    run_seconds(cluster, 5)
    for hub in 0, 1:
        cluster.stop_router(hub)
    cluster.set_process_paused(cluster.routers[2], True)
    run_seconds(cluster, 1.8)
    cluster.routers[2].boot_offset_s -= 1.8
    cluster.set_process_paused(cluster.routers[2], False)
    for hub in 0, 1:
        run_seconds(cluster, 5)
        cluster.start_router(hub)
    run_seconds(cluster, 10)
    errors_s = [each.read_clock() - cluster.scheduler.now_s for each in cluster.routers.values()]
    assert min(errors_s) > -2.5
