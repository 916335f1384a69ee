"""Plans keep the order of classes, the latency bound, and 95% of the maximum throughput."""

from dataclasses import replace

import numpy as np
import pytest
from pytest import approx

from benchmarks.random_networks import RandomNetwork, draw_pairs, draw_topology
from benchmarks.simulated_run import simulate_and_evaluate
from geltrun.lab.evaluation.baselines import CLASS_VALUE
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.classes import NO_CLASSES, LatencyBound, TrafficClass
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import Mode
from geltrun.model.traffic import DemandEstimate, Demands
from geltrun.router.headend import fit_policies
from geltrun.solver.throughput import Tiers, maximize_throughput
from geltrun.te.planner import Planner
from tests.te.test_planner import build_config
from tests.test_classes import DETOUR, LINKS, build_scenario, get_last_rates, run_scenario
from tests.test_random_networks import simulate_constant_traffic
from tests.topologies import build_topology

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

INTERACTIVE, DEFAULT, BULK = TrafficClass


@pytest.mark.parametrize("are_controllers_down", [False, True])
def test_interactive_traffic_leaves_a_bundle_whose_live_member_exceeds_the_bound(
    tmp_path, are_controllers_down
):
    # With both members, the bundle from s0 to s3 has 25 ms. The detour has 28 ms.
    links = [(0, 3, 100, 5), (0, 3, 100, 45), (0, 1, 100, 14), (1, 3, 100, 14), (1, 2, 9, 1)]
    faults = [Fault(FaultKind.LINK_DOWN, 0, 1)]
    faults += [Fault(FaultKind.CONTROLLER_KILL, 0, 0)] * are_controllers_down
    scenario = build_scenario({(0, INTERACTIVE): 10}, links, slice_count=1, faults=tuple(faults))
    report = run_scenario(tmp_path, scenario)
    assert get_last_rates(report) == [approx(10)]
    assert get_last_rates(report, "above_bound_gbps") == [approx(0, abs=0.01)]


def admit_traffic(
    links, rates, log_deviation=0.05, plan_count=3, max_segment_depth=12, true_rates=None
):
    """Return, for each of a controller's plans, the Gbps that headends admit by key of ``rates``.

    A key is (source, target) or (source, target, class). The headends are offered ``true_rates``
    where these differ from the estimate.
    """
    topology, keys = build_topology(links), sorted(rates)
    source, target, *classes = np.array(keys, np.int32).T.copy()
    traffic_class = classes[0].astype(np.int8) if classes else NO_CLASSES
    demands = Demands(source, target, np.array([float(rates[key]) for key in keys]), traffic_class)
    estimate = DemandEstimate(0, demands, np.full(len(keys), log_deviation))
    merged = demands.merge_classes()
    forecast = DemandEstimate(0, merged, np.full(len(merged.source), log_deviation))
    config = build_config(topology, forecast, max_segment_depth=max_segment_depth)
    if classes:
        config = replace(config, network=replace(config.network, latency_bound=LatencyBound()))
    planner, capacity_gbps = Planner(config, Mode.BUDGETED), topology.compute_arc_capacity()
    shape = (3, topology.site_count) if classes else (topology.site_count,)
    results = []
    for _ in range(plan_count):
        sites, admitted = range(topology.site_count), {}
        routings = planner.compute_routings(estimate, capacity_gbps, config.share, sites).routings
        for site, routing in routings.items():
            offered_gbps, own_keys = np.zeros(shape), [key for key in keys if key[0] == site]
            for key in own_keys:
                offered_gbps[key[:0:-1]] = (true_rates or {}).get(key, rates[key])
            budget_gbps = routing.allowance.to_dense(topology.arc_count) * capacity_gbps
            policies = fit_policies(routing.policies, budget_gbps, offered_gbps, config.network)
            flow_gbps = policies.paths.sum_by_demand(policies.compute_path_flow(offered_gbps))
            admitted_gbps = policies.scatter_rates(flow_gbps, shape)
            admitted |= {key: admitted_gbps[key[:0:-1]] for key in own_keys}
        results.append(admitted)
    return results


def expect_failure(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


def build_line(arc_count):
    return [(site, site + 1, 100, 5) for site in range(arc_count)]


HUB = [(0, 3, 400, 5), (1, 3, 400, 5), (2, 3, 400, 5), (3, 4, 100, 10)]


@pytest.mark.parametrize("traffic_class", [DEFAULT, BULK])
def test_interactive_headroom_does_not_idle_a_link(traffic_class):
    for admitted in admit_traffic(HUB, {(0, 4, INTERACTIVE): 60, (1, 4, traffic_class): 39}, 0.25):
        assert admitted[0, 4, INTERACTIVE] == approx(60, rel=1e-3)
        assert sum(admitted.values()) >= 0.96 * 99


def test_bulk_gets_no_interactive_headroom_before_default_is_served():
    rates = {(0, 4, INTERACTIVE): 55, (0, 4, BULK): 50, (1, 4, DEFAULT): 40}
    for admitted in admit_traffic(HUB, rates, 0.25):
        assert list(admitted.values()) == [
            approx(55, rel=1e-3),
            approx(5, abs=1),
            approx(40, abs=1),
        ]


def build_two_routes(latency_ms):
    """s0 has two routes to s3. Within a segment depth of 3, s4 has only the first."""
    return [(0, 1, 100, 1), (1, 3, 100, 1), (0, 2, 100, 3), (2, 3, 100, latency_ms), (4, 1, 100, 1)]


@pytest.mark.parametrize("traffic_class", [DEFAULT, BULK])
def test_interactive_traffic_yields_a_link_that_another_class_needs(traffic_class):
    rates = {(0, 3, INTERACTIVE): 90, (4, 3, traffic_class): 90}
    for admitted in admit_traffic(build_two_routes(3), rates, plan_count=6, max_segment_depth=3):
        assert list(admitted.values()) == [approx(90, rel=1e-3), approx(90, rel=0.03)]


@pytest.mark.parametrize("traffic_class", [DEFAULT, BULK])
@pytest.mark.parametrize("pair", [(4, 3), (0, 4)], ids=["other headend", "same headend"])
def test_the_latency_bound_costs_three_percent_of_a_slices_traffic(pair, traffic_class):
    rates = {(0, 3, INTERACTIVE): 90, (*pair, traffic_class): 90}
    for admitted in admit_traffic(build_two_routes(30), rates, plan_count=6, max_segment_depth=3):
        assert admitted[0, 3, INTERACTIVE] == approx(90, rel=1e-3)
        assert sum(admitted.values()) == approx(0.97 * 180, rel=0.01)


def simulate_two_routes(bulk_gbps, slice_count):
    """Return the cycles of 90 Gbps of interactive traffic whose second route exceeds its bound."""
    rates = {(0, INTERACTIVE): 90, (4, BULK): bulk_gbps, (5, DEFAULT): 350}
    scenario = build_scenario(rates, [*build_two_routes(30), (5, 3, 400, 1)], 2)
    scenario = replace(scenario, slice_count=slice_count)
    deployment = RandomNetwork(scenario, 3, ()).provision_deployment()
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    return simulate_and_evaluate(scenario, deployment, options).cycles


@pytest.mark.parametrize("slice_count", [1, 6])
def test_the_latency_bound_costs_under_five_percent_of_central(slice_count):
    for cycle in simulate_two_routes(90, slice_count):
        assert cycle.throughput_vs_central >= 0.95
        assert cycle.classes["interactive"].delivered_gbps == approx(90, rel=0.01)


@pytest.mark.parametrize("slice_count", [1, 6])
@pytest.mark.parametrize(
    "bulk_gbps",
    [13, pytest.param(90, marks=expect_failure("The bound would cost 15% of central."))],
)
def test_interactive_traffic_keeps_its_bound_while_bulk_is_dropped(bulk_gbps, slice_count):
    for cycle in simulate_two_routes(bulk_gbps, slice_count):
        assert cycle.classes["interactive"].above_bound_gbps == approx(0, abs=0.1)


@pytest.mark.parametrize("seed", [2, 19, 59, 202, 271, 396])
def test_every_plan_of_an_overloaded_slice_with_classes_carries_95_percent(seed):
    generator = np.random.default_rng(seed)
    check_overloaded_slice(generator, draw_topology(generator))


def check_overloaded_slice(generator, topology):
    pairs = draw_pairs(generator, topology.site_count, generator.random() < 0.7)
    capacity_gbps = topology.compute_arc_capacity()
    rate_gbps = generator.lognormal(0, 1.3, pairs.shape[1])
    rate_gbps *= capacity_gbps.sum() / rate_gbps.sum() * generator.uniform(0.1, 0.7)
    demands = Demands(*pairs[:2], rate_gbps, np.int8(pairs[2]))
    merged = demands.merge_classes()
    tiers = Tiers(demands.split_by_class(merged).T.copy(), CLASS_VALUE)
    central = maximize_throughput(topology, capacity_gbps, merged, tiers=tiers)
    ends = topology.link_source, topology.link_target
    links = list(zip(*ends, topology.link_capacity_gbps, topology.link_latency_ms, strict=True))
    rates = dict(zip(map(tuple, pairs.T.tolist()), rate_gbps, strict=True))
    for admitted in admit_traffic(links, rates):
        assert sum(admitted.values()) >= 0.95 * central.throughput_gbps


@pytest.mark.parametrize("seed", [1005, 1015, 1040, 1054])
def test_an_overloaded_slice_of_many_pairs_with_classes_carries_95_percent(seed):
    generator, site_count = np.random.default_rng(seed), 20
    ends = [(generator.integers(site), site) for site in range(1, site_count)]
    extra_count = generator.integers(site_count + 1)
    ends += [generator.choice(site_count, 2, replace=False) for _ in range(extra_count)]
    links = [
        (*pair, generator.choice([100.0, 100, 200, 400]), np.exp(generator.uniform(0, 4.4)))
        for pair in ends
    ]
    check_overloaded_slice(generator, build_topology(links))


@pytest.mark.parametrize(("idle_count", "active_gbps"), [(1, 150), (2, 150), (2, 100)])
def test_pairs_that_may_resume_idle_under_five_percent_of_a_full_link(idle_count, active_gbps):
    history = {(site, 4): 200 for site in range(idle_count + 1)}
    for cycle in simulate_constant_traffic(HUB, history, [active_gbps] + [0] * idle_count, 1)[1:]:
        assert cycle.throughput_vs_central >= 0.95


@pytest.mark.parametrize("arc_count", [18, 30])
def test_default_traffic_displaces_bulk_on_every_arc_of_a_long_path(arc_count):
    rates = {(site, site + 1, BULK): 100 for site in range(arc_count)}
    rates[0, arc_count, DEFAULT] = 50
    for admitted in admit_traffic(build_line(arc_count), rates, max_segment_depth=2 * arc_count):
        assert admitted[0, arc_count, DEFAULT] == approx(50, rel=0.02)


@expect_failure("The excess rate limit is idle on each of the 18 links.")
def test_an_overestimate_on_a_long_path_costs_under_five_percent():
    rates = {(site, site + 1, BULK): 100 for site in range(18)} | {(0, 18, DEFAULT): 53}
    true_rates = {(0, 18, DEFAULT): 50}
    [admitted] = admit_traffic(build_line(18), rates, 0.05, 1, 36, true_rates)
    assert sum(admitted.values()) >= 0.95 * 19 * 50


@pytest.mark.parametrize(("long_gbps", "min_long_gbps"), [(100, 2), (2000, 5)])
@pytest.mark.parametrize("classes", [(), (DEFAULT,), (BULK,)])
def test_protecting_a_long_pair_costs_under_five_percent(classes, long_gbps, min_long_gbps):
    rates = {(0, 1, *classes): 110, (1, 2, *classes): 110, (0, 2, *classes): long_gbps}
    for admitted in admit_traffic(build_line(2), rates):
        assert sum(admitted.values()) >= 0.96 * 200
        assert admitted[0, 2, *classes] >= 0.99 * min_long_gbps


@pytest.mark.parametrize("classes", [(), (INTERACTIVE,), (DEFAULT,), (BULK,)])
@pytest.mark.parametrize("latency_ms", [600, 1e5])
def test_a_link_of_very_high_latency_carries_traffic_that_needs_it(classes, latency_ms):
    links = [(0, 1, 100, 1), (1, 2, 100, 1), (0, 2, 100, latency_ms)]
    for admitted in admit_traffic(links, {(0, 2, *classes): 120, (1, 2, *classes): 70}):
        assert sum(admitted.values()) == approx(190, rel=0.01)


@pytest.mark.parametrize(
    "route_count",
    [24, 48, pytest.param(80, marks=expect_failure("A policy has at most 64 paths."))],
)
def test_a_pair_uses_more_than_16_paths_if_its_traffic_needs_them(route_count):
    links = [(end, 2 + route, 100, 5) for route in range(route_count) for end in (0, 1)]
    admitted = admit_traffic(links, {(0, 1): 95 * route_count}, plan_count=route_count // 8)[-1]
    assert admitted[0, 1] >= 0.99 * 95 * route_count


def test_provisioned_shares_keep_interactive_traffic_within_its_bound_beside_bulk(tmp_path):
    scenario = build_scenario({(0, BULK): 100, (1, INTERACTIVE): 70}, LINKS + DETOUR, 1)
    report = run_scenario(tmp_path, scenario, "--shares", "static")
    assert get_last_rates(report) == approx([70, 100], rel=0.01)
    assert get_last_rates(report, "above_bound_gbps") == [approx(0, abs=0.1), None]
