"""A slice starts after the epoch without stores. Each event also checks the invariants."""

from dataclasses import replace

import numpy as np
import pytest

from checking import contended_network
from checking.invariants import CheckedCluster
from geltrun.controller.interim_routing import build_interim_routing
from geltrun.lab.simulation.environment import Environment
from geltrun.model.classes import TrafficClass
from geltrun.model.link_state import LinkState
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Allowance
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import ClusterSettings
from tests.controller.scripted_cluster import CONTROLLER, build_cluster
from tests.te.test_planner import build_config, build_estimate
from tests.topologies import build_topology

SOLVE_DURATION_S = 20.0
SITES = (2, 3, 4)


class SlowSolveEnvironment(Environment):
    unreachable_node = None

    def draw_solve_duration(self, node):
        return SOLVE_DURATION_S

    def draw_message_delays(self, sender, receiver):
        return () if self.unreachable_node in (sender.node, receiver.node) else (0.0,)


def restart_without_stores(time_s, sites, unreachable_node=None):
    """Return the routers that admit traffic halfway through the new controller's first solve."""
    cluster = CheckedCluster(
        *contended_network.build_contended_network(len(SITES), True),
        ClusterSettings(),
        [0],
        SlowSolveEnvironment(),
        contended_network.build_adversarial_controller,
    )
    cluster.start_nodes()
    cluster.run_until(time_s)
    cluster.environment.unreachable_node = unreachable_node
    cluster.environment.draw_surviving_record = lambda _: None
    for process in (*(cluster.routers[site] for site in sites), *cluster.controllers[0]):
        cluster.crash_process(process)
    cluster.run_until(time_s + SOLVE_DURATION_S / 2)
    admitting_sites = [s for s in sites if cluster.routers[s].core.policies.rate_limit_gbps.any()]
    cluster.run_until(6 * cluster.settings.cycle_s)
    return tuple(admitting_sites)


@pytest.mark.parametrize("time_s", [10, 400], ids=["late first start", "replaced machines"])
def test_a_slice_without_stores_admits_traffic_before_its_first_solve_ends(time_s):
    assert restart_without_stores(time_s, SITES) == SITES


def test_no_router_admits_traffic_while_an_unreachable_one_may_hold_a_plan():
    assert restart_without_stores(400, SITES[:2], NodeId(Role.ROUTER, SITES[2])) == ()


@pytest.mark.parametrize(
    ("forecast_pair", "drained_links", "max_segment_depth", "expected_ms"),
    [
        pytest.param((0, 1), [], 8, 10, id="forecast pair"),
        pytest.param((0, 2), [], 8, 10, id="unseen pair"),
        pytest.param((0, 1), [1], 8, 80, id="drained link"),
        pytest.param((0, 1), [], 1, 80, id="segment depth"),
    ],
)
def test_interactive_traffic_is_split_only_over_paths_within_its_latency_bound(
    forecast_pair, drained_links, max_segment_depth, expected_ms
):
    topology = build_topology([(0, 1, 100, 80), (0, 2, 100, 5), (2, 1, 100, 5)])
    config = build_config(topology, build_estimate({forecast_pair: 30}), 2, max_segment_depth)
    config = replace(
        config,
        planning_model=replace(config.planning_model, class_fraction=np.full((3, 1), 1 / 3)),
        safe_allowances={0: Allowance.from_dense(np.ones(topology.arc_count))},
    )
    drains = LinkState(drained_links=frozenset(drained_links))
    policies = build_interim_routing(config, 0, drains).policies
    is_selected = (policies.endpoint == 1) & (policies.policy_class == TrafficClass.INTERACTIVE)
    is_used = is_selected[policies.paths.path_demand] & (policies.weight > 0)
    assert list(policies.paths.sum_along_paths(topology.arc_latency_ms)[is_used]) == [expected_ms]


def start_late(sites, has_controller):
    """Return the routers that admit traffic 20 s after a first start at 10 s."""
    cluster = build_cluster(len(SITES))
    cluster.start_nodes()
    cluster.stop_controller(cluster.controllers[0][0])
    for site in SITES:
        cluster.stop_router(site)
        cluster.log_external_fault(FaultKind.ROUTER_DISK_LOSS, site, is_active=True)
        cluster.machines[NodeId(Role.ROUTER, site)].record = None
    cluster.run_until(10)
    for site in sites:
        cluster.start_router(site)
    if has_controller:
        cluster.start_controller(cluster.machines[CONTROLLER])
    cluster.run_until(30)
    return tuple(s for s in sites if cluster.routers[s].core.policies.rate_limit_gbps.any())


def test_a_late_first_start_does_not_wait_for_a_router_that_never_starts():
    assert start_late(SITES[:2], has_controller=True) == SITES[:2]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="after a late first start, routers admit nothing until their controller is up",
)
def test_a_late_first_start_admits_traffic_before_the_controller_starts():
    assert start_late(SITES, has_controller=False) == SITES
