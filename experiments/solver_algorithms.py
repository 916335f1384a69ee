"""Compare the product's Gauss-Seidel solver with restarted PDHG and with dual Newton-CG.

All three stop on the same certified gap. See journal/solver-algorithm.md.
Run with: python -m experiments.solver_algorithms
"""

import itertools
import time
from collections import namedtuple
from collections.abc import Iterator, Sequence

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import LinearOperator, cg
from tabulate import tabulate

from benchmarks.solver_instances import PlanningCycle, build_parser
from geltrun.solver.blocks import MIN_DIVISOR
from geltrun.solver.compilation import compile_kernel
from geltrun.solver.flows import Iterate, solve_flows
from geltrun.solver.problem import FlowProblem, SolverSettings, compute_relative_gap

TIMEOUT_S = 5.0
PDHG_EPOCH_ITERATIONS = 20
PDHG_PRIMAL_WEIGHT = 10.0
NEWTON_PROXIMAL_WEIGHT = 0.1
NEWTON_STEPS_PER_CENTRE = 6
MAX_CG_ITERATIONS = 30


Demands = namedtuple(
    "Demands", "path_start path_end tier_gbps tier_value inverse_size split_penalty"
)
Paths = namedtuple("Paths", "hop_start hop_end hop_arc cost max_flow flow")
Arcs = namedtuple("Arcs", "limit curvature load")
Arrays = namedtuple("Arrays", "demands paths arcs")


def build_arrays(problem: FlowProblem) -> Arrays:
    paths, limit = problem.paths, problem.limit_gbps
    size = np.maximum(problem.demand_gbps, MIN_DIVISOR)
    tiers = problem.tier_gbps, np.full(problem.tier_gbps.shape, problem.tier_value)
    penalty = np.full(len(size), problem.split_penalty)
    cost = problem.path_cost - problem.anchor_gbps * (penalty / size)[paths.path_demand]
    max_flow = np.minimum(size[paths.path_demand], paths.compute_path_minimum(limit))
    offset = paths.demand_offset
    return Arrays(
        Demands(offset[:-1], offset[1:], *tiers, 1 / size, penalty),
        Paths(paths.path_offset[:-1], paths.path_offset[1:], paths.arc, cost, max_flow, 0 * cost),
        Arcs(limit, problem.curvature, 0.0 * limit),
    )


@compile_kernel
def find_level(demands, demand, path_count, threshold, slope):
    """Find a demand's level by a scan of the tiers and Newton's method."""
    tier, tier_end = 0, demands.tier_gbps[demand, 0]
    while tier + 1 < demands.tier_gbps.shape[1]:
        total, next_value = 0.0, demands.tier_value[demand, tier + 1]
        for index in range(path_count):
            total += slope[index] * max(next_value - threshold[index], 0.0)
        if total < tier_end:
            break
        tier += 1
        tier_end += demands.tier_gbps[demand, tier]
    level = demands.tier_value[demand, tier]
    while True:
        numerator, denominator = tier_end, 0.0
        for index in range(path_count):
            active_slope = slope[index] * (level > threshold[index])
            numerator += active_slope * threshold[index]
            denominator += active_slope
        root = numerator / denominator
        if not root < level:
            return level
        level = root


@compile_kernel
def step_demands(demands, paths, price, centre, step, load):
    """Give every demand its proximal step from ``centre``. Return the steps' total profit."""
    threshold, slope = np.empty(len(centre)), np.empty(len(centre))
    load[:], profit = 0.0, 0.0
    for demand in range(len(demands.path_start)):
        first = demands.path_start[demand]
        path_count = demands.path_end[demand] - first
        curvature = demands.split_penalty[demand] * demands.inverse_size[demand]
        for index in range(path_count):
            path, weight = first + index, paths.cost[first + index]
            for hop in range(paths.hop_start[path], paths.hop_end[path]):
                weight += price[paths.hop_arc[hop]]
            threshold[index] = weight - centre[path] / max(step[path], MIN_DIVISOR)
            slope[index] = step[path] / (1 + curvature * step[path])
        level, total = find_level(demands, demand, path_count, threshold, slope), 0.0
        for index in range(path_count):
            path = first + index
            flow = paths.flow[path] = slope[index] * max(level - threshold[index], 0.0)
            if flow > 0:
                total += flow
                profit -= flow * (level + threshold[index]) / 2
                for hop in range(paths.hop_start[path], paths.hop_end[path]):
                    load[paths.hop_arc[hop]] += flow
        for tier in range(demands.tier_gbps.shape[1]):
            filled = min(total, demands.tier_gbps[demand, tier])
            profit, total = profit + filled * demands.tier_value[demand, tier], total - filled
    return profit


def iterate_pdhg(problem: FlowProblem, iterate: Arrays) -> Iterator[np.ndarray]:
    """Reflected Halpern PDHG with restarts. Steps are diagonal, and scaled by each path's size."""
    paths, arcs = iterate.paths, iterate.arcs
    path_step = paths.max_flow / np.diff(problem.paths.path_offset)
    arc_size = problem.paths.compute_arc_load(paths.max_flow, len(arcs.limit)) + 1e-30
    state = start = [0 * paths.flow, 0 * arcs.load, 0 * arcs.load]
    weight, age = PDHG_PRIMAL_WEIGHT, 0
    for iteration in itertools.count(1):
        flow, load, price = state
        step_demands(iterate.demands, paths, price, flow, weight * path_step, arcs.load)
        arc_step = 1 / (weight * arc_size)
        trial = price + arc_step * (2 * arcs.load - load)
        supply = np.minimum(trial / (arc_step + arcs.curvature), arcs.limit)
        stepped = [paths.flow, arcs.load, trial - arc_step * supply]
        age += 1
        if iteration % PDHG_EPOCH_ITERATIONS == 0:
            yield stepped[2]
            if age >= 0.3 * iteration:
                flow_change = np.sum((stepped[0] - start[0]) ** 2 / (path_step + MIN_DIVISOR))
                price_change = np.sum((stepped[2] - start[2]) ** 2 * arc_size) + MIN_DIVISOR
                weight = (weight * (flow_change / price_change) ** 0.5) ** 0.5
                state = start = [array.copy() for array in stepped]
                age = 0
                continue
        state = [
            (age * (2 * new - old) + first) / (age + 1)
            for new, old, first in zip(stepped, state, start, strict=True)
        ]


def iterate_newton(problem: FlowProblem, iterate: Arrays) -> Iterator[np.ndarray]:
    """Damped semismooth Newton on the prices, inside a proximal loop on the flows."""
    paths, arcs = iterate.paths, iterate.arcs
    arc_size = arcs.limit + 0.01 * arcs.limit.mean()
    curvature = np.maximum(arcs.curvature, 1e-6 / arc_size)
    proximal_weight = np.maximum(NEWTON_PROXIMAL_WEIGHT - iterate.demands.split_penalty, 1e-6)
    step = paths.max_flow / proximal_weight[problem.paths.path_demand]

    def evaluate_dual(price):
        profit = step_demands(iterate.demands, paths, price, centre, step, arcs.load)
        supply = np.minimum(price / curvature, arcs.limit)
        profit += np.sum(supply * (price - curvature / 2 * supply))
        return profit, arcs.load - supply, np.maximum(supply, arcs.load) < arcs.limit

    price, damping = np.zeros(len(arc_size)), np.full(len(arc_size), 3.0)
    while True:
        centre = paths.flow.copy()
        value, excess, is_slack = evaluate_dual(price)
        for _ in range(NEWTON_STEPS_PER_CENTRE):
            diagonal = is_slack / curvature + damping * arc_size
            direction = solve_newton_system(problem, iterate, step, diagonal, excess)
            for length in 0.3 ** np.arange(8):
                trial_price = np.maximum(price + length * direction, 0.0)
                trial = evaluate_dual(trial_price)
                if trial[0] < value:
                    break
            has_overshot = trial[1] * excess < -0.25 * excess**2 - (1e-3 * arc_size) ** 2
            damping = np.clip(damping * np.where(has_overshot, 4, 0.4) / length**0.5, 1e-2, 100)
            price, (value, excess, is_slack) = trial_price, trial
        yield price


def solve_newton_system(problem, iterate, step, diagonal, excess):
    """Run Jacobi-preconditioned conjugate gradients over the paths that respond to price."""
    paths, flow = problem.paths, iterate.paths.flow
    total = paths.sum_by_demand(flow)[:, None]
    is_at_tier_end = np.isclose(total, np.cumsum(problem.tier_gbps, axis=1), 1e-9, 0).any(axis=1)
    is_active = flow > 0
    is_active &= (paths.sum_by_demand(is_active) > is_at_tier_end)[paths.path_demand]
    active = paths.select_paths(is_active)
    demand, shape = active.path_demand, (active.path_count, len(excess))
    slope = 1 / (
        1 / step[is_active] + (problem.split_penalty * iterate.demands.inverse_size)[demand]
    )
    coupling = is_at_tier_end[demand] / active.sum_by_demand(slope)[demand]
    incidence = sparse.csr_array((np.ones(len(active.arc)), active.arc, active.path_offset), shape)
    transpose = incidence.T.tocsr()

    def multiply_hessian(vector):
        change = slope * (incidence @ vector)
        change -= slope * coupling * active.sum_by_demand(change)[demand]
        return transpose @ change + diagonal * vector

    hessian = LinearOperator((len(excess),) * 2, multiply_hessian, dtype=float)
    jacobi = sparse.diags_array(1 / (transpose @ (slope * (1 - slope * coupling)) + diagonal))
    return cg(hessian, excess, rtol=0.05, maxiter=MAX_CG_ITERATIONS, M=jacobi)[0]


def solve_with(method, problem: FlowProblem, tolerance: float) -> float:
    """Return the gap reached."""
    if method is solve_flows:
        return solve_flows(problem, None, SolverSettings(tolerance)).gap
    deadline_s, iterate = time.thread_time() + TIMEOUT_S, build_arrays(problem)
    arcs, certifier = iterate.arcs, Iterate(problem, None)
    for price in method(problem, iterate):
        certifier.limit_price[:] = np.maximum(price - arcs.curvature * arcs.limit, 0)
        certifier.set_flows(iterate.paths.flow)
        bounds = certifier.compute_bounds()
        gap = compute_relative_gap(bounds.lower, bounds.upper)
        if gap <= tolerance or time.thread_time() > deadline_s:
            break
    return gap


def measure_method(method, problem: FlowProblem, tolerance: float, repeat_count: int) -> str:
    times_s = []
    for _ in range(repeat_count):
        start_s = time.thread_time()
        gap = solve_with(method, problem, tolerance)
        times_s.append(time.thread_time() - start_s)
        if gap > tolerance:
            return f"gap {gap:.0e} at timeout"
    return f"{np.median(times_s):.3g}"


def main(argv: Sequence[str] | None = None) -> None:
    arguments = build_parser(__doc__).parse_args(argv)
    problems = PlanningCycle(arguments.workload, arguments.seed, arguments.workers).build_problems()
    methods = {"Gauss-Seidel": solve_flows, "PDHG": iterate_pdhg, "Newton-CG": iterate_newton}
    solve_with(iterate_pdhg, problems["own slice"], 1.0)  # compiles the kernel
    rows = [
        [name, f"{gap:.0e}"]
        + [measure_method(method, problem, gap, arguments.repeats) for method in methods.values()]
        for name, problem in problems.items()
        for gap in (1e-3, 1e-4, 1e-5)
    ]
    print(tabulate(rows, ["problem, CPU s", "gap", *methods], "github", disable_numparse=True))


if __name__ == "__main__":
    main()
