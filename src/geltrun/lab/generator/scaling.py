"""Scale traffic to a topology. The measure of load is the least peak utilization."""

from dataclasses import replace

import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.ingress import split_demands
from geltrun.model.limits import check_load
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.solver.peak_utilization import compute_least_peak_utilization

MAX_SAMPLED_ROWS = 101


def scale_to_utilization(scenario: Scenario, peak_utilization: float) -> Scenario:
    """Scale traffic and history so that the median cycle has this least peak utilization."""
    check_load(peak_utilization)
    topology, traffic, history = scenario.topology, scenario.traffic, scenario.history
    median = _find_median_utilization(topology, traffic)
    if median == 0:
        raise InputError(f"cannot scale to utilization {peak_utilization}: no traffic uses a link")
    factor = peak_utilization / median
    return replace(
        scenario,
        traffic=replace(traffic, rate_gbps=traffic.rate_gbps * factor),
        history=replace(history, rate_gbps=history.rate_gbps * factor),
    )


def _find_median_utilization(topology: Topology, traffic: TrafficSeries) -> float:
    """Sample the rows evenly by total traffic, so that no daily cycle aliases with the samples."""
    count = min(MAX_SAMPLED_ROWS, traffic.row_count)
    ranks = ((np.arange(count) + 0.5) * traffic.row_count / count).astype(int)
    rows = np.argsort(traffic.rate_gbps.sum(axis=1, dtype=float), kind="stable")[ranks]
    return float(
        np.median(
            [
                compute_least_peak_utilization(
                    topology, split_demands(traffic.get_demands(row), topology)
                )
                for row in rows
            ]
        )
    )
