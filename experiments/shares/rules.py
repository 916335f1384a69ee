"""Other share rules in the full simulation: the price rounds, ablations and wrong rules.

See journal/independent-claims.md. Each variant patches the product in its own worker process.
"""

import argparse
import itertools
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.simulated_run import simulate_and_evaluate
from benchmarks.workloads import build_workload
from experiments.shares.price_rule.settled import SharePredictor
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.shares import ShareMode
from geltrun.storage.deployment import read_deployment
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.division import divide_arcs, raise_shares
from geltrun.te.shares.flows import FlowSolver
from geltrun.te.shares.jobs import BidResult
from geltrun.te.shares.settings import ShareRuleSettings
from geltrun.te.traffic_change import has_traffic_changed

DIVISION = "geltrun.router.shares.owner.divide_arcs"
ALLOCATOR = "geltrun.te.shares.bidder.ShareAllocator"
READ_INTERVAL = "geltrun.controller.read_schedule.MIN_READ_INTERVAL_S"
PRICE_ROUND_COUNT = 60


class PriceBidSolver:
    """The rule of release 0.5.0, with the rounds of all slices inside each relay."""

    def __init__(self, _):
        self._predictor = self._job = None

    def run_job(self, job):
        config, old = job.config, self._job
        if (
            old
            and old.config is config
            and np.array_equal(old.traffic.capacity_gbps, job.traffic.capacity_gbps)
        ):
            if not has_traffic_changed(old.traffic.rate_gbps, job.traffic.rate_gbps):
                return BidResult(config.bidder_id, None)
        else:
            self._predictor = SharePredictor(config.network, config.provisioned_share)
        self._job = job
        bid = self._predictor.compute_bids(
            job.traffic.rate_gbps,
            job.traffic.capacity_gbps,
            job.traffic.constraints.drained_routers,
            PRICE_ROUND_COUNT,
        )
        return BidResult(config.bidder_id, bid[:, config.slice_index])


def replace_settings(**settings: float) -> dict[str, object]:
    return {ALLOCATOR: partial(ShareAllocator, settings=ShareRuleSettings(**settings))}


def build_pruning_patches() -> dict[str, object]:
    """Penalize only the arcs that the last solve has filled to at least 30%."""
    compute_curvature = FlowSolver.compute_curvature

    def compute_pruned_curvature(solver, limit_gbps):
        curvature = compute_curvature(solver, limit_gbps)
        if (solution := solver.solution) is None:
            return curvature
        load_gbps = solution.problem.paths.compute_arc_load(solution.flow_gbps, len(limit_gbps))
        return curvature * (load_gbps > 0.3 * limit_gbps)

    return {"geltrun.te.shares.flows.FlowSolver.compute_curvature": compute_pruned_curvature}


VARIANTS = {
    "default": dict,
    "price rounds": lambda: {"geltrun.lab.simulation.share_network.BidSolver": PriceBidSolver},
    "static": dict,
    "static, no reads inside a cycle": lambda: {READ_INTERVAL: np.inf},
    "no reads inside a cycle": lambda: {READ_INTERVAL: np.inf},
    "no link penalty": partial(replace_settings, link_penalty=0.0),
    "no split or churn penalty": partial(replace_settings, split_penalty=0.0, churn_penalty=0.0),
    "no penalty": partial(replace_settings, link_penalty=0.0, split_penalty=0.0, churn_penalty=0.0),
    "pruned link penalty": build_pruning_patches,
    "no guarantee": partial(replace_settings, guarantee_factor=1.0),
    "no reserve": partial(replace_settings, reserve_value=0.0),
    "wrong: another slice's claims": lambda: {
        DIVISION: lambda claim, *shares, **_: divide_arcs(np.roll(claim, 1, axis=1), *shares)
    },
    "wrong: all to one slice": lambda: {
        DIVISION: lambda _, __, share, *___, **____: raise_shares(share / 10, np.eye(len(share), 1))
    },
    "wrong: twice the capacity": lambda: {
        DIVISION: lambda *arguments, **_: 2 * divide_arcs(*arguments)
    },
}


def measure_variant(variant: str, workload: str, arguments: argparse.Namespace) -> str:
    deployment = read_deployment(arguments.deployment)
    site_slice = deployment.network.router_slice
    scenario = build_workload(workload, arguments.seed, arguments.cycles, site_slice)
    mode = ShareMode.STATIC if variant.startswith("static") else ShareMode.DYNAMIC
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    with ExitStack() as stack:
        for target, replacement in VARIANTS[variant]().items():
            stack.enter_context(patch(target, replacement))
        report = simulate_and_evaluate(scenario, deployment, options, share_mode=mode)
    return f"{report.throughput_vs_optimum:.2%} ({report.max_utilization:.1%})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--cycles", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=-1)
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=list(VARIANTS))
    arguments = parser.parse_args()
    cases = itertools.product(variants := arguments.variants, arguments.workloads)
    cells = Parallel(arguments.jobs)(delayed(measure_variant)(*case, arguments) for case in cases)
    rows = np.column_stack([variants, np.reshape(cells, (len(variants), -1))])
    print(tabulate(rows, ["of the optimum (worst link)", *arguments.workloads], "github"))


if __name__ == "__main__":
    main()
