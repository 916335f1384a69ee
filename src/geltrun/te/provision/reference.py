"""The reference routing: the regularized optimum of the whole network for the forecast."""

from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets, sum_by_index
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import merge_paths
from geltrun.solver.flows import solve_flows
from geltrun.solver.paths import add_priced_paths, find_diverse_paths
from geltrun.solver.problem import FlowProblem, FlowSolution, SolverSettings
from geltrun.te.latency import compute_relative_latency
from geltrun.te.planner_settings import DEFAULT_PLANNER_SETTINGS

# Far above the planner's: evenly loaded arcs leave each slice the same headroom everywhere.
LINK_PENALTY = 0.5
SPLIT_PENALTY = 0.05
PATH_ROUND_COUNT = 6
MIN_PATH_GAIN = 0.01
SOLVER_SETTINGS = SolverSettings(gap_tolerance=2e-3, max_iterations=80)


def solve_reference_routing(
    topology: Topology, forecast: Demands, paths_per_demand: int, constraints: PathConstraints
) -> FlowSolution:
    """An arc below capacity has the price ``LINK_PENALTY`` times its utilization."""
    capacity_gbps = topology.compute_arc_capacity()
    arc_cost = DEFAULT_PLANNER_SETTINGS.latency_cost * compute_relative_latency(topology)
    arc_cost[capacity_gbps == 0] = np.inf
    pairs, max_hops = (forecast.source, forecast.target), constraints.get_max_hops(topology)
    paths = find_diverse_paths(
        topology, arc_cost, *pairs, paths_per_demand, constraints, forecast.traffic_class
    )

    def build_problem(paths: PathSet) -> FlowProblem:
        return FlowProblem(
            paths,
            paths.sum_along_paths(arc_cost),
            tier_gbps=forecast.rate_gbps[:, None],
            # The penalty alone must not make the longest path unprofitable.
            tier_value=np.array([1 + LINK_PENALTY * max_hops / 2]),
            limit_gbps=capacity_gbps,
            curvature=LINK_PENALTY / np.where(capacity_gbps > 0, capacity_gbps, np.inf),
            split_penalty=SPLIT_PENALTY,
        )

    solution = solve_flows(build_problem(paths), None, SOLVER_SETTINGS)
    for _ in range(PATH_ROUND_COUNT):
        weight = solution.price + arc_cost
        paths, _ = add_priced_paths(
            topology, paths, weight, *pairs, constraints, MIN_PATH_GAIN, forecast.traffic_class
        )
        solution = solve_flows(build_problem(paths), solution, SOLVER_SETTINGS)
    return solution


def select_candidates(reference: FlowSolution, paths_per_demand: int, pair: IntArray) -> PathSet:
    """Return each demand's paths with the most flow, grouped by its ascending ``pair[demand]``.

    Idle paths rank in their original order.
    """
    paths = reference.problem.paths
    paths = paths.select_paths(paths.rank_paths(-reference.flow_gbps) < paths_per_demand)
    offset = paths.demand_offset[build_offsets(np.bincount(pair))]
    return merge_paths(replace(paths, demand_offset=offset)).paths


def compute_group_load(
    reference: FlowSolution, demand_group: IntArray, group_count: int
) -> FloatArray:
    """Return ``load_gbps[group, arc]``, given the group of each demand."""
    paths, arc_count = reference.problem.paths, len(reference.price)
    index = demand_group.astype(np.int64)[paths.path_demand][paths.hop_path] * arc_count + paths.arc
    load_gbps = sum_by_index(index, reference.flow_gbps[paths.hop_path], group_count * arc_count)
    return load_gbps.reshape(group_count, arc_count)
