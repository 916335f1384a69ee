"""Find the interval of a traffic file, and the poll of each sample, from the times alone.

A *series* holds the samples of one pair and class from one router. A *step* is the time between two
consecutive times of a series. Unless their names say otherwise, arrays are ``[sample]``.
"""

import logging
import math

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.ops.formats.poll_times import format_time

MAX_JITTER = 0.25  # of the interval
MAX_BIN_JITTER = 0.1  # of the interval, for times that show it only as their shortest step
MIN_JITTER_STEP_COUNT = 12  # fewer steps do not show jitter, so each must be within MAX_JITTER
MAX_SIMULTANEOUS_S = 10.0  # a file whose times span less has one poll
BIN_UNIT_S = 60  # the bins of a flow export are a multiple of this
MAX_MISSED_POLLS = 12  # more polls may be missed only if at least as many are present
UNNAMED_ROUTER_COUNTS = (2, 3, 4)  # polled in turn, they give an unusual interval

logger = logging.getLogger(__name__)


def infer_interval(origin: object, time_s: FloatArray, series: IntArray, default_s: float) -> float:
    """Return the interval of regular polls, or of bins that omit idle pairs.

    Raise ``InputError`` if the times fit neither, or both with different intervals.
    """
    step_s = _compute_steps(time_s, series)
    if np.ptp(time_s) < (MAX_SIMULTANEOUS_S if len(step_s) else default_s):
        return default_s
    times_s = np.unique(time_s)
    step_s = step_s if len(step_s) else np.diff(times_s)
    poll_s, bin_s = _find_poll_interval(step_s), _find_bin_length(step_s, times_s)
    is_short = len(step_s) < MIN_JITTER_STEP_COUNT
    if is_short and np.diff(times_s).min() == default_s < (1 - MAX_JITTER) * poll_s:
        raise build_interval_error(origin, poll_s, default_s, f"bins of {default_s:g} s")
    # Sites that are polled at offsets of whole minutes fit bins too, but their steps do not vary.
    is_varying = np.mean(step_s % _get_lower_median(step_s) > 0) > MAX_BIN_JITTER
    if is_varying and 0 < bin_s < (1 - MAX_JITTER) * poll_s:
        raise build_interval_error(origin, poll_s, bin_s, f"bins of {bin_s:g} s")
    if interval_s := poll_s or bin_s:
        return interval_s
    usual_s = _get_lower_median(step_s)
    raise InputError(
        f"{origin}: a pair's times are usually {usual_s:,g} s apart, but also "
        f"{step_s[np.abs(np.log(step_s / usual_s)).argmax()]:,g} s; expected a matrix every "
        f"interval, with at most half of them missing, or an option such as --traffic-interval "
        f"{default_s:g}"
    )


def check_unnamed_routers(origin: object, interval_s: float, default_s: float) -> None:
    """Refuse an interval such as 150 s, which routers that are polled in turn also give."""
    if interval_s < BIN_UNIT_S or _is_near_multiple(interval_s, BIN_UNIT_S):
        return
    for router_count in UNNAMED_ROUTER_COUNTS:
        if _is_near_multiple(period_s := router_count * interval_s, default_s):
            period_s = default_s * round(period_s / default_s)
            alternative = f"{router_count} routers that are each polled every {period_s:g} s"
            raise build_interval_error(origin, interval_s, period_s, alternative)


def check_usual_interval(
    origin: object, interval_s: float, default_s: float, has_router_column: bool
) -> None:
    """Name the option if a file with an interval of ``default_s`` can have the same rows."""
    ratio = interval_s / default_s
    is_multiple = round(ratio) > 1 and _is_near_multiple(interval_s, default_s)
    if is_multiple and round(ratio) == 2 and not has_router_column:
        alternative = f"bins of {default_s:g} s of which every other one has no rows"
        raise build_interval_error(origin, 2 * default_s, default_s, alternative)
    is_divisor = round(1 / ratio) > 1 and _is_near_multiple(default_s, interval_s)
    if is_multiple or (is_divisor and not has_router_column):
        alternative = "idle bins have no rows" if is_multiple else "routers are polled in turn"
        message = (
            "%s: taking %.4g s as the interval; if %s, pass --traffic-interval S, "
            "or --history-interval S for the file of --history"
        )
        logger.warning(message, origin, interval_s, alternative)


def _is_near_multiple(time_s: float, unit_s: float) -> bool:
    return abs(time_s - unit_s * round(time_s / unit_s)) < 0.05 * time_s


def build_interval_error(
    origin: object, interval_s: float, other_s: float, alternative: str
) -> InputError:
    return InputError(
        f"{origin} may have a poll every {interval_s:.4g} s, or {alternative}; "
        f"pass --traffic-interval {interval_s:.4g} or --traffic-interval {other_s:.4g}"
    )


def assign_polls(time_s: FloatArray, series: IntArray, interval_s: float) -> IntArray:
    """Return each sample's poll index. It counts steps, so a poller's drift does not accumulate."""
    times_s, time_index = np.unique(time_s, return_inverse=True)
    if np.all(np.diff(times_s) > interval_s / 2):  # All series are polled together.
        return np.asarray(_count_polls(times_s, interval_s))[time_index]
    order, poll = np.lexsort((time_s, series)), np.empty(len(series), np.int64)
    for samples in np.split(order, np.flatnonzero(np.diff(series[order])) + 1):
        offset = (time_s[samples[0]] - times_s[0]) / interval_s
        first_poll = math.floor(offset + MAX_JITTER) if offset >= 1 else 0
        poll[samples] = np.add(first_poll, _count_polls(time_s[samples], interval_s))
    return poll


def assign_measured_polls(
    time_s: FloatArray, series: IntArray, estimate_s: float
) -> tuple[IntArray, float]:
    """Return each sample's poll index, and the median step between consecutive polls."""
    order = np.lexsort((time_s, series))
    for _ in range(2):  # The polls' first times give a better estimate than all times.
        poll = assign_polls(time_s, series, estimate_s)
        first = order[(np.diff(series[order], prepend=-1) | np.diff(poll[order], prepend=-1)) != 0]
        is_single_step = (np.diff(series[first]) == 0) & (np.diff(poll[first]) == 1)
        step_s = np.diff(time_s[first])[is_single_step] if is_single_step.any() else [estimate_s]
        estimate_s = float(np.mean(step_s))
    return poll, round(_get_lower_median(np.asarray(step_s)), 3) or 1e-3


def check_poll_count(origin: object, time_s: FloatArray, poll: IntArray, interval_s: float) -> None:
    """Refuse a file in which most polls are missing, as after one mistyped year."""
    if _lacks_most_polls(len(np.unique(poll)), int(poll.max()) + 1):
        times_s = np.unique(time_s)
        index = np.diff(times_s).argmax()
        raise InputError(
            f"{origin}: the time after {format_time(times_s[index])} is "
            f"{times_s[index + 1] - times_s[index]:,g} s later; expected a matrix every "
            f"{interval_s:g} s, with at most half of them missing, or --traffic-interval S"
        )


def _lacks_most_polls(present_count: int, total_count: float) -> bool:
    return total_count - present_count > max(present_count - 1, MAX_MISSED_POLLS)


def _compute_steps(time_s: FloatArray, series: IntArray) -> FloatArray:
    order = np.lexsort((time_s, series))
    is_step = (np.diff(series[order]) == 0) & (np.diff(time_s[order]) > 0)
    step_s: FloatArray = np.diff(time_s[order])[is_step]
    return step_s


def _get_lower_median(values: FloatArray) -> float:
    return float(np.quantile(values, 0.5, method="lower"))


def _find_poll_interval(step_s: FloatArray) -> float:
    """Return the interval that most steps have, within the jitter; or 0."""
    # Far shorter steps lie inside one poll.
    step_s = step_s[step_s >= MAX_JITTER * np.quantile(step_s, 0.75, method="lower")]
    interval_s = _get_lower_median(step_s)
    for _ in range(3):  # Jitter cancels in the mean.
        interval_s = float(step_s[np.abs(step_s / interval_s - 1) < 2 * MAX_JITTER].mean())
    if len(step_s) < MIN_JITTER_STEP_COUNT:
        interval_s = _get_lower_median(step_s)
        if _compute_deviation(step_s, interval_s).max() > MAX_JITTER:
            return 0.0
    return interval_s if np.mean(np.abs(step_s / interval_s - 1) <= MAX_JITTER) > 0.5 else 0.0


def _find_bin_length(step_s: FloatArray, times_s: FloatArray) -> float:
    """Return the length of which all steps are multiples, if most such bins have rows; or 0."""
    bin_s = float(np.gcd.reduce(np.rint(1e3 * step_s).astype(np.int64)) / 1e3)
    if bin_s % BIN_UNIT_S or bin_s < max(np.diff(times_s).min(), BIN_UNIT_S):
        bin_s = _get_lower_median(step_s[step_s < (1 + 2 * MAX_JITTER) * step_s.min()])
        is_usual = np.mean(step_s < (1 + 2 * MAX_JITTER) * bin_s) > MAX_BIN_JITTER
        if not is_usual or _compute_deviation(step_s, bin_s).max() > MAX_BIN_JITTER:
            return 0.0
    return 0.0 if _lacks_most_polls(len(times_s), float(np.ptp(times_s)) / bin_s + 1) else bin_s


def _compute_deviation(step_s: FloatArray, interval_s: float) -> FloatArray:
    """Return each step's distance from a positive multiple of ``interval_s``, in intervals."""
    deviation: FloatArray = np.abs(step_s / interval_s - np.rint(step_s / interval_s).clip(1))
    return deviation


def _count_polls(sorted_time_s: FloatArray, interval_s: float) -> list[int]:
    """Return the poll index of each time of one series, from 0.

    A poll starts one interval after the one before, less half of the usual pause between polls.
    """
    step_s = np.sort(np.diff(sorted_time_s, prepend=sorted_time_s[0])).clip(max=interval_s)
    pause_s = step_s[np.cumsum(step_s).searchsorted(step_s.sum() / 2)]
    margin_s = (interval_s if pause_s > (1 - MAX_JITTER) * interval_s else float(pause_s)) / 2
    polls, poll, start_s = [], 0, float(sorted_time_s[0])
    for time_s in sorted_time_s.tolist():
        if step_count := int((time_s - start_s + margin_s) / interval_s):
            poll, start_s = poll + step_count, time_s
        polls.append(poll)
    return polls
