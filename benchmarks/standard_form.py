"""A FlowProblem as a general solver takes it, for the peer benchmark and the solver's tests."""

from dataclasses import dataclass

import numpy as np
from scipy import sparse

from geltrun.model.arrays import FloatArray
from geltrun.solver.problem import FlowProblem


@dataclass(frozen=True)
class StandardForm:
    """Minimize ``linear @ z + quadratic @ z**2 / 2`` for ``matrix @ z <= bound, 0 <= z <= upper``.

    ``z`` starts with the path flows. The objective is the negative of the FlowProblem's.
    """

    linear: FloatArray
    quadratic: FloatArray
    matrix: sparse.csc_matrix
    bound: FloatArray
    upper: FloatArray


def build_standard_form(problem: FlowProblem) -> StandardForm:
    """Add variables only for the load of regularized arcs, and for tiers if there are several."""
    paths, limit, size = problem.paths, problem.limit_gbps, problem.demand_gbps
    arc_rows = _build_indicator(paths.arc, paths.hop_path, (len(limit), paths.path_count))
    demand_rows = _build_selector(paths.path_demand, paths.demand_count)
    value = np.broadcast_to(problem.tier_value, problem.tier_gbps.shape)
    quadratic = (problem.split_penalty / np.where(size > 0, size, np.inf))[paths.path_demand]
    anchor = problem.anchor_gbps
    linear = problem.path_cost - quadratic * anchor
    # Every flow earns the last tier's value; a tier variable earns its own value's excess.
    linear = linear - value[paths.path_demand, -1]
    tier_demand = np.repeat(np.arange(paths.demand_count), value.shape[1] - 1)
    tier_rows = _build_selector(tier_demand, paths.demand_count)
    tiered = np.unique(tier_demand)
    arcs = np.flatnonzero(problem.curvature)
    blocks = [
        [arc_rows, -_build_selector(arcs, len(limit)), None],
        [demand_rows, None, None],
        [-demand_rows[tiered], None, tier_rows[tiered]],
    ]
    return StandardForm(
        np.concatenate([linear, np.zeros(len(arcs)), (value[:, -1:] - value[:, :-1]).ravel()]),
        np.concatenate([quadratic, problem.curvature[arcs], np.zeros(len(tier_demand))]),
        sparse.bmat(blocks, "csc"),
        np.concatenate([limit * (problem.curvature == 0), size, np.zeros(len(tiered))]),
        np.concatenate([size[paths.path_demand], limit[arcs], problem.tier_gbps[:, :-1].ravel()]),
    )


def compute_objective(problem: FlowProblem, flow_gbps: FloatArray) -> float:
    """Evaluate the objective from its definition, without the solver's code."""
    paths, width = problem.paths, problem.tier_gbps
    filled = paths.sum_by_demand(flow_gbps)[:, None] - (np.cumsum(width, axis=1) - width)
    utility = np.sum(problem.tier_value * np.clip(filled, 0, width))
    anchor = problem.anchor_gbps
    size = np.where(problem.demand_gbps > 0, problem.demand_gbps, np.inf)[paths.path_demand]
    split_cost = problem.split_penalty * np.sum(flow_gbps * (flow_gbps / 2 - anchor) / size)
    load = paths.compute_arc_load(flow_gbps, len(problem.limit_gbps))
    arc_cost = np.sum(problem.curvature * load**2 / 2)
    return float(utility - problem.path_cost @ flow_gbps - split_cost - arc_cost)


def _build_indicator(rows, columns, shape) -> sparse.csr_matrix:
    return sparse.csr_matrix((np.ones(len(rows)), (rows, columns)), shape)


def _build_selector(column_row, row_count) -> sparse.csr_matrix:
    return _build_indicator(column_row, np.arange(len(column_row)), (row_count, len(column_row)))
