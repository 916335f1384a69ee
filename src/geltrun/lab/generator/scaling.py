"""Scale traffic to a topology. The measure of load is the least peak utilization."""

from dataclasses import replace

import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.limits import check_load
from geltrun.model.scenario import Scenario
from geltrun.solver.peak_utilization import compute_least_peak_utilization

# The median is taken over as many evenly spaced rows as these two limits allow.
MAX_SAMPLED_ROWS = 101
MAX_SAMPLED_RATES = 50_000


def scale_to_utilization(scenario: Scenario, peak_utilization: float) -> Scenario:
    """Scale traffic and history so that the median cycle has this least peak utilization."""
    check_load(peak_utilization)
    topology, traffic, history = scenario.topology, scenario.traffic, scenario.history
    sample_count = MAX_SAMPLED_RATES // max(len(traffic.source), 1)
    sample_count = max(1, min(sample_count, MAX_SAMPLED_ROWS, traffic.row_count))
    rows = ((np.arange(sample_count) + 0.5) * traffic.row_count / sample_count).astype(int)
    median = np.median(
        [compute_least_peak_utilization(topology, traffic.get_demands(row)) for row in rows]
    )
    if median == 0:
        raise InputError(f"cannot scale to utilization {peak_utilization}: no traffic uses a link")
    factor = peak_utilization / float(median)
    return replace(
        scenario,
        traffic=replace(traffic, rate_gbps=traffic.rate_gbps * factor),
        history=replace(history, rate_gbps=history.rate_gbps * factor),
    )
