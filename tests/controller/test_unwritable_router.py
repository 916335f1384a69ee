"""What a router whose writes fail, as on a read-only disk, costs the others of its slice."""

from dataclasses import replace

import pytest

from checking.contended_network import AdversarialPlanner
from geltrun.controller.reservations import admits_traffic
from geltrun.lab.simulation.environment import WriteOutcome
from geltrun.model.plan import Allowance, Routing
from geltrun.model.settings import LEASE_CYCLES
from geltrun.te.planner import SliceRouting
from tests.controller import scripted_cluster
from tests.controller.scripted_cluster import run_cycles, run_seconds
from tests.controller.test_generations import fill_disks
from tests.controller.test_revocation import SITES, compute_used_share, require_admission
from tests.router.shares.test_lending import (
    FIRST_PAIR,
    SECOND_PAIR,
    measure_bottleneck_gbps,
    start_cluster,
)

pytestmark = pytest.mark.usefixtures("silence_logging")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its safe allowance stays reserved")
def test_an_idle_router_that_cannot_write_leaves_its_link_to_the_others():
    cluster = start_cluster({FIRST_PAIR: [90], SECOND_PAIR: [5]}, site_slice=(0,) * 4, cycle_s=20.0)
    if measure_bottleneck_gbps(cluster, 10, 14) < 94:
        pytest.fail("the traffic does not fit before the fault")
    fill_disks(cluster, [1])
    assert measure_bottleneck_gbps(cluster, 60, 70) > 0.95 * 95


@pytest.mark.parametrize("delay_cycles", [0, 1])
@pytest.mark.parametrize("instance_count", [1, 2])
def test_a_failed_router_is_revoked_beside_one_that_cannot_write(instance_count, delay_cycles):
    cluster = scripted_cluster.start_cluster(len(SITES), instance_count)
    fill_disks(cluster, [3])
    run_cycles(cluster, delay_cycles)
    cluster.stop_router(6)
    require_admission(cluster, [2, 4, 5])
    run_seconds(cluster, 20)
    assert cluster.revoked_sites == {6}
    run_cycles(cluster, LEASE_CYCLES + 1)
    assert cluster.routers[3].core.admits_traffic
    cluster.stop_router(3)
    for site in 3, 6:
        cluster.start_router(site)
    run_seconds(cluster, 20)
    assert all(each.core.allowance.fraction.any() for each in cluster.routers.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every connected router must join")
def test_a_failed_router_is_revoked_beside_one_whose_write_hangs():
    cluster = scripted_cluster.start_cluster(len(SITES))
    cluster.environment.draw_write_outcome = lambda node: (
        WriteOutcome(duration_s=1e4) if node.index == 3 else WriteOutcome()
    )
    cluster.stop_router(6)
    run_seconds(cluster, 60)
    assert cluster.revoked_sites == {6}


@pytest.mark.parametrize("is_slow_first", [False, True])
@pytest.mark.parametrize("duration_s", [1.0, 2.5])
def test_a_slow_disk_undoes_no_revocation(duration_s, is_slow_first, monkeypatch):
    def check_share():
        assert compute_used_share(cluster, SITES[:-1]) == pytest.approx(1)

    def repeat_routings(planner, estimate, *arguments):
        return compute_routings(planner, replace(estimate, cycle=0), *arguments)

    compute_routings = AdversarialPlanner.compute_routings
    monkeypatch.setattr(AdversarialPlanner, "compute_routings", repeat_routings)
    cluster = scripted_cluster.start_cluster(len(SITES))
    cluster.environment.draw_write_outcome = lambda node: (
        WriteOutcome(duration_s) if node.index in slow_sites else WriteOutcome()
    )
    slow_sites = [3] * is_slow_first
    run_cycles(cluster, 1)
    cluster.stop_router(SITES[-1])
    run_seconds(cluster, 20)
    slow_sites.append(3)
    cluster.extra_checks.append(check_share)
    run_cycles(cluster, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the plan is sent without allowance")
def test_a_result_that_counts_on_an_unfinished_revocation_stops_no_router(monkeypatch):
    """Router 2 moves to a link whose share router 6 holds. Router 3 answers no fence."""

    def assign_one_arc(planner, estimate, capacity_gbps, available_share, routers, link_state):
        inputs = estimate, capacity_gbps, available_share, routers, link_state
        routings = compute_routings(planner, *inputs).routings
        for router, routing in routings.items():
            fraction = routing.allowance.to_dense(len(available_share))
            fraction[arcs] = (
                available_share[arcs] * [6 in routers, 6 not in routers] * (router == 2)
            )
            fraction[arcs[1]] += available_share[arcs[1]] * (router == 6)
            routings[router] = Routing(routing.policies, Allowance.from_dense(fraction))
        return SliceRouting(routings, {})

    compute_routings, arcs = AdversarialPlanner.compute_routings, [2, 4]  # from router 2
    monkeypatch.setattr(AdversarialPlanner, "compute_routings", assign_one_arc)
    cluster = scripted_cluster.start_cluster(len(SITES))
    cluster.environment.delays_s[cluster.routers[3].node] = None
    cluster.stop_router(6)
    for _ in range(100):
        run_seconds(cluster, 0.1)
        assert admits_traffic(cluster.routers[2].core.allowance, 2, cluster.scenario.topology)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it has timed no write of that member"
)
def test_a_takeover_beside_a_slow_disk_undoes_no_revocation():
    cluster = scripted_cluster.start_cluster(len(SITES), instance_count=2)
    cluster.stop_router(SITES[-1])
    run_seconds(cluster, 10)
    cluster.environment.draw_write_outcome = lambda node: (
        WriteOutcome(2.5) if node.index == 3 else WriteOutcome()
    )
    cluster.stop_controller(cluster.controllers[0][0])
    for _ in range(300):
        run_seconds(cluster, 0.1)
        assert not cluster.controllers[0][0].core._excluded_routers & {3}
