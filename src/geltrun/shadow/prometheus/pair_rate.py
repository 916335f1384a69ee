"""The rate of a pair: the bytes of all its counters over one common span, divided by that span.

Traffic that moves between the counters then counts once. A *block* is an interval that neither
starts nor ends inside an indivisible increment. It is valid if valid increments of every counter
cover it. The span consists of the newest valid blocks.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import chain, compress, pairwise
from operator import not_
from typing import NamedTuple

from geltrun.shadow.prometheus.counters import MAX_DELAY_UPDATES, ByteCounter

# A counter whose peak is below this fraction of the largest has its own span, so it delays nothing.
NEGLIGIBLE_FRACTION = 0.01
# The span, in update intervals, if indivisible increments overlap without end, as when paths flap.
INTERPOLATED_UPDATE_COUNT = 24


class _Block(NamedTuple):
    end_s: float
    duration_s: float
    gigabits: float


def sum_rates(counters: Sequence[ByteCounter], span_s: float) -> float:
    """Return the total Gbps over at least ``span_s``; NaN if ``counters`` have no common span."""
    min_gbps = NEGLIGIBLE_FRACTION * max(counter.peak_gbps for counter in counters)
    # A new counter that has not changed yet may still be a large one.
    is_small = [c.peak_gbps < min_gbps and bool(c.increments or c.peak_gbps) for c in counters]
    groups = [[each] for each in compress(counters, is_small) if each.increments]
    small_gbps = sum(_compute_common_rate(group, span_s) for group in groups)
    return small_gbps + _compute_bounded_rate(list(compress(counters, map(not_, is_small))), span_s)


def _compute_bounded_rate(counters: Sequence[ByteCounter], span_s: float) -> float:
    """Return the common rate, unless the counters that need no mean show that it is outdated.

    The pair sends at least their rate, and at most that plus the bursts of the others. Traffic that
    moves between the counters stays within these bounds.
    """
    common_gbps = _compute_common_rate(counters, span_s)
    is_live = [bool(c.increments) and not c.min_span_s and c.end_s < math.inf for c in counters]
    averaged = [each for each in counters if each.min_span_s and each.increments]
    if not (averaged and any(is_live)):
        return common_gbps
    live_gbps = _compute_common_rate(list(compress(counters, is_live)), span_s)
    others = list(compress(counters, map(not_, is_live)))
    separate_gbps = live_gbps + _compute_common_rate(averaged, span_s)
    max_gbps = live_gbps + sum(each.burst_gbps for each in others)
    # The further a bound is exceeded, the nearer the result is to the sum of separate spans.
    if common_gbps < live_gbps:
        return min(2 * live_gbps - common_gbps, separate_gbps)
    if common_gbps > max_gbps:
        return max(2 * max_gbps - common_gbps, separate_gbps)
    return common_gbps


def _compute_common_rate(counters: Sequence[ByteCounter], span_s: float) -> float:
    end_s = min(counter.end_s for counter in counters)
    if end_s == math.inf:  # Every one has been removed.
        return 0.0
    update_s = max(counter.update_s for counter in counters)
    span_s = max(span_s, *(counter.min_span_s for counter in counters))
    blocks = _generate_blocks(counters, end_s, divides_all=False)
    newest = next(blocks, None)
    if newest and newest.end_s > end_s - MAX_DELAY_UPDATES * update_s:
        return _average_blocks(chain([newest], blocks), span_s)
    blocks = _generate_blocks(counters, end_s, divides_all=True)
    return _average_blocks(blocks, max(span_s, INTERPOLATED_UPDATE_COUNT * update_s))


def _average_blocks(blocks: Iterator[_Block], span_s: float) -> float:
    """A pause in the traffic has rate 0, and is no part of a later mean."""
    gigabits = duration_s = 0.0
    for block in blocks:
        if not block.gigabits:
            return gigabits / duration_s if duration_s else 0.0
        gigabits, duration_s = gigabits + block.gigabits, duration_s + block.duration_s
        if duration_s + block.duration_s / 2 >= span_s:
            break
    return gigabits / duration_s if duration_s else math.nan


def _generate_blocks(
    counters: Sequence[ByteCounter], end_s: float, divides_all: bool
) -> Iterator[_Block]:
    """Yield the valid blocks up to ``end_s``, newest first. A counter is 0 before it exists."""
    if len(counters) == 1:  # The usual case needs no merge.
        for each in reversed(counters[0].increments):
            duration_s = each.end_s - each.start_s
            yield _Block(each.end_s, duration_s, each.rate_gbps * duration_s)
        return
    times_s = {counter.first_sample_s for counter in counters}
    window_start_s = min(times_s)  # A counter that starts within an update of it is not new.
    for counter in counters:
        times_s.update(*((each.start_s, each.end_s) for each in counter.increments))
    block_end_s, gigabits = end_s, 0.0
    for later_s, earlier_s in pairwise(sorted((t for t in times_s if t <= end_s), reverse=True)):
        is_boundary = True
        for counter in counters:
            if increment := counter.find_increment(later_s):
                gigabits += increment.rate_gbps * (later_s - earlier_s)
                if not (increment.is_divisible or divides_all):
                    is_boundary &= increment.start_s == earlier_s
                    if increment.end_s > block_end_s:
                        gigabits = math.nan
            elif counter.first_sample_s < max(later_s, window_start_s + counter.update_s):
                gigabits = math.nan
        if is_boundary:
            if not math.isnan(gigabits):
                yield _Block(block_end_s, block_end_s - earlier_s, gigabits)
            block_end_s, gigabits = earlier_s, 0.0
