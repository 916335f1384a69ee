"""Detects a wrong node clock, a step of it, and a pause of the process. No I/O."""

from typing import NamedTuple

from geltrun.router.liveness import HOLD_TIME_S

# An adapter that has no earlier deadline still reads the clocks after this long.
MAX_READING_INTERVAL_S = 0.5
# A stall longer than the hold time is a pause, unless the thread ran for this fraction of it: a
# router that is only short of CPU time still reads its advertisements.
MIN_CPU_FRACTION = 0.002
# A neighbour's response that takes longer reads as a difference of the clocks, and is repeated.
MAX_RESPONSE_DELAY_S = 1.0


class ClockReading(NamedTuple):
    now_s: float  # the node clock
    monotonic_s: float
    cpu_s: float  # the CPU time of the thread that runs the core
    error_s: float = 0.0  # an upper bound of the time between reading monotonic_s and now_s


class ClockMonitor:
    def __init__(self, clock_error_s: float, reading: ClockReading) -> None:
        self._clock_error_s = clock_error_s
        self._offset_s = reading.now_s - reading.monotonic_s
        self._previous: ClockReading | None = None  # a slow start is no pause

    def detect_step(self, reading: ClockReading) -> float:
        """Return how far the node clock has stepped, or 0 if that is within the clock error."""
        step_s = reading.now_s - reading.monotonic_s - self._offset_s
        if abs(step_s) <= self._clock_error_s + reading.error_s:
            return 0.0
        self._offset_s += step_s
        return step_s

    def detect_pause(self, reading: ClockReading) -> bool:
        """Return whether the process was paused since the previous call."""
        previous, self._previous = self._previous or reading, reading
        stall_s = reading.monotonic_s - previous.monotonic_s
        has_run = reading.cpu_s - previous.cpu_s > MIN_CPU_FRACTION * stall_s
        return stall_s > HOLD_TIME_S and not has_run


class ClockComparison:
    """Which neighbours' clocks have agreed with this router's, since its start or its last step."""

    def __init__(self, clock_error_s: float) -> None:
        self._tolerance_s = 2 * clock_error_s
        self._agreeing_neighbours: set[int] = set()
        self.disagreeing_neighbours: set[int] = set()

    @property
    def is_outvoted(self) -> bool:
        return len(self.disagreeing_neighbours) > len(self._agreeing_neighbours)

    def record_response(self, neighbour: int, clock_s: float | None, now_s: float) -> None:
        age_s = 0.0 if clock_s is None else now_s - clock_s
        if -self._tolerance_s <= age_s <= self._tolerance_s + MAX_RESPONSE_DELAY_S:
            self._agreeing_neighbours.add(neighbour)
        self.disagreeing_neighbours.add(neighbour)
        self.disagreeing_neighbours -= self._agreeing_neighbours
