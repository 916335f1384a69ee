"""The node clock of this process (see ``model.clock``). A node reads no other time of day."""

import math
import time

from geltrun.model.clock import NodeClock


class _BootClock:
    """``CLOCK_BOOTTIME`` without NTP's changes of its rate, which reach 8% under chrony."""

    def __init__(self) -> None:
        self._suspended_s = -math.inf

    def read_time(self) -> float:
        # A preemption between the two reads can only lower the difference.
        suspended_s = time.clock_gettime(time.CLOCK_BOOTTIME) - time.monotonic()
        self._suspended_s = max(self._suspended_s, suspended_s)
        return time.clock_gettime(time.CLOCK_MONOTONIC_RAW) + self._suspended_s


node_clock = NodeClock(_BootClock().read_time, time.time)
