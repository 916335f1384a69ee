"""When a controller reads its feed: at each cycle's start, and at a fixed interval inside it."""

from dataclasses import dataclass

from geltrun.controller.estimator import WARM_UP_CYCLES
from geltrun.model.settings import TIME_TOLERANCE_S, ClusterSettings
from geltrun.model.traffic import MIN_READ_INTERVAL_S

RECENT_READ_COUNT = 3  # of a warm-up; they give a current rate even if one is lost


@dataclass(frozen=True)
class Read:
    """One sample per cycle of an inclusive range. The last is ``offset_s`` into its cycle."""

    first_cycle: int
    last_cycle: int
    offset_s: float = 0.0  # scenario seconds
    overdue_count: int = 0  # of the following reads, in a warm-up


class ReadSchedule:
    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self._last_read: Read | None = None
        self._due_at_s = 0.0
        self._overdue_count = 0

    @property
    def is_warming_up(self) -> bool:
        """The samples so far are outdated, so the adapter holds them back."""
        return self._overdue_count > 0

    def get_next_read(self, now_s: float) -> Read:
        settings, last = self._settings, self._last_read
        cycle = max(settings.get_cycle(now_s), 0)
        if last is None:
            return self._build_first_read(cycle, now_s)
        if cycle > last.last_cycle and not self.is_warming_up:
            return Read(max(last.last_cycle + 1, cycle - WARM_UP_CYCLES), cycle)
        offset_s = settings.get_offset(last.last_cycle, max(self._due_at_s, now_s))
        offset_s = max(0.0 if self.is_warming_up else offset_s, last.offset_s + MIN_READ_INTERVAL_S)
        if offset_s <= settings.interval_s - MIN_READ_INTERVAL_S + TIME_TOLERANCE_S:
            return Read(last.last_cycle, last.last_cycle, offset_s)
        return Read(last.last_cycle + 1, last.last_cycle + 1)

    def record_read(self, read: Read, now_s: float) -> None:
        interval_s = MIN_READ_INTERVAL_S * self._settings.reaction_scale
        start_s = self._settings.get_cycle_start(read.last_cycle)
        self._due_at_s = start_s + (round((now_s - start_s) / interval_s) + 1) * interval_s
        self._overdue_count = max(read.overdue_count, self._overdue_count - 1)
        self._last_read = read

    def _build_first_read(self, cycle: int, now_s: float) -> Read:
        """End just before the latest reads, so that the first plan has the current rates."""
        settings, first_cycle = self._settings, cycle - WARM_UP_CYCLES
        cycle_read_count = int(settings.interval_s // MIN_READ_INTERVAL_S)
        if settings.has_gnmi_reads or cycle_read_count < 2:
            return Read(first_cycle, cycle)
        index = int(max(settings.get_offset(cycle, now_s), 0.0) // MIN_READ_INTERVAL_S)
        index = cycle * cycle_read_count + min(index, cycle_read_count - 1)
        overdue_count = min(RECENT_READ_COUNT - 1, index)
        last_cycle, last_index = divmod(index - overdue_count, cycle_read_count)
        return Read(first_cycle, last_cycle, last_index * MIN_READ_INTERVAL_S, overdue_count)
