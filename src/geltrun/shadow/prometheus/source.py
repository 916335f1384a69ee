"""The live traffic of a network, and its history."""

import asyncio
import logging
import time
from collections import Counter
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import Literal

import numpy as np

from geltrun.model.errors import InputError, RunError, shorten_message
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.columns import format_names
from geltrun.shadow.prometheus.client import CounterQuery, Series
from geltrun.shadow.prometheus.labels import LabelMapping, format_labels
from geltrun.shadow.prometheus.matrix import Measurement, build_demands, measure_matrix
from geltrun.shadow.prometheus.samples import WINDOW_POLL_COUNT, SampleStore
from geltrun.te.progress import ProgressBar

# In poll intervals. With the default poll, the long window holds four updates of a five-minute
# collector, and the samples of a router whose clock is 20 minutes late. It is read once per window.
LONG_WINDOW_POLL_COUNT = 48
HISTORY_ROW_COUNT = 48
MAX_FAILED_ROW_COUNT = 3

logger = logging.getLogger(__name__)


class NoTrafficError(InputError):
    """The query is valid, but its result gives no rate."""


class TooFewSamplesError(NoTrafficError):
    """The series may be valid, but have not changed often enough to give a rate."""


@dataclass
class _PollState:
    store: SampleStore
    polls_until_long_window: int = 0
    polls_with_late_series: int = 0  # for which the long window is still read in every poll


@dataclass
class TrafficSource:
    query: CounterQuery
    mapping: LabelMapping
    poll_s: float
    # With classes, a cluster of version 1 was provisioned and run on unsorted pairs.
    format_version: Literal[1, 2] = field(default=2, compare=False)
    series_count: int = field(default=0, compare=False)  # of the last usable poll
    cache_s: float | None = None  # the greatest age of a sample's value, if that is declared
    router_count: int = field(default=0, compare=False)  # 0 in older files, for one per site

    @cached_property
    def _live_state(self) -> _PollState:
        """Not a field, because the fields are stored."""
        return _PollState(SampleStore(self.poll_s))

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
        state = self._live_state if time_s is None else _PollState(SampleStore(self.poll_s))
        series, warnings = await self._fetch_series(WINDOW_POLL_COUNT * self.poll_s, time_s)
        # A store that is down may hold none of these series, as one for old data does.
        if warnings and len(series) < max(self.series_count, 1):
            missing_count = self.series_count - len(series) or "all"
            raise NoTrafficError(f"{missing_count} series are missing; {warnings[0]}")
        if time_s is None:
            self.series_count = len(series) or self.series_count
            is_long = state.polls_until_long_window <= 0 or state.polls_with_late_series > 0
        else:
            is_long = any(map(_has_repeated_value, series))
        earlier, earlier_warnings = (
            await self._fetch_earlier(series, time_s) if is_long else ([], [])
        )
        state.polls_until_long_window = (
            WINDOW_POLL_COUNT if is_long else state.polls_until_long_window - 1
        )
        result = await asyncio.to_thread(self._measure_series, state, earlier + series)
        if result.is_empty or not (series or state.polls_with_late_series):
            raise self._explain_absence(result, series)
        all_warnings = dict.fromkeys([*warnings, *earlier_warnings, *result.warnings])
        return replace(result, warnings=list(all_warnings), is_partial=bool(warnings))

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
        """Return evenly spaced matrices that end with ``latest``. Warn of the omitted ones."""
        now_s, step_s = time.time(), duration_s / HISTORY_ROW_COUNT
        matrices_gbps, failures, warnings = [], list[Exception](), dict[str, None]()
        ages = range(HISTORY_ROW_COUNT - 1, 0, -1)
        for age in ProgressBar(ages, "Reading the history", leave=False, disable=None):
            try:
                measurement = await self.measure_traffic(now_s - age * step_s)
            except (NoTrafficError, RunError) as error:
                failures.append(error)
                if sum(isinstance(each, RunError) for each in failures) > MAX_FAILED_ROW_COUNT:
                    raise RunError(
                        f"cannot read the history of {age * step_s / 3600:.1f} hours ago: {error};"
                        " pass a shorter --history-hours, or --traffic"
                    ) from error
                continue
            matrices_gbps.append(measurement.rate_gbps)
            warnings |= dict.fromkeys(measurement.messages)
        for cause, count in Counter(map(str, failures)).items():
            logger.warning("omitting %d of the history's matrices: %s", count, cause)
        for warning in warnings:
            if warning not in latest.messages:
                logger.warning("in the history, %s", warning)
        rate_gbps = np.array([*matrices_gbps, latest.rate_gbps])
        # A pair that a matrix lacks has its mean rate there.
        row_count = np.count_nonzero(~np.isnan(rate_gbps), axis=0)
        mean = build_demands(np.nansum(rate_gbps, axis=0) / np.where(row_count, row_count, np.nan))
        rate_gbps = np.array([matrix_gbps[mean.dense_index] for matrix_gbps in rate_gbps])
        rate_gbps = np.where(np.isnan(rate_gbps), mean.rate_gbps, rate_gbps)
        return mean.build_series(rate_gbps, now_s - duration_s, step_s)

    async def _fetch_series(
        self, window_s: float, time_s: float | None
    ) -> tuple[list[Series], list[str]]:
        series, warnings = await self.query.fetch_series(window_s, time_s)
        return series, [shorten_message(f"the result is partial: {text!a}") for text in warnings]

    async def _fetch_earlier(
        self, series: list[Series], time_s: float | None
    ) -> tuple[list[Series], list[str]]:
        """Return the long window's samples before ``series``, from queries of the usual size."""
        window_s, all_series, all_warnings = WINDOW_POLL_COUNT * self.poll_s, [], []
        first_samples_s = (member.values[0][0] for member in series if member.values)
        end_s = min(first_samples_s, default=(time_s or time.time()) - window_s)
        for index in reversed(range(LONG_WINDOW_POLL_COUNT // WINDOW_POLL_COUNT - 1)):
            earlier, warnings = await self._fetch_series(window_s, end_s - index * window_s)
            all_series += earlier
            all_warnings += warnings
        return all_series, all_warnings

    def _measure_series(self, state: _PollState, all_series: list[Series]) -> Measurement:
        updated = state.store.add_poll(all_series)
        result = measure_matrix(state.store, self.mapping, self.cache_s)
        state.polls_with_late_series -= 1
        since_s = state.store.now_s - WINDOW_POLL_COUNT * self.poll_s / 2
        late = [series.labels for series in updated if series.last_sample_s < since_s]
        if late and state is self._live_state:
            state.polls_with_late_series = WINDOW_POLL_COUNT // 2
            result.warnings.append(
                f"{len(late)} series, such as {min(map(format_labels, late))}, have ended or their"
                " clock is late; they count while new samples arrive"
            )
        if names := self.mapping.list_site_names(result.sites_without_series):
            result.warnings.append(
                f"no series of the last {LONG_WINDOW_POLL_COUNT * self.poll_s:g} s is from"
                f" {format_names(names)}; if that site sends traffic, check its routers' clocks"
            )
        return result

    def _explain_absence(self, result: Measurement, series: list[Series]) -> InputError:
        prefix = f"query {self.query.selector!r} gives no rate between two sites"
        if errors := result.label_errors + result.errors:
            return NoTrafficError(f"{prefix}: {'; '.join(errors)}")
        if not series:
            return NoTrafficError(
                f"{prefix}: it matches no sample of the last {WINDOW_POLL_COUNT * self.poll_s:g} s"
            )
        if result.series_counts["no_rate"] + result.series_counts["used"]:
            return TooFewSamplesError(
                f"{prefix}: no counter is increasing, with 2 valid updates"
                f" in the last {LONG_WINDOW_POLL_COUNT * self.poll_s:g} s"
                f" ({LONG_WINDOW_POLL_COUNT} times --poll-seconds)"
            )
        labels = f"its series have the labels {format_names(series[0].metric)}"
        return NoTrafficError(f"{prefix}: {'; '.join([labels, *result.warnings])}")


def _has_repeated_value(series: Series) -> bool:
    return any(earlier[1] == later[1] for earlier, later in pairwise(series.values))
