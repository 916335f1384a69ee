"""The CPU time of one slice's planning step with and without traffic classes, in turn."""

import argparse
from collections.abc import Sequence

import numpy as np
from tabulate import tabulate

from benchmarks.settled_cycles import plan_cycles
from benchmarks.simulated_run import provision_scenario
from benchmarks.workloads import build_workload
from geltrun.lab.generator.classes import assign_classes
from geltrun.model.deployment import Deployment
from geltrun.model.scenario import Scenario
from geltrun.model.settings import Mode
from geltrun.te.planner_settings import DEFAULT_PLANNER_SETTINGS


def measure_planning_ms(scenario: Scenario, deployment: Deployment) -> float:
    cycles = plan_cycles(scenario, deployment, Mode.BUDGETED, DEFAULT_PLANNER_SETTINGS)
    return 1e3 * float(np.mean([cycle.planning_s for cycle in cycles]))


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default="peak-1.3")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, help="for provisioning")
    arguments = parser.parse_args(argv)
    scenario = build_workload(arguments.workload, arguments.seed)
    scenarios = scenario, assign_classes(scenario)
    deployments = [provision_scenario(each, arguments.workers) for each in scenarios]
    rows = []
    for _ in range(arguments.repeats):
        without_ms, with_ms = map(measure_planning_ms, scenarios, deployments)
        rows.append((without_ms, with_ms, with_ms / without_ms))
    headers = "without classes (ms)", "with classes (ms)", "ratio"
    print(tabulate(rows, headers, "github", floatfmt=(".0f", ".0f", ".2f")))


if __name__ == "__main__":
    main()
