"""Scale traffic to a topology.

The measure of load is the least peak utilization that any routing achieves. That linear program is
solved by column generation: a column sends all of one source's traffic along a shortest-path tree.
For arc weights ``w``, the shortest-path load ``y`` gives the bound ``(w @ y) / (w @ capacity)``.
"""

from dataclasses import replace

import numpy as np
from scipy import optimize, sparse

from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError, RunError
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.paths import find_shortest_paths

GAP_TOLERANCE = 0.005
MAX_ITERATIONS = 100
CONSTRAINT_THRESHOLD = 0.6  # an arc enters the program once it reaches this fraction of the peak
TIE_BREAK_PRICE = 1e-3  # relative to the duals, which sum to 1
# The median is taken over as many evenly spaced rows as these two limits allow.
MAX_SAMPLED_ROWS = 101
MAX_SAMPLED_RATES = 50_000


def compute_least_peak_utilization(topology: Topology, demands: Demands) -> tuple[float, float]:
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


def scale_to_utilization(scenario: Scenario, peak_utilization: float) -> Scenario:
    """Scale traffic and history so that the median cycle has this least peak utilization."""
    topology, traffic, history = scenario.topology, scenario.traffic, scenario.history
    sample_count = MAX_SAMPLED_RATES // max(len(traffic.source), 1)
    sample_count = max(1, min(sample_count, MAX_SAMPLED_ROWS, traffic.row_count))
    rows = ((np.arange(sample_count) + 0.5) * traffic.row_count / sample_count).astype(int)
    median = np.median(
        [compute_least_peak_utilization(topology, traffic.get_demands(row))[1] for row in rows]
    )
    if median == 0:
        raise InputError(f"cannot scale to utilization {peak_utilization}: no traffic uses a link")
    factor = peak_utilization / float(median)
    return replace(
        scenario,
        traffic=replace(traffic, rate_gbps=traffic.rate_gbps * factor),
        history=replace(history, rate_gbps=history.rate_gbps * factor),
    )
