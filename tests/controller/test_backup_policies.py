"""A plan that was computed during an outage carries traffic to the sites that return."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.controller.backup_policies import add_backup_policies
from geltrun.controller.scheduler import PlanningScheduler
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.link_state import LinkState
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.topology import Routers
from geltrun.router.headend import fit_policies
from geltrun.te.plan_check import verify_routings
from geltrun.te.planner import Planner
from tests.te.test_planner import build_config, build_estimate
from tests.topologies import build_topology

# Sites 0 and 1 reach site 2 over one link each. Site 3 is behind it.
TOPOLOGY = build_topology([(0, 1, 100, 1), (0, 2, 50, 1), (1, 2, 50, 1), (2, 3, 100, 1)])
RATES_GBPS = {(0, 1): 5, (0, 2): 50, (0, 3): 10, (1, 0): 5, (1, 2): 20}
CUT_LINKS = frozenset([1, 2])


def plan_routings(link_state, has_classes=False):
    estimate = build_estimate(RATES_GBPS)
    config = build_config(TOPOLOGY, estimate)
    config = replace(config, network=replace(config.network, site_slice=np.array([0, 0, 1, 1])))
    if has_classes:
        traffic_class = np.full(len(RATES_GBPS), TrafficClass.DEFAULT, np.int8)
        estimate = replace(estimate, demands=replace(estimate.demands, traffic_class=traffic_class))
    scheduler = PlanningScheduler(config, ClusterSettings(), Planner(config, Mode.BUDGETED))
    scheduler.set_estimate(estimate, 0)
    scheduler.set_link_state(link_state, 0)
    routings = scheduler.start_job(lambda *_: config.share, 1).run().routings
    capacity_gbps = TOPOLOGY.compute_arc_capacity(link_state.down_links | link_state.drained_links)
    verify_routings(config.network, routings, capacity_gbps, config.share)
    return routings


@pytest.mark.parametrize("has_classes", [False, True])
def test_traffic_resumes_without_a_new_plan_when_a_partition_heals(has_classes):
    matrix_gbps = build_estimate(RATES_GBPS).demands.to_dense(TOPOLOGY.site_count)
    for site, routing in plan_routings(LinkState(CUT_LINKS), has_classes).items():
        share = routing.allowance.to_dense(TOPOLOGY.arc_count)
        budget_gbps = share * TOPOLOGY.compute_arc_capacity()
        policies = fit_policies(routing.policies, budget_gbps, matrix_gbps[site])
        admitted_gbps = policies.compute_path_flow(matrix_gbps[site]).sum()
        assert admitted_gbps == pytest.approx(matrix_gbps[site].sum(), rel=0.01)


def test_backup_policies_avoid_drained_links_and_sites():
    link_state = LinkState(CUT_LINKS, frozenset([1]), frozenset([2]))
    policies = plan_routings(link_state)[0].policies
    assert list(policies.endpoint) == [1, 2]
    assert not np.isin(policies.paths.arc, TOPOLOGY.link_arcs[1]).any()


def test_a_site_that_only_a_drained_site_connects_has_a_backup_policy():
    policies = plan_routings(LinkState(frozenset([1]), drained_sites=frozenset([1])))[0].policies
    assert list(policies.endpoint) == [1, 2, 3]
    assert np.isin(policies.paths.arc, TOPOLOGY.link_arcs[1]).any()


def test_a_backup_policy_ends_at_no_drained_router():
    """Routers 1 and 2 form the site that is cut off. Router 1 is nearer, and drained."""
    topology = build_topology([(0, 1, 100, 1), (0, 2, 100, 5), (1, 2, 100, 0)], site_count=2)
    topology = replace(topology, routers=Routers(("a", "b1", "b2"), np.array([0, 1, 1], np.int32)))
    network, drained = Network(topology, 1, np.zeros(3, int), 8, 100), frozenset([1])
    link_state = LinkState(frozenset([0, 1]), drained_sites=drained, withdrawn_routers=drained)
    routings = {0: Routing(NO_POLICIES, NO_ALLOWANCE)}
    share, matrix_gbps = np.ones(topology.arc_count), np.ones((3, 2))
    paths = add_backup_policies(network, routings, link_state, share, matrix_gbps)[0].policies.paths
    assert topology.arc_head[paths.arc[paths.path_offset[1:] - 1]].tolist() == [2]
