"""Keeps a flapping link advertised as down until it has been stable. No I/O.

Each advertisement costs a repair in every headend and a replan in every slice. A failure is never
delayed, and neither is the heal after the first or second failure of a series.
"""

import math
from collections import Counter

# A link that has been up for this fraction of a cycle starts a new series.
STABLE_CYCLES = 0.2
UNDAMPED_FAILURE_COUNT = 2
# The hold-down time doubles with each further failure, this many times, up to the stable time.
DOUBLING_COUNT = 3


class FlapDamper:
    def __init__(self, cycle_s: float) -> None:
        self.cycle_s = cycle_s
        self._stable_s = STABLE_CYCLES * cycle_s
        self._failure_counts: Counter[int] = Counter()  # by link, in its current series
        self._failed_links: frozenset[int] = frozenset()
        self.suppressed_links: frozenset[int] = frozenset()  # healed, but still held down
        self.heal_times_s: dict[int, float] = {}  # by link; infinite while it is down
        self.release_at_s = math.inf  # when to call ``record_failures`` again

    def record_failures(self, failed_links: frozenset[int], now_s: float) -> None:
        for link in failed_links - self._failed_links:
            if now_s >= self.heal_times_s.get(link, -math.inf) + self._stable_s:
                del self._failure_counts[link]
            self._failure_counts[link] += 1
            self.heal_times_s[link] = math.inf
        self.heal_times_s |= dict.fromkeys(self._failed_links - failed_links, now_s)
        self._failed_links = failed_links
        release_times_s = {
            link: release_at_s
            for link in self._failure_counts
            if now_s < (release_at_s := self._compute_release_time(link)) < math.inf
        }
        self.release_at_s = min(release_times_s.values(), default=math.inf)
        self.suppressed_links = frozenset(release_times_s)

    def forget_failures(self, links: frozenset[int]) -> None:
        for link in links:
            del self._failure_counts[link]

    def _compute_release_time(self, link: int) -> float:
        excess_count = self._failure_counts[link] - UNDAMPED_FAILURE_COUNT
        if excess_count <= 0:
            return -math.inf
        doubling_count = min(excess_count - 1, DOUBLING_COUNT)
        return self.heal_times_s[link] + math.ldexp(self._stable_s, doubling_count - DOUBLING_COUNT)
