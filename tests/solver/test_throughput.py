import numpy as np
import pytest
from scipy import optimize

from benchmarks.standard_form import build_standard_form
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.traffic import Demands
from geltrun.solver.throughput import build_throughput_problem, maximize_throughput
from tests.solver.graphs import SOURCE, TARGET, convert_to_lists, enumerate_paths, generate_topology
from tests.topologies import build_topology


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("load", [0.1, 1, 100])
def test_bounds_enclose_highs_optimum_while_pairs_capacities_and_hop_limits_change(seed, load):
    rng = np.random.default_rng(seed)
    topology, solution = generate_topology(rng), None
    for max_hops, tolerance in ((None, 1e-3), (2, 1e-4), (None, 1e-6), (3, 1e-3)):
        capacity = topology.compute_arc_capacity(rng.choice(topology.link_count, 3))
        pairs = np.flatnonzero(rng.random(len(SOURCE)) < 0.8)
        rate = load * rng.lognormal(0, 1.5, len(pairs)) * (rng.random(len(pairs)) < 0.9)
        demands = Demands(SOURCE[pairs], TARGET[pairs], rate)
        solution = maximize_throughput(
            topology, capacity, demands, solution, tolerance, PathConstraints(max_hops)
        )

        paths = PathSet.from_lists(enumerate_paths(topology, capacity > 0, max_hops))
        paths = paths.select_demands(pairs)
        form = build_standard_form(build_throughput_problem(paths, capacity, rate))
        expected = -optimize.linprog(form.linear, form.matrix, form.bound).fun
        assert solution.throughput_gbps - 1e-6 <= expected <= solution.upper_bound_gbps + 1e-9
        assert solution.gap <= tolerance
        assert np.all(
            solution.paths.compute_arc_load(solution.flow_gbps, len(capacity)) <= capacity
        )
        for used, valid in zip(
            convert_to_lists(solution.paths), convert_to_lists(paths), strict=True
        ):
            assert all(path in valid for path in used)
        has_path = np.diff(paths.demand_offset) > 0
        assert solution.paths.sum_by_demand(solution.split) == pytest.approx(has_path.astype(float))


def test_tied_optimum_leaves_headroom():
    square = build_topology([(0, 1, 10, 1), (1, 3, 10, 1), (0, 2, 10, 1), (2, 3, 10, 1)])
    demands = Demands(np.array([0]), np.array([3]), np.array([10.0]))
    solution = maximize_throughput(square, square.compute_arc_capacity(), demands)
    assert solution.split == pytest.approx([0.5, 0.5], abs=0.05)


@pytest.mark.parametrize("pair_count", [0, 2])
def test_network_without_live_links_carries_nothing(pair_count):
    demands = Demands(SOURCE[:pair_count], TARGET[:pair_count], np.ones(pair_count))
    solution = maximize_throughput(build_topology([(0, 1, 0, 1)]), np.zeros(2), demands)
    assert (solution.throughput_gbps, solution.upper_bound_gbps, solution.gap) == (0, 0, 0)


def test_short_warm_solves_converge_on_a_heavily_overloaded_network():
    scenario = generate_scenario("longhaul", 1, 1)
    capacity, demands = scenario.topology.compute_arc_capacity(), scenario.traffic.get_demands(0)
    assert maximize_throughput(scenario.topology, 0.3 * capacity, demands, None, 2e-4).gap <= 2e-4
