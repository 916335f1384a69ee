"""The integration guide's example driver, on a device with a refresh period for each counter."""

import json
import time
from pathlib import Path

import numpy as np

from harness import guide_driver


class MixedSession(guide_driver.Session):
    def __init__(self, router_name):
        super().__init__(router_name)
        device = json.loads(Path("device.json").read_text())
        self._period_s, self._booted_at_s = np.array(device["period_s"]), device["booted_at_s"]

    async def read_offered_bytes(self):
        elapsed_s = (time.time() - self._booted_at_s) // self._period_s * self._period_s
        return (self._offered_gbps * elapsed_s * guide_driver.BYTES_PER_GIGABIT).astype(np.uint64)


guide_driver.Session = MixedSession
ExampleDriver = guide_driver.load_example_driver()
