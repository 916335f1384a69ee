"""Ways to replay the central linear program on true demand. See journal/central-baseline.md.

Each cell is the percentage of offered traffic lost. The estimate is the previous cycle's demand
with the noise left in a mean over the controllers.

    uv run python -m experiments.central_baseline peak heavy-drift-1.3 abilene-0.9
"""

import argparse
from dataclasses import replace

import numpy as np
from tabulate import tabulate

from benchmarks.workloads import build_workload
from geltrun.lab.evaluation.baselines import GAP_TOLERANCE, MIN_ADMITTED_FRACTION
from geltrun.lab.evaluation.forwarding import compute_deliveries
from geltrun.solver.throughput import maximize_throughput

COUNTER_NOISE = 0.06


def replay_variants(topology, estimate, demands):
    capacity_gbps = topology.compute_arc_capacity()

    def solve_program(target):
        return maximize_throughput(topology, capacity_gbps, target, None, GAP_TOLERANCE)

    def replay_splits(solution, rate_gbps):
        flow_gbps = rate_gbps[solution.paths.path_demand] * solution.split
        return compute_deliveries(solution.paths, flow_gbps, capacity_gbps).sum()

    central = solve_program(estimate)
    admitted_gbps = central.paths.sum_by_demand(central.flow_gbps)
    is_admitted = admitted_gbps >= MIN_ADMITTED_FRACTION * estimate.rate_gbps
    delivered_gbps = {
        "rate-limited": replay_splits(central, np.minimum(demands.rate_gbps, admitted_gbps)),
        "route rejected": replay_splits(central, demands.rate_gbps),
        "drop rejected": replay_splits(central, demands.rate_gbps * is_admitted),
    }
    for factor in 1.1, 1.3, 2.0:
        inflated = solve_program(replace(estimate, rate_gbps=estimate.rate_gbps * factor))
        delivered_gbps[f"estimate x{factor}"] = replay_splits(inflated, demands.rate_gbps)
    return delivered_gbps | {"optimum": solve_program(demands).upper_bound_gbps}


def measure_workload(name, seed, sample_count):
    scenario = build_workload(name, seed)
    random, traffic = np.random.default_rng(seed), scenario.traffic
    rows, offered_gbps = [], 0.0
    for cycle in np.unique(np.linspace(1, traffic.row_count - 1, sample_count, dtype=int)):
        previous, demands = traffic.get_demands(cycle - 1), traffic.get_demands(cycle)
        noise = random.lognormal(0, COUNTER_NOISE / scenario.slice_count**0.5, len(traffic.source))
        estimate = replace(previous, rate_gbps=previous.rate_gbps * noise)
        rows.append(replay_variants(scenario.topology, estimate, demands))
        offered_gbps += demands.rate_gbps.sum()
    losses = {key: 100 * (1 - sum(row[key] for row in rows) / offered_gbps) for key in rows[0]}
    return {"workload": name, **losses}


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--samples", type=int, default=4, help="evenly spaced cycles")
    arguments = parser.parse_args(argv)
    rows = [
        measure_workload(name, arguments.seed, arguments.samples) for name in arguments.workloads
    ]
    print(tabulate(rows, "keys", "github", floatfmt=".3f"))


if __name__ == "__main__":
    main()
