"""Find the steps of a counter that carries only probes or keepalives between periods of traffic.

Their intervals are not those of the counter's collector, and they do not end a pause. A *group* is
a maximal sequence of steps without a pause between them.
"""

from collections.abc import Sequence
from heapq import nlargest
from itertools import pairwise
from statistics import median_low

REFERENCE_STEP_COUNT = 3  # fewer large steps may be outliers
# Of a step of the adjacent traffic. A step that catches up after a stall is over twice as large.
MAX_SPORADIC_FRACTION = 0.5


def find_sporadic_steps(
    step_bytes: Sequence[float], durations_s: Sequence[float], min_pause_updates: float
) -> list[int]:
    """Return the steps of each group that lies between two pauses and is small in total.

    The counter is constant for ``durations_s[i]`` before step ``i``, and for the last duration
    after the last step.
    """
    if len(step_bytes) <= REFERENCE_STEP_COUNT:
        return []
    min_bytes = MAX_SPORADIC_FRACTION * nlargest(REFERENCE_STEP_COUNT, step_bytes)[-1]
    if min_bytes <= max(min(step_bytes), 0):
        return []
    update_s = median_low(durations_s[i] for i, size in enumerate(step_bytes) if size >= min_bytes)
    is_pause = [duration_s >= min_pause_updates * update_s for duration_s in durations_s]
    bounds = sorted({0, len(step_bytes), *(i for i, each in enumerate(is_pause) if each)})
    long_groups = (step_bytes[a:b] for a, b in pairwise(bounds) if b - a >= REFERENCE_STEP_COUNT)
    reference_bytes = median_low(next(long_groups, [0.0])[:REFERENCE_STEP_COUNT])
    indexes: list[int] = []
    for start, end in pairwise(bounds):
        sizes = step_bytes[start:end]
        is_small = min(sizes) > 0 and sum(sizes) < MAX_SPORADIC_FRACTION * reference_bytes
        if is_small and (is_pause[start] or not start) and is_pause[end]:
            indexes += range(start, end)
        elif len(sizes) >= REFERENCE_STEP_COUNT:
            reference_bytes = median_low(sizes[-REFERENCE_STEP_COUNT:])
    return indexes
