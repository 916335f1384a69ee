"""Routers that are down or cut off neither block their slice nor keep their part of its share."""

import pytest

from geltrun.model.events import RoutersRevoked
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import LEASE_CYCLES
from tests.controller.scripted_cluster import (
    CONTROLLER,
    LAST_ROUTER,
    list_events,
    restart_controller,
    restart_router_without_store,
    run_cycles,
    run_seconds,
    start_cluster,
)

SITES = (2, 3, 4, 5, 6)
HUB_ARC = 1  # the adversarial planner divides all that is available on it


def compute_used_share(cluster, sites):
    share = cluster.deployment.share[0]
    allowances = (cluster.routers[site].core.allowance.to_dense(len(share)) for site in sites)
    return sum(allowances)[HUB_ARC] / share[HUB_ARC]


def list_kinds(cluster, sites):
    return [cluster.routers[site].status.kind for site in sites]


def set_links_failed(cluster, links, is_failed):
    for link in links:
        cluster.log_external_fault(FaultKind.LINK_DOWN, link, is_failed)
        cluster.link_layer.set_link_failure(link, is_failed)


def get_link(site, hub):
    return 2 * site - 2 + hub


@pytest.mark.parametrize("down_count", [1, 2, 3, 4])
@pytest.mark.parametrize("keeps_stores", [True, False])
def test_rebooted_routers_have_the_whole_share_within_5_s(down_count, keeps_stores):
    cluster, sites = start_cluster(len(SITES)), SITES[down_count:]
    for site in SITES:
        cluster.stop_router(site)
        cluster.erase_memory(NodeId(Role.ROUTER, site))
    restart_controller(cluster)
    for site in sites:
        cluster.start_router(site)
        if not keeps_stores:
            restart_router_without_store(cluster, site)
    for duration_s in 5, *[290] * (LEASE_CYCLES + 2):
        run_seconds(cluster, duration_s)
        assert list_kinds(cluster, sites) == ["plan"] * len(sites)
        assert compute_used_share(cluster, sites) == pytest.approx(1)


def test_isolated_router_yields_its_share_and_gets_it_back():
    cluster, links = start_cluster(), [get_link(4, hub) for hub in (0, 1)]
    set_links_failed(cluster, links, True)
    run_seconds(cluster, 2)
    assert compute_used_share(cluster, [2, 3]) == pytest.approx(1)
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
    assert compute_used_share(cluster, [4]) > 0
    assert compute_used_share(cluster, [2, 3, 4]) == pytest.approx(1)


def test_router_that_only_the_controller_cannot_reach_is_not_revoked():
    cluster = start_cluster()
    cluster.environment.delays_s[LAST_ROUTER] = None
    restart_controller(cluster)
    run_cycles(cluster, 2)
    assert (list_kinds(cluster, [4]), list_events(cluster, RoutersRevoked)) == (["plan"], [])


def test_revoked_router_without_a_controller_falls_back_together_with_its_slice():
    cluster = start_cluster()
    cluster.stop_router(4)
    run_cycles(cluster, 1)
    cluster.stop_controller(cluster.find_controller(CONTROLLER))
    cluster.start_router(4)
    run_cycles(cluster, LEASE_CYCLES - 1)
    assert list_kinds(cluster, [2, 3, 4]) == ["plan", "plan", "empty"]
    run_cycles(cluster, 1)
    assert list_kinds(cluster, [2, 3, 4]) == ["safe"] * 3


def test_each_side_of_a_cut_has_a_leader_and_the_heal_leaves_one():
    cluster, sides = start_cluster(len(SITES), instance_count=2), (SITES[:2], SITES[2:])
    links = [0, 1]
    for hub, sites in enumerate(sides):
        links += [get_link(site, 1 - hub) for site in sites]
        other_controller = cluster.machines[NodeId(Role.CONTROLLER, 0, 1 - hub)]
        routers = (cluster.machines[NodeId(Role.ROUTER, site)] for site in sites)
        cluster.environment.blocked_pairs += [{other_controller, each} for each in routers]
    set_links_failed(cluster, links, True)
    run_cycles(cluster, LEASE_CYCLES + 1)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    assert {event.sites for event in list_events(cluster, RoutersRevoked)} == set(sides)

    cluster.environment.blocked_pairs.clear()
    set_links_failed(cluster, links, False)
    run_seconds(cluster, 5)
    assert list_kinds(cluster, SITES) == ["plan"] * len(SITES)
    assert compute_used_share(cluster, SITES) == pytest.approx(1)
    assert sum(not each.core.is_standby for each in cluster.controllers[0]) == 1
