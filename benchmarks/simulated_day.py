"""Wall time to simulate a day of the backbone and evaluate it with both baselines."""

import argparse
import time
from collections.abc import Sequence

import psutil
from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from benchmarks.workloads import WORKLOADS, build_workload
from geltrun.lab.evaluation.report import EvaluationOptions


def measure_cpu_time() -> float:
    """Return the CPU seconds of this process and its workers, including those that have exited."""
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    return sum(sum(process.cpu_times()[:4]) for process in processes)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=WORKLOADS, default="ordinary-day", metavar="NAME")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--cycles", type=int)
    parser.add_argument("--workers", type=int, default=16)
    arguments = parser.parse_args(argv)
    scenario = build_workload(arguments.workload, arguments.seed, arguments.cycles)
    deployment = provision_scenario(scenario, arguments.workers)
    options = EvaluationOptions(worker_count=arguments.workers)
    started_at_s, start_cpu_s = time.perf_counter(), measure_cpu_time()
    report = simulate_and_evaluate(scenario, deployment, options)
    row = {
        "cycles": report.cycle_count,
        "wall s": round(time.perf_counter() - started_at_s),
        "CPU s": round(measure_cpu_time() - start_cpu_s),
        "of the optimum": f"{report.throughput_vs_optimum:.2%}",
        "worst cycle": f"{report.worst_cycle_vs_optimum:.2%}",
        "worst link": f"{report.max_utilization:.2%}",
    }
    print(tabulate([row], "keys", "github"))


if __name__ == "__main__":
    main()
