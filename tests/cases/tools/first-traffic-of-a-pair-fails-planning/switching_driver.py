"""``CounterDriver``, on a device whose traffic follows each change of ``device.json``."""

import json
import time
from pathlib import Path

import numpy as np

from harness.counter_driver import BYTES_PER_GIGABIT, CounterDriver


class SwitchingDriver(CounterDriver):
    def __init__(self, context, config):
        super().__init__(context, config)
        self._byte_count = self._offered_gbps * BYTES_PER_GIGABIT * self._read_uptime()
        self._counted_at_s = time.time()

    def _read_offered_bytes(self):
        now_s = time.time()
        self._byte_count += self._offered_gbps * BYTES_PER_GIGABIT * (now_s - self._counted_at_s)
        self._counted_at_s, self._offered_gbps = now_s, np.zeros_like(self._offered_gbps)
        for router, site, rate_gbps in json.loads(Path("device.json").read_text())["traffic"]:
            self._offered_gbps[site] += rate_gbps * (router == self.config.router)
        return self._byte_count.astype(np.uint64)
