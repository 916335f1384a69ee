"""Delivered throughput on the shared workloads, through the simulation and the evaluation."""

import argparse
import sys
from collections.abc import Sequence

from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from benchmarks.workloads import WORKLOADS, build_workload, get_provisioning_workload
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.evaluation.schema import Report
from geltrun.model.deployment import Deployment

OPTIONAL_WORKLOADS = "demo", "growth", "kdl"
PROMISED_FRACTION = 0.95


def provision_workload(name: str, seed: int, worker_count: int) -> Deployment:
    return provision_scenario(build_workload(get_provisioning_workload(name), seed), worker_count)


def run_workload(name: str, seed: int, deployment: Deployment, worker_count: int) -> Report:
    scenario = build_workload(name, seed, site_slice=deployment.network.site_slice)
    options = EvaluationOptions(
        breakdown_cycle_count=max(scenario.cycle_count // 24, 3), worker_count=worker_count
    )
    report = simulate_and_evaluate(scenario, deployment, options)
    print(name, seed, *describe_throughput(report).values(), sep=" | ", file=sys.stderr)
    return report


def describe_throughput(report: Report) -> dict[str, object]:
    missed_count = sum(
        cycle.delivered_gbps < PROMISED_FRACTION * cycle.central_gbps for cycle in report.cycles
    )
    return {
        "of offered": f"{report.throughput_vs_servable:.2%}",
        "of optimum": f"{report.throughput_vs_optimum:.2%}",
        "worst cycle, of optimum": f"{report.worst_cycle_vs_optimum:.1%}",
        "of central": f"{report.throughput_vs_central:.2%}",
        "worst cycle, of central": f"{report.worst_cycle_vs_central:.1%}",
        "cycles below 95%": f"{missed_count}/{report.cycle_count}",
        "worst link": f"{report.max_utilization:.1%}",
        "stretch": f"{report.latency_stretch:.3f}",
        "churn": f"{report.churn:.1%}",
        "p1 satisfaction": f"{report.pair_satisfaction_p1:.0%}",
        "starved pairs": report.starved_pair_count,
    }


def describe_losses(report: Report) -> dict[str, object]:
    breakdown = report.loss_breakdown
    return {
        cause: f"{lost_gbps / breakdown.offered_gbps:.2%}"
        for cause, lost_gbps in breakdown.lost_gbps.items()
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help=f"default: all but {OPTIONAL_WORKLOADS}")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101])
    parser.add_argument("--jobs", type=int, default=1, help="concurrent workloads")
    parser.add_argument("--workers", type=int, default=1, help="processes per workload")
    arguments = parser.parse_args(argv)
    names = arguments.workloads or [name for name in WORKLOADS if name not in OPTIONAL_WORKLOADS]
    cases = {
        (name, seed): (get_provisioning_workload(name), seed)
        for name in names
        for seed in arguments.seeds
    }
    networks = list(dict.fromkeys(cases.values()))
    parallel = Parallel(arguments.jobs, batch_size=1)
    deployments = parallel(delayed(provision_workload)(*key, arguments.workers) for key in networks)
    reports = parallel(
        delayed(run_workload)(*case, deployments[networks.index(key)], arguments.workers)
        for case, key in cases.items()
    )
    for describe_report in describe_throughput, describe_losses:
        rows = [
            {"workload": name, "seed": seed, **describe_report(report)}
            for (name, seed), report in zip(cases, reports, strict=True)
        ]
        print(tabulate(rows, "keys", "github", disable_numparse=True), end="\n\n")


if __name__ == "__main__":
    main()
