"""At the end of a large outage, the routings from before it need no solve."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.fault_events import find_boundary_links
from checking.contended_network import AdversarialPlanner
from geltrun.controller.planning_job import PlanningInputs, PlanningResult
from geltrun.controller.restoration import MAX_HOLD_S, Restoration
from geltrun.model.events import FenceAccepted, PlanAccepted
from geltrun.model.intent import IntentKind
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.model.settings import LEASE_CYCLES
from geltrun.te.planner import SliceRouting
from tests.controller.scripted_cluster import (
    SETTINGS,
    build_cluster,
    list_events,
    run_cycles,
    run_seconds,
    start_cluster,
    write_intent,
)
from tests.controller.test_revocation import (
    SITES,
    compute_used_share,
    get_link,
    list_kinds,
    set_links_failed,
)

pytestmark = pytest.mark.usefixtures("silence_logging")

SOLVE_DURATION_S = 9.0
LOST_SITES = SITES[2:]


def set_outage(cluster, is_cut, is_active):
    for site in LOST_SITES:
        if is_cut:
            set_links_failed(cluster, [get_link(site, 0), get_link(site, 1)], is_active)
        else:
            (cluster.stop_router if is_active else cluster.start_router)(site)


def start_outage(is_cut=False, cycle_count=0.1):
    """Return the cluster, whose further solves are slow, and the earlier share of each router."""
    cluster = start_cluster(len(SITES))
    shares = list_shares(cluster)
    set_outage(cluster, is_cut, True)
    run_cycles(cluster, cycle_count)
    assert compute_used_share(cluster, SITES[:2]) == pytest.approx(1)
    cluster.environment.draw_solve_duration = lambda _: SOLVE_DURATION_S
    return cluster, shares


def list_shares(cluster):
    return [compute_used_share(cluster, [site]) for site in SITES]


@pytest.mark.parametrize("cycle_count", [0.1, LEASE_CYCLES + 1])
@pytest.mark.parametrize("is_cut", [False, True])
def test_returning_routers_get_their_earlier_allowances_before_any_solve(is_cut, cycle_count):
    cluster, shares = start_outage(is_cut, cycle_count)
    set_outage(cluster, is_cut, False)
    run_seconds(cluster, 3)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    assert list_shares(cluster) == pytest.approx(shares)


def test_a_solve_follows_the_earlier_routings():
    cluster, shares = start_outage(cycle_count=1)
    set_outage(cluster, is_cut=False, is_active=False)
    run_seconds(cluster, 3 * SOLVE_DURATION_S)
    assert list_shares(cluster) != pytest.approx(shares)  # The planner's weights differ by cycle.
    assert sum(list_shares(cluster)) == pytest.approx(1)


def test_a_solve_from_the_outage_does_not_replace_the_earlier_routings():
    cluster, shares = start_outage()
    cluster.run_until(SETTINGS.get_cycle_start(1) + 1)
    cluster.environment.draw_solve_duration = lambda _: 2 * SOLVE_DURATION_S  # of the next one
    set_outage(cluster, is_cut=False, is_active=False)
    run_seconds(cluster, 3)

    def check_shares():
        assert list_shares(cluster) == pytest.approx(shares)

    cluster.extra_checks.append(check_shares)
    run_seconds(cluster, SOLVE_DURATION_S)
    assert list_events(cluster, PlanAccepted)[-1].cycle == 1


def test_routings_from_before_a_drain_are_not_restored():
    cluster, _ = start_outage()
    write_intent(cluster, IntentKind.LINK_DRAIN, 0)
    run_seconds(cluster, 2 * SOLVE_DURATION_S)
    set_outage(cluster, is_cut=False, is_active=False)
    run_seconds(cluster, 3)
    assert compute_used_share(cluster, SITES[:2]) == pytest.approx(1)
    run_seconds(cluster, 3 * SOLVE_DURATION_S)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)


def test_routings_that_would_stop_a_router_are_not_restored(monkeypatch):
    """Before the outage, the planner had found no path for that router."""

    def omit_first_router(planner, *arguments):
        routings = compute_routings(planner, *arguments).routings
        if len(routings) == len(SITES):
            routings[SITES[0]] = Routing(NO_POLICIES, NO_ALLOWANCE)
        return SliceRouting(routings, {})

    compute_routings = AdversarialPlanner.compute_routings
    monkeypatch.setattr(AdversarialPlanner, "compute_routings", omit_first_router)
    cluster, _ = start_outage()
    assert cluster.routers[SITES[0]].core.allowance.fraction.any()
    set_outage(cluster, is_cut=False, is_active=False)
    run_seconds(cluster, 3)
    assert cluster.routers[SITES[0]].core.allowance.fraction.any()


@pytest.mark.filterwarnings("error")
def test_the_infinite_share_of_a_rogue_controller_gives_no_invalid_weights():
    config = build_cluster(3).deployment.build_controller_config(0)
    restoration = Restoration(replace(config, share=np.full_like(config.share, np.inf)), 1.0)
    assert restoration.due_at_s == np.inf


def restore_routings():
    """Return a ``Restoration`` whose earlier routings are in force from 100 s on, and those."""
    config = build_cluster(len(SITES)).deployment.build_controller_config(0)
    capacity_gbps, restoration = (
        config.network.topology.compute_arc_capacity(),
        Restoration(config, 1),
    )
    routings = dict.fromkeys(SITES, Routing(NO_POLICIES, NO_ALLOWANCE))
    result = PlanningResult(
        PlanningInputs(0), "telemetry", 0, routings, {}, None, None, capacity_gbps
    )
    restoration.record_result(result, 0)
    restoration.record_result(
        replace(result, routings=dict.fromkeys(SITES[:2], Routing(NO_POLICIES, NO_ALLOWANCE))), 50
    )
    assert restoration.take_result(0, "router_state", 100, 100).routings is routings
    return restoration, result


def test_a_result_for_shares_that_have_since_returned_is_superseded():
    restoration, earlier = restore_routings()
    full_gbps, low_gbps = earlier.capacity_gbps, 0.7 * earlier.capacity_gbps
    result = replace(earlier, routings=dict(earlier.routings), capacity_gbps=low_gbps)
    assert restoration.is_superseded(result, full_gbps)
    assert not restoration.is_superseded(result, low_gbps)
    restoration.record_result(result, 101)
    assert not restoration.is_superseded(result, full_gbps)


def test_a_slow_solver_waits_a_while_for_the_shares_of_the_earlier_routings():
    restoration, earlier = restore_routings()
    full_gbps, low_gbps = earlier.capacity_gbps, 0.7 * earlier.capacity_gbps
    assert restoration.compute_hold_time(lambda: low_gbps, 0.1, 100) == pytest.approx(101)
    assert restoration.compute_hold_time(lambda: low_gbps, 9.0, 100) == 100 + MAX_HOLD_S
    assert restoration.compute_hold_time(lambda: full_gbps, 9.0, 100) == -np.inf


def test_a_router_that_answers_before_it_hears_of_its_revocation_causes_no_campaign():
    """Routers 5 and 6 are linked. The controller reaches them 3 s before the hubs' link state."""
    cluster, sites = start_cluster(len(SITES), instance_count=2, has_chain=True), SITES[3:]
    topology = cluster.deployment.network.topology
    links = find_boundary_links(topology, np.array(sites))
    cluster.environment.delays_s |= {NodeId(Role.ROUTER, site): None for site in sites}
    set_links_failed(cluster, links, True)
    run_seconds(cluster, 20)
    election_id = list_events(cluster, FenceAccepted)[-1].election_id
    cluster.environment.delays_s.clear()
    run_seconds(cluster, 3)
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 20)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    assert list_events(cluster, FenceAccepted)[-1].election_id == election_id


def test_a_solve_from_the_outage_does_not_delay_the_next_one():
    cluster, shares = start_outage()
    cluster.run_until(SETTINGS.get_cycle_start(1) + 1)
    set_outage(cluster, is_cut=False, is_active=False)
    run_seconds(cluster, 3 + SOLVE_DURATION_S)
    assert list_shares(cluster) != pytest.approx(shares)
    assert sum(list_shares(cluster)) == pytest.approx(1)


def test_a_solve_for_the_first_returning_router_does_not_replace_the_earlier_routings():
    cluster, shares = start_outage()
    cluster.environment.draw_solve_duration = lambda _: 0.9
    cluster.start_router(LOST_SITES[0])
    run_seconds(cluster, 1.3)
    assert [compute_used_share(cluster, [site]) for site in SITES[:3]] == pytest.approx(shares[:3])
    run_seconds(cluster, 5)
    assert compute_used_share(cluster, SITES[:3]) == pytest.approx(1)
