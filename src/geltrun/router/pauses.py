"""Detects that the router's process was paused, or its machine suspended. No I/O."""

import math

# An adapter that has no earlier deadline still reads the clock after this long.
MAX_READING_INTERVAL_S = 0.5
MIN_PAUSE_S = 3.0
# A stall is no pause if the thread ran for this fraction of it: a router that is only short of CPU
# time still reads its advertisements.
MIN_CPU_FRACTION = 0.002


class PauseDetector:
    def __init__(self) -> None:
        self._boot_s, self._cpu_s = math.inf, 0.0  # a slow start is no pause

    def detect_pause(self, boot_s: float, cpu_s: float) -> bool:
        """Take the boot clock and the thread's CPU time. Return whether a pause preceded them."""
        stall_s, run_s = boot_s - self._boot_s, cpu_s - self._cpu_s
        self._boot_s, self._cpu_s = boot_s, cpu_s
        return stall_s > MIN_PAUSE_S and run_s <= MIN_CPU_FRACTION * stall_s
