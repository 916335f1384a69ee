"""The live traffic of a network, and its history."""

import asyncio
import time
from dataclasses import dataclass
from typing import Literal

import numpy as np
from tqdm import tqdm

from geltrun.model.errors import InputError
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.columns import format_names
from geltrun.shadow.prometheus.client import CounterQuery
from geltrun.shadow.prometheus.matrix import (
    LabelMapping,
    Measurement,
    build_demands,
    measure_matrix,
)

# A query covers this many poll intervals, which leaves a valid increment beside a reset's three.
WINDOW_POLL_COUNT = 5
HISTORY_ROW_COUNT = 48


@dataclass(frozen=True)
class TrafficSource:
    query: CounterQuery
    mapping: LabelMapping
    poll_s: float
    format_version: Literal[1] = 1

    @property
    def window_s(self) -> float:
        return WINDOW_POLL_COUNT * self.poll_s

    async def measure_traffic(self) -> Measurement:
        """Raise ``InputError`` or ``RunError`` unless some pair has a rate."""
        series = await self.query.fetch_series(self.window_s)
        measurement = await asyncio.to_thread(measure_matrix, series, self.mapping, self.poll_s)
        if not measurement.is_empty:
            return measurement
        if not series:
            cause = f"it matches no sample of the last {self.window_s:g} s"
        elif measurement.series_counts["no_rate"]:
            cause = (
                f"no series has two valid samples in the last {self.window_s:g} s;"
                " --poll-seconds must be at least the scrape interval"
            )
        else:
            labels = f"its series have the labels {format_names(series[0].metric)}"
            cause = "; ".join([labels, *measurement.warnings])
        raise InputError(f"query {self.query.selector!r} gives no rate between two sites: {cause}")

    async def fetch_history(self, latest: Measurement, duration_s: float) -> TrafficSeries:
        """Return evenly spaced matrices that end with ``latest``, without the times of no data."""
        now_s, step_s, rows = time.time(), duration_s / HISTORY_ROW_COUNT, []
        ages = range(HISTORY_ROW_COUNT - 1, 0, -1)
        for age in tqdm(ages, "Reading the history", leave=False, disable=None):
            series = await self.query.fetch_series(self.window_s, now_s - age * step_s)
            if not (measurement := measure_matrix(series, self.mapping, self.poll_s)).is_empty:
                rows.append(build_demands(measurement.rate_gbps))
        rows.append(build_demands(latest.rate_gbps))
        total_gbps, row_count = np.zeros((2, *self.mapping.shape))
        for row in rows:
            total_gbps[row.dense_index] += row.rate_gbps
            row_count[row.dense_index] += 1
        # A pair that a row lacks has its mean rate there.
        mean = build_demands(total_gbps / np.where(row_count > 0, row_count, np.nan))
        rate_gbps = np.tile(mean.rate_gbps, (len(rows), 1))
        for index, row in enumerate(rows):
            rate_gbps[index, row.find_pairs_in(mean)] = row.rate_gbps
        return TrafficSeries(
            mean.source, mean.target, rate_gbps, now_s - duration_s, step_s, mean.traffic_class
        )
