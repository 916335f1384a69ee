"""A drained router receives traffic only if no permitted path leads to a sibling."""

from dataclasses import replace

import numpy as np
import pytest

from geltrun.model.classes import TrafficClass
from geltrun.model.link_state import LinkState
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.plan import Plan, PolicyTable
from geltrun.model.policy import ExclusionRule, OperatorPolicy
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import RouterShares
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.router.forwarding import Forwarding, ForwardingInputs
from geltrun.router.lease import RouterRecord
from geltrun.te.connectivity import find_disconnected_pairs
from geltrun.te.plan_check import PlanningError, verify_drains
from geltrun.te.planner import Planner
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.solver.test_anycast import build_router_topology
from tests.te.test_planner import build_estimate

# Router 1 is behind router 0, which has a link to each of the routers 2 and 3 of site 2.
LINKS = [(1, 0, 100, 5), (0, 2, 100, 10), (0, 3, 100, 10), (2, 3, 400, 0.1)]
TOPOLOGY = build_router_topology(LINKS, [0, 1, 2, 2])
DRAINED_ROUTER, SIBLING_ARC, DRAINED_ARC = 3, 2, 4
DRAINS = LinkState(drained_sites=frozenset([3]), withdrawn_routers=frozenset([3]))
CONSTRAINTS = PathConstraints(12).replace_drains(DRAINS)
SOURCE, TARGET = np.int32([0, 0, 1, 1, 1, 1]), np.int32([2, 2, 0, 0, 2, 2])
CLASSES = np.int8([TrafficClass.INTERACTIVE, TrafficClass.DEFAULT] * 3)


@pytest.fixture(scope="module")
def config():
    history = TrafficSeries(SOURCE, TARGET, np.full((1, 6), 20.0), 0, 300, CLASSES)
    return provision_deployment(TOPOLOGY, history, ProvisionSettings(1)).build_controller_config(0)


def list_egress_routers(config, rate_gbps, capacity_gbps, share):
    estimate = build_estimate(Demands(SOURCE, TARGET, np.array(rate_gbps, float), CLASSES))
    planner, egress_routers = Planner(config, Mode.BUDGETED), set()
    for _ in range(2):
        result = planner.compute_routings(estimate, capacity_gbps, share, [0, 1], DRAINS)
        for routing in result.routings.values():
            egress_routers.update(TOPOLOGY.arc_head[routing.policies.paths.arc].tolist())
    return egress_routers & {2, 3}


def test_interactive_traffic_that_fills_the_link_to_the_sibling_moves_no_lower_class(config):
    rate_gbps, capacity_gbps = [150, 20, 150, 20, 50, 20], TOPOLOGY.compute_arc_capacity()
    assert list_egress_routers(config, rate_gbps, capacity_gbps, config.share) == {2}


def test_a_share_of_zero_on_the_link_to_the_sibling_moves_no_traffic(config):
    share = np.where(np.arange(TOPOLOGY.arc_count) == SIBLING_ARC, 0.0, config.share)
    assert list_egress_routers(config, [20] * 6, TOPOLOGY.compute_arc_capacity(), share) == {2}


def test_the_drained_router_is_the_last_resort_once_the_link_to_its_sibling_fails(config):
    capacity_gbps = TOPOLOGY.compute_arc_capacity([1])
    assert list_egress_routers(config, [150] * 6, capacity_gbps, config.share) == {DRAINED_ROUTER}


def test_the_check_of_a_plan_accepts_a_drained_egress_only_without_a_path_to_the_sibling():
    table = PolicyTable.from_flows(np.int32([2]), PathSet.from_lists([[[DRAINED_ARC]]]), np.ones(1))
    verify_drains(TOPOLOGY, CONSTRAINTS, TOPOLOGY.compute_arc_capacity([1]) > 0, 0, table)
    with pytest.raises(PlanningError, match="ends at a drained router of site 2"):
        verify_drains(TOPOLOGY, CONSTRAINTS, TOPOLOGY.compute_arc_capacity() > 0, 0, table)


def test_the_check_of_a_plan_refuses_a_drained_transit():
    paths = PathSet.from_lists([[[DRAINED_ARC ^ 1, 1]]])  # from router 3 over router 0 to router 1
    table = PolicyTable.from_flows(np.int32([1]), paths, np.ones(1))
    constraints = PathConstraints(drained_routers=frozenset([0]))
    with pytest.raises(PlanningError, match="through a drained router"):
        verify_drains(TOPOLOGY, constraints, TOPOLOGY.compute_arc_capacity() > 0, 3, table)


def test_a_pair_whose_exclusions_leave_only_a_drained_egress_is_disconnected():
    topology = replace(TOPOLOGY, link_tags={"satellite": (1,)})
    rules = (ExclusionRule(("satellite",), (TrafficClass.INTERACTIVE,)),)
    pairs = find_disconnected_pairs(topology, replace(CONSTRAINTS, exclusions=rules), True)
    assert {(0, 2), (1, 2)} <= set(zip(pairs.source, pairs.target, strict=True))
    assert set(pairs.pair_class) == {TrafficClass.INTERACTIVE}


@pytest.mark.parametrize(
    ("link_state", "expected_fill"),
    [
        (DRAINS, [1, 0]),
        (replace(DRAINS, drained_sites=frozenset([2, 3])), [1, 0]),
        (replace(DRAINS, down_links=frozenset([1])), [0, 1]),
    ],
    ids=["router", "router-of-drained-site", "last-resort"],
)
def test_a_safe_plan_ends_at_a_drained_router_only_as_the_last_resort(link_state, expected_fill):
    history = TrafficSeries(np.int32([0]), np.int32([2]), np.array([[150.0]]), 0, 300)
    config = provision_deployment(TOPOLOGY, history, ProvisionSettings(1)).build_router_config(0)
    forwarding, offered_gbps = (
        Forwarding(ClusterSettings(), lambda _: None),
        np.array([0, 0, 150.0]),
    )
    forwarding.set_offered(offered_gbps, 0.0)
    for now_s, state in enumerate([LinkState(), link_state]):
        inputs = (
            config,
            RouterRecord(0),
            state,
            RouterShares(b"", config.policer_share),
            True,
            now_s,
        )
        forwarding.update(ForwardingInputs(*inputs, frozenset(), frozenset(), frozenset()))
    policies = forwarding.policies
    flow_gbps = policies.compute_path_flow(offered_gbps)
    load_gbps = policies.paths.compute_arc_load(flow_gbps, TOPOLOGY.arc_count)
    arcs = [SIBLING_ARC, DRAINED_ARC]
    allowance_gbps = 100 * config.safe_routing.allowance.to_dense(TOPOLOGY.arc_count)[arcs]
    assert load_gbps[arcs] / allowance_gbps == pytest.approx(expected_fill, rel=1e-3)


def compute_forwarded_load(config, link_state, offered_gbps, routing=None, mode=Mode.BUDGETED):
    """Return each arc's load. Without ``routing`` it is that of the safe plan.

    The drain of router 3 is enforced.
    """
    record = RouterRecord(0)
    if routing:
        plan = Plan(config.deployment_id, 0, config.router, 1, 1, 0, 100.0, 100.0, 0, routing)
        record = replace(record, plan=plan)
    forwarding = Forwarding(ClusterSettings(mode=mode), lambda _: None)
    forwarding.set_offered(offered_gbps, 0.0)
    shares, limits = RouterShares(b"", config.policer_share), (frozenset(), frozenset())
    for now_s in 0.0, 5.0:
        inputs = config, record, link_state, shares, True, now_s, *limits
        forwarding.update(ForwardingInputs(*inputs, frozenset([DRAINED_ROUTER])))
    assert (forwarding.get_leased_plan() is not None) == bool(routing)
    flow_gbps = forwarding.policies.compute_path_flow(offered_gbps)
    return forwarding.policies.paths.compute_arc_load(flow_gbps, config.network.topology.arc_count)


@pytest.mark.parametrize("mode", [Mode.BUDGETED, Mode.LP])
@pytest.mark.parametrize(
    ("links", "link_state", "source", "target", "expected_gbps"),
    [
        (LINKS, replace(DRAINS, down_links=frozenset([1])), 2, 0, 50),
        ([*LINKS[1:], (1, 2, 100, 5)], replace(DRAINS, down_links=frozenset([0])), 0, 2, 50),
        (LINKS, replace(DRAINS, withdrawn_routers=frozenset([2, 3])), 0, 2, 150),
    ],
    ids=["only-exit-of-sibling", "unreachable-sibling", "drained-sibling"],
)
def test_an_enforced_drain_keeps_the_last_resort_of_a_plan(
    links, link_state, source, target, expected_gbps, mode
):
    topology = build_router_topology(links, [0, 1, 2, 2])
    link_state = replace(link_state, drained_sites=link_state.withdrawn_routers)
    link_state = link_state.add_stranded_routers(topology)
    demands = Demands(np.int32([source]), np.int32([target]), np.array([1.0 * expected_gbps]))
    history = demands.build_series(demands.rate_gbps[None], 0, 300)
    deployment = provision_deployment(topology, history, ProvisionSettings(1))
    config = deployment.build_controller_config(0)
    capacity_gbps = topology.compute_arc_capacity(link_state.down_links)
    result = Planner(config, mode).compute_routings(
        build_estimate(demands), capacity_gbps, config.share, [source], link_state
    )
    offered_gbps = 1.0 * expected_gbps * (np.arange(3) == target)
    load_gbps = compute_forwarded_load(
        deployment.build_router_config(source),
        link_state,
        offered_gbps,
        result.routings[source],
        mode,
    )
    assert load_gbps[topology.arc_head == DRAINED_ROUTER].any()
    assert load_gbps[topology.arc_tail == source].sum() == pytest.approx(expected_gbps, rel=1e-3)


def test_a_safe_plan_without_a_path_to_the_sibling_sends_nothing_to_the_drained_router():
    """Router 0 has 16 wide routes to router 3, and a narrow one over router 1 to the sibling."""
    relays = range(4, 20)
    links = [(0, 1, 10, 50), (1, 2, 10, 50), (2, 3, 400, 0.1)]
    links += [(end, relay, 400, 1) for relay in relays for end in (0, DRAINED_ROUTER)]
    topology = build_router_topology(links, [0, 1, 2, 2, *(each - 1 for each in relays)])
    history = TrafficSeries(np.int32([0]), np.int32([2]), np.array([[5.0]]), 0, 300)
    config = provision_deployment(topology, history, ProvisionSettings(1)).build_router_config(0)
    load_gbps = compute_forwarded_load(config, DRAINS, 5.0 * (np.arange(topology.site_count) == 2))
    assert load_gbps[topology.arc_head == 2].sum() == pytest.approx(5, rel=1e-3)
    assert not load_gbps[topology.arc_head == DRAINED_ROUTER].any()


def test_the_last_resort_of_one_class_is_closed_to_the_others_on_a_safe_plan():
    topology = replace(TOPOLOGY, link_tags={"satellite": (1,)})
    policy = OperatorPolicy(
        exclusions=(ExclusionRule(("satellite",), (TrafficClass.INTERACTIVE,)),)
    )
    history = TrafficSeries(SOURCE[:2], TARGET[:2], np.array([[10.0, 120.0]]), 0, 300, CLASSES[:2])
    deployment = provision_deployment(
        topology, history, ProvisionSettings(1, operator_policy=policy)
    )
    offered_gbps = np.outer([10.0, 120.0, 0.0], [0, 0, 1])
    load_gbps = compute_forwarded_load(deployment.build_router_config(0), DRAINS, offered_gbps)
    assert load_gbps[DRAINED_ARC] == pytest.approx(10, rel=1e-3)
