"""Arrange the samples of a traffic file as one matrix per poll.

A *series* is a pair and class at one router, and has one row per poll. The file's columns, its
times, its identical rows and ``PollOptions`` decide the structure; the size of a rate never does.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_RATE_GBPS, MAX_TIME_S, check_traffic_size
from geltrun.ops.formats import missing_rates, poll_intervals
from geltrun.ops.formats.columns import format_names, log_count
from geltrun.ops.formats.poll_times import check_local_times, format_time
from geltrun.ops.formats.repeated_rows import compute_usual_count, find_repeat_mode

MAX_FLOAT64_RATE_COUNT = 2**24  # a larger matrix is float32
REPEATED_ROW_MODES = ("sum", "once")
ABSENT_RATE_MODES = ("zero", "interpolate")
MIN_INTERVAL_S = 1e-3

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PollOptions:
    """What an ambiguous traffic file means. For None, such a file is refused."""

    interval_s: float | None = None  # a pair's rows at different times within it are summed
    repeated_rows: str | None = None  # one of REPEATED_ROW_MODES
    absent_rates: str | None = None  # one of ABSENT_RATE_MODES

    def __post_init__(self) -> None:
        if self.interval_s is not None and not MIN_INTERVAL_S <= self.interval_s <= MAX_TIME_S:
            expected = f"{MIN_INTERVAL_S:g} to {MAX_TIME_S:g}"
            raise InputError(f"the traffic's interval_s is {self.interval_s}; expected {expected}")
        for name, modes in (
            ("repeated_rows", REPEATED_ROW_MODES),
            ("absent_rates", ABSENT_RATE_MODES),
        ):
            if (mode := getattr(self, name)) not in (None, *modes):
                raise InputError(f"{name} is {mode!r}; expected {' or '.join(modes)}")


@dataclass(frozen=True)
class FileLayout:
    has_router_column: bool = False
    has_local_times: bool = False  # without an offset from UTC
    is_volume: bool = False  # its values are the gigabits of each interval


class Samples(NamedTuple):
    time_s: FloatArray  # [sample]; 0 in a file without times
    series: IntArray  # [sample]
    value: FloatArray  # [sample]; NaN if blank
    tag: IntArray  # [sample]: a hash of the columns that are not read
    series_pair: IntArray  # [series]
    pair_source: IntArray  # [pair]
    pair_capacity_gbps: FloatArray  # [pair]: the most that its sites can send and receive
    describe_pair: Callable[[int], str]


class PollMatrix:
    def __init__(
        self, origin: object, samples: Samples, layout: FileLayout, options: PollOptions
    ) -> None:
        self._origin, self._samples, self._layout = origin, samples, layout
        is_timed = samples.time_s.any()  # Any other file is a list of demands, which add up.
        mode = options.repeated_rows or (None if is_timed else "sum")
        self._options = replace(options, repeated_rows=mode)
        self._series_count = len(samples.series_pair)

    def build_rates(self, default_interval_s: float) -> tuple[FloatArray, float]:
        """Return the values as ``[poll, pair]``, and the interval between polls.

        The matrix is allocated only once, because it can be far larger than the file.
        """
        poll, interval_s = self._assign_polls(default_interval_s)
        shape = int(poll.max()) + 1, len(self._samples.pair_source)
        check_traffic_size(self._origin, *shape)
        cells, first_sample, sample_cell = np.unique(
            poll * self._series_count + self._samples.series, return_index=True, return_inverse=True
        )
        polls = np.arange(shape[0]) if self._options.absent_rates == "zero" else np.unique(poll)
        if self._layout.is_volume:
            missing_rates.check_bin_lengths(self._origin, polls, interval_s)
        self._check_periodic_gaps(cells, interval_s, len(polls) < shape[0])
        is_kept = self._select_samples(cells, first_sample, sample_cell, interval_s)
        value = self._remove_impossible_values(sample_cell, interval_s)
        filled_cells, cell_value = self._fill_cells(
            cells, sample_cell[is_kept], value[is_kept], polls
        )

        cell_poll, cell_series = np.divmod(filled_cells, self._series_count)
        pair_cells, index = np.unique(
            cell_poll * shape[1] + self._samples.series_pair[cell_series], return_inverse=True
        )
        pair_value = np.bincount(index, cell_value)
        if pair_value.max() > MAX_RATE_GBPS:
            raise InputError(f"{self._origin}: a pair's rates sum to over {MAX_RATE_GBPS:g} Gbps")
        is_large = math.prod(shape) > MAX_FLOAT64_RATE_COUNT
        matrix = np.zeros(shape, np.float32 if is_large else np.float64)
        matrix.flat[pair_cells] = pair_value
        idle_count = len(polls) * shape[1] - len(pair_cells)
        log_count(self._origin, idle_count, "rates are absent at their time and are 0")
        if len(missed_polls := missing_rates.interpolate_polls(matrix, polls)):
            message = f"are missing and are interpolated; the first is cycle {missed_polls[0]}"
            log_count(self._origin, len(missed_polls), f"of {shape[0]} polls {message}")
        return matrix, interval_s

    def _assign_polls(self, default_interval_s: float) -> tuple[IntArray, float]:
        origin, time_s, series = self._origin, self._samples.time_s, self._samples.series
        if interval_s := self._options.interval_s:
            return poll_intervals.assign_polls(time_s, series, interval_s), interval_s
        mean_s = poll_intervals.infer_interval(origin, time_s, series, default_interval_s)
        if not self._layout.has_router_column:
            poll_intervals.check_unnamed_routers(origin, mean_s, default_interval_s)
        poll, interval_s = poll_intervals.assign_measured_polls(time_s, series, mean_s)
        poll_intervals.check_poll_count(origin, time_s, poll, interval_s)
        poll_intervals.check_usual_interval(
            origin, interval_s, default_interval_s, self._layout.has_router_column
        )
        return poll, interval_s

    def _check_periodic_gaps(self, cells: IntArray, interval_s: float, lacks_polls: bool) -> None:
        """Refuse gaps that recur. They may be idle times, or show a longer interval."""
        mode, is_volume = self._options.absent_rates, self._layout.is_volume
        if mode == "zero" or (mode and not is_volume):
            return
        source = self._samples.pair_source[self._samples.series_pair]
        if not len(periods := missing_rates.find_gap_periods(cells, source)):
            return
        period_s = float(np.median(periods)) * interval_s
        if lacks_polls and not self._options.interval_s:
            alternative = f"several routers that are each polled every {period_s:g} s"
            raise poll_intervals.build_interval_error(
                self._origin, interval_s, period_s, alternative
            )
        advice = "export bins of one length" if is_volume else "pass --absent-rates interpolate"
        raise InputError(
            f"{self._origin}: {len(periods)} pairs have rows less often than every "
            f"{interval_s:g} s; {advice} if they are polled less often, or pass "
            "--absent-rates zero if they are idle between their rows"
        )

    def _select_samples(
        self, cells: IntArray, first_sample: IntArray, sample_cell: IntArray, interval_s: float
    ) -> BoolArray:
        """Select the samples that count, where a series has several in one poll."""
        samples, mode = self._samples, self._options.repeated_rows
        is_kept, row_count = np.ones(len(sample_cell), bool), np.bincount(sample_cell)
        if len(cells) == len(sample_cell):
            return is_kept
        series = cells % self._series_count
        usual_count = compute_usual_count(row_count, series)
        if self._layout.has_local_times:
            check_local_times(self._origin, samples.time_s[first_sample[row_count > usual_count]])
        order = np.lexsort((samples.time_s, sample_cell))
        is_repeat = np.diff(sample_cell[order]) == 0
        if self._options.interval_s and (
            self._layout.is_volume or not self._layout.has_router_column
        ):
            is_repeat &= np.diff(samples.time_s[order]) == 0
        repeats = order[:-1][is_repeat]  # each is followed by another row of its cell
        if len(repeats) and not mode:
            mode = find_repeat_mode(
                sample_cell, samples.series, samples.time_s, samples.value, samples.tag, interval_s
            )
        if len(repeats) and not mode:
            raise InputError(
                f"{self._origin}: {len(repeats)} rows repeat a pair in one poll, such as "
                f"{self._describe_sample(repeats[0])}; pass --traffic-column router=HEADER if a "
                "column tells them apart, --repeated-rows sum to add them, or --repeated-rows once "
                "to keep the last, as where exports overlap"
            )
        if mode == "once":
            repeat_count = np.bincount(sample_cell[repeats], minlength=len(cells))
            usual_count = compute_usual_count(repeat_count, series)
            if (is_mixed := (usual_count > 0) & (repeat_count > usual_count)).any():
                raise InputError(
                    f"{self._origin}: {self._describe_sample(first_sample[is_mixed.argmax()])} has "
                    "more rows than the several of its other polls, so --repeated-rows once may "
                    "drop a router; expected --traffic-column router=HEADER, or no overlap"
                )
            is_kept[repeats] = False
            log_count(self._origin, len(repeats), "rows are repeated later and are left out")
        added_count = is_kept.sum() - len(cells)
        log_count(self._origin, added_count, "rows repeat a pair and are added to its rate")
        return is_kept

    def _remove_impossible_values(self, sample_cell: IntArray, interval_s: float) -> FloatArray:
        """Return the values, with NaN for those that a counter's reset or wrap has caused."""
        samples, scale = self._samples, interval_s if self._layout.is_volume else 1.0
        max_value = scale * samples.pair_capacity_gbps[samples.series_pair[samples.series]]
        is_impossible = missing_rates.find_spikes(
            samples.value, samples.series, sample_cell, max_value
        )
        is_impossible |= samples.value < 0
        is_excessive = (samples.value > max_value) & (samples.time_s > 0) & ~is_impossible
        for is_selected, message in (
            (is_impossible, "rates are impossible and count as blank"),
            (is_excessive, "rates exceed the links of their site and count as demand"),
        ):
            indexes = np.flatnonzero(is_selected)
            examples = [
                f"{samples.value[index] / scale:,g} Gbps {self._describe_sample(index)}"
                for index in indexes[np.argsort(-np.abs(samples.value[indexes]))[:3]]
            ]
            log_count(self._origin, len(indexes), f"{message}, such as {format_names(examples)}")
        return np.where(is_impossible, np.nan, samples.value)

    def _fill_cells(
        self, cells: IntArray, sample_cell: IntArray, value: FloatArray, polls: IntArray
    ) -> tuple[IntArray, FloatArray]:
        """Return ``cells`` and the missed ones, and their sums, estimated where incomplete."""
        count, mode = self._series_count, self._options.absent_rates
        if (blank_count := np.isnan(value).sum()) and len(value) > len(cells):
            value = missing_rates.estimate_unnamed_rates(value, cells[sample_cell], count)
            message = "blank rates are interpolated from the rows with their position in a poll"
            log_count(self._origin, blank_count - np.isnan(value).sum(), message)
        row_count, known_count = (np.bincount(sample_cell, w) for w in (None, ~np.isnan(value)))
        usual_count = row_count if mode == "zero" else compute_usual_count(row_count, cells % count)
        is_complete = known_count >= np.maximum(usual_count, row_count)
        missed_cells = missing_rates.find_missed_cells(cells[is_complete], polls, count)
        if mode == "zero":
            missed_cells = np.intersect1d(missed_cells, cells)
        elif mode == "interpolate":
            absent_cells = np.setdiff1d(polls[:, None] * count + np.arange(count), cells)
            missed_cells = np.union1d(missed_cells, absent_cells)
        missed_cells = np.union1d(missed_cells, cells[known_count == 0])
        partial_count = np.isin(cells[known_count < row_count], missed_cells, invert=True).sum()
        log_count(self._origin, partial_count, "sums lack a blank rate, whose router is unknown")
        message = "blank or missed rates are interpolated, or 0 for a pair that has no other rate"
        log_count(self._origin, len(missed_cells), message)

        all_cells = np.union1d(cells, missed_cells) if len(missed_cells) else cells
        reported = np.zeros(len(all_cells))
        reported[all_cells.searchsorted(cells)] = np.bincount(sample_cell, np.nan_to_num(value))
        estimate = reported.copy()
        estimate[all_cells.searchsorted(missed_cells)] = np.nan
        poll, series = np.divmod(all_cells, count)
        pair = self._samples.series_pair[series]
        selected = np.flatnonzero(np.isin(pair, pair[np.isnan(estimate)]))
        for own in missing_rates.split_by_key(selected, pair) if len(selected) else ():
            estimate[own] = missing_rates.estimate_missing_rates(
                estimate[own], poll[own], series[own]
            )
        return all_cells, np.maximum(estimate, reported)

    def _describe_sample(self, index: int | np.intp) -> str:
        samples = self._samples
        text = samples.describe_pair(samples.series_pair[samples.series[index]])
        return f"{text} at {format_time(samples.time_s[index])}" if samples.time_s[index] else text
