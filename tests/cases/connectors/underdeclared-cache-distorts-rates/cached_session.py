"""The integration guide's example driver, on a device that refreshes its counters periodically.

The files ``clear-N`` and ``refresh-N`` hold a Unix time. At that time the counters of router N are
cleared, or refreshed once outside their schedule.
"""

import json
import time
from pathlib import Path

import numpy as np

from harness import guide_driver


class CachedSession(guide_driver.Session):
    def __init__(self, router_name):
        super().__init__(router_name)
        device = json.loads(Path("device.json").read_text())
        self._name, self._period_s = router_name, device["period_s"]
        self._booted_at_s = device["booted_at_s"]

    def _read_event_time(self, name):
        path = Path(f"{name}-{self._name}")
        time_s = float(path.read_text() or 0) if path.exists() else 0.0
        return time_s if time_s <= time.time() else 0.0

    async def read_offered_bytes(self):
        cleared_at_s = max(self._booted_at_s, self._read_event_time("clear"))
        scheduled_at_s = time.time() // self._period_s * self._period_s
        refreshed_at_s = max(scheduled_at_s, self._read_event_time("refresh"), cleared_at_s)
        gigabits = self._offered_gbps * (refreshed_at_s - cleared_at_s)
        return (gigabits * guide_driver.BYTES_PER_GIGABIT).astype(np.uint64)


guide_driver.Session = CachedSession
ExampleDriver = guide_driver.load_example_driver()
