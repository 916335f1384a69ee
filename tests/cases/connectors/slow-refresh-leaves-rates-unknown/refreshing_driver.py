"""A read of an expired cache refreshes it, which takes ``refresh_duration_s``.

Once a file ``moved`` exists, the traffic to the last site but one goes to the last site.
"""

import asyncio
import math
from pathlib import Path

import numpy as np

from harness.counter_driver import BYTES_PER_GIGABIT, CounterDriver


class RefreshingDriver(CounterDriver):
    def __init__(self, context, config):
        super().__init__(context, config)
        self._refreshed_at_s, self._gigabits = -math.inf, 0 * self._offered_gbps

    async def _wait_for_device(self):
        if self._read_uptime() < self._refreshed_at_s + self._device["refresh_interval_s"]:
            return
        await asyncio.sleep(self._device["refresh_duration_s"])
        previous_s, self._refreshed_at_s = self._refreshed_at_s, self._read_uptime()
        if math.isfinite(previous_s):
            self._gigabits += self._offered_gbps * (self._refreshed_at_s - previous_s)
        if Path("moved").exists():
            self._offered_gbps[-2:] = 0, self._offered_gbps[-2:].sum()

    def _read_offered_bytes(self):
        return (self._gigabits * BYTES_PER_GIGABIT).astype(np.uint64)
