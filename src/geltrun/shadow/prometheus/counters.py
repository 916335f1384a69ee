"""The increments of one cumulative byte counter. See journal/counter-faults.md.

A *run* is a maximal sequence of samples with one value. Its first sample stands for it, because a
collector that has no new value repeats the old one. An unusually long run is a pause in the traffic
or a stall of the collector, and only a stall ends with a jump that catches up. Unless the run is
known to be a pause, one increment spans it, whose total is right in both cases.

A counter is *shared* if another series of its pair changes too. Its traffic can then move during a
stall, so a small jump does not prove a pause.
"""

import math
from bisect import bisect_left
from collections.abc import Sequence
from itertools import accumulate, pairwise
from operator import attrgetter
from statistics import fmean, median_high
from typing import NamedTuple

import msgspec

from geltrun.model.errors import InputError
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.shadow.prometheus.sporadic_steps import find_sporadic_steps

# Durations in update intervals.
LONG_RUN_UPDATES = 1.75  # a run with a missed update
MIN_PAUSE_UPDATES = 2.5  # a shorter run may end with a late update, which does not catch up
IDLE_RUN_UPDATES = 8  # an unfinished run of this length is a pause
MAX_DELAY_UPDATES = 12  # the longest that a new or stalled counter delays its pair's rate
MAX_SKIPPED_RUN_COUNT = 2  # successive long or late runs; without a limit, a rate stays old
MIN_STEADY_RATIO = 0.8  # of the lower to the higher rate of successive divisible increments
UPDATE_SAMPLE_COUNT = 9  # the newest runs, which give the update interval
MAX_SCRAPE_JITTER = 1.5  # in scrape intervals; samples that are further apart have a gap
MIN_CATCH_UP_RATIO = 1.5  # of the increment after a stall to the next; at a constant rate, over 2
MAX_STALE_RISE = 0.1  # a larger relative rise may follow an old value, even if the rate is noisy
VARIATION_STEP_COUNT = 6  # the steps that show which change of a rate is usual
RATE_TOLERANCE = 1e-7  # a smaller relative change is a rounding error
MIN_REGULAR_RUN_COUNT = 3  # of one duration; fewer may be stalls or pauses
MIN_BURST_SPREAD = 0.7  # of the steps' rates to that of their durations; 1 for equal bursts
MAX_STRAY_COUNT = 3  # successive samples of one wrong value
MIN_POINT_COUNT = 4  # the ends of an increment and of its two neighbours
CHECKED_STEP_COUNT = 24  # the newest steps, which decide whether a series is a byte counter
MAX_DECREASE_FRACTION = 0.2  # of those steps; about half of a gauge's are decreases
# The time of a repeated value is wrong by up to one scrape, which is 5% of this many.
AVERAGED_SCRAPE_COUNT = 20

Samples = Sequence[tuple[float, float]]  # (time, value), oldest first


class Increment(msgspec.Struct, gc=False):
    start_s: float
    end_s: float
    start_bytes: float
    rate_gbps: float
    is_divisible: bool  # False if the rate may have changed inside it


class ByteCounter(NamedTuple):
    increments: list[Increment]  # the valid ones, oldest first
    first_sample_s: float
    last_sample_s: float
    scrape_s: float
    absences: list[tuple[float, float]]  # the samples' times around each gap with a reset
    last_change_s: float
    last_bytes: float
    update_s: float  # the interval of its collector
    min_span_s: float  # above 0 if it often repeats values
    peak_gbps: float  # of its possible steps, confirmed or not
    burst_gbps: float  # the most that it may have sent since ``end_s``; infinite if unknown
    has_rare_bursts: bool = False  # its pauses are a part of its mean

    @property
    def end_s(self) -> float:
        """Its rate is unknown after this time. It is 0 before the first sample."""
        return self.increments[-1].end_s if self.increments else self.first_sample_s

    def find_increment(self, time_s: float) -> Increment | None:
        """Return the increment with ``start_s < time_s <= end_s``."""
        index = bisect_left(self.increments, time_s, key=attrgetter("end_s"))
        is_found = index < len(self.increments) and self.increments[index].start_s < time_s
        return self.increments[index] if is_found else None


class Runs:
    """The runs of one series. Run ``i`` has the samples from ``starts[i]`` to the next start."""

    def __init__(self, samples: Samples, is_shared: bool) -> None:
        samples = [sample for sample in samples if 0 <= sample[1] < math.inf]
        starts = _find_run_starts(samples)
        stray_indexes = {
            index
            for start, end in pairwise([*starts[1:], len(samples)])
            if end - start <= MAX_STRAY_COUNT and _is_stray_run(samples, start, end)
            for index in range(start, end)
        }
        if stray_indexes:
            samples = [each for index, each in enumerate(samples) if index not in stray_indexes]
            starts = _find_run_starts(samples)
        self.samples, self.starts, self.is_shared = samples, starts, is_shared
        self.last_bytes = samples[-1][1] if samples else math.nan
        newest = samples[-AVERAGED_SCRAPE_COUNT:]
        self.scrape_s = median_high([b[0] - a[0] for a, b in pairwise(newest)] or [0.0])
        self.gap_ends = list(filter(self.follows_gap, range(1, len(samples))))
        self.sporadic_steps: Samples = []  # (time, bytes), which ``samples`` omit
        if 1 < len(starts) < len(samples):
            self._remove_sporadic_steps()
        # 0 without a complete run, and how many runs have that duration.
        self.update_s, self.regular_count = self._estimate_update_interval()
        self.settled_s: dict[float, float] = {}  # when a run's value was complete, by its start

    @property
    def is_irregular(self) -> bool:
        """Whether the series decreases, has a gap, or both changes and repeats values."""
        has_decrease = any(later[1] < earlier[1] for earlier, later in pairwise(self.samples))
        return has_decrease or bool(self.gap_ends) or 1 < len(self.starts) < len(self.samples)

    @property
    def has_continuous_traffic(self) -> bool:
        """Whether it has changed with most scrapes, beside another series that changes."""
        return self.is_shared and 2 * len(self.starts) > len(self.samples) > MIN_POINT_COUNT

    def follows_gap(self, index: int) -> bool:
        elapsed_s = self.samples[index][0] - self.samples[index - 1][0]
        return elapsed_s > MAX_SCRAPE_JITTER * self.scrape_s

    def list_absences(self) -> list[tuple[float, float]]:
        gaps = (self.samples[index - 1 : index + 1] for index in self.gap_ends)
        return [(before[0], after[0]) for before, after in gaps if after[1] < before[1]]

    def may_be_stale(self, index: int) -> bool:
        """An old value lowers the rate before its sample, and raises the rate after it."""
        if not 0 < index < len(self.samples) - 1:
            return True
        steps = pairwise(self.samples[max(index - 1 - VARIATION_STEP_COUNT, 0) : index + 2])
        *earlier, before, after = ((b[1] - a[1]) / (b[0] - a[0] or math.inf) for a, b in steps)
        return not 0 < after < before + min(_compute_variation(earlier), MAX_STALE_RISE * after)

    def count_step_bytes(self, run: int) -> float:
        """Return the size of the step that starts ``run``; 0 if it is not in the samples."""
        if not 0 < run < len(self.starts):
            return 0.0
        return self.samples[self.starts[run]][1] - self.samples[self.starts[run] - 1][1]

    def has_long_run(self, update_s: float) -> bool:
        counts = (end - start for start, end in pairwise([*self.starts, len(self.samples)]))
        return max(counts, default=0) * self.scrape_s >= LONG_RUN_UPDATES * update_s

    def has_rare_bursts(self, max_update_s: float, min_step_count: int = 1) -> bool:
        """Return whether its changes are too rare or too irregular for a collector's updates."""
        if len(self.starts) == len(self.samples):
            return False
        points = [self.samples[start] for start in self.starts[1:][-AVERAGED_SCRAPE_COUNT:]]
        steps = [(b[0] - a[0], b[1] - a[1]) for a, b in pairwise(points)]
        steps = [step for step in steps if min(step) > 0]
        if len(steps) < min_step_count:
            return False
        durations_s = [duration_s for duration_s, _ in steps]
        median_s, jitter_s = median_high(durations_s), MAX_SCRAPE_JITTER * self.scrape_s
        if not jitter_s < median_s <= max_update_s:
            return median_s > max(jitter_s, max_update_s)
        if len(steps) < MIN_REGULAR_RUN_COUNT:
            if self.samples[-1][0] - points[-1][0] >= MIN_PAUSE_UPDATES * max(durations_s):
                return True
            is_regular = max(durations_s) - min(durations_s) <= 2 * jitter_s
        else:
            is_regular = 2 * sum(abs(d - median_s) <= jitter_s for d in durations_s) > len(steps)
        # A collector's steps are in proportion to their durations.
        rates = [byte_count / duration_s for duration_s, byte_count in steps]
        return not is_regular and (
            _compute_spread(rates) > MIN_BURST_SPREAD * _compute_spread(durations_s)
        )

    def count_recent_interruptions(self, update_s: float) -> int:
        """Count the long runs that ended within twice the span of a mean."""
        first = max(bisect_left(self.starts, len(self.samples) - 2 * AVERAGED_SCRAPE_COUNT) - 1, 1)
        min_count = MIN_PAUSE_UPDATES * update_s / self.scrape_s
        return sum(end - start >= min_count for start, end in pairwise(self.starts[first:]))

    def compute_sporadic_rate(self) -> float:
        """Return the Gbps of the omitted steps in the span of a mean."""
        span_s = AVERAGED_SCRAPE_COUNT * self.scrape_s
        since_s = self.samples[-1][0] - span_s
        byte_count = sum(size for time_s, size in self.sporadic_steps if time_s > since_s)
        return byte_count and byte_count / span_s / BYTES_PER_GIGABIT

    def compute_burst_rate(self) -> float:
        """Return the most Gbps between two scrapes; infinity unless updates are that frequent."""
        if sum(end - start == 1 for start, end in pairwise(self.starts[1:])) < 2:
            return math.inf
        steps = (self.samples[start - 1 : start + 1] for start in self.starts[1:])
        rates = ((b[1] - a[1]) / (b[0] - a[0]) for a, b in steps if b[0] > a[0])
        return max(rates, default=math.inf) / BYTES_PER_GIGABIT

    def restore_delayed_steps(self, max_delay_s: float) -> None:
        """Count an omitted step with the traffic before it, whose end a stall may have delayed."""
        sizes, remaining = dict[int, float](), []
        for time_s, size in self.sporadic_steps:
            run = bisect_left(self.starts, time_s, key=lambda start: self.samples[start][0]) - 1
            start = self.starts[run]
            if run > 0 and time_s - self.samples[start][0] < max_delay_s:
                sizes[start] = sizes.get(start, 0.0) + size
                self.settled_s[self.samples[start][0]] = time_s
            else:
                remaining.append((time_s, size))
        self.samples, self.sporadic_steps = _add_steps(self.samples, sizes), remaining

    def _remove_sporadic_steps(self) -> None:
        samples, starts = self.samples, self.starts
        step_bytes = [samples[start][1] - samples[start - 1][1] for start in starts[1:]]
        durations_s = [
            samples[end - 1][0] - samples[start][0] + self.scrape_s
            for start, end in pairwise([*starts, len(samples)])
        ]
        if indexes := find_sporadic_steps(step_bytes, durations_s, MIN_PAUSE_UPDATES):
            sizes = {starts[index + 1]: step_bytes[index] for index in indexes}
            self.sporadic_steps = [(samples[index][0], size) for index, size in sizes.items()]
            self.samples = _add_steps(samples, {index: -size for index, size in sizes.items()})
            self.starts = _find_run_starts(self.samples)

    def _estimate_update_interval(self) -> tuple[float, int]:
        runs = list(pairwise(self.starts[1:][-UPDATE_SAMPLE_COUNT - 1 :]))
        dated = [run for run in runs if not any(map(self.follows_gap, run))]
        durations_s = [self.samples[b][0] - self.samples[a][0] for a, b in dated or runs]
        if not durations_s:
            return 0.0, 0
        if len(durations_s) == 2 and durations_s[0] >= IDLE_RUN_UPDATES * durations_s[1]:
            return durations_s[1], 1  # The first is a pause.
        median_s, jitter_s = median_high(durations_s), MAX_SCRAPE_JITTER * self.scrape_s
        durations_s = [each for each in durations_s if each <= median_s + jitter_s]
        regular_s = [each for each in durations_s if each >= median_s - jitter_s]
        if len(regular_s) == len(durations_s) or 2 * len(regular_s) > len(durations_s) + 1:
            return fmean(regular_s), len(regular_s)
        return fmean(durations_s), 0


def parse_counter(runs: Runs, max_gbps: float, update_s: float, max_age_s: float) -> ByteCounter:
    """Raise ``InputError`` unless the two or more samples of ``runs`` are a byte counter's."""
    if runs.is_shared and runs.sporadic_steps:
        runs.restore_delayed_steps((IDLE_RUN_UPDATES - 0.5) * update_s)
    last_change_s = runs.samples[runs.starts[-1]][0] if len(runs.starts) > 1 else -math.inf
    newest_starts = runs.starts[1:][-AVERAGED_SCRAPE_COUNT - 1 :]
    is_cached = update_s > MAX_SCRAPE_JITTER * runs.scrape_s or any(
        end - start == 2 for start, end in pairwise(newest_starts)
    )
    is_bursty = runs.count_recent_interruptions(update_s) > 1
    points = _select_points(runs, update_s, is_cached, is_bursty)
    steps = _list_steps(points, update_s)
    _mark_rate_changes(steps, is_cached, is_slow=update_s > MAX_SCRAPE_JITTER * runs.scrape_s)
    _check_steps(steps[-CHECKED_STEP_COUNT:], max_gbps)
    increments = _select_valid_steps(steps, max_gbps)
    if is_cached and not (increments or runs.gap_ends):  # Late updates are better than no rate.
        steps = _list_steps([runs.samples[start] for start in runs.starts], update_s)
        increments = _select_valid_steps(steps, max_gbps)
    if increments and not increments[-1].rate_gbps:
        increments[-1].rate_gbps = runs.compute_sporadic_rate()
    oldest_s = runs.samples[-1][0] - max(max_age_s, CHECKED_STEP_COUNT * update_s)
    return ByteCounter(
        increments if increments and increments[-1].end_s > oldest_s else [],
        runs.samples[0][0],
        runs.samples[-1][0],
        runs.scrape_s,
        runs.list_absences(),
        runs.settled_s.get(last_change_s, last_change_s),
        runs.last_bytes,
        update_s,
        AVERAGED_SCRAPE_COUNT * runs.scrape_s if is_cached or is_bursty else 0.0,
        max((step.rate_gbps for step in steps if step.rate_gbps <= max_gbps), default=0.0),
        runs.compute_burst_rate() if is_cached or is_bursty else math.inf,
    )


def parse_burst_counter(runs: Runs, max_gbps: float) -> ByteCounter | None:
    """Take each repeated value for a pause. Return None if a step is too large for one scrape."""
    samples = runs.samples
    steps = _list_steps(samples, math.inf)
    if any(step.rate_gbps > max_gbps for step in steps):
        return None
    is_possible = [0 <= step.rate_gbps <= max_gbps for step in steps]
    increments = [
        step for i, step in enumerate(steps[:-1]) if all(is_possible[max(i - 1, 0) : i + 2])
    ]
    peak_gbps = max((step.rate_gbps for step in increments), default=0.0)
    return ByteCounter(
        increments,
        first_sample_s=samples[0][0],
        last_sample_s=samples[-1][0],
        scrape_s=runs.scrape_s,
        absences=runs.list_absences(),
        last_change_s=samples[runs.starts[-1]][0],
        last_bytes=runs.last_bytes,
        update_s=runs.scrape_s,
        min_span_s=AVERAGED_SCRAPE_COUNT * runs.scrape_s,
        peak_gbps=peak_gbps,
        burst_gbps=max(peak_gbps, steps[-1].rate_gbps),
        has_rare_bursts=True,
    )


def _select_valid_steps(steps: list[Increment], max_gbps: float) -> list[Increment]:
    is_possible = [0 <= step.rate_gbps <= max_gbps for step in steps]
    # An increment is valid if it and both neighbours are possible. So the first and the last are
    # not: their outer sample could be an outlier. A pause consists of many equal samples.
    return [
        step
        for index, step in enumerate(steps)
        if not step.rate_gbps
        or (0 < index < len(steps) - 1 and all(is_possible[index - 1 : index + 2]))
    ]


def _add_steps(samples: Samples, sizes: dict[int, float]) -> list[tuple[float, float]]:
    offsets = accumulate(sizes.get(index, 0.0) for index in range(len(samples)))
    return [(t, value + offset) for (t, value), offset in zip(samples, offsets, strict=True)]


def _compute_variation(rates: Sequence[float]) -> float:
    """Return the change that is usual after these successive rates."""
    return 2 * (max(rates) - min(rates)) + RATE_TOLERANCE * max(rates) if rates else 0.0


def _compute_spread(values: Sequence[float]) -> float:
    """Return the mean absolute log ratio of the positive ``values`` to their median."""
    median = median_high(values)
    return fmean(abs(math.log(each / median)) for each in values)


def _find_run_starts(samples: Samples) -> list[int]:
    return [i for i, (_, value) in enumerate(samples) if not i or value != samples[i - 1][1]]


def _is_stray_run(samples: Samples, start: int, end: int) -> bool:
    """Return whether the run lies between equal values, or is a 0 that no reset has followed."""
    previous, is_zero = samples[start - 1][1], not samples[start][1]
    if end == len(samples):
        return is_zero
    return samples[end][1] == previous or (is_zero and samples[end][1] > previous)


def _select_points(runs: Runs, update_s: float, is_cached: bool, is_bursty: bool) -> Samples:
    """Return the samples whose times are right to one scrape, and both ends of each pause.

    A pause does not read as 0 at first, so the mean of bursty traffic includes its past pauses.
    """
    samples, starts, scrape_s = runs.samples, runs.starts, runs.scrape_s
    # A gap may hide a stall, so the value on either side of it may be old.
    gap_bounds = {index - offset for index in runs.gap_ends for offset in (0, 1)}
    gap_bounds = set(filter(runs.may_be_stale, gap_bounds))
    point_count = len(samples) - len(gap_bounds - {0, len(samples) - 1})
    if len(starts) == len(samples) and not (gap_bounds and point_count >= MIN_POINT_COUNT):
        return samples
    points, previous_s, uncertain_count = [], samples[0][0], 0
    # A short run of a regular collector starts late.
    is_regular = is_cached and (runs.regular_count > 0 or update_s != runs.update_s)
    span_s, resumed_at_s, stopped_at_s = AVERAGED_SCRAPE_COUNT * scrape_s, -math.inf, -math.inf
    for run, (start, end) in enumerate(pairwise([*starts, len(samples)])):
        (start_s, value), last_s = samples[start], samples[end - 1][0]
        duration_s = last_s - start_s + scrape_s
        is_pause = duration_s + scrape_s / 2 >= IDLE_RUN_UPDATES * update_s
        if duration_s >= MIN_PAUSE_UPDATES * update_s:
            stopped_at_s = start_s if start_s - resumed_at_s >= span_s else stopped_at_s
            resumed_at_s = last_s
        # Steady traffic that has been recognized as stopped is no part of a later mean.
        is_stop = is_pause and start_s < stopped_at_s + span_s
        if is_bursty and 0 < run < len(starts) - 1 and not is_stop:
            is_pause = False
        elif duration_s >= MIN_PAUSE_UPDATES * update_s and run + 2 < len(starts):
            (exit_s, exit_value), (next_s, next_value) = samples[end], samples[starts[run + 2]]
            usual_bytes = (next_value - exit_value) / max((next_s - exit_s) / update_s, 1.0)
            if is_pause and run > 1:
                usual_bytes = max(usual_bytes, runs.count_step_bytes(run - 1))
            if is_pause or not (runs.is_shared and run):
                is_pause = 0 < exit_value - value <= MIN_CATCH_UP_RATIO * usual_bytes
        elapsed_s, jitter_s = start_s - previous_s, MAX_SCRAPE_JITTER * scrape_s
        # A late value is off its collector's schedule, and the next one follows it early.
        is_overdue = elapsed_s > update_s + jitter_s and (
            abs(math.remainder(elapsed_s, update_s)) > jitter_s or duration_s < update_s - scrape_s
        )
        is_late = (is_overdue or runs.follows_gap(start)) if is_cached else start in gap_bounds
        previous_s = start_s
        is_long = duration_s >= LONG_RUN_UPDATES * update_s
        if is_long and not is_cached and start - 1 in gap_bounds:
            uncertain_count = 0  # The bounds of one gap already reach MAX_SKIPPED_RUN_COUNT.
        uncertain_count = uncertain_count + 1 if is_late or is_long else 0
        if is_pause:
            end_s = samples[end][0] - update_s if is_cached and end < len(samples) else last_s
            if is_cached and runs.is_shared and end < len(samples):
                end_s -= jitter_s  # Otherwise a move could seem to leave all counters idle.
            start_s = runs.settled_s.get(start_s, start_s)
            end_s = max(end_s - _count_hidden_updates(runs, run) * update_s, start_s)
            points += [(start_s, value), (end_s, value)]
            previous_s = end_s
        elif run in (0, len(starts) - 1) or not (
            0 < uncertain_count <= MAX_SKIPPED_RUN_COUNT
            or (is_regular and samples[end][0] - start_s < update_s - jitter_s)
        ):
            points.append((start_s, value))
    return points


def _count_hidden_updates(runs: Runs, run: int) -> int:
    """Return for how many updates a stall may have hidden the end of the pause ``run``."""
    sizes = [size for each in (run - 1, run + 2) if (size := runs.count_step_bytes(each)) > 0]
    if not (runs.is_shared and sizes):
        return 0
    update_count = math.ceil(runs.count_step_bytes(run + 1) / min(sizes))
    return min(max(update_count, 1), IDLE_RUN_UPDATES) - 1


def _list_steps(points: Samples, update_s: float) -> list[Increment]:
    return [
        Increment(
            start_s,
            end_s,
            start,
            (end - start) / (end_s - start_s) / BYTES_PER_GIGABIT,
            end == start or end_s - start_s < LONG_RUN_UPDATES * update_s,
        )
        for (start_s, start), (end_s, end) in pairwise(points)
        if end_s > start_s
    ]


def _mark_rate_changes(steps: list[Increment], is_cached: bool, is_slow: bool) -> None:
    """The rates of a cached counter's steps vary with the errors of their times, unlike sizes."""
    min_ratio = 0.0 if is_slow else MIN_STEADY_RATIO
    for earlier, later in pairwise(steps):
        first, second = earlier.rate_gbps, later.rate_gbps
        if first <= min_ratio * second or second <= min_ratio * first:
            sizes = [each.rate_gbps * (each.end_s - each.start_s) for each in (earlier, later)]
            if not is_cached or min(sizes) <= min_ratio * max(sizes):
                earlier.is_divisible, later.is_divisible = not first, not second
    # The newest sample may be old, and then hides a change that began in the step before it.
    if not is_cached and len(steps) >= VARIATION_STEP_COUNT + 2:
        *rates, confirmed, _ = (each.rate_gbps for each in steps[-VARIATION_STEP_COUNT - 2 :])
        if confirmed - rates[-1] > _compute_variation(rates):
            steps[-2].is_divisible = False


def _check_steps(steps: list[Increment], max_gbps: float) -> None:
    """One decrease may be a reset."""
    decrease_count = sum(step.rate_gbps < 0 for step in steps)
    if decrease_count > 1 and decrease_count / len(steps) >= MAX_DECREASE_FRACTION:
        values = [step.start_bytes for step in steps]
        is_wrapping = min(values) + 2**30 < max(values) < 2**32
        cause = "a 32-bit counter that wraps" if is_wrapping else "a gauge of a rate"
        raise InputError(f"it often decreases, like {cause}; expected a 64-bit byte counter")
    if len(steps) > 2 and not any(0 <= step.rate_gbps <= max_gbps for step in steps):
        raise InputError(
            "it grows faster than the links of its source can send;"
            " expected a count of bytes, and all of those links in the topology"
        )
