"""When a controller reads its feed: at each cycle's start, and at a fixed interval inside it."""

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
        self._due_at_s = 0.0

    def get_next_read(self, now_s: float) -> Read:
        settings, last = self._settings, self._last_read
        cycle = max(settings.get_cycle(now_s), 0)
        if last is None:
            return Read(cycle - WARM_UP_CYCLES, cycle)
        if cycle > last.last_cycle:
            return Read(max(last.last_cycle + 1, cycle - WARM_UP_CYCLES), cycle)
        offset_s = settings.get_offset(last.last_cycle, max(self._due_at_s, now_s))
        offset_s = max(offset_s, last.offset_s + MIN_READ_INTERVAL_S)
        if offset_s <= settings.interval_s - MIN_READ_INTERVAL_S + TIME_TOLERANCE_S:
            return Read(last.last_cycle, last.last_cycle, offset_s)
        return Read(last.last_cycle + 1, last.last_cycle + 1)

    def record_read(self, read: Read, now_s: float) -> None:
        interval_s = MIN_READ_INTERVAL_S * self._settings.reaction_scale
        start_s = self._settings.get_cycle_start(read.last_cycle)
        self._due_at_s = start_s + (round((now_s - start_s) / interval_s) + 1) * interval_s
        self._last_read = read
