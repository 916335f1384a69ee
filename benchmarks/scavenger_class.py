"""Throughput and link load with and without the scavenger class."""

import argparse
from collections.abc import Sequence

from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from benchmarks.workloads import build_workload
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.evaluation.schema import Report
from geltrun.model.codec import compute_digest

DEFAULT_WORKLOADS = "peak", "site-surge-1.3", "longhaul", "abilene-0.9"


def describe_report(report: Report) -> dict[str, float | None]:
    return {
        "of the optimum": report.throughput_vs_optimum,
        "of central": report.throughput_vs_central,
        "worst cycle, of central": report.worst_cycle_vs_central,
        "worst link, priority class": report.max_priority_utilization,
        "worst link, both classes": report.max_utilization,
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=DEFAULT_WORKLOADS)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--max-cycles", type=int, default=288)
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args(argv)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=arguments.workers)
    rows, deployments = [], {}
    for name in arguments.workloads:
        scenario = build_workload(name, arguments.seed)
        key = compute_digest((scenario.topology, scenario.history))
        if key not in deployments:
            deployments[key] = provision_scenario(scenario, arguments.workers)
        cycle_count = min(scenario.traffic.row_count, arguments.max_cycles)
        for is_enabled in False, True:
            report = simulate_and_evaluate(
                scenario, deployments[key], options, cycle_count, has_scavenger_class=is_enabled
            )
            switch = "on" if is_enabled else "off"
            rows.append({"workload": name, "scavenger class": switch, **describe_report(report)})
    print(tabulate(rows, "keys", "github", floatfmt=".2%"))


if __name__ == "__main__":
    main()
