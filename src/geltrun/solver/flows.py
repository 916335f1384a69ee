"""Solve a FlowProblem by Gauss-Seidel sweeps on its augmented Lagrangian.

An arc with load ``y`` has the price

    curvature * (y + background_gbps) + max(0, limit_price + penalty * (y - limit_gbps))

where ``penalty = overload_price / limit_gbps``, so that arcs of any size behave alike. A sweep
gives each demand in turn one proximal step at the current prices, and reprices its arcs at once.
After each sweep, ``limit_price`` becomes the second term above. Many demands stay on one path, so
most sweeps visit only the demands that moved in the sweep before.

Scaling the flows to fit the limits gives a lower bound, and weak duality an upper bound.
``docs/solver.md`` has the derivations, and ``journal/solver-algorithm.md`` the constants' effects.
"""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, take_matches
from geltrun.solver import sweeps
from geltrun.solver.paths import match_paths
from geltrun.solver.problem import (
    FlowProblem,
    FlowSolution,
    SolverSettings,
    SolverStatus,
    compute_relative_gap,
)

DEFAULT_SETTINGS = SolverSettings()
FULL_SWEEP_INTERVAL = 5
# The bounds are computed after each epoch, which adds EPOCH_GROWTH to the sweeps so far.
MIN_EPOCH_SWEEPS = 10
EPOCH_GROWTH = 0.2
# overload_price is what an overload of 100% adds to an arc's price. It adapts, by at most
# MAX_ADAPTATION at a time, toward GAP_RATIO between the gap's parts: overload and misrouting.
INITIAL_OVERLOAD_PRICE = 1.0
OVERLOAD_PRICE_RANGE = (1e-3, 1e3)
MAX_ADAPTATION = 2.0
GAP_RATIO = 2.0
# An arc's activity is the fraction of its penalty that a step assumes. It is 1 at the limit and
# decays with each sweep below it, so that steps over slack arcs lengthen.
ACTIVITY_DECAY = 0.5
MIN_ACTIVITY = 0.01


class Bounds(NamedTuple):
    flow_gbps: FloatArray  # feasible
    price: FloatArray
    lower: float
    lagrangian: float  # at the iterate
    upper: float


def solve_flows(
    problem: FlowProblem,
    warm_start: FlowSolution | None = None,
    settings: SolverSettings = DEFAULT_SETTINGS,
) -> FlowSolution:
    """``warm_start`` is any solution on the same arcs; its demands and paths may differ."""
    problem.check_arrays()
    iterate = Iterate(problem, warm_start)
    while True:
        sweep_count = max(MIN_EPOCH_SWEEPS, int(EPOCH_GROWTH * iterate.sweep_count))
        iterate.run_epoch(min(sweep_count, settings.max_iterations - iterate.sweep_count))
        bounds = iterate.compute_bounds()
        is_solved = compute_relative_gap(bounds.lower, bounds.upper) <= settings.gap_tolerance
        if is_solved or iterate.sweep_count >= settings.max_iterations:
            return FlowSolution(
                problem,
                bounds.flow_gbps,
                bounds.price,
                iterate.arcs.limit_price,
                bounds.lower,
                bounds.upper,
                SolverStatus.SOLVED if is_solved else SolverStatus.ITERATION_LIMIT,
                iterate.sweep_count,
            )
        iterate.adapt_penalty(bounds)


class Iterate:
    """The arrays that the kernels update in place."""

    def __init__(self, problem: FlowProblem, warm_start: FlowSolution | None) -> None:
        self.demands = _build_demand_arrays(problem)
        self.paths = _build_path_arrays(problem, self.demands, warm_start)
        limit, curvature = problem.limit_gbps.astype(float), problem.curvature.astype(float)
        self.arcs = sweeps.ArcArrays(
            limit, curvature * problem.background_gbps, curvature, *np.zeros((5, len(limit)))
        )
        if warm_start is not None:
            self.arcs.limit_price[:] = warm_start.limit_price
        sweeps.load_flows(self.paths, limit, self.arcs.load)
        self.sweep_count = 0
        self._activity = np.ones(len(limit))
        self._all_demands = np.arange(problem.paths.demand_count, dtype=np.uint32)
        self._working_set = self._all_demands
        self._scratch = np.empty((4, np.diff(problem.paths.demand_offset).max(initial=0)))
        self._set_overload_price(INITIAL_OVERLOAD_PRICE)

    def run_epoch(self, sweep_count: int) -> None:
        """A slow solve oscillates around the optimum, so a long epoch ends at its mean iterate."""
        is_long = sweep_count > MIN_EPOCH_SWEEPS
        averaged = (self.paths.flow, self.arcs.load, self.arcs.limit_price) if is_long else ()
        sums = [(array, np.zeros_like(array)) for array in averaged]
        for index in range(sweep_count):
            self.sweep_demands(is_full=index % FULL_SWEEP_INTERVAL == 0)
            for array, total in sums:
                total += array
        for array, total in sums:
            array[:] = total / sweep_count

    def sweep_demands(self, is_full: bool) -> None:
        arcs = self.arcs
        limit_term = self._compute_limit_term()
        arcs.price[:] = arcs.idle_price + arcs.curvature * arcs.load + limit_term
        self._activity = np.maximum(ACTIVITY_DECAY * self._activity, MIN_ACTIVITY)
        self._activity[limit_term + arcs.limit_price > 0] = 1.0
        arcs.model_slope[:] = arcs.curvature + self._activity * arcs.penalty
        order = self._all_demands if is_full else self._working_set
        moved = np.empty_like(order)
        count = sweeps.sweep_demands(self.demands, self.paths, arcs, order, moved, self._scratch)
        self._working_set = moved[:count]
        arcs.limit_price[:] = self._compute_limit_term()
        self.sweep_count += 1

    def compute_bounds(self) -> Bounds:
        limit, idle_price, curvature, limit_price, _, load, _, _ = self.arcs

        def compute_arc_cost(arc_load: FloatArray) -> float:
            return float(np.sum(arc_load * (idle_price + curvature / 2 * arc_load)))

        load = np.maximum(load, 0.0)  # incremental updates leave rounding errors
        price = idle_price + curvature * load + limit_price
        arc_scale = sweeps.MAX_FILL * limit / np.maximum(load, sweeps.MIN_DIVISOR)
        flow, feasible_load = np.empty_like(self.paths.flow), load.copy()
        lower, lagrangian, upper = sweeps.compute_demand_bounds(
            self.demands, self.paths, self._all_demands, price, arc_scale,
            flow, feasible_load, self._scratch,
        )  # fmt: skip
        best_load = np.minimum(
            load + limit_price / np.maximum(curvature, sweeps.MIN_DIVISOR), limit
        )
        return Bounds(
            flow,
            price,
            lower - compute_arc_cost(feasible_load),
            lagrangian - compute_arc_cost(load) - float(np.sum(limit_price * (load - limit))),
            upper - compute_arc_cost(best_load) + float(np.sum(price * best_load)),
        )

    def adapt_penalty(self, bounds: Bounds) -> None:
        """A higher penalty removes overload sooner; a lower one lets flows move faster."""
        overload_gap = max(bounds.lagrangian - bounds.lower, sweeps.MIN_DIVISOR)
        routing_gap = max(bounds.upper - bounds.lagrangian, sweeps.MIN_DIVISOR)
        factor = (overload_gap / routing_gap / GAP_RATIO) ** 0.5
        factor = min(max(factor, 1 / MAX_ADAPTATION), MAX_ADAPTATION)
        self._set_overload_price(np.clip(factor * self._overload_price, *OVERLOAD_PRICE_RANGE))

    def _set_overload_price(self, overload_price: float) -> None:
        self._overload_price = overload_price
        self.arcs.penalty[:] = overload_price / np.maximum(self.arcs.limit, sweeps.MIN_DIVISOR)

    def _compute_limit_term(self) -> FloatArray:
        arcs = self.arcs
        term: FloatArray = np.maximum(arcs.limit_price + arcs.penalty * (arcs.load - arcs.limit), 0)
        return term


def _build_demand_arrays(problem: FlowProblem) -> sweeps.DemandArrays:
    offset = problem.paths.demand_offset.astype(np.uint32)
    return sweeps.DemandArrays(
        offset[:-1],
        offset[1:],
        problem.tier_gbps.astype(float, order="C"),
        np.full(problem.tier_gbps.shape, problem.tier_value, float),
        1 / np.maximum(problem.demand_gbps, sweeps.MIN_DIVISOR),
        float(problem.split_penalty),
    )


def _build_path_arrays(
    problem: FlowProblem, demands: sweeps.DemandArrays, warm_start: FlowSolution | None
) -> sweeps.PathArrays:
    paths = problem.paths
    offset, cost = paths.path_offset.astype(np.uint32), problem.path_cost.astype(float)
    if problem.anchor_gbps is not None:
        cost -= (
            problem.split_penalty * demands.inverse_size[paths.path_demand] * problem.anchor_gbps
        )
    return sweeps.PathArrays(
        offset[:-1],
        offset[1:],
        paths.arc.astype(np.uint32),
        cost,
        problem.demand_gbps[paths.path_demand],
        np.zeros(paths.path_count) if warm_start is None else _transfer_flows(warm_start, problem),
    )


def _transfer_flows(solution: FlowSolution, problem: FlowProblem) -> FloatArray:
    """Give each path of ``problem`` the fraction of its demand that it has in ``solution``."""
    old_paths = solution.problem.paths
    old_size = np.maximum(solution.problem.demand_gbps, sweeps.MIN_DIVISOR)
    fraction: FloatArray = solution.flow_gbps / old_size[old_paths.path_demand]
    if problem.paths is not old_paths:
        fraction = take_matches(fraction, match_paths(problem.paths, old_paths), 0.0)
    flow_gbps: FloatArray = fraction * problem.demand_gbps[problem.paths.path_demand]
    return flow_gbps
