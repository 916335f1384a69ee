"""Traffic classes (15% interactive, 45% default, 40% bulk) against the same run without them."""

import argparse
import sys
from collections.abc import Sequence
from dataclasses import replace
from itertools import product

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from benchmarks.throughput import get_provisioning_workload
from benchmarks.workloads import build_workload, find_site_slices
from geltrun.api import plan_traffic
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.evaluation.schema import Report
from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.verification.verdict import PromiseStatus
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Deployment
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.model.settings import LEASE_CYCLES
from geltrun.solver.paths import compute_distances

DEFAULT_WORKLOADS = "peak", "peak-1.3", "slice-shift-1.3", "longhaul"
FAULT_KINDS = "none", "links", "controllers", "unforecast"
CYCLE_COUNT = LEASE_CYCLES + 2
FAILURE_OFFSET_S = 140.0


def list_link_faults(scenario: Scenario) -> list[Fault]:
    """Fail the largest bundle, the largest by capacity times latency, and the largest group."""
    topology = scenario.topology
    bundle_gbps, latency_ms = topology.compute_arc_capacity()[::2], topology.arc_latency_ms[::2]
    bundles = bundle_gbps.argmax(), (bundle_gbps * latency_ms).argmax()
    failures = [np.flatnonzero(topology.link_bundle == bundle) for bundle in bundles]
    failures.append(max(topology.group_links.values(), key=len, default=()))
    return [
        Fault(FaultKind.LINK_DOWN, int(link), 2 * index, 2 * index + 1, offset_s=FAILURE_OFFSET_S)
        for index, links in enumerate(failures)
        for link in links
    ]


def list_faults(scenario: Scenario, fault_kind: str) -> list[Fault]:
    if fault_kind == "controllers":
        return [Fault(FaultKind.CONTROLLER_KILL, index, 1) for index in range(scenario.slice_count)]
    return list_link_faults(scenario) if fault_kind == "links" else list(scenario.faults)


def compute_attainable_bound(
    name: str, seed: int, fault_kind: str, deployment: Deployment
) -> float:
    """Return how much interactive traffic is within its bound if it has the network to itself."""
    scenario = build_case(name, seed, fault_kind, deployment)
    topology, fractions = scenario.topology, []
    for cycle in range(CYCLE_COUNT):
        demands = scenario.traffic.get_demands(cycle)
        demands = demands.select_pairs(demands.pair_class == TrafficClass.INTERACTIVE)
        down_links = scenario.find_failed_links(cycle, FAILURE_OFFSET_S)
        is_live = topology.compute_arc_capacity(down_links) > 0
        latency_ms = np.where(is_live, topology.arc_latency_ms, np.inf)
        lowest_ms = compute_distances(topology, latency_ms, demands.source, demands.target)
        bounds_ms = scenario.latency_bound.compute_max_latency(lowest_ms)
        plan = plan_traffic(topology, demands, down_links=down_links)
        within_gbps = sum(
            demand.carried_gbps * path.fraction
            for demand, bound_ms in zip(plan.demands, bounds_ms, strict=True)
            for path in demand.paths
            if path.latency_ms <= bound_ms
        )
        fractions.append(within_gbps / plan.summary.carried_gbps)
    return float(np.mean(fractions))


def build_case(name: str, seed: int, fault_kind: str, deployment: Deployment) -> Scenario:
    scenario = build_workload(name, seed, CYCLE_COUNT, deployment.network.router_slice)
    scenario = replace(scenario, faults=tuple(list_faults(scenario, fault_kind)))
    if fault_kind == "unforecast":
        classed = add_unforecast_traffic(assign_classes(scenario), deployment)
        merged = replace(scenario, traffic=classed.traffic.merge_classes())
        return classed if deployment.network.has_classes else merged
    return assign_classes(scenario) if deployment.network.has_classes else scenario


def add_unforecast_traffic(scenario: Scenario, deployment: Deployment) -> Scenario:
    """Slice 0 sends 1.3 times its traffic, all interactive. The others' bulk grows 2.5 times."""
    traffic = scenario.traffic
    is_first = find_site_slices(deployment.network)[traffic.source] == 0
    _, pair = np.unique([traffic.source, traffic.target], axis=1, return_inverse=True)
    total_gbps = np.array([np.bincount(pair, row)[pair] for row in traffic.rate_gbps])
    rate_gbps = np.where(
        is_first,
        1.3 * total_gbps * (traffic.pair_class == TrafficClass.INTERACTIVE),
        traffic.rate_gbps * np.where(traffic.pair_class == TrafficClass.BULK, 2.5, 1.0),
    )
    traffic = replace(traffic, rate_gbps=rate_gbps.astype(traffic.rate_gbps.dtype))
    return replace(scenario, traffic=traffic)


def provision_workload(name: str, seed: int, has_classes: bool, worker_count: int) -> Deployment:
    scenario = build_workload(name, seed, 1)
    return provision_scenario(assign_classes(scenario) if has_classes else scenario, worker_count)


def run_case(
    name: str, seed: int, fault_kind: str, deployment: Deployment, worker_count: int
) -> Report:
    has_classes = deployment.network.has_classes
    options = EvaluationOptions(has_classes, breakdown_cycle_count=0, worker_count=worker_count)
    report = simulate_and_evaluate(
        build_case(name, seed, fault_kind, deployment), deployment, options
    )
    figures = describe_classes(report) if has_classes else {"total": report.throughput_vs_offered}
    print(name, seed, fault_kind, *figures.values(), sep=" | ", file=sys.stderr)
    return report


def describe_classes(report: Report) -> dict[str, str]:
    """If controllers were down, the figures by class are of those cycles only."""
    cycles = [cycle for cycle in report.cycles if not cycle.are_controllers_up] or report.cycles

    def compute_ratio(name: str, numerator: str, denominator: str, first_cycle: int = 0) -> float:
        rows = [vars(cycle.classes[name]) for cycle in cycles if cycle.cycle >= first_cycle]
        return sum(row[numerator] for row in rows) / sum(row[denominator] for row in rows)

    above_bound = compute_ratio("interactive", "above_bound_gbps", "delivered_gbps")
    # In the first second of cycle 0 no router has metered its traffic yet.
    settled = compute_ratio("interactive", "delivered_gbps", "optimum_gbps", first_cycle=1)
    violated = [
        name
        for name, verdict in report.promises.items()
        if verdict.status is PromiseStatus.VIOLATED
    ]
    return {
        **{
            f"{name}, of optimum": f"{compute_ratio(name, 'delivered_gbps', 'optimum_gbps'):.3%}"
            for name in report.classes
        },
        "interactive, after cycle 0": f"{settled:.3%}",
        "within bound": f"{1 - above_bound:.3%}",
        "worst bulk pair": f"{report.classes['bulk'].min_pair_satisfaction:.1%}",
        "violated": ", ".join(violated) or "none",
        "total, of offered": f"{report.throughput_vs_offered:.2%}",
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=DEFAULT_WORKLOADS)
    parser.add_argument("--faults", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--jobs", type=int, default=1, help="concurrent runs")
    parser.add_argument("--workers", type=int, default=1, help="processes per run")
    arguments = parser.parse_args(argv)
    seed, parallel = arguments.seed, Parallel(arguments.jobs, batch_size=1)
    networks = {name: get_provisioning_workload(name) for name in arguments.workloads}
    keys = list(product(dict.fromkeys(networks.values()), (True, False)))
    results = parallel(
        delayed(provision_workload)(name, seed, has_classes, arguments.workers)
        for name, has_classes in keys
    )
    deployments = dict(zip(keys, results, strict=True))
    cases = list(product(arguments.workloads, arguments.faults))
    reports = parallel(
        delayed(run_case)(name, seed, kind, deployments[networks[name], flag], arguments.workers)
        for (name, kind), flag in product(cases, (True, False))
    )
    fractions = parallel(
        delayed(compute_attainable_bound)(name, seed, kind, deployments[networks[name], True])
        for name, kind in cases
    )
    rows = [
        {
            "workload": name,
            "faults": kind,
            **describe_classes(report),
            "without classes": f"{reference.throughput_vs_offered:.2%}",
            "attainable within bound": f"{fraction:.3%}",
            "cycle time ratio": f"{report.cycle_latency_s.p50 / reference.cycle_latency_s.p50:.2f}",
        }
        for (name, kind), report, reference, fraction in zip(
            cases, reports[::2], reports[1::2], fractions, strict=True
        )
    ]
    print(tabulate(rows, "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
