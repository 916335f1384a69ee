# /// script
# requires-python = ">=3.11"
# dependencies = ["clarabel==0.11.1", "highspy==1.16.1", "ortools==9.15.6755", "osqp==1.1.3"]
# ///
"""Solve one standard form with one free solver, on one thread, for ``benchmarks.solver_peers``.

This script has its own environment, because OR-Tools needs a newer protobuf than the project's.
Each solver is imported on use, because OR-Tools and highspy bundle conflicting copies of HiGHS.
"""

import argparse
import importlib
import pickle
import signal
import sys
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from scipy import sparse


def solve_with_highs(highspy, form, tolerance, solver):
    highs, matrix = highspy.Highs(), form.matrix
    options = {"output_flag": False, "threads": 1, "solver": solver, "run_crossover": "off"}
    if solver != "simplex":
        options["kkt_tolerance"] = tolerance
    if "pdlp" in solver:
        options["presolve"] = "off"
    for name, value in options.items():
        highs.setOptionValue(name, value)
    highs.addRows(len(form.bound), np.full_like(form.bound, -np.inf), form.bound, 0, [], [], [])
    highs.addCols(
        len(form.upper), form.linear, 0 * form.upper, form.upper,
        matrix.nnz, matrix.indptr, matrix.indices, matrix.data,
    )  # fmt: skip
    highs.run()
    return highs.getSolution().col_value


def solve_with_clarabel(clarabel, form, tolerance):
    settings = clarabel.DefaultSettings()
    settings.verbose, settings.max_threads = False, 1
    settings.tol_gap_rel = settings.tol_feas = tolerance
    settings.iterative_refinement_enable = False
    identity = sparse.identity(len(form.upper), format="csr")
    # The demands' rows imply the upper bounds of the path flows.
    matrix = sparse.vstack([form.matrix, -identity, identity[form.path_count :]], "csc")
    bound = np.concatenate([form.bound, 0 * form.upper, form.upper[form.path_count :]])
    quadratic = sparse.diags(form.quadratic, format="csc")
    cones = [clarabel.NonnegativeConeT(len(bound))]
    return clarabel.DefaultSolver(quadratic, form.linear, matrix, bound, cones, settings).solve().x


def solve_with_osqp(osqp, form, tolerance):
    solver = osqp.OSQP()
    solver.setup(
        sparse.diags(form.quadratic, format="csc"),
        form.linear,
        sparse.vstack([form.matrix, sparse.identity(len(form.upper))], "csc"),
        np.concatenate([np.full_like(form.bound, -np.inf), 0 * form.upper]),
        np.concatenate([form.bound, form.upper]),
        eps_abs=tolerance,
        eps_rel=tolerance,
        max_iter=10**6,
        verbose=False,
    )
    return solver.solve(raise_error=False).x


def solve_with_pdlp(pdlp, form, tolerance, is_rescaled):
    from ortools.pdlp.solvers_pb2 import PrimalDualHybridGradientParams

    program = pdlp.QuadraticProgram()
    program.objective_vector, program.constraint_matrix = form.linear, form.matrix
    program.constraint_lower_bounds = np.full_like(form.bound, -np.inf)
    program.constraint_upper_bounds = form.bound
    program.variable_lower_bounds, program.variable_upper_bounds = 0 * form.upper, form.upper
    if form.quadratic.any():
        program.set_objective_matrix_diagonal(form.quadratic)
    parameters = PrimalDualHybridGradientParams(num_threads=1)
    criteria = parameters.termination_criteria.simple_optimality_criteria
    criteria.eps_optimal_relative = criteria.eps_optimal_absolute = tolerance
    if not is_rescaled:
        parameters.l_inf_ruiz_iterations, parameters.l2_norm_rescaling = 0, False
    return pdlp.primal_dual_hybrid_gradient(program, parameters).primal_solution


PDLP_MODULE = "ortools.pdlp.python.pdlp"
METHODS = {
    **{
        f"highs-{solver}": ("highspy", partial(solve_with_highs, solver=solver))
        for solver in ("simplex", "ipx", "pdlp", "hipdlp")
    },
    "clarabel": ("clarabel", solve_with_clarabel),
    "osqp": ("osqp", solve_with_osqp),
    "ortools-pdlp": (PDLP_MODULE, partial(solve_with_pdlp, is_rescaled=True)),
    "ortools-pdlp-no-rescaling": (PDLP_MODULE, partial(solve_with_pdlp, is_rescaled=False)),
}


def main() -> None:
    """Read the pickled form from standard input, and write the CPU time and the solution."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("method", choices=METHODS)
    parser.add_argument("tolerance", type=float)
    parser.add_argument("timeout", type=float, help="CPU seconds, after which SIGPROF ends the run")
    parser.add_argument("output", type=Path)
    arguments = parser.parse_args()
    form = SimpleNamespace(**pickle.load(sys.stdin.buffer))
    form.matrix = sparse.csc_matrix(form.matrix, (len(form.bound), len(form.upper)))
    module_name, solve = METHODS[arguments.method]
    module = importlib.import_module(module_name)
    signal.setitimer(signal.ITIMER_PROF, arguments.timeout)
    start_s = time.process_time()
    solution = solve(module, form, arguments.tolerance)
    np.savez(arguments.output, time_s=time.process_time() - start_s, solution=solution)


if __name__ == "__main__":
    main()
