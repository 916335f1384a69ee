"""Two rejected methods for the least peak utilization. See journal/scaling-to-a-load.md."""

import argparse
import time

import numpy as np
from scipy import optimize, sparse
from tabulate import tabulate

from benchmarks.workloads import build_workload
from geltrun.model.arrays import FloatArray
from geltrun.model.errors import RunError
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.paths import find_shortest_paths
from geltrun.solver.peak_utilization import compute_least_peak_utilization

GAP_TOLERANCE = 0.005
MAX_ITERATIONS = 150
STEP_SIZES = np.geomspace(1e-4, 1, 32)
CONSTRAINT_THRESHOLD = 0.6  # an arc enters the program once it reaches this fraction of the peak
TIE_BREAK_PRICE = 1e-3  # relative to the duals, which sum to 1


def bound_by_frank_wolfe(topology: Topology, demands: Demands) -> tuple[float, float]:
    """Return a lower and an upper bound. Unreachable pairs are ignored."""
    capacity_gbps = topology.compute_arc_capacity()
    is_live = capacity_gbps > 0

    def compute_utilization(price: FloatArray) -> FloatArray:
        arc_weight = np.full(topology.arc_count, np.inf)
        arc_weight[is_live] = price / capacity_gbps[is_live]
        paths = find_shortest_paths(topology, arc_weight, demands.source, demands.target)
        load_gbps = paths.compute_arc_load(demands.rate_gbps[paths.path_demand], len(is_live))
        return load_gbps[is_live] / capacity_gbps[is_live]

    utilization = compute_utilization(np.ones(is_live.sum()))
    lower, upper = 0.0, float(utilization.max(initial=0))
    for iteration in range(MAX_ITERATIONS):
        if upper - lower <= GAP_TOLERANCE * upper:
            break
        sharpness = (10 + iteration / 2) / upper
        price = np.exp(sharpness * (utilization - upper)) + 1e-9
        vertex = compute_utilization(price)
        lower = max(lower, float(np.average(vertex, weights=price)))
        candidates = utilization + np.outer(STEP_SIZES, vertex - utilization)
        utilization = candidates[np.logaddexp.reduce(sharpness * candidates, axis=1).argmin()]
        upper = min(upper, float(utilization.max()))
    return lower, upper


def bound_by_column_generation(topology: Topology, demands: Demands) -> tuple[float, float]:
    """Return a lower and an upper bound. Unreachable pairs are ignored."""
    capacity_gbps = topology.compute_arc_capacity()
    columns = _compute_tree_utilization(topology, demands, np.ones(topology.arc_count))
    utilization = columns.sum(axis=1)
    lower, upper = 0.0, float(utilization.max(initial=0))
    if upper == 0:
        return lower, upper
    is_constrained = np.zeros(topology.arc_count, bool)
    for _ in range(MAX_ITERATIONS):
        is_constrained |= utilization >= CONSTRAINT_THRESHOLD * upper
        fraction, price = _mix_trees(
            sparse.diags_array(is_constrained / upper) @ columns, topology.site_count
        )
        utilization = columns @ fraction
        upper = float(utilization.max())
        if upper - lower <= GAP_TOLERANCE * upper:
            break
        # The duals price few arcs. This term keeps new trees off the nearly full ones too.
        congestion = np.exp(10 * utilization / upper) * (capacity_gbps > 0)
        price = price + TIE_BREAK_PRICE * congestion / congestion.sum()
        trees = _compute_tree_utilization(topology, demands, price)
        lower = max(lower, float(np.average(trees.sum(axis=1), weights=price)))
        columns = sparse.hstack([columns, trees], "csc")
    return lower, upper


def _compute_tree_utilization(
    topology: Topology, demands: Demands, price: FloatArray
) -> sparse.csc_array:
    """Return ``utilization[arc, source]`` on shortest paths; ``price`` is per unit of it."""
    capacity_gbps = topology.compute_arc_capacity()
    arc_weight = np.full(topology.arc_count, np.inf)
    np.divide(price, capacity_gbps, out=arc_weight, where=capacity_gbps > 0)
    paths = find_shortest_paths(topology, arc_weight, demands.source, demands.target)
    hop_demand = paths.path_demand[paths.hop_path]
    hop_utilization = demands.rate_gbps[hop_demand] / capacity_gbps[paths.arc]
    shape = topology.arc_count, topology.site_count
    return sparse.csr_array(
        (hop_utilization, (paths.arc, demands.source[hop_demand])), shape
    ).tocsc()


def _mix_trees(columns: sparse.csc_array, site_count: int) -> tuple[FloatArray, FloatArray]:
    """Minimize the peak over mixtures of each source's trees; return (fractions, arc prices)."""
    arc_count, column_count = columns.shape
    source_rows = [sparse.eye_array(site_count)] * (column_count // site_count)
    result = optimize.linprog(
        np.r_[np.zeros(column_count), 1],
        A_ub=sparse.hstack([columns, -np.ones((arc_count, 1))]),
        b_ub=np.zeros(arc_count),
        A_eq=sparse.hstack([*source_rows, np.zeros((site_count, 1))]),
        b_eq=np.ones(site_count),
    )
    if not result.success:
        raise RunError(f"cannot compute the least peak utilization: {result.message}")
    return result.x[:-1], np.maximum(-result.ineqlin.marginals, 0)


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    methods = bound_by_frank_wolfe, bound_by_column_generation, compute_least_peak_utilization
    rows = []
    for name in ("abilene-0.9", "rf1755", "rf6461", "cogentco", "interoute", "longhaul"):
        scenario = build_workload(name, seed=1)
        rows.append([name])
        for method in methods:
            start_s = time.perf_counter()
            result = method(scenario.topology, scenario.traffic.get_demands(6))
            bounds = " to ".join(f"{bound:.4f}" for bound in np.atleast_1d(result))
            rows[-1].append(f"{bounds} ({time.perf_counter() - start_s:.1f} s)")
    print(tabulate(rows, ["workload", "Frank-Wolfe", "column generation", "Dinkelbach"], "github"))


if __name__ == "__main__":
    main()
