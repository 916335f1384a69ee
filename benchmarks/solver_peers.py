"""Time the solver and the whole planning cycle against free solvers, each on one core.

A peer's solution counts if, scaled to fit the limits as ours is, its objective is within
``--accuracy`` of the optimum. Each peer gets the loosest tolerance and the best scaling for which
that holds, chosen with hindsight. Our solver starts cold and must also prove the accuracy.
"""

import pickle
import signal
import subprocess
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from statistics import median
from typing import NamedTuple

import numpy as np
from scipy import sparse
from tabulate import tabulate

from benchmarks.solver_instances import PlanningCycle, build_parser, format_times, measure_time
from benchmarks.standard_form import StandardForm, build_standard_form, compute_objective
from geltrun.model.arrays import FloatArray
from geltrun.model.packing import EPSILON_GBPS, shrink_flows
from geltrun.solver.flows import solve_flows
from geltrun.solver.problem import FlowProblem, SolverSettings

RUNNER = Path(__file__).with_name("peer_runner.py")
TOLERANCES = [digit / 10**power for power in range(2, 7) for digit in (10, 5, 3, 2)]
# By method, the scaling exponents to try. The first three methods equilibrate well by themselves.
LP_METHODS = {
    "highs-simplex": (0.0,),
    "highs-ipx": (0.0,),
    "clarabel": (0.0,),
    "osqp": (0.5, 1.0, 0.0),
    "highs-pdlp": (0.5, 1.0, 0.0),
    "highs-hipdlp": (0.5, 1.0, 0.0),
    "ortools-pdlp": (0.5, 1.0, 0.0),
    "ortools-pdlp-no-rescaling": (0.5,),
}
QP_METHODS = [method for method in LP_METHODS if not method.startswith("highs")]


class PeerRun(NamedTuple):
    time_s: float
    error: float
    exponent: float
    tolerance: float


@dataclass(frozen=True)
class Comparison:
    problem: FlowProblem
    optimum: float
    accuracy: float
    timeout_s: float

    def tune_peer(self, method: str) -> PeerRun | None:
        """Return the fastest accurate run."""
        runs: list[PeerRun] = []
        for exponent in LP_METHODS[method]:
            for tolerance in TOLERANCES:
                timeout_s = min(runs).time_s if runs else self.timeout_s
                try:
                    run = self.run_peer(method, exponent, tolerance, timeout_s)
                except TimeoutError:
                    break
                if run.error <= self.accuracy:
                    runs.append(run)
                    break
        return min(runs, default=None)

    def run_peer(self, method: str, exponent: float, tolerance: float, timeout_s: float) -> PeerRun:
        problem, paths = self.problem, self.problem.paths
        form, column_scale = scale_form(build_standard_form(problem), exponent)
        matrix = form.matrix.data, form.matrix.indices, form.matrix.indptr
        payload = pickle.dumps(vars(form) | {"matrix": matrix, "path_count": paths.path_count})
        with tempfile.NamedTemporaryFile(suffix=".npz") as output:
            command = [find_peer_interpreter(), RUNNER, method, str(tolerance), str(timeout_s)]
            process = subprocess.run([*command, output.name], input=payload, stdout=subprocess.PIPE)
            if process.returncode == -signal.SIGPROF:
                raise TimeoutError(f"{method} exceeded {timeout_s} s")
            process.check_returncode()
            result = dict(np.load(output.name))
        flow_gbps = np.maximum(result["solution"] * column_scale, 0)[: paths.path_count]
        fit = problem.demand_gbps / (paths.sum_by_demand(flow_gbps) + EPSILON_GBPS)
        flow_gbps *= np.minimum(fit, 1)[paths.path_demand]
        objective = compute_objective(problem, shrink_flows(paths, flow_gbps, problem.limit_gbps))
        return PeerRun(float(result["time_s"]), 1 - objective / self.optimum, exponent, tolerance)

    def measure_peer(self, method: str, repeat_count: int, cycle: PlanningCycle) -> list[str]:
        """Return a table row, from alternating runs of the tuned peer, our solver and a cycle."""
        best = self.tune_peer(method)
        if best is None:
            return [method, f"no accurate solution in {self.timeout_s:.0f} s"]
        solve = partial(solve_flows, self.problem, None, SolverSettings(self.accuracy))
        peer_s, own_s, cycle_s = [], [], []
        for _ in range(repeat_count):
            run = self.run_peer(method, best.exponent, best.tolerance, 10 * self.timeout_s)
            peer_s.append(run.time_s)
            own_s.append(measure_time(solve))
            cycle_s.append(measure_time(cycle.prepare_cycle(is_warm=True)))
        return [
            method,
            f"{best.exponent:g}, {best.tolerance:.0e}",
            f"{best.error:.0e}",
            format_times(peer_s),
            format_times(own_s),
            f"{median(peer_s) / median(own_s):.0f}",
            f"{median(peer_s) / median(cycle_s):.1f}",
        ]


def scale_form(form: StandardForm, exponent: float) -> tuple[StandardForm, FloatArray]:
    """Measure each variable and row in units of its size to the power ``exponent``.

    1 gives splits and utilizations; 0.5 gives a matrix of norm near 1, which suits PDHG.
    """
    size = np.maximum(form.upper, 1e-6)
    column_scale = size**exponent
    row_scale = np.maximum(abs(form.matrix) @ size, 1e-6) ** -exponent
    return StandardForm(
        form.linear * column_scale,
        form.quadratic * column_scale**2,
        (sparse.diags(row_scale) @ form.matrix @ sparse.diags(column_scale)).tocsc(),
        form.bound * row_scale,
        form.upper / column_scale,
    ), column_scale


@cache
def find_peer_interpreter() -> str:
    subprocess.run(["uv", "sync", "--quiet", "--script", RUNNER], check=True)
    return subprocess.check_output(["uv", "python", "find", "--script", RUNNER], text=True).strip()


def main(argv: Sequence[str] | None = None) -> None:
    parser = build_parser(__doc__)
    parser.add_argument("--accuracy", type=float, default=1e-3)
    parser.add_argument("--timeout", type=float, default=60, help="CPU seconds per run of a peer")
    parser.add_argument("--methods", nargs="+", choices=LP_METHODS, default=LP_METHODS)
    arguments = parser.parse_args(argv)
    find_peer_interpreter()
    cycle = PlanningCycle(arguments.workload, arguments.seed, arguments.workers)
    headers = ["peer", "scaling, tolerance", "error", "peer s", "our s", "/ ours", "/ warm cycle"]
    for name, problem in cycle.build_network_problems().items():
        optimum = solve_flows(problem, None, SolverSettings(arguments.accuracy / 100)).objective
        own = solve_flows(problem, None, SolverSettings(arguments.accuracy))
        measure_peer = partial(
            Comparison(problem, optimum, arguments.accuracy, arguments.timeout).measure_peer,
            repeat_count=arguments.repeats,
            cycle=cycle,
        )
        methods = [
            name for name in arguments.methods if name in QP_METHODS or not problem.split_penalty
        ]
        with ThreadPoolExecutor(arguments.workers) as executor:
            rows = list(executor.map(measure_peer, methods))
        error = 1 - own.objective / optimum
        print(f"\n{name}: {problem.paths.path_count} paths; our error is {error:.0e}\n")
        print(tabulate(rows, headers, "github", disable_numparse=True), flush=True)


if __name__ == "__main__":
    main()
