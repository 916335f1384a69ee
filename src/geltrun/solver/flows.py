"""Solve a FlowProblem by Gauss-Seidel sweeps on its augmented Lagrangian.

An arc with load ``y`` has the price

    curvature * y + max(0, limit_price + penalty * (y - limit_gbps))

where ``penalty`` is relative to ``limit_gbps``, so that arcs of any size behave alike. A sweep
gives each demand in turn one proximal step at the current prices, and reprices its arcs at once.
After each sweep, ``limit_price`` becomes the second term above. Many demands stay on one path, so
most sweeps visit only the demands that moved in the sweep before.

With ``SoftLimits``, each arc's limit is a variable too, which is optimized before each sweep.

A warm-up with momentum brings the prices near their optimum. Epochs without momentum then run until
the bounds meet. A caller may add paths between epochs, which is column generation.

Scaling the flows to fit the limits gives a lower bound, and weak duality an upper bound.
``docs/design/solver.md`` has the derivations, and ``journal/solver-*.md`` the constants' effects.
"""

import logging
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, take_matches
from geltrun.model.paths import PathSet
from geltrun.solver import sweeps
from geltrun.solver.blocks import MIN_DIVISOR, PADDING_ARC_COUNT, PROHIBITIVE_COST, PathBlocks
from geltrun.solver.cancellation import check_cancellation
from geltrun.solver.compiled_paths import match_paths
from geltrun.solver.problem import (
    FlowProblem,
    FlowSolution,
    SoftLimits,
    SolverSettings,
    SolverStatus,
    compute_relative_gap,
)
from geltrun.solver.vectors import LANE_COUNT, allocate_vectors

logger = logging.getLogger(__name__)

DEFAULT_SETTINGS = SolverSettings()
FULL_SWEEP_INTERVAL = 6
# Without a warm start an open arc has this price, so that the first sweep prefers short paths.
INITIAL_LIMIT_PRICE = 0.15

# overload_price is what an overload of 100% adds to an arc's price. It grows with each sweep of the
# warm-up, up to its value in the first epoch.
INITIAL_OVERLOAD_PRICE = 0.3
OVERLOAD_PRICE_GROWTH = 1.25
EPOCH_OVERLOAD_PRICE = 1.6
# Each sweep of the warm-up starts from limit prices extrapolated by this part of their last change.
MOMENTUM = 0.5
# The warm-up ends when the estimated gap is within the tolerance or within WARM_UP_GAP.
WARM_UP_GAP = 5e-4
PATH_SEARCH_GAP = 0.05  # replaces it if a path search follows, which needs only rough prices
MAX_WARM_UP_SWEEPS = 30

# The bounds are computed after each epoch, which adds EPOCH_GROWTH to the sweeps so far. The first
# may be short, as may one that starts within NEAR_GAP_FACTOR times the tolerance.
EPOCH_SWEEPS = 10
SHORT_EPOCH_SWEEPS = 4
NEAR_GAP_FACTOR = 3.0
EPOCH_GROWTH = 0.2
# overload_price then adapts, by at most MAX_ADAPTATION, toward GAP_RATIO between the gap's parts:
# overload and misrouting.
OVERLOAD_PRICE_RANGE = (1e-3, 1e3)
MAX_ADAPTATION = 2.0
GAP_RATIO = 2.0
# A demand moves only for a gain per Gbps above min_gain. That starts at a fraction of the tolerance
# and decays with each epoch, down to the size of a rounding error.
MIN_GAIN_FRACTION = 0.3
MIN_GAIN_DECAY = 0.1
ROUNDING_GAIN = 1e-12
# Of a round's mean gain in Gbps. A new path with less would mostly slow the sweeps.
MIN_RELATIVE_PATH_GAIN = 0.03
# A feasible load is at most this fraction of the limit, so that it fits in any order of summation.
MAX_FILL = 1 - 1e-9


class Bounds(NamedTuple):
    flow_gbps: FloatArray  # feasible
    price: FloatArray
    lower: float
    lagrangian: float  # at the iterate
    upper: float


class NewPaths(NamedTuple):
    paths: PathSet  # of the problem's demands; it has none of them yet
    cost: FloatArray  # [path]
    moves_anchor: bool = False  # whether the flows so far become the anchor
    gain: float = 0.0  # an estimate of what they add to the objective


def select_new_paths(
    found: PathSet,
    cost: FloatArray,
    gain: FloatArray,
    demand_gbps: FloatArray,
    limit_gbps: FloatArray,
    min_gain_fraction: float,
) -> NewPaths | None:
    """Return the paths that matter, unless all together gain too little of ``demand_gbps``.

    ``gain[path]`` is per Gbps. It counts up to 1, and for as much flow as fits on the path.
    """
    width_gbps = found.compute_path_minimum(limit_gbps)
    gain_gbps = gain.clip(0.0, 1.0) * np.minimum(demand_gbps.take(found.path_demand), width_gbps)
    if (total_gbps := float(gain_gbps.sum())) <= min_gain_fraction * demand_gbps.sum():
        return None
    is_added = gain_gbps > MIN_RELATIVE_PATH_GAIN * total_gbps / len(gain_gbps)
    return NewPaths(found.select_paths(is_added), cost[is_added], False, total_gbps)


def solve_flows(
    problem: FlowProblem,
    warm_start: FlowSolution | None = None,
    settings: SolverSettings = DEFAULT_SETTINGS,
    find_paths: Callable[[FloatArray, FloatArray], NewPaths | None] = lambda *_: None,
    max_rounds: int = 0,
) -> FlowSolution:
    """``warm_start`` is any solution on the same arcs; its demands and paths may differ.

    After each epoch, ``find_paths`` receives the result of ``Iterate.price_paths``, until it has
    added paths in ``max_rounds`` rounds. ``settings.max_iterations`` applies to each round.
    If it uses all rounds, paths are still missing, so a gap within the last one's gain suffices.
    """
    problem.check_arrays()
    iterate, tolerance = Iterate(problem, warm_start), settings.gap_tolerance / settings.value_scale
    min_gain = MIN_GAIN_FRACTION * settings.gap_tolerance
    warm_up_gap = max(tolerance, PATH_SEARCH_GAP if max_rounds else WARM_UP_GAP)
    iterate.run_warm_up(settings.max_iterations - SHORT_EPOCH_SWEEPS, warm_up_gap, min_gain)
    missing_gain = 0.0
    round_count, round_sweep_count, is_near = 0, iterate.sweep_count, True
    while True:
        min_sweep_count = SHORT_EPOCH_SWEEPS if is_near else EPOCH_SWEEPS
        sweep_count = max(min_sweep_count, int(EPOCH_GROWTH * round_sweep_count))
        iterate.run_epoch(min(sweep_count, settings.max_iterations - round_sweep_count), min_gain)
        round_sweep_count += sweep_count
        if round_count < max_rounds and (new := find_paths(*iterate.price_paths())):
            iterate.add_paths(new)
            missing_gain = new.gain * (round_count + 1 == max_rounds)
            round_count, round_sweep_count, is_near = round_count + 1, 0, True
            continue
        bounds = iterate.compute_bounds()
        overload = max(bounds.lagrangian - bounds.lower, 0.0)
        excused = min(overload, settings.overload_tolerance * abs(bounds.upper))
        gap = compute_relative_gap(bounds.lower + excused, bounds.upper)
        is_solved = gap <= tolerance or bounds.upper - bounds.lower <= missing_gain
        if is_solved or round_sweep_count >= settings.max_iterations:
            break
        iterate.adapt_penalty(bounds)
        is_near = gap <= NEAR_GAP_FACTOR * tolerance
        min_gain = max(MIN_GAIN_DECAY * min_gain, ROUNDING_GAIN)
    return FlowSolution(
        iterate.build_problem(),
        bounds.flow_gbps,
        bounds.price,
        iterate.limit_price,
        bounds.lower,
        bounds.upper,
        SolverStatus.SOLVED if is_solved else SolverStatus.ITERATION_LIMIT,
        iterate.sweep_count,
    )


def finish_solve(solution: FlowSolution, settings: SolverSettings) -> FlowSolution:
    """Continue a solve that reached its iteration limit, and then retry it without a warm start.

    Every solution is feasible, so the best one is returned even if none reaches the tolerance.
    """
    iteration_count = solution.iteration_count
    for warm_start in solution, None:
        if solution.status is SolverStatus.SOLVED:
            break
        retry = solve_flows(solution.problem, warm_start, settings)
        iteration_count += retry.iteration_count
        if retry.status is SolverStatus.SOLVED or not solution.objective >= retry.objective:
            solution = retry
    if solution.status is not SolverStatus.SOLVED:
        logger.warning(
            "the solver's gap is %.2g after %d iterations; expected at most %.2g",
            solution.gap, iteration_count, settings.gap_tolerance / settings.value_scale,
        )  # fmt: skip
    return replace(solution, iteration_count=iteration_count)


class Iterate:
    """The flows and multipliers, which each sweep updates."""

    def __init__(self, problem: FlowProblem, warm_start: FlowSolution | None) -> None:
        self._layout, self._soft_limits = PathBlocks(problem), problem.soft_limits
        self._demands, self._blocks = self._layout.demands, self._layout.blocks
        self._scratch = _allocate_scratch(self._demands.path_count)
        self._limit, self._curvature = problem.limit_gbps.astype(float), problem.curvature
        self._closed_price = PROHIBITIVE_COST * (self._limit == 0)
        arc_count = len(self._limit)
        state, derivative, self._arc_table = (
            allocate_vectors(arc_count + PADDING_ARC_COUNT) for _ in range(3)
        )
        derivative[:arc_count, sweeps.CURVATURE_TERM] = problem.curvature
        derivative[:arc_count, sweeps.LOAD] = 1.0
        self._arc_table[:arc_count, sweeps.LIMIT] = self._limit
        self._arc_table[:arc_count, sweeps.CLOSED_PRICE] = self._closed_price
        self._arc_table[arc_count:, [sweeps.LIMIT, sweeps.SCALE]] = np.inf, 1.0
        self.limit_price = INITIAL_LIMIT_PRICE * (self._limit > 0)
        self._arcs = sweeps.ArcArrays(
            state, derivative, self._arc_table, self.limit_price, np.ones(arc_count)
        )
        self._load = state[:arc_count, sweeps.LOAD]
        self._working_set = np.empty(0, np.uint64)
        self._overload_price = EPOCH_OVERLOAD_PRICE
        self.sweep_count = 0
        if warm_start is not None:
            self.limit_price[:] = warm_start.limit_price
            self.set_flows(_transfer_flows(warm_start, problem))

    @property
    def price(self) -> FloatArray:
        return self._curvature * np.maximum(self._load, 0.0) + self.limit_price

    def build_problem(self) -> FlowProblem:
        return self._layout.build_problem()

    def price_paths(self) -> tuple[FloatArray, FloatArray]:
        """Return each demand's least cost of a path at the arcs' prices, and those prices.

        A closed arc has the price ``inf``, and a demand without an open path has that cost.
        """
        price, least_cost = self.price, np.empty(len(self._demands.path_count))
        self._arc_table[: len(price), sweeps.PRICE] = price + self._closed_price
        sweeps.compute_least_costs(self._demands, self._blocks, self._arc_table, least_cost)
        return least_cost, np.where(self._limit > 0, price, np.inf)

    def set_flows(self, flow_gbps: FloatArray) -> None:
        self._blocks.flow.ravel()[self._layout.path_slot] = flow_gbps
        self._load[:] = self._load_flows(self._blocks.flow, clips=True)

    def add_paths(self, new: NewPaths) -> None:
        """The new paths start without flow, so the loads and prices stay valid."""
        if new.moves_anchor:
            self._layout.move_anchor()
        self._layout.add_paths(new.paths, new.cost)
        self._blocks, path_count = self._layout.blocks, self._demands.path_count
        if path_count.max(initial=0) > self._scratch.price.size:
            self._scratch = _allocate_scratch(2 * path_count)

    def run_warm_up(self, max_sweeps: int, max_gap: float, min_gain: float) -> None:
        """Sweep with momentum, which speeds up a solve far from the optimum but stalls near it."""
        total_gbps, previous_price = self._demands.tier_gbps.sum(), self.limit_price
        for index in range(min(MAX_WARM_UP_SWEEPS, max_sweeps)):
            if self._estimate_overload_gap() <= max_gap * total_gbps:
                break
            price = self.limit_price.copy()
            if index > 1:  # the first sweep's change is no trend
                self.limit_price += MOMENTUM * (price - previous_price)
            previous_price = price
            overload_price = INITIAL_OVERLOAD_PRICE * OVERLOAD_PRICE_GROWTH**index
            self._sweep_demands(index, min(overload_price, EPOCH_OVERLOAD_PRICE), min_gain)

    def run_epoch(self, sweep_count: int, min_gain: float) -> None:
        """A slow solve oscillates around the optimum, so a long epoch ends at its mean iterate."""
        is_long = sweep_count > EPOCH_SWEEPS
        totals = [np.zeros_like(array) for array in self._get_variables() if is_long]
        for index in range(sweep_count):
            self._sweep_demands(index, self._overload_price, min_gain)
            for total, array in zip(totals, self._get_variables(), strict=False):
                total += array
        for total, array in zip(totals, self._get_variables(), strict=False):
            array[:] = total / sweep_count

    def compute_bounds(self) -> Bounds:
        limit, curvature, limit_price = self._limit, self._curvature, self.limit_price

        def compute_arc_cost(arc_load: FloatArray) -> float:
            return float(np.sum(curvature / 2 * arc_load * arc_load))

        load = np.maximum(self._load, 0.0)  # incremental updates leave rounding errors
        price, table = self.price, self._arc_table[: len(limit)]
        table[:, sweeps.PRICE], table[:, sweeps.LIMIT] = price + self._closed_price, limit
        table[:, sweeps.SCALE] = np.minimum(MAX_FILL * limit / np.maximum(load, MIN_DIVISOR), 1.0)
        flow = np.zeros_like(self._blocks.flow)
        lower, lagrangian, upper = sweeps.compute_demand_bounds(
            self._demands, self._blocks, self._arc_table, flow, self._scratch
        )
        if curvature.any():
            lower -= compute_arc_cost(self._load_flows(flow))
        best_load = np.minimum(load + limit_price / np.maximum(curvature, MIN_DIVISOR), limit)
        if soft := self._soft_limits:
            lower -= soft.compute_cost(self._load_flows(flow))
            limit, best_load = soft.compute_best_limit(limit_price, limit), load
            upper += float(limit_price @ (limit - load)) - soft.compute_cost(limit)
            limit = self._update_soft_limits(soft, self._overload_price)
            lagrangian -= soft.compute_cost(limit)
        return Bounds(
            flow.take(self._layout.path_slot),
            price,
            lower,
            lagrangian - compute_arc_cost(load) - float(np.sum(limit_price * (load - limit))),
            upper - compute_arc_cost(best_load) + float(np.sum(price * best_load)),
        )

    def adapt_penalty(self, bounds: Bounds) -> None:
        """A higher penalty removes overload sooner; a lower one lets flows move faster."""
        overload_gap = max(bounds.lagrangian - bounds.lower, MIN_DIVISOR)
        routing_gap = max(bounds.upper - bounds.lagrangian, MIN_DIVISOR)
        factor = (overload_gap / routing_gap / GAP_RATIO) ** 0.5
        factor = min(max(factor, 1 / MAX_ADAPTATION), MAX_ADAPTATION)
        self._overload_price = np.clip(factor * self._overload_price, *OVERLOAD_PRICE_RANGE)

    def _sweep_demands(self, index: int, overload_price: float, min_gain: float) -> None:
        """``index`` counts the sweeps of the warm-up or of the current epoch."""
        check_cancellation()
        order = self._working_set
        if soft := self._soft_limits:
            self._update_soft_limits(soft, overload_price)
        if index % FULL_SWEEP_INTERVAL == 0:
            order = np.arange(len(self._demands.inverse_size), dtype=np.uint64)
        moved_count = sweeps.sweep_demands(
            self._demands, self._blocks, self._arcs, order, overload_price, min_gain, self._scratch
        )
        self._working_set = order[:moved_count]
        self.sweep_count += 1

    def _update_soft_limits(self, soft: SoftLimits, overload_price: float) -> FloatArray:
        """Set and return the limits that maximize the augmented Lagrangian."""
        penalty = overload_price / np.maximum(self._limit, MIN_DIVISOR)
        price = self.limit_price + penalty * (self._load - soft.limit_gbps)
        limit_gbps = soft.compute_best_limit(price, self._limit, penalty)
        self._arc_table[: len(limit_gbps), sweeps.LIMIT] = limit_gbps
        return limit_gbps

    def _estimate_overload_gap(self) -> float:
        """Estimate ``lagrangian - lower`` from the arcs alone, with a value of 1 per Gbps."""
        excess = self._load - self._limit
        unit_loss = np.where(excess > 0, np.maximum(1 - self.limit_price, 0), -self.limit_price)
        return float((excess * unit_loss).sum())

    def _get_variables(self) -> tuple[FloatArray, ...]:
        return self._blocks.flow, self._load, self.limit_price

    def _load_flows(self, flow: FloatArray, clips: bool = False) -> FloatArray:
        """Return the load of ``flow[block, lane]`` by arc. ``clips`` first caps each flow."""
        load = np.zeros(len(self._arc_table))
        sweeps.load_flows(self._blocks, flow, self._arc_table, clips, load)
        return load[: len(self._limit)]


def _allocate_scratch(path_count: IntArray) -> sweeps.Scratch:
    block_count = int(path_count.max(initial=0)) // LANE_COUNT + 1
    return sweeps.Scratch(*allocate_vectors(4 * block_count).reshape(4, block_count, LANE_COUNT))


def _transfer_flows(solution: FlowSolution, problem: FlowProblem) -> FloatArray:
    """Give each path of ``problem`` the fraction of its demand that it has in ``solution``."""
    paths, old_paths = problem.paths, solution.problem.paths
    fraction = solution.split
    size = problem.demand_gbps
    if paths is not old_paths:
        fraction = take_matches(fraction, match_paths(paths, old_paths), 0.0)
        # The fractions exceed 1 if a demand's paths match those of several old demands.
        size = size / np.maximum(paths.sum_by_demand(fraction), 1.0)
    flow_gbps: FloatArray = fraction * size.take(paths.path_demand)
    return flow_gbps
