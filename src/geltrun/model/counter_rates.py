"""The rates of cumulative byte counters, for shadow mode and the gNMI reader.

A *step* is the increase from one value of a counter to its next different value. The rate of a
*group* of counters is the bytes of their steps in one common span, over that span. It is kept
within the *bounds* that their newest steps give. docs/reference/counters.md states the rule, and
journal/one-counter-rule.md has the alternatives.

Samples and steps are arrays of [counter, index], oldest first. A row with fewer starts with NaN.
"""

from typing import Any, NamedTuple, TypeVar

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.traffic import BYTES_PER_GIGABIT

# Without a declared cache period, in update intervals: the time without a change after which a
# counter's rate is unknown, and after which it is 0.
OVERDUE_UPDATES, IDLE_UPDATES = 1.75, 7.5
UPDATE_STEP_COUNT = 9  # the newest steps, whose median duration is the update interval
BOUND_STEP_COUNT = 3  # the newest steps, which bound a rate
MAX_SAMPLE_JITTER = 1.5  # in sample intervals; samples that are further apart have a gap
SPAN_ERRORS = 20  # the span in errors of a value's time, so that a rate errs by at most 5%
MAX_SPAN_MOVES = 3  # of one end of a span, out of the undated steps of several counters
MIN_SPORADIC_STEPS = 2  # late steps without more bytes; one may be a pause

_Array = TypeVar("_Array", FloatArray, BoolArray)


class Samples(NamedTuple):
    time_s: FloatArray  # [counter, sample], ascending
    byte_count: FloatArray  # [counter, sample]
    group: IntArray  # [counter], from 0
    limit_gbps: FloatArray  # [counter], the highest possible rate
    started_at_s: FloatArray  # [counter], its first sample, which may have been discarded


class Counters(NamedTuple):
    # [counter, step]
    start_s: FloatArray  # later than the previous end after a pause
    end_s: FloatArray
    step_gbps: FloatArray
    dated_at_s: FloatArray  # the last known time before a step with an undated end; otherwise NaN
    is_widened: BoolArray  # it follows a pause, and starts at the earliest possible time
    is_lost: BoolArray  # its bytes are unknown
    # [counter]
    group: IntArray
    sample_s: FloatArray  # between its samples
    known_until_s: FloatArray
    time_error_s: FloatArray  # of its values; above 0 if it is cached
    recent_gbps: FloatArray  # the mean of its newest steps; NaN without any
    min_gbps: FloatArray
    max_gbps: FloatArray  # NaN if it is new, or if a cache may hide any traffic
    is_held: BoolArray  # its present rate is unknown
    changed_at_s: FloatArray
    step_count: IntArray
    reset_count: IntArray
    decrease_count: IntArray  # of the steps that are no reset
    excess_count: IntArray  # of the steps above the limit
    stray_count: IntArray  # of the discarded samples

    def select_rows(self, is_selected: BoolArray) -> "Counters":
        arrays: list[Any] = [array[is_selected] for array in self]
        return Counters(*arrays)


class _Timing(NamedTuple):
    """All are [counter, 1]."""

    sample_s: FloatArray  # between samples
    update_s: FloatArray  # between changes
    max_age_s: FloatArray  # of a value at its sample
    error_s: FloatArray  # of the time of a change
    overdue_s: FloatArray  # the rate of a counter that is unchanged for longer is unknown
    idle_s: FloatArray  # or 0
    first_idle_s: FloatArray  # likewise, before its first change
    is_slow: BoolArray  # each of its steps may last longer than its bytes took

    def is_pause(self, unchanged_s: FloatArray, is_first: BoolArray) -> BoolArray:
        return unchanged_s > np.where(is_first, self.first_idle_s, self.idle_s)


class _Steps(NamedTuple):
    """All are [counter, step]."""

    start_s: FloatArray
    end_s: FloatArray
    gbps: FloatArray  # of an invalid step, that of the valid ones before it
    is_valid: BoolArray
    is_resumed: BoolArray  # it follows a pause
    was_absent: BoolArray  # that pause had no samples
    is_long: BoolArray  # it spans a missed update
    is_undated: BoolArray  # the time of the value at its end is unknown
    is_lost: BoolArray  # a decrease or its neighbour, with a gap or an undated value
    counts: list[IntArray]  # from step_count to excess_count of Counters


def parse_counters(
    samples: Samples,
    cache_s: float | FloatArray | None,
    now_s: float = np.nan,
    ended_after_s: float = np.inf,
    needs_confirmation: bool = False,
) -> Counters:
    """``cache_s`` is the greatest age of a value at its sample, or None if that is not declared.

    A counter whose last sample is over ``ended_after_s`` before ``now_s`` has rate 0. With
    ``needs_confirmation``, a step counts only after a later sample, which exposes a wrong value.
    """
    is_sample = np.isfinite(samples.time_s + samples.byte_count) & (samples.byte_count >= 0)
    time_s, gigabits = _select(is_sample, samples.time_s, samples.byte_count / BYTES_PER_GIGABIT)
    is_stray = _find_stray_samples(time_s, gigabits, samples.limit_gbps[:, None])
    if is_stray.any():
        time_s, gigabits = _select(~is_stray & ~np.isnan(time_s), time_s, gigabits)
    is_change = (gigabits != _shift_right(gigabits)) & ~np.isnan(time_s)
    unchanged_s = time_s - np.fmax.accumulate(np.where(is_change, time_s, np.nan), axis=1)
    period_s = None if cache_s is None else np.zeros(len(time_s)) + cache_s
    timing = _measure_timing(time_s, is_change, unchanged_s, samples.group, period_s)
    changes = _select(
        is_change, time_s, gigabits, _shift_right(unchanged_s), time_s - _shift_right(time_s)
    )
    steps = _list_steps(changes, samples.limit_gbps[:, None], timing)

    last_s, is_declared = time_s[:, -1:], cache_s is not None
    # A declared period may end with the sample that confirms a step, which must count once.
    idle_index = np.s_[:, -2:-1] if needs_confirmation and is_declared else np.s_[:, -1:]
    is_idle = timing.is_pause(unchanged_s[idle_index], np.isnan(steps.start_s[:, -1:]))
    is_overdue = unchanged_s[:, -1:] + timing.sample_s > timing.overdue_s
    is_missing = now_s - last_s > (1 + MAX_SAMPLE_JITTER) * timing.sample_s
    is_usable = steps.end_s < last_s if needs_confirmation else steps.end_s <= last_s
    is_new = (is_usable & steps.is_valid | steps.is_resumed).sum(axis=1, keepdims=True) == 0
    has_ended = (now_s - last_s > ended_after_s) | (is_new & is_missing) | np.isnan(last_s)
    is_zero = (is_idle | has_ended)[:, 0]
    is_held = (is_overdue | is_missing | ~steps.is_valid[:, -1:])[:, 0] & ~is_zero

    is_undated = steps.is_undated
    is_undated[:, -1:] |= is_overdue & ~is_idle
    # A span that avoided every long step of sporadic traffic would overestimate its rate.
    is_sporadic = _find_sporadic_counters(steps, timing) & (not is_declared)
    is_undated &= ~is_sporadic
    mean_gbps = _compute_mean_rate(steps)
    error_s = np.where(is_sporadic, np.fmax(timing.update_s / 2, timing.error_s), timing.error_s)
    has_siblings = np.bincount(samples.group)[samples.group] > 1
    start_s, idle_until_s = _date_pauses(steps, timing, time_s[idle_index], has_siblings)
    is_widened = start_s < steps.start_s
    step_gbps = steps.gbps * (steps.end_s - steps.start_s) / (steps.end_s - start_s)
    resumed_at_s = start_s + _mask(steps.is_resumed & steps.is_valid)
    dated_s = np.fmax(steps.end_s + _mask(is_usable & ~is_undated), resumed_at_s)
    dated_s = np.fmax.accumulate(dated_s, axis=1)
    known_until_s = np.select(
        [has_ended, is_idle, is_new],
        [np.inf, idle_until_s, samples.started_at_s[:, None] - timing.max_age_s],
        dated_s[:, -1:],
    )
    recent_gbps, min_gbps, max_gbps = _compute_bounds(steps, timing)
    burst_gigabits = (steps.gbps * (steps.end_s - steps.start_s))[:, -1:]
    max_gbps = np.fmax(max_gbps, (burst_gigabits / timing.update_s + _mask(is_sporadic))[:, 0])
    # The most that a stalled collector may hide of an idle counter.
    idle_gbps = np.where(has_siblings, max_gbps, 0.0) if period_s is None else _mask(period_s == 0)
    # An invalid step before a pause, or without a successor yet, may have ended with any rate.
    is_lost = steps.is_lost | ~steps.is_valid & _shift_left(steps.is_resumed, False)
    is_lost[:, -1:] |= ~steps.is_valid[:, -1:]
    is_first = ~np.isnan(steps.start_s) & np.isnan(_shift_right(steps.start_s))
    return Counters(
        np.where(is_first & ~steps.is_resumed, samples.started_at_s[:, None], start_s),
        steps.end_s,
        np.nan_to_num(np.where(is_sporadic & ~steps.is_valid, mean_gbps, step_gbps)),
        np.fmax(_shift_right(dated_s), resumed_at_s)
        + _mask(is_undated | _shift_right(is_undated, False) | is_widened),
        is_widened,
        is_lost,
        samples.group,
        timing.sample_s[:, 0],
        known_until_s[:, 0],
        np.where(is_zero, 0.0, error_s[:, 0]),
        np.where(is_zero, 0.0, recent_gbps + _mask(~is_new[:, 0])),
        np.where(is_zero | is_held | (is_new | is_sporadic)[:, 0], 0.0, min_gbps),
        np.select([has_ended[:, 0], is_zero], [0.0, idle_gbps], max_gbps),
        is_held,
        (steps.end_s[:, -1:] - timing.max_age_s)[:, 0],
        *[*steps.counts, is_stray.sum(axis=1)],
    )


def sum_rates(
    counters: Counters, group_count: int, min_span_s: float | FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return each group's Gbps or NaN, and the part of that which only unknown counters explain."""
    group, start_s, end_s = counters.group, counters.start_s, counters.end_s

    def sum_values(values: FloatArray) -> FloatArray:
        return sum_by_index(group, values, group_count)

    def move_to_dated_time(time_s: FloatArray) -> FloatArray:
        for _ in range(MAX_SPAN_MOVES):
            is_inside = (start_s < time_s[group, None]) & (time_s[group, None] < end_s)
            dated_s = np.fmin.reduce(counters.dated_at_s + _mask(is_inside), axis=1)
            time_s = np.fmin(time_s, _reduce_groups(np.fmin, dated_s, group, group_count))
        return time_s

    until_s = _reduce_groups(np.fmin, counters.known_until_s, group, group_count)
    until_s = move_to_dated_time(until_s + _mask(until_s < np.inf))
    error_s = _reduce_groups(np.fmax, counters.time_error_s, group, group_count)
    since_s = until_s - np.fmax(min_span_s, SPAN_ERRORS * error_s)
    # A span starts after the first step of returning traffic, if that leaves half of it.
    middle_s = (since_s + until_s)[group, None] / 2
    is_cut = counters.is_widened & (start_s < since_s[group, None]) & (end_s < middle_s)
    resumed_s = np.fmax.reduce(end_s + _mask(is_cut), axis=1)
    since_s = np.fmax(since_s, _reduce_groups(np.fmax, resumed_s, group, group_count))
    since_s = move_to_dated_time(since_s)
    # A counter that starts within one sample of the first one had traffic before that, too.
    started_s = np.fmin.reduce(start_s, axis=1)
    first_s = _reduce_groups(np.fmin, started_s, group, group_count)
    started_s += _mask(started_s <= first_s[group] + counters.sample_s)
    since_s = np.fmax(since_s, _reduce_groups(np.fmax, started_s, group, group_count))
    overlap_s = np.minimum(end_s, until_s[group, None]) - np.maximum(start_s, since_s[group, None])
    gigabits = sum_values((counters.step_gbps * np.fmax(overlap_s, 0.0)).sum(axis=1))
    gbps = gigabits / (until_s - since_s + _mask(until_s > since_s))
    gbps = np.where(np.isnan(gbps), sum_values(counters.recent_gbps), gbps)
    max_gbps = sum_values(np.nan_to_num(counters.max_gbps, nan=np.inf, posinf=np.inf))
    gbps = np.clip(gbps, sum_values(np.nan_to_num(counters.min_gbps)), max_gbps)
    # A group is not idle while one of its counters has no rate.
    gbps[(gbps == 0) & np.isnan(sum_values(counters.recent_gbps))] = np.nan
    is_unknown = counters.is_held | (counters.is_lost & (overlap_s > 0)).any(axis=1)
    is_unknown |= counters.recent_gbps == 0
    explained_gbps = sum_values(np.nan_to_num(counters.max_gbps) * ~is_unknown)
    # A sibling's bound can explain a rate that still has the guessed bytes of a lost step.
    lost_gigabits = (counters.step_gbps * counters.is_lost * np.fmax(overlap_s, 0.0)).sum(axis=1)
    lost_gbps = sum_values(lost_gigabits) / (until_s - since_s + _mask(until_s > since_s))
    return gbps, np.fmax(np.fmax(gbps - explained_gbps, np.minimum(lost_gbps, gbps)), 0.0)


def _find_stray_samples(
    time_s: FloatArray, gigabits: FloatArray, limit_gbps: FloatArray
) -> BoolArray:
    """Return the samples between two impossible steps whose sum is possible."""
    gbps = (gigabits - _shift_right(gigabits)) / (time_s - _shift_right(time_s))
    is_impossible = (gbps < 0) | (gbps > limit_gbps)
    is_stray: BoolArray = is_impossible & _shift_left(is_impossible, False)
    is_stray &= gbps * _shift_left(gbps) < 0
    is_stray &= _shift_left(gigabits) >= _shift_right(gigabits)
    return is_stray


def _measure_timing(
    time_s: FloatArray,
    is_change: BoolArray,
    unchanged_s: FloatArray,
    group: IntArray,
    cache_s: FloatArray | None,
) -> _Timing:
    sample_s = _compute_median(np.diff(time_s))
    (change_s,) = _select(is_change & ~np.isnan(_shift_right(time_s)), time_s)
    update_s = _compute_median(np.diff(change_s)[:, -UPDATE_STEP_COUNT:])
    # A counter that has not changed twice is probably collected like the others of its group.
    group_s = _reduce_groups(np.fmax, update_s[:, 0], group, group.max(initial=0) + 1)[group, None]
    default_s = np.fmax(group_s, np.fmax(2 * sample_s, 0 if cache_s is None else cache_s[:, None]))
    update_s = np.where(np.isnan(update_s), default_s, update_s)
    if cache_s is not None:
        age_s, error_s = cache_s[:, None], np.fmin(sample_s, cache_s[:, None])
        overdue_s = OVERDUE_UPDATES * update_s + np.where(age_s > 0, error_s, np.inf)
        return _Timing(sample_s, update_s, age_s, error_s, overdue_s, age_s, age_s, error_s > 0)
    idle_s, repeated_s = IDLE_UPDATES * update_s - sample_s, _shift_right(unchanged_s)
    ends_repetition = is_change & (repeated_s > 0) & (repeated_s <= idle_s)
    # A cache repeats values at regular times, so an overdue repetition shows that there is none.
    repetition_s = (time_s + _mask(ends_repetition))[:, -2 * SPAN_ERRORS :]
    latest_s = np.fmax.accumulate(repetition_s, axis=1)
    max_interval_s = np.fmax.reduce(repetition_s - _shift_right(latest_s), axis=1, keepdims=True)
    is_cached = time_s[:, -1:] - latest_s[:, -1:] < OVERDUE_UPDATES * max_interval_s - sample_s / 2
    is_slow = update_s > MAX_SAMPLE_JITTER * sample_s
    error_s = sample_s * (is_cached | is_slow)
    age_s, overdue_s = update_s - sample_s + error_s, OVERDUE_UPDATES * update_s + error_s
    first_idle_s = np.minimum(idle_s, np.maximum(overdue_s, 2 * IDLE_UPDATES * sample_s))
    return _Timing(sample_s, update_s, age_s, error_s, overdue_s, idle_s, first_idle_s, is_slow)


def _list_steps(changes: list[FloatArray], limit_gbps: FloatArray, timing: _Timing) -> _Steps:
    # repeated_s: for how long samples had the previous value. gap_s: since the last of them.
    end_s, gigabits, repeated_s, gap_s = changes
    start_s, earlier_gigabits = _shift_right(end_s), _shift_right(gigabits)
    increase, is_first = gigabits - earlier_gigabits, np.isnan(_shift_right(start_s))
    max_error_s = np.where(is_first, timing.max_age_s, timing.error_s)
    max_increase = limit_gbps * (end_s - start_s + max_error_s)
    # A counter restarts at 0, and takes more than one step to regain its value.
    is_reset = (gigabits <= np.minimum(max_increase, earlier_gigabits / 2)) & (increase < 0)
    is_reset &= ~(_shift_left(gigabits) >= earlier_gigabits)
    is_decrease, is_excess = (increase < 0) & ~is_reset, increase > max_increase
    follows_gap = ~(gap_s <= MAX_SAMPLE_JITTER * timing.sample_s)
    was_absent = is_reset & (gap_s > (1 + MAX_SAMPLE_JITTER) * timing.sample_s)
    is_resumed = timing.is_pause(repeated_s, is_first) | was_absent
    paused_until_s = end_s - np.where(was_absent, timing.sample_s, gap_s) - timing.max_age_s
    start_s = np.where(is_resumed, np.maximum(paused_until_s, start_s), start_s)
    duration_s = end_s - start_s

    # Either end of an impossible step may be the wrong value, which spoils its other step too.
    is_impossible = is_decrease | is_excess
    is_valid = (increase > 0) & ~is_impossible
    is_valid &= ~_shift_right(is_impossible, False) & ~_shift_left(is_impossible, False)
    is_undated = follows_gap & (timing.max_age_s > timing.sample_s)
    is_valid &= is_resumed | ~(is_first & _shift_right(is_undated, False))
    # A value on either side of a long step may be that of a stalled collector.
    is_long = (duration_s > timing.overdue_s + timing.sample_s * (repeated_s == 0)) & ~is_resumed
    is_undated |= is_long | _shift_left(is_long, False)
    is_undated |= (
        is_resumed & (timing.overdue_s < np.inf) & (was_absent | _shift_left(is_resumed, True))
    )
    # A step that shares an undated value with a decrease has an unknown duration.
    is_lost = (increase < 0) & ~is_resumed
    for _ in range(MAX_SPAN_MOVES):
        is_lost |= _shift_right(is_lost & is_undated, False)
        is_lost |= _shift_left(is_lost, False) & is_undated
    is_valid &= ~is_lost
    is_lost &= is_undated | _shift_right(is_undated, False)
    is_lost |= was_absent
    gbps = _compute_step_rates(increase, duration_s, is_valid)
    masks = ~np.isnan(increase), is_reset, is_decrease, is_excess
    counts = [mask.sum(axis=1) for mask in masks]
    return _Steps(
        start_s, end_s, gbps, is_valid, is_resumed, was_absent, is_long, is_undated, is_lost, counts
    )


def _date_pauses(
    steps: _Steps, timing: _Timing, last_s: FloatArray, has_siblings: BoolArray
) -> tuple[FloatArray, FloatArray]:
    """Return the earliest start of each step, and until when a counter that is idle had no traffic.

    Traffic may have moved from a sibling to an idle counter whose collector has stalled. That
    counter's values are therefore as old as a stall can last, except directly after its stop.
    """
    age_s = np.where(has_siblings[:, None], timing.first_idle_s, timing.max_age_s)
    stop_s = np.minimum(BOUND_STEP_COUNT * timing.sample_s, timing.idle_s - timing.max_age_s)
    stopped_until_s = steps.end_s + stop_s + _mask(~np.isnan(steps.start_s))
    start_s = np.fmax(steps.start_s + timing.max_age_s - age_s, _shift_right(stopped_until_s))
    start_s = np.fmin(steps.start_s, start_s + _mask(steps.is_resumed & ~steps.was_absent))
    return start_s, np.fmax(last_s - age_s, stopped_until_s[:, -1:])


def _find_sporadic_counters(steps: _Steps, timing: _Timing) -> BoolArray:
    """Return [counter, 1]: whether its steps have similar sizes and very different durations."""
    duration_s = steps.end_s - _shift_right(steps.end_s) + _mask(steps.is_valid)
    gigabits = steps.gbps * (steps.end_s - steps.start_s)
    # A collector's late update has the bytes of the missed ones.
    is_late = duration_s > OVERDUE_UPDATES * timing.update_s
    is_small = gigabits < OVERDUE_UPDATES * _compute_median(gigabits + _mask(duration_s > 0))
    is_sporadic: BoolArray = (is_late & is_small).sum(axis=1, keepdims=True) >= MIN_SPORADIC_STEPS
    return is_sporadic & timing.is_slow


def _compute_mean_rate(steps: _Steps) -> FloatArray:
    """Return [counter, 1]: the mean of all valid steps and of the pauses before them."""
    gigabits = np.where(steps.is_valid, steps.gbps * (steps.end_s - steps.start_s), 0.0)
    duration_s = np.where(steps.is_valid, steps.end_s - _shift_right(steps.end_s), 0.0)
    total_s = duration_s.sum(axis=1, keepdims=True)
    mean_gbps: FloatArray = gigabits.sum(axis=1, keepdims=True) / (total_s + _mask(total_s > 0))
    return mean_gbps


def _compute_step_rates(
    gigabits: FloatArray, duration_s: FloatArray, is_valid: BoolArray
) -> FloatArray:
    """An invalid step gets the mean of the valid ones before it, or else the first one's rate."""
    totals = np.where(is_valid, [gigabits, duration_s], 0.0).cumsum(axis=2)
    totals[..., BOUND_STEP_COUNT:] -= totals[..., :-BOUND_STEP_COUNT].copy()
    index = np.where(is_valid, np.arange(is_valid.shape[1]), is_valid.argmax(axis=1)[:, None])
    mean_gbps = totals[0] / (totals[1] + _mask(is_valid))
    filled_gbps = np.take_along_axis(mean_gbps, np.maximum.accumulate(index, axis=1), axis=1)
    return np.where(is_valid, gigabits / duration_s, filled_gbps + _mask(duration_s > 0))


def _compute_bounds(steps: _Steps, timing: _Timing) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the mean of the newest steps, and bounds that hold each one and that mean's error."""
    newest = np.s_[:, -BOUND_STEP_COUNT:]
    gbps, duration_s = steps.gbps[newest], steps.end_s[newest] - steps.start_s[newest]
    total_s = np.nansum(duration_s, axis=1)
    total_s += _mask(~np.isnan(gbps[:, -1]))
    mean_gbps, error = (
        np.nansum(gbps * duration_s, axis=1) / total_s,
        timing.error_s[:, 0] / total_s,
    )
    min_gbps = np.fmin(np.fmin.reduce(gbps, axis=1), mean_gbps / (1 + error))
    min_gbps[(steps.is_resumed[newest] | steps.is_long[newest]).any(axis=1)] = 0.0
    # One step of a slow counter that is shorter than half an update says little about its rate.
    is_short = 2 * duration_s < timing.update_s * timing.is_slow
    max_gbps = np.fmax.reduce(gbps + _mask(~is_short | _shift_right(is_short, False)), axis=1)
    error = np.minimum(error * timing.is_slow[:, 0], 0.9)
    return mean_gbps, min_gbps, np.fmax(max_gbps, mean_gbps / (1 - error))


def _select(is_selected: BoolArray, *arrays: FloatArray) -> list[FloatArray]:
    """Return the selected elements at the end of each row, after at least one NaN."""
    counts = is_selected.sum(axis=1, keepdims=True)
    width = counts.max(initial=1) + 1
    is_filled = np.arange(width) >= width - counts
    results = [np.full(is_filled.shape, np.nan) for _ in arrays]
    for result, array in zip(results, arrays, strict=True):
        result[is_filled] = array[is_selected]
    return results


def _mask(is_kept: BoolArray) -> FloatArray:
    """Return 0 or NaN. Added to an array, it replaces the other elements by NaN."""
    return np.where(is_kept, 0.0, np.nan)


def _shift_right(array: _Array, first: float = np.nan) -> _Array:
    """Return each element's predecessor in its row."""
    shifted = np.empty_like(array)
    shifted[:, 0], shifted[:, 1:] = first, array[:, :-1]
    return shifted


def _shift_left(array: _Array, last: float = np.nan) -> _Array:
    return _shift_right(array[:, ::-1], last)[:, ::-1]


def _reduce_groups(
    function: np.ufunc, values: FloatArray, group: IntArray, group_count: int
) -> FloatArray:
    results = np.full(group_count, np.nan)
    function.at(results, group, values)
    return results


def _compute_median(values: FloatArray) -> FloatArray:
    """Return the upper median of each row's numbers, as a column. It is NaN without any."""
    index = np.count_nonzero(~np.isnan(values), axis=1, keepdims=True) // 2
    return np.take_along_axis(np.sort(values, axis=1), index, axis=1)
