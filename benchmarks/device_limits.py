"""The throughput that routers lose by rounding their policies to a device's limits."""

import argparse
from collections.abc import Sequence

from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from benchmarks.throughput import compute_throughput
from benchmarks.workloads import build_workload, get_provisioning_workload
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.simulation.environment import Environment
from geltrun.model.device import NO_LIMITS, DeviceLimits

LIMITS = {
    "none": NO_LIMITS,
    "buckets-256": DeviceLimits(bucket_count=256),
    "buckets-64": DeviceLimits(bucket_count=64),
    "buckets-16": DeviceLimits(bucket_count=16),
    "paths-8": DeviceLimits(max_paths_per_policy=8),
    "paths-4": DeviceLimits(max_paths_per_policy=4),
    "paths-2": DeviceLimits(max_paths_per_policy=2),
    "paths-1": DeviceLimits(max_paths_per_policy=1),
    "min-100-mbps": DeviceLimits(min_rate_gbps=0.1),
}
HEADERS = "limits", "of optimum", "worst cycle", "peak utilization", "violated promises"


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", nargs="?", default="peak")
    parser.add_argument("--limits", nargs="+", choices=LIMITS, default=list(LIMITS))
    parser.add_argument("--max-paths-per-policy", type=int, help="as for geltrun provision")
    parser.add_argument("--cycles", type=int, default=2)
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--workers", type=int, default=8)
    arguments, environment, rows = parser.parse_args(argv), Environment(), []
    base, scenario = (
        build_workload(name, arguments.seed, arguments.cycles)
        for name in (get_provisioning_workload(arguments.workload), arguments.workload)
    )
    deployment = provision_scenario(
        base, arguments.workers, max_paths_per_policy=arguments.max_paths_per_policy
    )
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=arguments.workers)
    for name in arguments.limits:
        environment.device_limits = LIMITS[name]
        report = simulate_and_evaluate(
            scenario, deployment, options, create_environment=lambda _: environment
        )
        fractions = (
            compute_throughput(report.cycles, "optimum"),
            min(compute_throughput([cycle], "optimum") for cycle in report.cycles),
            max(cycle.max_utilization for cycle in report.cycles),
        )
        violated = [key for key, each in report.promises.items() if each.status == "violated"]
        rows.append([name, *(f"{each:.2%}" for each in fractions), ", ".join(violated) or "none"])
    print(tabulate(rows, HEADERS, "github", disable_numparse=True))


if __name__ == "__main__":
    main()
