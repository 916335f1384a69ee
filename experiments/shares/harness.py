"""Measure what shares alone cost: each slice solves the LP on true demand inside its budget.

A cell is the mean percent of the optimum, and then the worst percent of the central baseline,
which plans from the previous cycle's traffic. No case is a training sample.
"""

import argparse
import tempfile
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import joblib
import numpy as np
from tabulate import tabulate

from benchmarks.workloads import REGION_BOUNDARY_LONGITUDES, build_workload
from geltrun.lab.evaluation.baselines import replay_central
from geltrun.model.traffic import Demands, match_pairs
from geltrun.solver.throughput import maximize_throughput
from geltrun.te.provision.pipeline import ProvisionSettings, provision_deployment
from geltrun.te.provision.reference import solve_reference_routing

GAP_TOLERANCE = 2e-3
# (shift, load, number of draws)
CASE_GROUPS = [
    ("peak", 1.0, 1),
    ("peak", 1.3, 1),
    ("drift", 1.3, 2),
    ("sites", 1.3, 2),
    ("region", 1.3, 3),
    ("slices", 1.0, 4),
    ("slices", 1.3, 4),
    ("failures", 1.0, 4),
]
memory = joblib.Memory(Path(tempfile.gettempdir(), "geltrun-share-experiments"), verbose=0)
load_workload = memory.cache(build_workload)


class Case(NamedTuple):
    group: str
    demands: Demands
    previous_demands: Demands
    capacity_gbps: np.ndarray


def generate_cases(scenario, site_slice):
    traffic, topology = scenario.traffic, scenario.topology
    if traffic.row_count > 12:  # a day or more: replay it without shifts
        capacity_gbps = topology.compute_arc_capacity()
        for row in range(1, traffic.row_count, 4):
            yield Case("replay", *map(traffic.get_demands, (row, row - 1)), capacity_gbps)
        return
    for group_index, (shift, load, draw_count) in enumerate(CASE_GROUPS):
        for draw in range(draw_count):
            rng = np.random.default_rng([scenario.seed, group_index, draw, 77])
            factor = draw_pair_factors(rng, scenario, site_slice, shift, draw)
            rows = [traffic.get_demands(3 * draw + lead) for lead in (1, 0)]
            factor *= load / np.average(factor, weights=rows[0].rate_gbps)
            shifted = [replace(row, rate_gbps=row.rate_gbps * factor) for row in rows]
            yield Case(f"{shift} {load}", *shifted, draw_capacity(rng, topology, shift))


def draw_capacity(rng, topology, shift):
    capacity_gbps = topology.compute_arc_capacity()
    if shift == "failures":
        bundle_gbps = capacity_gbps[::2]
        largest = np.flatnonzero(bundle_gbps >= np.quantile(bundle_gbps, 0.9))
        capacity_gbps.reshape(-1, 2)[rng.choice(largest, 3, replace=False)] = 0
    return capacity_gbps


def draw_pair_factors(rng, scenario, site_slice, shift, draw):
    site_count, source = scenario.topology.site_count, scenario.traffic.source
    factor = np.ones(site_count)
    if shift == "drift":  # with the scenario's ordinary drift, this makes heavy drift
        return rng.lognormal(0, 0.23, site_count)[source] * rng.lognormal(0, 0.43, len(source))
    if shift == "sites":
        factor[rng.permutation(site_count) < 8] = 2.5
    elif shift == "region":
        longitude = np.nan_to_num(scenario.topology.longitude)
        factor[np.digitize(longitude, REGION_BOUNDARY_LONGITUDES) == draw] = 1.6
    elif shift == "slices":
        factor[(site_slice - 2 * draw) % scenario.slice_count < 2] = 1.6 / 0.8
    return factor[source]


@memory.cache
def compute_baselines(workload, seed, case):
    """Return the Gbps of the optimum and of the central baseline."""
    topology = load_workload(workload, seed).topology
    optimum, central = (
        maximize_throughput(topology, case.capacity_gbps, demands, gap_tolerance=GAP_TOLERANCE)
        for demands in (case.demands, case.previous_demands)
    )
    pair = match_pairs(case.demands.source, case.demands.target, central.demands)
    central_gbps = replay_central(central, case.demands, case.capacity_gbps, pair).sum()
    return np.array([optimum.upper_bound_gbps, central_gbps])


def select_slice_demands(network, demands, slice_index):
    is_own = network.router_slice[demands.source] == slice_index
    return Demands(demands.source[is_own], demands.target[is_own], demands.rate_gbps[is_own])


def measure_shares(workload, seed, network, compute_share):
    """Return a cell per case group. ``compute_share(case)`` returns ``share[slice, arc]``."""
    percents, solutions = {}, {}
    for case in generate_cases(load_workload(workload, seed), network.router_slice):
        for index, budget_gbps in enumerate(compute_share(case) * case.capacity_gbps):
            demands = select_slice_demands(network, case.demands, index)
            solutions[index] = maximize_throughput(
                network.topology, budget_gbps, demands, solutions.get(index), 2 * GAP_TOLERANCE
            )
        total_gbps = sum(solution.upper_bound_gbps for solution in solutions.values())
        percent = 100 * total_gbps / compute_baselines(workload, seed, case)
        percents.setdefault(case.group, []).append(percent)
    cells = {}
    for group, rows in percents.items():
        of_optimum, of_central = np.transpose(rows)
        cells[group] = f"{of_optimum.mean():.1f} / {of_central.min():.1f}"
    miss_count = sum(of_central < 95 for rows in percents.values() for _, of_central in rows)
    return cells | {"cases below 95": miss_count}


def provision_scenario(scenario, **settings):
    settings = ProvisionSettings(scenario.slice_count, worker_count=1, **settings)
    return provision_deployment(scenario.topology, scenario.history, settings)


def solve_reference(deployment):
    network, forecast = deployment.network, deployment.planning_model.forecast
    return solve_reference_routing(network.topology, forecast, 4, network.build_path_constraints())


def run_variants(description, measure_variant, variants):
    """Print one row of ``measure_variant(workload, seed, variant)`` for each combination."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--workloads", nargs="+", default=["peak"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--variants", nargs="+", choices=variants, default=list(variants))
    parser.add_argument("--workers", type=int, default=8)
    arguments = parser.parse_args()
    jobs = [
        {"workload": workload, "seed": seed, "variant": variant}
        for workload in arguments.workloads
        for seed in arguments.seeds
        for variant in arguments.variants
    ]
    results = joblib.Parallel(arguments.workers)(
        joblib.delayed(measure_variant)(**job) for job in jobs
    )
    print(tabulate([job | row for job, row in zip(jobs, results, strict=True)], "keys", "github"))
