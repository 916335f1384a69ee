"""Compare the estimator's learned gain with fixed gains, by the next cycle's forecast error."""

import argparse
import time
from unittest import mock

import numpy as np
from tabulate import tabulate

from benchmarks.workloads import build_workload
from geltrun.controller import estimator
from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.model.deployment import ControllerConfig, Network, PlanningModel
from geltrun.model.paths import PathSet
from geltrun.model.scenario import Scenario


def measure_forecast(scenario: Scenario) -> str:
    """Return the absolute error over the traffic, the share within 2 deviations, and CPU time."""
    topology, traffic = scenario.topology, scenario.traffic
    network = Network(topology, 1, np.zeros(topology.site_count, np.int32), 0, 0)
    unused = np.zeros(0)
    model = PlanningModel(traffic.get_demands(0), unused, PathSet.from_lists([]), unused)
    subject = estimator.Estimator(ControllerConfig("", network, 0, unused, model, {}), 300.0)
    feed = TelemetryFeed(scenario, network.router_slice, 0)
    error_gbps, coverage, cpu_s = 0.0, [], []
    for cycle in range(-estimator.WARM_UP_CYCLES, traffic.row_count):
        (reads,) = feed.read(cycle, cycle)
        started_s = time.process_time()
        subject.update(reads)
        estimate = subject.compute_estimate(cycle)
        cpu_s.append(time.process_time() - started_s)
        if cycle >= 0:
            rate_gbps, true_gbps = estimate.demands.rate_gbps, traffic.rate_gbps[cycle]
            error_gbps += np.abs(rate_gbps - true_gbps).sum()
            coverage.append(np.mean(true_gbps <= rate_gbps * np.exp(2 * estimate.log_deviation)))
    error = error_gbps / traffic.rate_gbps.sum(dtype=np.float64)
    return f"{error:.2%}, {np.mean(coverage):.1%}, {1000 * np.median(cpu_s):.1f} ms"


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    rows = []
    for name, cycle_count in ("ordinary-day", 96), ("abilene-0.6", 2016), ("growth", 12):
        scenario = build_workload(name, 101, cycle_count)
        row = {"workload": name, "learned gain": measure_forecast(scenario)}
        for gain in 1.0, 0.7, 0.4:
            with mock.patch.object(
                estimator, "_compute_gain", lambda v, g=gain: np.full_like(v, g)
            ):
                row[f"gain {gain}"] = measure_forecast(scenario)
        rows.append(row)
    print(tabulate(rows, "keys", "github"))


if __name__ == "__main__":
    main()
