"""The live traffic of a network, and its history."""

import asyncio
import logging
import time
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Literal

import numpy as np
from tqdm import tqdm

from geltrun.model.errors import InputError, shorten_message
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.columns import format_names
from geltrun.shadow.prometheus.client import CounterQuery
from geltrun.shadow.prometheus.matrix import (
    LabelMapping,
    Measurement,
    build_demands,
    measure_matrix,
)

# In poll intervals. The long window is queried only if counters are updated too slowly for the
# short one. With the default poll, they hold one and four updates of a five-minute collector.
WINDOW_POLL_COUNTS = 12, 48
HISTORY_ROW_COUNT = 48

logger = logging.getLogger(__name__)


class TooFewSamplesError(InputError):
    """The series may be valid, but have not changed often enough to give a rate."""


@dataclass
class TrafficSource:
    query: CounterQuery
    mapping: LabelMapping
    poll_s: float
    # With classes, a cluster of version 1 was provisioned and run on unsorted pairs.
    format_version: Literal[1, 2] = field(default=2, compare=False)
    series_count: int = field(default=0, compare=False)  # of the last usable poll

    async def measure_traffic(self, time_s: float | None = None) -> Measurement:
        """Raise ``InputError`` or ``RunError`` unless some pair has traffic."""
        prefix = f"query {self.query.selector!r} gives no rate between two sites"
        for poll_count in WINDOW_POLL_COUNTS:
            window_s = poll_count * self.poll_s
            series, warnings = await self.query.fetch_series(window_s, time_s)
            warnings = [shorten_message(f"the result is partial: {each!a}") for each in warnings]
            # A store that is down may hold none of these series, as one for old data does.
            if warnings and len(series) < self.series_count:
                raise InputError(
                    f"{self.series_count - len(series)} series are missing; {warnings[0]}"
                )
            if not series:
                raise InputError(f"{prefix}: it matches no sample of the last {window_s:g} s")
            if time_s is None and poll_count == WINDOW_POLL_COUNTS[0]:
                self.series_count = len(series)
            result = await asyncio.to_thread(measure_matrix, series, self.mapping, self.poll_s)
            if not (result.is_empty or result.has_slow_counters):
                break
        if not result.is_empty:
            return replace(result, warnings=warnings + result.warnings)
        if result.series_counts["no_rate"] + result.series_counts["used"] and not result.errors:
            raise TooFewSamplesError(
                f"{prefix}: no counter is increasing, with 3 valid updates"
                f" in the last {window_s:g} s ({poll_count} times --poll-seconds)"
            )
        labels = f"its series have the labels {format_names(series[0].metric)}"
        raise InputError(f"{prefix}: {'; '.join(result.errors or [labels, *result.warnings])}")

    async def wait_for_traffic(self) -> Measurement:
        """Like ``measure_traffic``, but give new series the time to fill the long window."""
        for _ in range(WINDOW_POLL_COUNTS[-1]):
            try:
                return await self.measure_traffic()
            except TooFewSamplesError as error:
                logger.warning("%s; retrying", error)
                await asyncio.sleep(self.poll_s)
        return await self.measure_traffic()

    async def fetch_history(self, latest: Measurement, duration_s: float) -> TrafficSeries:
        """Return evenly spaced matrices that end with ``latest``, without the times of no data."""
        now_s, step_s, rows = time.time(), duration_s / HISTORY_ROW_COUNT, []
        ages = range(HISTORY_ROW_COUNT - 1, 0, -1)
        for age in tqdm(ages, "Reading the history", leave=False, disable=None):
            with suppress(InputError):
                measurement = await self.measure_traffic(now_s - age * step_s)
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
        return mean.build_series(rate_gbps, now_s - duration_s, step_s)
