"""The live traffic of a network, and its history."""

import asyncio
import logging
import math
import time
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Literal

import numpy as np

from geltrun.model.errors import InputError, shorten_message
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.columns import format_names
from geltrun.shadow.prometheus.client import CounterQuery, Series
from geltrun.shadow.prometheus.matrix import (
    WINDOW_POLL_COUNT,
    LabelMapping,
    Measurement,
    SeriesHistory,
    build_demands,
    find_last_sample_time,
    measure_matrix,
)
from geltrun.shadow.prometheus.retention import RetainedSamples
from geltrun.te.progress import ProgressBar

# In poll intervals. With the default poll, the long window holds four updates of a five-minute
# collector.
LONG_WINDOW_POLL_COUNT = 48
MAX_QUERY_SAMPLE_COUNT = 4_000_000  # about half of the largest accepted response
HISTORY_ROW_COUNT = 48

logger = logging.getLogger(__name__)


class TooFewSamplesError(InputError):
    """The series may be valid, but have not changed often enough to give a rate."""


@dataclass
class _PollState:
    last_sample_s: float = -math.inf
    retained: RetainedSamples = field(default_factory=RetainedSamples)
    history: SeriesHistory = field(default_factory=SeriesHistory)


@dataclass
class TrafficSource:
    query: CounterQuery
    mapping: LabelMapping
    poll_s: float
    # With classes, a cluster of version 1 was provisioned and run on unsorted pairs.
    format_version: Literal[1, 2] = field(default=2, compare=False)
    series_count: int = field(default=0, compare=False)  # of the last usable poll

    @cached_property
    def _live_state(self) -> _PollState:
        """Not a field, because the fields are stored."""
        return _PollState()

    def check_results(self, cluster_directory: Path) -> None:
        """Raise ``InputError`` if the cluster that stored this source has wrong results."""
        if self.format_version == 1 and self.mapping.class_label:
            raise InputError(
                f"{cluster_directory} was created with --class-label by geltrun 0.4.0 or earlier,"
                " whose forecast and comparisons with classes are wrong;"
                " run `geltrun shadow` and choose another --output"
            )

    async def measure_traffic(self, time_s: float | None = None) -> Measurement:
        """Raise ``InputError`` or ``RunError`` unless some pair has traffic."""
        prefix = f"query {self.query.selector!r} gives no rate between two sites"
        state = self._live_state if time_s is None else _PollState()
        window_s = WINDOW_POLL_COUNT * self.poll_s
        series, warnings = await self._fetch_series(window_s, time_s)
        if not series:
            raise InputError(f"{prefix}: it matches no sample of the last {window_s:g} s")
        if time_s is None:
            self.series_count = len(series)
        last_sample_s = find_last_sample_time(series)
        is_continued = 0 <= last_sample_s - state.last_sample_s < window_s
        # A series that has ended delays its pair's span, which may then precede the window.
        ended_s = last_sample_s - window_s / 3
        if not is_continued and any(
            _may_be_slow(each) or find_last_sample_time([each]) < ended_s for each in series
        ):
            series = await self._fetch_long_window(series, time_s)

        def measure_series() -> Measurement:
            extended = state.retained.extend_series(series)
            result = measure_matrix(extended, self.mapping, self.poll_s, state.history)
            state.retained = RetainedSamples(result.irregular_series)
            state.last_sample_s = last_sample_s
            return replace(result, irregular_series=[])

        result = await asyncio.to_thread(measure_series)
        if not result.is_empty:
            return replace(result, warnings=warnings + result.warnings, is_partial=bool(warnings))
        if result.series_counts["no_rate"] + result.series_counts["used"] and not result.errors:
            raise TooFewSamplesError(
                f"{prefix}: no counter is increasing, with 3 valid updates"
                f" in the last {LONG_WINDOW_POLL_COUNT * self.poll_s:g} s"
                f" ({LONG_WINDOW_POLL_COUNT} times --poll-seconds)"
            )
        labels = f"its series have the labels {format_names(series[0].metric)}"
        raise InputError(f"{prefix}: {'; '.join(result.errors or [labels, *result.warnings])}")

    async def wait_for_traffic(self) -> Measurement:
        """Like ``measure_traffic``, but give new series the time to fill the long window."""
        for _ in range(LONG_WINDOW_POLL_COUNT):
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
        for age in ProgressBar(ages, "Reading the history", leave=False, disable=None):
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

    async def _fetch_series(
        self, window_s: float, time_s: float | None
    ) -> tuple[list[Series], list[str]]:
        """Raise ``InputError`` if a partial result has fewer series than the last usable one.

        A store that is down may hold none of these series, as one for old data does.
        """
        series, warnings = await self.query.fetch_series(window_s, time_s)
        warnings = [shorten_message(f"the result is partial: {each!a}") for each in warnings]
        if warnings and len(series) < self.series_count:
            raise InputError(f"{self.series_count - len(series)} series are missing; {warnings[0]}")
        return series, warnings

    async def _fetch_long_window(self, series: list[Series], time_s: float | None) -> list[Series]:
        """Return ``series`` with the long window's samples, from queries of bounded size."""
        sample_count = sum(len(each.values) for each in series)
        sample_count *= LONG_WINDOW_POLL_COUNT // WINDOW_POLL_COUNT
        query_count = sample_count // MAX_QUERY_SAMPLE_COUNT + 1
        window_s = LONG_WINDOW_POLL_COUNT * self.poll_s / query_count
        end_s = find_last_sample_time(series) if time_s is None else time_s
        for index in range(query_count):
            earlier, _ = await self.query.fetch_series(window_s, end_s - index * window_s)
            series = await asyncio.to_thread(_prepend_samples, earlier, series)
        return series


def _prepend_samples(earlier: list[Series], later: list[Series]) -> list[Series]:
    return RetainedSamples(earlier).extend_series(later)


def _may_be_slow(series: Series) -> bool:
    """An unchanged counter may be idle, or its collector may have missed some updates."""
    return any(earlier[1] == later[1] for earlier, later in pairwise(series.values))
