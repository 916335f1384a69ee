"""Compare the answers of ``plan`` with arc-flow and path-flow programs that HiGHS solves."""

import os
from itertools import combinations, pairwise, permutations

import networkx as nx
import numpy as np
import pytest
from scipy.optimize import linprog

from geltrun import api
from geltrun.model.classes import CLASS_NAMES
from geltrun.te.offline import routing
from tests.te.test_priorities import admit_traffic, build_line, build_two_routes
from tests.topologies import build_topology

FIRST_SEED = int(os.environ.get("PLAN_FIRST_SEED", "0"))
SEEDS = range(FIRST_SEED, FIRST_SEED + int(os.environ.get("PLAN_SEED_COUNT", "12")))
NO_BOUND = api.LatencyBound(10, 10_000)


def build_random_case(seed, has_classes):
    """Capacities and rates span 6 orders of magnitude, and latencies 4."""
    rng = np.random.default_rng(seed)
    site_count, spread = rng.integers(4, 8), rng.choice([0.5, 3])
    ends = [(site, rng.integers(site)) for site in range(1, site_count)]
    ends += [rng.choice(site_count, 2, replace=False) for _ in range(rng.integers(1, 6))]
    topology = build_topology(
        [
            (*each, 10 ** rng.uniform(1 - spread, 1 + spread), 10 ** rng.uniform(-2, 2))
            for each in ends
        ]
    )
    factor = rng.choice([1, 1, 1, 1, 0.1], (len(ends), 2))
    topology = topology.replace_capacity(factor * topology.compute_link_capacity())
    rate_gbps = {
        (*pair, *[name] * has_classes): 10 ** rng.uniform(-spread, spread)
        for pair in permutations(topology.site_names, 2)
        for name in CLASS_NAMES[: 1 + 2 * has_classes]
        if rng.random() < 0.3 or pair == ("s0", "s1")
    }
    return topology, api.build_demands(topology, rate_gbps)


class PathProgram:
    """Has a variable for every simple path."""

    def __init__(self, topology, demands):
        self.capacity_gbps, self.rate_gbps = topology.compute_arc_capacity(), demands.rate_gbps
        arcs = {
            ends: arc
            for arc, ends in enumerate(zip(topology.arc_tail, topology.arc_head, strict=True))
        }
        graph = nx.DiGraph(list(arcs))
        paths = [
            (demand, [arcs[hop] for hop in pairwise(sites)])
            for demand, ends in enumerate(zip(demands.source, demands.target, strict=True))
            for sites in nx.all_simple_paths(graph, *ends)
        ]
        self.path_demand = np.array([demand for demand, _ in paths])
        self.by_demand = 1.0 * (self.path_demand == np.arange(len(self.rate_gbps))[:, None])
        self.by_arc = np.array([np.bincount(path, minlength=len(arcs)) for _, path in paths]).T
        self.latency_ms = topology.arc_latency_ms @ self.by_arc

    def maximize_carried(self, is_counted, min_gbps, is_allowed=True):
        """Return the most that the counted demands carry while each demand has ``min_gbps``."""
        result = linprog(
            -1.0 * is_counted[self.path_demand] * is_allowed,
            np.vstack([self.by_arc, self.by_demand, -self.by_demand * is_allowed]),
            1e3 * np.concatenate([self.capacity_gbps, self.rate_gbps, -(1 - 1e-9) * min_gbps]),
        )
        assert result.success
        return -result.fun / 1e3

    def minimize_peak(self, is_allowed=True):
        result = linprog(
            np.append(0 * self.latency_ms, 1),
            np.column_stack(
                [
                    self.by_arc * (self.rate_gbps[self.path_demand] / self.capacity_gbps[:, None]),
                    -np.ones(len(self.by_arc)),
                ]
            ),
            0 * self.capacity_gbps,
            np.column_stack([self.by_demand * is_allowed, 0 * self.rate_gbps]),
            np.ones(len(self.rate_gbps)),
        )
        assert result.success
        return result.fun

    def find_bounded_paths(self, demands, bound):
        lowest_ms = np.where(self.by_demand, self.latency_ms, np.inf).min(axis=1)
        max_ms = np.where(
            demands.pair_class == 0, bound.factor * lowest_ms + bound.slack_ms, np.inf
        )
        return self.latency_ms <= max_ms[self.path_demand]


def compute_carried(topology, demands, **options):
    plan = api.plan_traffic(topology, demands, **options)
    assert plan.summary.max_utilization <= 1 + 1e-9
    assert plan.summary.carried_gbps <= plan.summary.upper_bound_gbps * (1 + 1e-9)
    return np.array([each.carried_gbps for each in plan.demands])


@pytest.mark.parametrize("seed", SEEDS)
def test_the_lowest_peak_is_that_of_highs(seed):
    topology, demands = build_random_case(seed, seed % 2)
    expected = PathProgram(topology, demands).minimize_peak()
    assert api.find_lowest_peak_utilization(topology, demands) == pytest.approx(expected, rel=3e-4)


@pytest.mark.parametrize("has_classes", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
def test_every_demand_is_carried_if_all_fit(seed, has_classes):
    topology, demands = build_random_case(seed, has_classes)
    program = PathProgram(topology, demands)
    load = 0.999 / program.minimize_peak(program.find_bounded_paths(demands, api.LatencyBound()))
    demands = demands.build_demands(load * demands.rate_gbps)
    carried_gbps = compute_carried(topology, demands, latency_bound=api.LatencyBound())
    assert carried_gbps == pytest.approx(demands.rate_gbps, rel=1e-6)


@pytest.mark.parametrize("has_classes", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
def test_only_priorities_limit_an_overloaded_network(seed, has_classes):
    check_class_totals(*build_random_case(seed, has_classes), tolerance=1e-7)


def check_class_totals(topology, demands, tolerance):
    program, rate_gbps = PathProgram(topology, demands), demands.rate_gbps
    carried_gbps = compute_carried(topology, demands, latency_bound=NO_BOUND)
    # A class may lose only to higher classes, and to the floors or protected parts of others.
    reserved_gbps = np.minimum(carried_gbps, (0.02 if demands.has_classes else 0.2) * rate_gbps)
    for each in np.unique(demands.pair_class):
        min_gbps = np.where(demands.pair_class < each, carried_gbps, reserved_gbps)
        expected_gbps = program.maximize_carried(demands.pair_class == each, min_gbps)
        actual_gbps = carried_gbps[demands.pair_class == each].sum()
        assert actual_gbps == pytest.approx(expected_gbps, abs=tolerance * carried_gbps.sum())


def double_member(topology, bundle):
    capacity_gbps = topology.compute_link_capacity()
    link = max(topology.find_bundle_links(bundle), key=lambda link: capacity_gbps[link].max())
    capacity_gbps[link] *= 2
    return topology.replace_capacity(capacity_gbps)


@pytest.mark.parametrize("seed", [*SEEDS, 920075])  # There, a half-empty link limits a floor.
def test_upgrades_gain_what_a_second_circuit_carries(seed):
    topology, demands = build_random_case(seed, seed % 2)
    baseline_gbps = compute_carried(topology, demands).sum()
    upgrades = api.rank_upgrades(topology, demands)
    gained_gbps = {
        (each.source, each.target): each.gained_gbps for each in upgrades if not each.series
    }
    for bundle in range(topology.arc_count // 2):
        carried_gbps = compute_carried(double_member(topology, bundle), demands).sum()
        assert gained_gbps.get(topology.get_arc_routers(2 * bundle), 0) == pytest.approx(
            max(carried_gbps - baseline_gbps, 0), abs=1e-7 * baseline_gbps
        )


@pytest.mark.parametrize("max_count", [0, routing.MAX_DEMAND_COUNT])
def test_large_traffic_does_not_hide_a_small_bottleneck(monkeypatch, max_count):
    monkeypatch.setattr(routing, "MAX_DEMAND_COUNT", max_count)
    topology = build_topology([(0, 1, 1e6, 1), (1, 2, 10, 1)])
    topology = topology.replace_capacity(np.array([[1e6, 1e6], [10, 100]]))
    demands = api.build_demands(topology, {("s0", "s1"): 8e5, ("s1", "s2"): 25})
    assert api.rank_upgrades(topology, demands) == [api.Upgrade("s1", "s2", 100, pytest.approx(10))]
    assert api.find_lowest_peak_utilization(topology, demands) == pytest.approx(2.5, rel=3e-4)


@pytest.mark.parametrize("max_count", [0, routing.MAX_DEMAND_COUNT])
def test_a_very_long_link_is_used_before_traffic_is_dropped(monkeypatch, max_count):
    monkeypatch.setattr(routing, "MAX_DEMAND_COUNT", max_count)
    topology = build_topology([(0, 1, 100, 0.1), (1, 2, 100, 0.1), (0, 2, 30, 250)])
    demands = api.build_demands(topology, {("s0", "s2"): 130})
    assert compute_carried(topology, demands) == pytest.approx([130], rel=1e-4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the protected part costs throughput")
def test_an_overloaded_plan_reaches_its_upper_bound():
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])
    demands = api.build_demands(topology, dict.fromkeys(combinations(topology.site_names, 2), 100))
    summary = api.plan_traffic(topology, demands).summary
    assert summary.carried_gbps >= 0.9999 * summary.upper_bound_gbps


@pytest.mark.parametrize("seed", SEEDS)
def test_classes_lose_no_traffic_without_the_exact_program(monkeypatch, seed):
    monkeypatch.setattr(routing, "MAX_DEMAND_COUNT", 0)
    check_class_totals(*build_random_case(seed, has_classes=True), tolerance=3e-4)


@pytest.mark.parametrize("max_count", [0, routing.MAX_DEMAND_COUNT])
def test_interactive_traffic_leaves_a_link_that_default_traffic_needs(monkeypatch, max_count):
    monkeypatch.setattr(routing, "MAX_DEMAND_COUNT", max_count)
    # The only path from s1 to s2 is their link, because the others are one-way.
    topology = build_topology([(0, 1, 1, 1), (1, 2, 1, 1), (0, 3, 1, 1), (3, 2, 1, 2)])
    topology = topology.replace_capacity(np.array([[100.0, 0.0]] * 4))
    demands = api.build_demands(topology, {("s0", "s2", "interactive"): 80, ("s1", "s2"): 90})
    assert api.plan_traffic(topology, demands).summary.carried_gbps == pytest.approx(170)


INEXACT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="too many demands for the exact program"
)


@pytest.mark.parametrize("seed", [2, pytest.param(85, marks=INEXACT)])
def test_a_plan_of_many_demands_is_exact(monkeypatch, seed):
    monkeypatch.setattr(routing, "MAX_DEMAND_COUNT", 0)
    check_class_totals(*build_random_case(seed, has_classes=True), tolerance=1e-7)


@pytest.mark.parametrize("max_count", [0, routing.MAX_DEMAND_COUNT])
@pytest.mark.parametrize(
    ("long_gbps", "expected_gbps"),
    [
        (10, 2),
        (100, 4),
        (250, 5),
        (2000, 7),
    ],
    ids=["protected part", "2% of the maximum", "floor", "3.5% of the maximum"],
)
def test_a_long_pair_costs_as_much_as_under_a_controller(
    monkeypatch, max_count, long_gbps, expected_gbps
):
    monkeypatch.setattr(routing, "MAX_DEMAND_COUNT", max_count)
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])
    rate_gbps = {("s0", "s1"): 100, ("s0", "s2"): long_gbps, ("s1", "s2"): 100}
    assert compute_carried(topology, api.build_demands(topology, rate_gbps)) == pytest.approx(
        [100 - expected_gbps, expected_gbps, 100 - expected_gbps], abs=1e-5 if max_count else 0.1
    )


@pytest.mark.parametrize("seed", SEEDS)
def test_priorities_have_a_bounded_cost_on_a_saturated_ring(seed):
    rng = np.random.default_rng(seed)
    topology = build_topology([(a, (a + 1) % 7, rng.uniform(50, 200), 1) for a in range(7)])
    pairs = permutations(topology.site_names, 2)
    demands = api.build_demands(topology, {each: 10 ** rng.uniform(1, 2.5) for each in pairs})
    zeros = 0 * demands.rate_gbps
    max_gbps = PathProgram(topology, demands).maximize_carried(zeros == 0, zeros)
    assert compute_carried(topology, demands).sum() >= (0.965 - 1e-7) * max_gbps
    check_class_totals(topology, demands, tolerance=1e-7)


def test_the_floor_of_a_long_bulk_pair_has_a_bounded_cost():
    topology = build_topology([(0, 1, 100, 1), (1, 2, 100, 1)])
    rate_gbps = {("s0", "s1", "bulk"): 100, ("s0", "s2", "bulk"): 2000, ("s1", "s2", "bulk"): 100}
    assert compute_carried(topology, api.build_demands(topology, rate_gbps)).sum() >= 0.95 * 200


@pytest.mark.parametrize("max_count", [0, routing.MAX_DEMAND_COUNT])
@pytest.mark.parametrize(
    ("short_class", "long_class", "expected_gbps"),
    # In the last case, default traffic displaces all bulk traffic but its floors.
    [(0, 0, 193), (1, 1, 193), (2, 2, 193), (1, 2, 193), (2, 1, 102)],
)
def test_floors_of_classes_cost_as_much_as_under_a_controller(
    monkeypatch, max_count, short_class, long_class, expected_gbps
):
    monkeypatch.setattr(routing, "MAX_DEMAND_COUNT", max_count)
    rates = {(0, 1, short_class): 100, (0, 2, long_class): 2000, (1, 2, short_class): 100}
    topology = build_topology(build_line(2))
    rate_gbps = {(f"s{a}", f"s{b}", CLASS_NAMES[c]): rate for (a, b, c), rate in rates.items()}
    carried_gbps = compute_carried(topology, api.build_demands(topology, rate_gbps))
    assert carried_gbps.sum() == pytest.approx(expected_gbps, rel=1e-3)
    admitted = admit_traffic(build_line(2), rates)[-1]
    assert carried_gbps.sum() == pytest.approx(sum(admitted.values()), abs=1)


@pytest.mark.parametrize("max_count", [0, routing.MAX_DEMAND_COUNT])
@pytest.mark.parametrize(("bulk_gbps", "expected_gbps"), [(12, 100), (90, 0.97 * 180)])
def test_the_latency_bound_costs_as_much_as_under_a_controller(
    monkeypatch, max_count, bulk_gbps, expected_gbps
):
    monkeypatch.setattr(routing, "MAX_DEMAND_COUNT", max_count)
    # The links are one-way, so bulk has only the first route, and the second exceeds the bound.
    topology = build_topology(build_two_routes(30)).replace_capacity(np.array([[100.0, 0.0]] * 5))
    rate_gbps = {("s0", "s3", "interactive"): 90, ("s4", "s3", "bulk"): bulk_gbps}
    carried_gbps = compute_carried(topology, api.build_demands(topology, rate_gbps))
    assert carried_gbps == pytest.approx([90, expected_gbps - 90], rel=1e-3)
