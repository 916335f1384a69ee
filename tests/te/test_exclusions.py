"""Solves and plans under random exclusions, against an enumeration of the permitted paths."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import optimize

from benchmarks.standard_form import build_standard_form
from geltrun.controller.backup_policies import add_backup_policies
from geltrun.controller.interim_routing import build_interim_routing
from geltrun.controller.last_routings import fit_routing
from geltrun.controller.reachability import find_permitted_demands
from geltrun.model.classes import CLASS_COUNT, LatencyBound, TrafficClass
from geltrun.model.errors import InputError
from geltrun.model.link_state import LinkState
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance
from geltrun.model.policy import ExclusionRule, OperatorPolicy, SitePairs
from geltrun.model.settings import Mode
from geltrun.model.traffic import Demands, TrafficSeries, expand_classes
from geltrun.solver.peak_utilization import compute_least_peak_utilization
from geltrun.solver.throughput import build_throughput_problem, maximize_throughput
from geltrun.te.connectivity import find_disconnected_pairs
from geltrun.te.offline.routing import refine_routing, reroute_classes, round_flows, route_demands
from geltrun.te.path_finder import PathFinder
from geltrun.te.plan_check import PlanningError, verify_paths
from geltrun.te.planner import Planner
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from tests.exclusions import add_random_tags, draw_policy, is_permitted, list_excluded_paths
from tests.solver.graphs import (
    SITE_COUNT,
    SOURCE,
    TARGET,
    convert_to_lists,
    enumerate_paths,
    generate_topology,
)
from tests.te.test_planner import build_config, build_estimate
from tests.topologies import build_topology

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

SITES = list(range(SITE_COUNT))
# The link from s0 to s1 and the second of the two from s1 to s2 are leased.
RING = replace(
    build_topology([(0, 1, 100, 1), (1, 2, 50, 1), (1, 2, 50, 1), (2, 3, 100, 5), (3, 0, 100, 5)]),
    link_tags={"first": (0,), "member": (2,)},
)


class RandomCase:
    def __init__(self, seed, has_classes, mean_gbps=0.3):
        self.rng = rng = np.random.default_rng(seed)
        self.topology = add_random_tags(rng, generate_topology(rng))
        self.policy = draw_policy(rng, self.topology)
        pairs = Demands(SOURCE, TARGET, np.ones(len(SOURCE))).select_pairs(SOURCE != TARGET)
        if has_classes:
            pairs = expand_classes(pairs, np.ones((CLASS_COUNT, len(pairs.source))))
        self.demands = pairs.build_demands(mean_gbps * rng.lognormal(0, 1, len(pairs.source)))
        config = build_config(self.topology, build_estimate(self.demands.merge_classes()), 3)
        self.network = replace(config.network, operator_policy=self.policy)
        paths, capacity_gbps = config.planning_model.paths, self.topology.compute_arc_capacity()
        paths = paths.select_paths(paths.compute_path_minimum(capacity_gbps) > 0)
        model = replace(config.planning_model, paths=paths)
        if has_classes:
            self.network = replace(self.network, latency_bound=LatencyBound())
            model = replace(model, class_fraction=np.full((3, len(model.log_deviation)), 1 / 3))
        allowances = dict.fromkeys(SITES, Allowance.from_dense(config.share / SITE_COUNT))
        self.config = replace(
            config, network=self.network, planning_model=model, safe_allowances=allowances
        )
        self.constraints = self.network.build_path_constraints()

    def list_permitted_paths(self, capacity_gbps):
        """Return them by demand."""
        paths, demands = enumerate_paths(self.topology, capacity_gbps > 0, None), self.demands
        return [
            [path for path in paths[pair] if is_permitted(self.topology, self.policy, path, color)]
            for pair, color in zip(
                demands.source * SITE_COUNT + demands.target, demands.pair_class, strict=True
            )
        ]

    def solve_with_highs(self, capacity_gbps, rate_gbps):
        paths = PathSet.from_lists(self.list_permitted_paths(capacity_gbps))
        form = build_standard_form(build_throughput_problem(paths, capacity_gbps, rate_gbps))
        return -optimize.linprog(form.linear, form.matrix, form.bound).fun

    def check_routings(self, routings, capacity_gbps=None):
        """With ``capacity_gbps``, exactly the connected demands must have a path."""
        routed = set()
        for router, routing in routings.items():
            table = routing.policies
            assert not list_excluded_paths(self.topology, self.policy, table)
            assert table.has_valid_paths(self.topology, router)
            keys = list(zip(table.endpoint.tolist(), table.policy_class.tolist(), strict=True))
            assert keys == sorted(set(keys))
            has_path = np.diff(table.paths.demand_offset) > 0
            routed |= {(router, *keys[index]) for index in np.flatnonzero(has_path)}
        if capacity_gbps is not None:
            is_connected = np.array(list(map(bool, self.list_permitted_paths(capacity_gbps))))
            expected = self.demands.select_pairs(is_connected)
            assert routed == set(
                zip(expected.source, expected.target, expected.pair_class, strict=True)
            )


@pytest.fixture(params=[(seed, seed % 3 > 0) for seed in range(12)], ids=str)
def case(request):
    return RandomCase(*request.param)


def test_bounds_of_the_optimum_enclose_that_of_highs(case):
    topology, solution = case.topology, None
    merged = case.constraints.merge_classes(topology, case.demands)
    for _ in range(3):
        capacity_gbps = topology.compute_arc_capacity(case.rng.choice(topology.link_count, 2))
        solution = maximize_throughput(
            topology, capacity_gbps, merged, solution, 1e-4, case.constraints
        )
        expected = case.solve_with_highs(capacity_gbps, case.demands.rate_gbps)
        assert solution.throughput_gbps - 1e-6 <= expected <= solution.upper_bound_gbps + 1e-9
        assert solution.gap <= 1e-4


def test_least_peak_utilization_carries_all_connected_traffic(case):
    capacity_gbps, rate_gbps = case.topology.compute_arc_capacity(), case.demands.rate_gbps
    peak = compute_least_peak_utilization(case.topology, case.demands, case.constraints)
    expected = rate_gbps @ list(map(bool, case.list_permitted_paths(capacity_gbps)))
    assert case.solve_with_highs(1.001 * peak * capacity_gbps, rate_gbps) == pytest.approx(expected)
    assert case.solve_with_highs(0.99 * peak * capacity_gbps, rate_gbps) < expected - 1e-6


def test_disconnected_pairs_are_those_without_a_permitted_path(case):
    capacity_gbps, demands = case.topology.compute_arc_capacity(), case.demands
    found = find_disconnected_pairs(case.topology, case.constraints, demands.has_classes)
    is_lost = ~np.array(list(map(bool, case.list_permitted_paths(capacity_gbps))))
    case.policy = OperatorPolicy()
    is_lost &= np.array(list(map(bool, case.list_permitted_paths(capacity_gbps))))
    assert found.pair_keys.tolist() == demands.pair_keys[is_lost].tolist()


def test_a_controller_knows_which_demands_have_a_permitted_live_path(case):
    down_links, demands = (
        frozenset(case.rng.choice(case.topology.link_count, 3).tolist()),
        case.demands,
    )
    paths = case.list_permitted_paths(case.topology.compute_arc_capacity(down_links))
    is_permitted = find_permitted_demands(case.network, SITES, down_links)
    assert is_permitted[demands.source, demands.pair_class, demands.target].tolist() == list(
        map(bool, paths)
    )


@pytest.mark.parametrize("mode", list(Mode))
def test_successive_plans_use_only_permitted_paths_and_omit_no_pair(case, mode):
    planner, topology, demands = Planner(case.config, mode), case.topology, case.demands
    for failure_count in 0, 0, 2, 2, 0:
        down_links = frozenset(case.rng.choice(topology.link_count, failure_count).tolist())
        capacity_gbps = topology.compute_arc_capacity(down_links)
        estimate = build_estimate(demands.build_demands(case.rng.permutation(demands.rate_gbps)))
        share = case.config.share
        routings = planner.compute_routings(estimate, capacity_gbps, share, SITES).routings
        case.check_routings(routings, capacity_gbps)
        if mode is Mode.BUDGETED:
            inputs = LinkState(down_links), share, demands.to_dense(SITE_COUNT)
            case.check_routings(add_backup_policies(case.network, routings, *inputs))


def test_interim_routings_use_only_permitted_paths_and_omit_no_pair(case):
    routings = {site: build_interim_routing(case.config, site, LinkState()) for site in SITES}
    case.check_routings(routings, case.topology.compute_arc_capacity())


def test_a_plan_of_another_policy_fails_the_check_and_loses_its_excluded_paths(case):
    config = replace(case.config, network=replace(case.network, operator_policy=OperatorPolicy()))
    inputs = build_estimate(case.demands), case.topology.compute_arc_capacity(), config.share, SITES
    for site, routing in Planner(config, Mode.BUDGETED).compute_routings(*inputs).routings.items():
        fitted = fit_routing(case.network, routing, site)
        if not list_excluded_paths(case.topology, case.policy, routing.policies):
            assert fitted is routing
            continue
        with pytest.raises(PlanningError, match="that the policy excludes"):
            verify_paths(case.network, site, routing.policies)
        case.check_routings({site: fitted} if fitted else {})


def test_offline_routing_uses_only_permitted_paths_and_nears_the_optimum(case):
    capacity_gbps, demands = case.topology.compute_arc_capacity(), case.demands
    finder = PathFinder(case.network, demands, capacity_gbps, case.constraints)
    flows = reroute_classes(finder, *round_flows(finder, route_demands(finder, None)))
    paths, flow_gbps, *_ = refine_routing(finder, *flows)
    permitted = case.list_permitted_paths(capacity_gbps)
    for used, expected in zip(convert_to_lists(paths), permitted, strict=True):
        assert all(path in expected for path in used)
    highest = demands.pair_class == demands.pair_class.min()
    expected_gbps = case.solve_with_highs(capacity_gbps, demands.rate_gbps * highest)
    assert paths.sum_by_demand(flow_gbps) @ highest >= 0.965 * expected_gbps


def provision_ring(*rules, **settings):
    pairs = Demands(np.int32([0, 1]), np.int32([1, 2]), np.ones(2))
    demands = expand_classes(pairs, np.full((CLASS_COUNT, 2), 10.0))
    history = TrafficSeries(
        demands.source, demands.target, demands.rate_gbps[None], 0.0, 300.0, demands.traffic_class
    )
    policy = OperatorPolicy(exclusions=rules)
    return provision_deployment(
        RING, history, ProvisionSettings(2, operator_policy=policy, **settings)
    )


def test_one_tagged_member_excludes_its_bundle_from_safe_plans():
    deployment = provision_ring(ExclusionRule(("member",), (TrafficClass.BULK,)))
    table = deployment.safe_routings[1].policies
    _, default, bulk = convert_to_lists(
        table.paths.select_demands(np.flatnonzero(table.endpoint == 2))
    )
    assert [RING.arc_head[path].tolist() for path in bulk] == [[0, 3, 2]]
    assert RING.arc_head[default[0]].tolist() == [2]


def test_provisioning_names_a_pair_that_the_exclusions_disconnect():
    rule = ExclusionRule(("first", "member"), (TrafficClass.BULK,), SitePairs(("s1",), ("s3",)))
    message = "leave bulk traffic from 's1' to 's3' without a path .disconnected pairs: 2."
    with pytest.raises(InputError, match=message):
        provision_ring(rule)


def test_the_segment_depth_must_fit_the_detours():
    with pytest.raises(InputError, match="expected at least 3, the hops from 's0' to 's1'"):
        provision_ring(ExclusionRule(("first",), (TrafficClass.BULK,)), max_segment_depth=2)


def test_classes_with_equal_exclusions_stay_one_demand():
    rule = ExclusionRule(("first",), (TrafficClass.DEFAULT,), SitePairs(("s0",), ("s1",)))
    pairs = Demands(np.int32([0, 0]), np.int32([1, 2]), np.ones(2))
    demands = expand_classes(pairs, np.array([[1.0, 0.0], [2.0, 20.0], [4.0, 40.0]]))
    merged = PathConstraints(exclusions=(rule,)).merge_classes(RING, demands)
    assert merged.target.tolist() == [1, 1, 2]
    assert merged.traffic_class.tolist() == [0, 1, 0]
    assert merged.rate_gbps.tolist() == [5, 2, 60]
