"""Throughput and peak utilization under a ceiling, against the optimum with the same ceiling."""

import argparse
from collections.abc import Sequence
from dataclasses import replace
from statistics import fmean

from tabulate import tabulate

from benchmarks.classes import CYCLE_COUNT, list_faults
from benchmarks.exclusions import FAULT_KINDS
from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from benchmarks.throughput import compute_throughput
from benchmarks.workloads import build_workload, get_provisioning_workload
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.generator.classes import assign_classes
from geltrun.model.policy import CeilingRule, OperatorPolicy
from geltrun.model.scenario import Scenario
from geltrun.solver.peak_utilization import compute_least_peak_utilization

KINDS = "none", "hard", "soft"
HEADERS = "ceiling", "faults", "of offered", "of optimum", "worst cycle", "peak by cycle"


def build_case(arguments: argparse.Namespace, workload: str) -> Scenario:
    scenario = build_workload(workload, arguments.seed, arguments.cycles)
    return assign_classes(scenario) if arguments.classes else scenario


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="peak")
    parser.add_argument("--ceiling", type=float, default=0.75)
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--faults", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS)
    parser.add_argument("--classes", action="store_true")
    parser.add_argument("--cycles", type=int, default=CYCLE_COUNT)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--workers", type=int, default=8)
    arguments, rows = parser.parse_args(argv), []
    base = build_case(arguments, get_provisioning_workload(arguments.workload))
    scenario = build_case(arguments, arguments.workload)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=arguments.workers)
    for kind in arguments.kinds:
        rules = (CeilingRule(arguments.ceiling, is_hard=kind == "hard"),) * (kind != "none")
        deployment = provision_scenario(base, arguments.workers, OperatorPolicy(rules))
        for fault_kind in arguments.faults:
            case = replace(scenario, faults=tuple(list_faults(scenario, fault_kind)))
            report = simulate_and_evaluate(case, deployment, options)
            fractions = (
                compute_throughput(report.cycles, "offered"),
                compute_throughput(report.cycles, "optimum"),
                min(compute_throughput([cycle], "optimum") for cycle in report.cycles),
            )
            peaks = ", ".join(f"{cycle.max_utilization:.1%}" for cycle in report.cycles)
            churn = fmean(cycle.total_churn for cycle in report.cycles[1:])
            costs = f"{churn:.1%}", f"{report.activity.plans_per_router:.1f}"
            rows.append([kind, fault_kind, *(f"{each:.2%}" for each in fractions), peaks, *costs])
    print(tabulate(rows, [*HEADERS, "churn", "plans"], "github", disable_numparse=True))
    least = compute_least_peak_utilization(scenario.topology, scenario.traffic.get_demands(0))
    print(f"\nThe least peak of any routing is {least:.1%} in the first cycle.")


if __name__ == "__main__":
    main()
