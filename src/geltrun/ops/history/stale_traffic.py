"""The traffic of emulated routers whose replayer did not send the scenario's current row."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.events import LogGap
from geltrun.model.scenario import Scenario
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.ops.history.applied_conditions import list_conditions_periods, list_driver_periods
from geltrun.ops.history.faults import list_outages
from geltrun.ops.history.history import History
from geltrun.ops.history.interruptions import merge_gaps, subtract_gaps

# A router that has just started or resumed needs this long to hear from a running replayer.
MIN_STALE_S = 1.0


class StaleTraffic(NamedTuple):
    site: int
    start_s: float
    end_s: float
    rate_gbps: FloatArray  # [pair] of the scenario; only the site's own pairs apply


def list_stale_traffic(scenario: Scenario, history: History, router: int) -> Iterator[StaleTraffic]:
    """A router that is down is offered the scenario's traffic."""
    log, settings = history.logs.get_router_log(router), history.manifest.settings
    traffic, row_s = scenario.traffic, settings.cycle_s / scenario.rows_per_cycle
    zero_gbps = np.broadcast_to(0.0, len(traffic.source))
    outages = list_outages(history.faults + history.absences, router) + list_driver_periods(log)
    for start_s, end_s, effective_at_s in list_conditions_periods(log):
        rate_gbps, excluded = zero_gbps, outages
        if effective_at_s > -math.inf:
            row = max(int((effective_at_s + TIME_TOLERANCE_S - settings.epoch_s) / row_s), 0)
            row_start_s = settings.epoch_s + row * row_s
            rate_gbps = traffic.rate_gbps[min(row, traffic.row_count - 1)]
            excluded = [*outages, LogGap(row_start_s + row_s, row_start_s)]
        periods = subtract_gaps(LogGap(end_s, start_s), excluded)
        for period in merge_gaps(periods, settings.epoch_s, math.inf):
            if min(period.time_s, history.end_s) - period.since_s >= MIN_STALE_S:
                yield StaleTraffic(router, period.since_s, period.time_s, rate_gbps)
