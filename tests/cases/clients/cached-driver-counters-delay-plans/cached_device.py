"""A driver as docs/guides/integration.md describes it: it polls its device twice a second."""

import asyncio
import time
from dataclasses import replace

import numpy as np
from device_driver import Device

from geltrun.model.flows import TrafficReading

CACHE_S = 0.5


class CachedDevice(Device):
    def __init__(self, context, config):
        super().__init__(context, config)
        self._cached_byte_count = self._byte_counts[0].astype(np.uint64)

    async def run(self, listener):
        await asyncio.gather(super().run(listener), self._poll_device(listener))

    def read_state(self, status, allowance, now_s):
        state = super().read_state(status, allowance, now_s)
        if self._schedule["is_cached"]:
            return replace(state, offered_byte_count=self._cached_byte_count)
        return state

    async def _poll_device(self, listener):
        while True:
            self._cached_byte_count = self._byte_counts[0].astype(np.uint64)
            if self._schedule["has_short_readings"]:
                listener.receive_short_reading(TrafficReading(time.time(), self._offered_gbps))
            await asyncio.sleep(CACHE_S)
