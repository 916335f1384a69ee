"""The overload promise at the backbone's peak, with unsynchronized rollouts and slow routers."""

import argparse
import math
import random
import sys
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.faults import summarize_safety
from benchmarks.simulated_run import provision_scenario, simulate_and_evaluate
from benchmarks.workloads import WORKLOADS, build_workload, select_cycles
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.lab.evaluation.schema import Report
from geltrun.lab.simulation.environment import Environment, Machine, WriteOutcome
from geltrun.model.deployment import Deployment
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario, TelemetryModel, TelemetrySettings

SLOW_ROUTER_STRIDE = 10  # every tenth site
SLOW_WRITE_RANGE_S = (0.1, 30.0)  # log-uniform
MESSAGE_LOSS = 0.01
WINDOW_CYCLES = 20  # of each simulation


class UnsynchronizedEnvironment(Environment):
    """Each cycle, the controller starts at a uniformly random moment."""

    def __init__(self, scenario: Scenario, slice_index: int) -> None:
        self._generator = random.Random(f"{scenario.seed} {scenario.telemetry} {slice_index}")
        self._cycle_s = scenario.traffic.interval_s

    def draw_read_delay(self, node: NodeId) -> float:
        return self._generator.uniform(0, self._cycle_s)

    def draw_message_delays(self, sender: Machine, receiver: Machine) -> tuple[float, ...]:
        return () if self._generator.random() < MESSAGE_LOSS else (0.0,)

    def draw_write_outcome(self, node: NodeId) -> WriteOutcome:
        if node.role is Role.ROUTER and node.index % SLOW_ROUTER_STRIDE == 0:
            return WriteOutcome(
                math.exp(self._generator.uniform(*map(math.log, SLOW_WRITE_RANGE_S)))
            )
        return WriteOutcome()


def run_window(
    scenario: Scenario, start: int, deployment: Deployment, worker_count: int | None
) -> Report:
    scenario = select_cycles(scenario, start, start + WINDOW_CYCLES)
    options = EvaluationOptions(
        has_baselines=False, breakdown_cycle_count=0, worker_count=worker_count
    )
    environment = partial(UnsynchronizedEnvironment, scenario)
    report = simulate_and_evaluate(scenario, deployment, options, create_environment=environment)
    print(summarize_reports(scenario.telemetry, [report]), file=sys.stderr)
    return report


def summarize_reports(telemetry: TelemetrySettings, reports: Sequence[Report]) -> dict[str, object]:
    delivered_gbps = sum(report.delivered_gbps for report in reports)
    return {
        "telemetry": telemetry.model,
        "disagreement": f"{telemetry.max_divergence:.0%}",
        "cycles": sum(report.cycle_count for report in reports),
        "cycles above 100%": sum(report.overloaded_cycle_count for report in reports),
        "of offered": f"{delivered_gbps / sum(report.offered_gbps for report in reports):.2%}",
    } | summarize_safety(*reports)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=WORKLOADS, default="peak", metavar="NAME")
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument("--cycles", type=int, default=200, help="per seed, model and divergence")
    parser.add_argument("--models", type=TelemetryModel, nargs="+", default=list(TelemetryModel))
    parser.add_argument("--divergences", type=float, nargs="+", default=[0.15])
    parser.add_argument("--jobs", type=int, default=1, help="concurrent simulations")
    parser.add_argument("--workers", type=int, help="processes per simulation")
    arguments = parser.parse_args(argv)
    variants = [TelemetrySettings(m, d) for d in arguments.divergences for m in arguments.models]
    reports = defaultdict(list)
    for seed in arguments.seeds:
        peak_scenario = build_workload(arguments.workload, seed, arguments.cycles)
        deployment = provision_scenario(peak_scenario, arguments.workers)
        for telemetry in variants:
            scenario = replace(peak_scenario, telemetry=telemetry)
            reports[telemetry] += Parallel(arguments.jobs)(
                delayed(run_window)(scenario, start, deployment, arguments.workers)
                for start in range(0, arguments.cycles, WINDOW_CYCLES)
            )
    print(tabulate([summarize_reports(*item) for item in reports.items()], "keys", "github"))


if __name__ == "__main__":
    main()
