"""Keeps a flapping link advertised as down until it has been stable. No I/O.

Each advertisement costs a repair in every headend and a replan in every slice. A failure is never
delayed, and neither is the heal after the first or second failure of a series.
"""

import math
from typing import NamedTuple

# A link that has been up for this fraction of a cycle starts a new series.
STABLE_CYCLES = 0.2
UNDAMPED_FAILURE_COUNT = 2
# The hold-down time doubles with each further failure, this many times, up to the stable time.
DOUBLING_COUNT = 3


class _Series(NamedTuple):
    failure_count: int = 0
    healed_at_s: float = math.inf


class FlapDamper:
    def __init__(self, cycle_s: float) -> None:
        self.cycle_s = cycle_s
        self._stable_s = STABLE_CYCLES * cycle_s
        self._series: dict[int, _Series] = {}  # by link
        self._failed_links: frozenset[int] = frozenset()
        self.suppressed_links: frozenset[int] = frozenset()  # healed, but still held down
        self.release_at_s = math.inf  # when to call ``record_failures`` again

    def record_failures(self, failed_links: frozenset[int], now_s: float) -> None:
        series = self._series = {
            link: each
            for link, each in self._series.items()
            if now_s < each.healed_at_s + self._stable_s
        }
        for link in failed_links - self._failed_links:
            series[link] = _Series(series.get(link, _Series()).failure_count + 1)
        for link in self._failed_links - failed_links:
            series[link] = _Series(series[link].failure_count, now_s)
        self._failed_links = failed_links
        release_times_s = {
            link: release_at_s
            for link, each in series.items()
            if now_s < (release_at_s := self._compute_release_time(each)) < math.inf
        }
        self.release_at_s = min(release_times_s.values(), default=math.inf)
        self.suppressed_links = frozenset(release_times_s)

    def forget_failures(self, links: frozenset[int]) -> None:
        for link in links & self._series.keys():
            self._series[link] = self._series[link]._replace(failure_count=0)

    def _compute_release_time(self, series: _Series) -> float:
        if series.failure_count <= UNDAMPED_FAILURE_COUNT:
            return -math.inf
        doubling_count = min(series.failure_count - UNDAMPED_FAILURE_COUNT - 1, DOUBLING_COUNT)
        return series.healed_at_s + math.ldexp(self._stable_s, doubling_count - DOUBLING_COUNT)
