"""When a controller reads its feed: at each cycle's start, and inside a cycle on request."""

import math
from dataclasses import dataclass

from geltrun.controller.estimator import WARM_UP_CYCLES
from geltrun.model.settings import TIME_TOLERANCE_S, ClusterSettings
from geltrun.model.traffic import MIN_READ_INTERVAL_S


@dataclass(frozen=True)
class Read:
    """One sample per cycle of an inclusive range. The last is ``offset_s`` into its cycle."""

    first_cycle: int
    last_cycle: int
    offset_s: float = 0.0  # scenario seconds


class ReadSchedule:
    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self._last_read: Read | None = None

    def get_next_read(self, requested_at_s: float, now_s: float) -> Read:
        """Return the first permitted read from ``requested_at_s`` on, or a cycle's own before."""
        settings, last = self._settings, self._last_read
        cycle = max(settings.get_cycle(now_s), 0)
        if last is None:
            return Read(cycle - WARM_UP_CYCLES, cycle)
        if cycle > last.last_cycle:
            return Read(max(last.last_cycle + 1, cycle - WARM_UP_CYCLES), cycle)
        offset_s = settings.get_offset(last.last_cycle, max(requested_at_s, now_s))
        offset_s = max(offset_s, last.offset_s + MIN_READ_INTERVAL_S)
        if offset_s <= settings.interval_s - MIN_READ_INTERVAL_S + TIME_TOLERANCE_S:
            return Read(last.last_cycle, last.last_cycle, offset_s)
        return Read(last.last_cycle + 1, last.last_cycle + 1)

    def get_request_deadline(self) -> float:
        """Return the time after which no request can put a read before the next cycle's."""
        if self._last_read is None:
            return -math.inf
        return self._settings.get_time(self._last_read.last_cycle + 1, -MIN_READ_INTERVAL_S)

    def record_read(self, read: Read) -> None:
        self._last_read = read
