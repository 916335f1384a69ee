"""The planned ceilings against HiGHS."""

from itertools import permutations

import numpy as np
import pytest
from scipy import optimize

from benchmarks.standard_form import build_standard_form
from geltrun import api
from geltrun.model.deployment import Network
from geltrun.model.paths import PathSet
from geltrun.model.policy import CeilingRule, OperatorPolicy
from geltrun.model.traffic import Demands
from geltrun.solver.throughput import build_throughput_problem
from geltrun.te.ceiling import compute_planned_ceiling
from geltrun.te.path_finder import PathFinder
from tests.solver.graphs import SOURCE, TARGET, enumerate_paths, generate_topology
from tests.topologies import build_topology

RULES = CeilingRule(0.6), CeilingRule(0.9, is_hard=True)


def compute_ceiling(topology, demands):
    count, capacity_gbps = topology.site_count, topology.compute_arc_capacity()
    policy = OperatorPolicy(RULES)
    network = Network(topology, 1, np.zeros(count, np.int32), count, count, operator_policy=policy)
    finder = PathFinder(network, demands, capacity_gbps, network.build_path_constraints())
    return compute_planned_ceiling(finder, capacity_gbps)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("load", [0.02, 0.1, 0.3, 3])
def test_planned_ceilings_carry_what_the_hard_ones_do_and_rise_only_for_that(seed, load):
    rng = np.random.default_rng(seed)
    topology, pairs = generate_topology(rng), np.flatnonzero(SOURCE != TARGET)
    capacity_gbps = topology.compute_arc_capacity()
    demands = Demands(SOURCE[pairs], TARGET[pairs], load * rng.lognormal(0, 1, len(pairs)))
    paths = PathSet.from_lists(enumerate_paths(topology, capacity_gbps > 0, None))

    def compute_optimum(ceiling):
        inputs = paths.select_demands(pairs), ceiling * capacity_gbps, demands.rate_gbps
        form = build_standard_form(build_throughput_problem(*inputs))
        return -optimize.linprog(form.linear, form.matrix, form.bound).fun

    ceiling = compute_ceiling(topology, demands)
    assert np.all((ceiling >= 0.6) & (ceiling <= 0.9))
    assert compute_optimum(ceiling) == pytest.approx(compute_optimum(0.9), rel=1e-3)
    if compute_optimum(0.58) == pytest.approx(compute_optimum(0.9)):
        assert np.all(ceiling == 0.6)


def test_an_excess_spreads_over_parallel_routes_and_raises_no_other_arc():
    topology = build_topology([(0, 1, 100, 1), (1, 3, 100, 1), (0, 2, 100, 9), (2, 3, 400, 9)])
    ceiling = compute_ceiling(topology, Demands(np.array([0]), np.array([3]), np.array([170.0])))
    assert ceiling[1::2] == pytest.approx(0.6)
    assert ceiling[6] == 0.6
    assert 0.8 <= ceiling[0] == pytest.approx(ceiling[2])
    assert ceiling[0] + ceiling[4] == pytest.approx(1.7, abs=0.05)


def test_a_full_link_with_a_hard_ceiling_keeps_no_other_link_above_its_soft_one():
    """The routing under the soft ceiling fills the first link, with a residual of the solver."""
    ring = [(0, 1, 200, 5), (1, 2, 100, 12), (2, 3, 200, 16), (3, 4, 100, 4), (4, 5, 200, 15)]
    chords = [(5, 0, 200, 12), (0, 3, 100, 16), (4, 0, 200, 15), (3, 0, 200, 6)]
    topology = build_topology(ring + chords)
    rate_gbps = {
        ("s1", "s3", "default"): 4.5,
        ("s1", "s3", "bulk"): 6.8,
        ("s1", "s4", "default"): 3.2,
        ("s1", "s4", "bulk"): 37.2,
        ("s1", "s5", "bulk"): 0.7,
        ("s2", "s4", "default"): 1.9,
        ("s2", "s5", "default"): 18.0,
        ("s3", "s4", "interactive"): 10.0,
    }
    policy = OperatorPolicy((CeilingRule(0.5), CeilingRule(0.3, is_hard=True, links=("0",))))
    plan = api.plan_traffic(topology, api.build_demands(topology, rate_gbps), policy=policy)
    assert plan.summary.carried_gbps == pytest.approx(sum(rate_gbps.values()))
    assert plan.summary.max_utilization <= 0.501


@pytest.mark.parametrize("seed", [17, 362, 431, 511, 545])
def test_traffic_that_fits_exceeds_the_soft_ceiling_of_no_small_link(seed):
    """An excess on 10 Gbps is within the solver's gap, which is relative to all traffic."""
    rng = np.random.default_rng(seed)

    def draw_link(source, target):
        return source, target, rng.choice([10, 40, 100, 200, 400]), rng.integers(1, 30)

    count = int(rng.integers(4, 10))
    links = [draw_link(site, (site + 1) % count) for site in range(count)]
    links += [draw_link(*rng.choice(count, 2, False)) for _ in range(rng.integers(1, count + 2))]
    topology, classes = build_topology(links), [("default",), ("bulk",)] if seed % 2 else [()]
    rate_gbps = {
        (*pair, *name): rng.lognormal(0, 1.3)
        for pair in permutations(topology.site_names, 2)
        for name in classes
        if rng.random() < 0.5
    }
    demands, ceiling = api.build_demands(topology, rate_gbps), rng.choice([0.3, 0.5, 0.75])
    load = rng.uniform(0.6, 0.99) * ceiling / api.find_lowest_peak_utilization(topology, demands)
    policy = OperatorPolicy((CeilingRule(ceiling),))
    summary = api.plan_traffic(topology, demands, load=load, policy=policy).summary
    assert summary.carried_gbps == pytest.approx(summary.offered_gbps)
    assert summary.max_utilization <= 1.002 * ceiling
