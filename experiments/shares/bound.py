"""Bound what any static shares can carry when each pair of slices surges in turn.

A slice's throughput depends only on its own demand, so the total over the draws is unchanged if
each slice meets its demands in another order. Sort each slice's demands by size, and join the j-th
of every slice into one matrix. Together the slices carry at most that matrix's optimum. The worst
draw is at most the mean, so the bound also holds for shares chosen with the draws known.
"""

from dataclasses import replace

import numpy as np

from experiments.shares.harness import (
    compute_baselines,
    generate_cases,
    load_workload,
    provision_scenario,
    run_variants,
)
from geltrun.solver.throughput import maximize_throughput


def compute_bound(workload, seed, variant):
    scenario = load_workload(workload, seed)
    site_slice = provision_scenario(scenario, training_sample_count=0).network.router_slice
    cases = [case for case in generate_cases(scenario, site_slice) if case.group == variant]
    pair_slice = site_slice[scenario.traffic.source]
    rate_gbps = np.array([case.demands.rate_gbps for case in cases])
    order = np.argsort([np.bincount(pair_slice, row) for row in rate_gbps], axis=0)
    bound_gbps = sum(
        maximize_throughput(
            scenario.topology, cases[0].capacity_gbps, replace(cases[0].demands, rate_gbps=row)
        ).upper_bound_gbps
        for row in np.take_along_axis(rate_gbps, order[:, pair_slice], axis=0)
    )
    percent = 100 * bound_gbps / sum(compute_baselines(workload, seed, case) for case in cases)
    return {"of the optimum": percent[0].round(1), "of central": percent[1].round(1)}


if __name__ == "__main__":
    run_variants(__doc__, compute_bound, ["slices 1.0", "slices 1.3"])
