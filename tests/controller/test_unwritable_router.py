"""What a router whose writes fail, as on a read-only disk, costs the others of its slice."""

from dataclasses import replace

import pytest

from checking.contended_network import AdversarialPlanner
from geltrun.lab.simulation.environment import WriteOutcome
from geltrun.model.settings import LEASE_CYCLES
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
