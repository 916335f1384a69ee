"""The guide's example driver, on a device that refreshes all counters every PERIOD_S.

Router a sends to site d only what ``schedule.json`` lists: single packets, and one transfer.
"""

import json
import time
from pathlib import Path

import numpy as np

from harness import guide_driver

PERIOD_S, PACKET_BYTES, TRANSFER_GBPS, TARGET = 3.0, 100, 50.0, 3


class SparseSession(guide_driver.Session):
    def __init__(self, router_name):
        super().__init__(router_name)
        self._name = router_name
        self._booted_at_s = json.loads(Path("device.json").read_text())["booted_at_s"]

    async def read_offered_bytes(self):
        refreshed_at_s = time.time() // PERIOD_S * PERIOD_S
        gigabits = self._offered_gbps * (refreshed_at_s - self._booted_at_s)
        byte_count = gigabits * guide_driver.BYTES_PER_GIGABIT
        if self._name == "a" and (path := Path("schedule.json")).exists():
            packet_times_s, start_s, end_s = json.loads(path.read_text())
            duration_s = np.clip(refreshed_at_s, start_s, end_s) - start_s
            byte_count[TARGET] += duration_s * TRANSFER_GBPS * guide_driver.BYTES_PER_GIGABIT
            byte_count[TARGET] += PACKET_BYTES * sum(e <= refreshed_at_s for e in packet_times_s)
        return byte_count.astype(np.uint64)


guide_driver.Session = SparseSession
ExampleDriver = guide_driver.load_example_driver()
