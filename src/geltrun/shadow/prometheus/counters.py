"""Rates from the samples of cumulative byte counters. See journal/counter-faults.md.

A *run* is a maximal sequence of samples with one value. Its first sample stands for it, because a
collector that has no new value repeats the old one.
"""

import math
from collections.abc import Sequence
from itertools import pairwise
from statistics import median_high
from typing import NamedTuple

import msgspec

from geltrun.model.errors import InputError
from geltrun.model.traffic import BYTES_PER_GIGABIT

# In multiples of a series' median run length: a stalled collector, and a counter without traffic.
STALL_RUN_FACTOR, IDLE_RUN_FACTOR = 2, 8
MAX_DECREASE_FRACTION = 0.2  # of a series' changes; about half of a gauge's are decreases
# The time of a repeated value is wrong by up to one scrape, which is 5% of this many.
AVERAGED_SCRAPE_COUNT = 20


class Increment(msgspec.Struct, gc=False):
    start_s: float
    end_s: float
    rate_gbps: float


class ByteCounter(NamedTuple):
    increments: list[Increment]  # the valid ones, oldest first
    start_s: float = math.inf  # of the last sample before its first change
    min_span_s: float = 0.0  # above 0 if it repeats values
    growth_gigabits: float = 0.0  # from the first sample to the last, unchecked

    @property
    def end_s(self) -> float:
        return self.increments[-1].end_s

    def compute_rate(self, end_s: float, span_s: float) -> float:
        """Return the mean Gbps of the newest increments before ``end_s`` that cover ``span_s``."""
        increments = [each for each in self.increments if each.start_s < end_s]
        gigabits = duration_s = 0.0
        for each in reversed(increments or self.increments[:1]):
            step_s = each.end_s - each.start_s
            gigabits, duration_s = gigabits + each.rate_gbps * step_s, duration_s + step_s
            if duration_s + step_s / 2 >= max(span_s, self.min_span_s):
                break
        return gigabits / duration_s


def parse_counter(samples: Sequence[tuple[float, float]], max_gbps: float) -> ByteCounter:
    """Raise ``InputError`` if the (time, value) ``samples`` are not those of a byte counter."""
    samples = [sample for sample in samples if 0 <= sample[1] < math.inf]
    if len(samples) < 2:
        return ByteCounter([])
    times_s = [time_s for time_s, _ in samples]
    values = [value for _, value in samples]
    changes = [index for index in range(1, len(values)) if values[index] != values[index - 1]]
    starts = [0, *changes]  # of the runs
    run_length = median_high([end - start for start, end in pairwise(starts)] or [1])
    kept = [
        start for start, end in pairwise(changes) if end - start < STALL_RUN_FACTOR * run_length
    ]
    steps = [
        Increment(start_s, end_s, (end - start) / (end_s - start_s) / BYTES_PER_GIGABIT)
        for (start_s, start), (end_s, end) in pairwise(samples[i] for i in [0, *kept, starts[-1]])
        if end_s > start_s
    ]
    increments = _select_valid_increments(steps, values, max_gbps)
    if len(values) - starts[-1] >= IDLE_RUN_FACTOR * run_length:
        increments = [Increment(times_s[starts[-1]], times_s[-1], 0.0)]
    scrape_s = (times_s[-1] - times_s[0]) / (len(samples) - 1)
    return ByteCounter(
        increments,
        times_s[changes[0] - 1 if changes else 0],
        AVERAGED_SCRAPE_COUNT * scrape_s if len(starts) < len(samples) else 0.0,
        abs(values[-1] - values[0]) / BYTES_PER_GIGABIT,
    )


def sum_rates(counters: Sequence[ByteCounter], span_s: float) -> float:
    """Return the total Gbps at the latest time at which each of ``counters`` has a rate.

    At their own latest times, traffic that has moved from one series to another would count twice.
    """
    end_s = min(counter.end_s for counter in counters)
    return sum(each.compute_rate(end_s, span_s) for each in counters if each.start_s < end_s)


def _select_valid_increments(
    steps: list[Increment], values: list[float], max_gbps: float
) -> list[Increment]:
    """An increment is valid if it and both neighbours have rates from 0 to ``max_gbps``.

    So the first and the last are never valid: their outer sample could be an outlier.
    """
    decrease_count = sum(step.rate_gbps < 0 for step in steps)
    if len(steps) < 3 or decrease_count / len(steps) >= MAX_DECREASE_FRACTION:
        if decrease_count < 2:  # It may be a reset.
            return []
        is_wrapping = min(values) + 2**30 < max(values) < 2**32
        cause = "a 32-bit counter that wraps" if is_wrapping else "a gauge of a rate"
        raise InputError(f"it often decreases, like {cause}; expected a 64-bit byte counter")
    is_possible = [0 <= step.rate_gbps <= max_gbps for step in steps]
    if not any(is_possible):
        raise InputError(
            "it grows faster than the links of its source can send;"
            " expected a count of bytes, and all of those links in the topology"
        )
    return [step for index, step in enumerate(steps[1:-1]) if all(is_possible[index : index + 3])]
