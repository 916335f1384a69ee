"""What the share rule's penalties contribute if the relays' views differ by 15%.

Each relay solves two successive rows on its own view, and claims its own slice's load. A cell has
the second row's throughput, of the optimum, and the shares that moved, of all claims. There is no
protocol or planner. See journal/independent-claims.md.
"""

import argparse
import itertools
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.workloads import build_workload
from experiments.shares.rules import build_pruning_patches
from geltrun.solver.throughput import maximize_throughput
from geltrun.storage.deployment import read_deployment
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.jobs import NetworkTraffic
from geltrun.te.shares.settings import ShareRuleSettings

OWN_FACTORS = {"own high": 1.15**0.5, "own low": 1.15**-0.5}
VARIANTS = {
    "default": {},
    "pruned link penalty": {},
    "no link penalty": {"link_penalty": 0.0},
    "no split or churn penalty": {"split_penalty": 0.0, "churn_penalty": 0.0},
    "no penalty": {"link_penalty": 0.0, "split_penalty": 0.0, "churn_penalty": 0.0},
}


def measure_variant(variant: str, workload: str, pattern: str, arguments) -> str:
    deployment = read_deployment(arguments.deployment)
    network, topology = deployment.network, deployment.network.topology
    traffic = build_workload(workload, arguments.seed, 2, network.router_slice).traffic
    capacity_gbps, slices = topology.compute_arc_capacity(), range(network.slice_count)
    settings, factor = ShareRuleSettings(**VARIANTS[variant]), OWN_FACTORS[pattern]
    allocators = [ShareAllocator(network, deployment.share, settings=settings) for _ in slices]

    def compute_own_bid(index, rate_gbps):
        view_gbps = rate_gbps * np.where(network.router_slice == index, factor, 1 / factor)[:, None]
        is_pooled = np.ones(len(slices), bool)
        view = NetworkTraffic(view_gbps, capacity_gbps, network.build_path_constraints(), is_pooled)
        return allocators[index].compute_bids(allocators[index].allocate_flows(view), view)[
            :, index
        ]

    shares = []
    with ExitStack() as stack:
        for target in build_pruning_patches().items() if variant.startswith("pruned") else ():
            stack.enter_context(patch(*target))
        for demands in map(traffic.get_demands, range(2)):
            rate_gbps = demands.to_dense(topology.site_count)[None]
            bid = np.stack([compute_own_bid(index, rate_gbps) for index in slices], axis=1)
            shares.append(divide_arcs(bid[:-1], bid[-1], deployment.share))
    moved = ((shares[1] - shares[0]).clip(min=0) @ capacity_gbps).sum() / (
        bid[0] @ capacity_gbps
    ).sum()
    carried_gbps = sum(
        maximize_throughput(
            topology,
            share * capacity_gbps,
            demands.select_pairs(network.router_slice[demands.source] == index),
            constraints=network.build_path_constraints(),
        ).throughput_gbps
        for index, share in enumerate(shares[1])
    )
    optimum_gbps = maximize_throughput(topology, capacity_gbps, demands).upper_bound_gbps
    return f"{carried_gbps / optimum_gbps:.2%}; {moved:.1%}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--jobs", type=int, default=-1)
    arguments = parser.parse_args()
    columns = list(itertools.product(arguments.workloads, OWN_FACTORS))
    cells = Parallel(arguments.jobs)(
        delayed(measure_variant)(variant, *column, arguments)
        for variant in VARIANTS
        for column in columns
    )
    rows = np.column_stack([list(VARIANTS), np.reshape(cells, (len(VARIANTS), -1))])
    print(tabulate(rows, ["variant", *map(", ".join, columns)], "github"))


if __name__ == "__main__":
    main()
