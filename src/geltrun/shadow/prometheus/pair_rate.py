"""The rate of a pair: the bytes of all its counters over one common span, divided by that span.

Traffic that moves between the counters then counts once. A *block* is an interval that neither
starts nor ends inside an indivisible increment. It is valid if valid increments of every counter
cover it. The span consists of the newest valid blocks. If counters start, end or reset so often
that no recent block is valid, each one's adjacent increments stand for its missing ones.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import chain, compress, pairwise
from operator import not_
from typing import NamedTuple

from msgspec.structs import replace

from geltrun.shadow.prometheus.counters import IDLE_RUN_UPDATES, MAX_DELAY_UPDATES, ByteCounter

# A counter whose peak is below this fraction of the largest has its own span, so it delays nothing.
NEGLIGIBLE_FRACTION = 0.01
# The span, in update intervals, if indivisible increments overlap without end, as when paths flap.
INTERPOLATED_UPDATE_COUNT = 24
MIN_INTERPOLATED_UPDATE_COUNT = 4  # in a shorter span, the error at its ends dominates
MIN_MOVED_FRACTION = 0.2  # of a stopped counter's rate, which the others gain if its traffic moved


class _Block(NamedTuple):
    end_s: float
    duration_s: float
    gigabits: float


def sum_rates(counters: Sequence[ByteCounter], span_s: float) -> float:
    """Return the total Gbps over at least ``span_s``; NaN if ``counters`` have no common span."""
    min_gbps = NEGLIGIBLE_FRACTION * max(counter.peak_gbps for counter in counters)
    is_small = [_is_negligible(each, min_gbps) for each in counters]
    small = [each for each in compress(counters, is_small) if each.increments]
    large = list(compress(counters, map(not_, is_small)))
    large = [_shorten_recent_pause(each, large) for each in large]
    return _sum_small_rates(small, span_s) + _compute_bounded_rate(large, span_s)


def _sum_small_rates(counters: Sequence[ByteCounter], span_s: float) -> float:
    """With its own span, a series that has ended counts beside its successors until its removal."""
    if sum(each.end_s == math.inf for each in counters) > 1:
        end_s = min(each.last_sample_s if each.end_s < math.inf else math.inf for each in counters)
        if end_s < math.inf:
            return _compute_filled_rate(counters, end_s, span_s)
    return sum(_compute_common_rate([each], span_s) for each in counters)


def _is_negligible(counter: ByteCounter, min_gbps: float) -> bool:
    """A new counter that has not changed yet may still be a large one."""
    if not counter.increments:
        return 0 < counter.peak_gbps < min_gbps
    return counter.peak_gbps < min_gbps or counter.increments[0].start_s == counter.last_change_s


def _shorten_recent_pause(counter: ByteCounter, counters: Sequence[ByteCounter]) -> ByteCounter:
    """Omit the part of a pause in which a stall may hide the return of traffic that just moved.

    Any idle counter may be stalled, but to wait for all would delay each pair that has a backup.
    """
    if len(counter.increments) < 2:
        return counter
    pause, stall_s = counter.increments[-1], (IDLE_RUN_UPDATES - 1) * counter.update_s
    if pause.start_s != counter.last_change_s or pause.end_s - pause.start_s > 2 * stall_s:
        return counter
    earlier = counter.increments[:-1]
    moved_s = earlier[-2:][0].start_s
    rise_gbps = sum(
        _find_peak(each, moved_s) - _find_peak(each, moved_s - stall_s, moved_s)
        for each in counters
        if each is not counter
    )
    if rise_gbps <= MIN_MOVED_FRACTION * _find_peak(counter, moved_s - stall_s):
        return counter
    known = replace(pause, end_s=pause.end_s - stall_s)
    return counter._replace(increments=earlier + [known] * (known.end_s > known.start_s))


def _find_peak(
    counter: ByteCounter, since_s: float = -math.inf, until_s: float = math.inf
) -> float:
    rates = (each.rate_gbps for each in counter.increments if since_s < each.end_s <= until_s)
    return max(rates, default=0.0)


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
    end_s = min((counter.end_s for counter in counters), default=math.inf)
    if end_s == math.inf:  # Every one has been removed.
        return 0.0
    update_s = max(counter.update_s for counter in counters)
    mean_span_s = max(span_s, *(counter.min_span_s for counter in counters))
    if all(counter.has_rare_bursts for counter in counters):
        age_s = end_s - min(counter.first_sample_s for counter in counters)
        if age_s > mean_span_s:
            return _compute_filled_rate(counters, end_s, mean_span_s)
    blocks = _generate_blocks(counters, end_s, divides_all=False)
    newest = next(blocks, None)
    last_steps = filter(None, (counter.find_increment(end_s) for counter in counters))
    last_start_s = min(
        (each.start_s for each in last_steps if not each.is_divisible), default=end_s
    )
    if newest and newest.end_s > last_start_s - MAX_DELAY_UPDATES * update_s:
        # The error of a slow counter's times is relative to its own rate, and not to its pair's.
        min_gigabits = sum(c.min_span_s * _find_peak(c) for c in counters if c.min_span_s)
        return _average_blocks(chain([newest], blocks), span_s, mean_span_s, min_gigabits)
    divided = list(_generate_blocks(counters, end_s, divides_all=True))
    min_span_s = MIN_INTERPOLATED_UPDATE_COUNT * update_s
    if not divided or divided[0].end_s <= end_s - MAX_DELAY_UPDATES * update_s:
        return _compute_filled_rate(counters, end_s, max(mean_span_s, min_span_s))
    if sum(block.duration_s for block in divided) < min_span_s:
        return math.nan
    span_s = max(mean_span_s, INTERPOLATED_UPDATE_COUNT * update_s)
    return _average_blocks(iter(divided), span_s, span_s, min_gigabits=0.0)


def _compute_filled_rate(counters: Sequence[ByteCounter], end_s: float, span_s: float) -> float:
    """Return the mean Gbps in the ``span_s`` before ``end_s``, with every gap filled.

    On average, a series exists from half a scrape before its first sample to half after its last.
    """
    start_s, gigabits = end_s - span_s, 0.0
    if start_s < min(counter.first_sample_s for counter in counters):
        return math.nan
    for counter in counters:
        steps = [each for each in counter.increments if each.end_s < math.inf]
        margin_s = counter.scrape_s / 2
        bounds_s = [
            counter.first_sample_s - margin_s,
            *((earlier.end_s + later.start_s) / 2 for earlier, later in pairwise(steps)),
            counter.last_sample_s + margin_s,
        ]
        for step, (first_s, last_s) in zip(steps, pairwise(bounds_s), strict=False):
            since_s, until_s = max(first_s, start_s), min(last_s, end_s)
            absent_s = sum(
                max(min(b - margin_s, until_s) - max(a + margin_s, since_s), 0.0)
                for a, b in counter.absences
            )
            gigabits += step.rate_gbps * max(until_s - since_s - absent_s, 0.0)
    return gigabits / span_s


def _average_blocks(
    blocks: Iterator[_Block], min_span_s: float, max_span_s: float, min_gigabits: float
) -> float:
    """Return the mean over ``min_span_s``, extended up to ``max_span_s`` to hold ``min_gigabits``.

    A pause in the traffic has rate 0, and is no part of a later mean.
    """
    gigabits = duration_s = 0.0
    for block in blocks:
        if not block.gigabits:
            return gigabits / duration_s if duration_s else 0.0
        gigabits, duration_s = gigabits + block.gigabits, duration_s + block.duration_s
        span_s = min_span_s if gigabits >= min_gigabits else max_span_s
        if duration_s + block.duration_s / 2 >= span_s:
            break
    return gigabits / duration_s if duration_s else math.nan


def _generate_blocks(
    counters: Sequence[ByteCounter], end_s: float, divides_all: bool
) -> Iterator[_Block]:
    """Yield the valid blocks up to ``end_s``, newest first.

    A counter is 0 until one update before its first sample.
    """
    if len(counters) == 1:  # The usual case needs no merge.
        for each in reversed(counters[0].increments):
            duration_s = each.end_s - each.start_s
            yield _Block(each.end_s, duration_s, each.rate_gbps * duration_s)
        return
    times_s = {counter.first_sample_s for counter in counters}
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
            elif counter.first_sample_s < later_s + counter.update_s:
                gigabits = math.nan
        if is_boundary:
            if not math.isnan(gigabits):
                yield _Block(block_end_s, block_end_s - earlier_s, gigabits)
            block_end_s, gigabits = earlier_s, 0.0
