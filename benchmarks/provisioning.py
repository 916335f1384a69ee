"""Measure the cost and output of provisioning, and the forecast error that its shares tolerate."""

import argparse
import os
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import joblib
import networkx as nx
import numpy as np
from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from benchmarks.workloads import WORKLOADS, build_router_matrix, build_workload, find_site_slices
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.generator.presets import generate_scenario
from geltrun.lab.generator.traffic import ORDINARY_DRIFT, Drift
from geltrun.model.deployment import Deployment, Network
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.router.headend import fit_policies
from geltrun.storage.deployment import list_node_files, write_deployment

Row = dict[str, object]
TOLERANCE_CYCLE_COUNT = 4


def measure_deployment(workload: str, seed: int, worker_count: int) -> Row:
    scenario = build_workload(workload, seed)
    start_s, start_cpu_s = time.perf_counter(), sum(os.times()[:4])
    deployment = provision_scenario(scenario, worker_count)
    wall_s, cpu_s = time.perf_counter() - start_s, sum(os.times()[:4]) - start_cpu_s
    network, history = deployment.network, scenario.history
    slice_gbps = np.bincount(
        find_site_slices(network)[history.source], history.rate_gbps.sum(axis=0)
    )
    with tempfile.TemporaryDirectory() as root:
        write_deployment(deployment, Path(root, "deployment"))
        size_mib = {path.name: path.stat().st_size / 2**20 for path in Path(root).glob("*/*")}
    router_mib = max(
        sum(size_mib[name] for name in list_node_files(network, NodeId(Role.ROUTER, site)))
        for site in range(network.topology.router_count)
    )
    return {
        "workload": workload,
        "seed": seed,
        "wall s": f"{wall_s:.1f}",
        "CPU s": f"{cpu_s:.1f}",
        "MiB": f"{sum(size_mib.values()):.2f}",
        "MiB for a router": f"{router_mib:.2f}",
        "connected slices": f"{count_connected_slices(network)} of {network.slice_count}",
        "largest slice": f"{slice_gbps.max() / slice_gbps.sum():.1%}",
        "safe plans, of offered": f"{compute_safe_fraction(scenario, deployment):.1%}",
    }


def count_connected_slices(network: Network) -> int:
    graph = nx.empty_graph(network.topology.router_count)
    graph.add_edges_from(np.c_[network.topology.arc_tail, network.topology.arc_head].tolist())
    slices = map(network.find_slice_routers, range(network.slice_count))
    return sum(nx.is_connected(graph.subgraph(sites)) for sites in slices)


def compute_safe_fraction(scenario: Scenario, deployment: Deployment) -> float:
    """Return what safe plans admit, after the headends' refits, of 12 evenly spaced cycles."""
    topology, traffic = scenario.topology, scenario.traffic
    capacity_gbps = topology.compute_arc_capacity()
    admitted_gbps = offered_gbps = 0.0
    for row in np.linspace(0, traffic.row_count - 1, 12, dtype=int):
        matrix = build_router_matrix(traffic.get_demands(row), topology)
        offered_gbps += matrix.sum()
        for routing, rate_gbps in zip(deployment.safe_routings, matrix, strict=True):
            budget_gbps = routing.allowance.to_dense(topology.arc_count) * capacity_gbps
            policies = fit_policies(routing.policies, budget_gbps, rate_gbps)
            admitted_gbps += policies.compute_path_flow(rate_gbps).sum()
    return admitted_gbps / offered_gbps


def list_forecast_errors(network: Network, seed: int) -> Iterator[tuple[str, Drift]]:
    rng = np.random.default_rng(seed)
    for factor in 1, 2.5, 4, 6:
        drift = Drift(factor * ORDINARY_DRIFT.site_sigma, factor * ORDINARY_DRIFT.pair_sigma)
        yield (
            f"drift: sigma {drift.site_sigma:.2g} per site, {drift.pair_sigma:.2g} per pair",
            drift,
        )
    is_surging = rng.permutation(network.topology.site_count) < 8
    for factor in 2.5, 4, 6:
        yield f"8 sites x{factor}", Drift(source_factor=np.where(is_surging, factor, 1.0))
    is_shifted = rng.permutation(network.slice_count)[find_site_slices(network)] < 2
    for factor in 1.2, 1.4, 1.5, 1.6, 1.8:
        other_factor = (network.slice_count - 2 * factor) / (network.slice_count - 2)
        source_factor = np.where(is_shifted, factor, other_factor)
        yield f"2 slices x{factor}", Drift(source_factor=source_factor)


def measure_worst_cycle(deployment: Deployment, seed: int, load: float, drift: Drift) -> float:
    scenario = generate_scenario(
        "backbone", seed, TOLERANCE_CYCLE_COUNT, load, drift=drift, hold_peak=True
    )
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=1)
    return simulate_and_evaluate(scenario, deployment, options).worst_cycle_vs_central


def measure_tolerance(seeds: Sequence[int], worker_count: int) -> list[Row]:
    """Return the worst cycle against central, in full simulations of ``backbone``."""
    rows: dict[str, Row] = {}
    for seed in seeds:
        deployment = provision_scenario(generate_scenario("backbone", seed, 1), worker_count)
        errors = dict(list_forecast_errors(deployment.network, seed))
        cells = [(name, load) for name in errors for load in (1.0, 1.3)]
        ratios = joblib.Parallel(worker_count, max_nbytes=None)(
            joblib.delayed(measure_worst_cycle)(deployment, seed, load, errors[name])
            for name, load in cells
        )
        for (name, load), ratio in zip(cells, ratios, strict=True):
            row = rows.setdefault(name, {"forecast error": name})
            row[f"seed {seed}, load {load}"] = f"{ratio:.1%}"
    return list(rows.values())


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    tables = ["deployments", "tolerance"]
    parser.add_argument("--tables", choices=tables, nargs="+", default=tables)
    parser.add_argument("--workloads", choices=WORKLOADS, nargs="+", default=["peak", "longhaul"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[101])
    parser.add_argument("--workers", type=int, default=8)
    arguments = parser.parse_args(argv)
    if "deployments" in arguments.tables:
        rows = [
            measure_deployment(workload, seed, arguments.workers)
            for workload in arguments.workloads
            for seed in arguments.seeds
        ]
        print(tabulate(rows, "keys", "github", disable_numparse=True), end="\n\n")
    if "tolerance" in arguments.tables:
        print(tabulate(measure_tolerance(arguments.seeds, arguments.workers), "keys", "github"))


if __name__ == "__main__":
    main()
