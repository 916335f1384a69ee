"""How closely ``plan --deployment`` predicts ``simulate`` in the cycle after a failure."""

import argparse
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.simulated_run import simulate_and_evaluate
from geltrun import api
from geltrun.lab.evaluation.report import EvaluationOptions
from geltrun.model.deployment import Deployment
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.te.provision.workers import start_workers

FAILURE_CYCLE = 2
SETTLED_CYCLE = 3
TOLERANCE_PERCENT = 0.5


def compare_delivery(
    scenario: Scenario, deployment: Deployment, links: tuple[int, ...]
) -> list[float]:
    """Return percentages of offered traffic: simulated, predicted, and by one central solve."""
    faults = tuple(Fault(FaultKind.LINK_DOWN, link, FAILURE_CYCLE) for link in links)
    report = simulate_and_evaluate(
        replace(scenario, faults=faults),
        deployment,
        EvaluationOptions(worker_count=1),
        SETTLED_CYCLE + 1,
    )
    cycle = report.cycles[SETTLED_CYCLE]
    percentages = [100 * cycle.delivered_gbps / cycle.offered_gbps]
    demands = scenario.traffic.get_demands(SETTLED_CYCLE)
    for each in deployment, None:
        plan = api.plan_traffic(scenario.topology, demands, down_links=links, deployment=each)
        percentages.append(100 * plan.summary.carried_gbps / plan.summary.offered_gbps)
    return percentages


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="with one row of traffic per cycle")
    parser.add_argument("deployment", type=Path)
    parser.add_argument("--kinds", nargs="+", default=["bundle", "group"])
    parser.add_argument("--count", type=int, default=20, help="of the worst predicted failures")
    parser.add_argument("--workers", type=int, default=8)
    arguments = parser.parse_args(argv)
    scenario = api.read_scenario(arguments.scenario)
    deployment = api.read_deployment(arguments.deployment)
    failures = api.sweep_failures(
        scenario.topology,
        scenario.traffic.get_demands(SETTLED_CYCLE),
        arguments.kinds,
        worker_count=arguments.workers,
        deployment=deployment,
    )[: arguments.count]
    with start_workers(arguments.workers, show_progress=False) as workers:
        compare = partial(compare_delivery, scenario, deployment)
        percentages = np.array(list(workers.map_tasks(compare, (each.links for each in failures))))
    rows = [[each.name, *row] for each, row in zip(failures, percentages, strict=True)]
    headers = ["failure", "simulate", "plan --deployment", "plan"]
    print(tabulate(rows, headers, "github", floatfmt=".2f"), end="\n\n")
    errors = np.abs(percentages[:, 1:] - percentages[:, :1]).T
    rows = [
        [name, error.mean(), error.max(), f"{sum(error <= TOLERANCE_PERCENT)} of {len(error)}"]
        for name, error in zip(headers[2:], errors, strict=True)
    ]
    headers = ["error, % of traffic", "mean", "worst", f"within {TOLERANCE_PERCENT}"]
    print(tabulate(rows, headers, "github", floatfmt=".2f"))


if __name__ == "__main__":
    main()
