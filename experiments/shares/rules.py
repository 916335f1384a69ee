"""Other share rules in the full simulation: the whole-network solve, ablations and wrong rules.

See journal/share-rule.md. Each variant patches the product in its own worker process.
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
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import Demands
from geltrun.solver.throughput import maximize_throughput
from geltrun.storage.deployment import read_deployment
from geltrun.te.shares.division import divide_arcs, raise_shares
from geltrun.te.shares.prices import Prices
from geltrun.te.shares.settings import ShareRuleSettings

DIVISION = "geltrun.router.shares.owner.divide_arcs"
PRICES = "geltrun.router.shares.rounds.Prices"
READ_INTERVAL = "geltrun.controller.read_schedule.MIN_READ_INTERVAL_S"


def build_solving_patches() -> dict[str, object]:
    """One round floods the readings. In the next, every router has solved the whole network."""
    flooded, solutions = {}, {}

    class SolvingBidder:
        drop_price = 1e3

        def __init__(self, network, slice_index, _):
            self.topology, self.sources = network.topology, network.find_slice_sites(slice_index)

        def compute_guaranteed_load(self, _, price):
            return 0 * price

        def compute_static_reserve(self):
            return self.capacity_gbps

        def compute_offered_load(self, _, price):
            return 0 * price

        def record_bids(self, *_):
            pass

        def set_capacity(self, capacity_gbps, drained_sites):
            self.capacity_gbps = capacity_gbps

        def compute_bid(self, rate_gbps, price, *_):
            if not price.any():
                flooded.update(zip(self.sources, rate_gbps[0], strict=True))
                solutions.pop("current", None)
                return np.array([price, price])
            matrix = np.zeros((self.topology.site_count,) * 2)
            matrix[list(flooded)] = list(flooded.values())
            source, target = np.int32(np.nonzero(~np.eye(len(matrix), dtype=bool)))
            if "current" not in solutions:
                demands = Demands(source, target, matrix[source, target])
                solutions["last"] = solutions["current"] = maximize_throughput(
                    self.topology, self.capacity_gbps, demands, solutions.get("last"), 1e-3
                )
            paths, flow_gbps = solutions["current"].paths, solutions["current"].flow_gbps
            is_own = np.isin(source, self.sources)[paths.path_demand]
            return np.array([paths.compute_arc_load(flow_gbps * is_own, len(price))] * 2)

    class TwoRounds(Prices):
        def update(self, claim_gbps, capacity_gbps):
            self.price = 1 - self.price
            return self.price.max()

    return {"geltrun.router.shares.lending.SliceBidder": SolvingBidder, PRICES: TwoRounds}


def replace_prices(**settings: float) -> dict[str, object]:
    return {PRICES: partial(Prices, settings=ShareRuleSettings(**settings))}


VARIANTS = {
    "default": dict,
    "whole-network solve": build_solving_patches,
    "static": dict,
    "static, no reads inside a cycle": lambda: {READ_INTERVAL: np.inf},
    "no reads inside a cycle": lambda: {READ_INTERVAL: np.inf},
    "no prices": partial(replace_prices, max_log_excess=0.0, link_penalty=0.0),
    "no penalty": partial(replace_prices, link_penalty=0.0),
    "no pruning": partial(replace_prices, min_penalized_utilization=0.0, max_dominant_share=2.0),
    "wrong: another slice's claims": lambda: {
        DIVISION: lambda claim, *shares: divide_arcs(np.roll(claim, 1, axis=1), *shares)
    },
    "wrong: all to one slice": lambda: {
        DIVISION: lambda _, __, share, ___: raise_shares(share / 10, np.eye(len(share), 1))
    },
    "wrong: twice the capacity": lambda: {DIVISION: lambda *arguments: 2 * divide_arcs(*arguments)},
}


def measure_variant(variant: str, workload: str, arguments: argparse.Namespace) -> str:
    deployment = read_deployment(arguments.deployment)
    site_slice = deployment.network.site_slice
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
    arguments = parser.parse_args()
    cases = itertools.product(VARIANTS, arguments.workloads)
    cells = Parallel(arguments.jobs)(delayed(measure_variant)(*case, arguments) for case in cases)
    rows = np.column_stack([list(VARIANTS), np.reshape(cells, (len(VARIANTS), -1))])
    print(tabulate(rows, ["of the optimum (worst link)", *arguments.workloads], "github"))


if __name__ == "__main__":
    main()
