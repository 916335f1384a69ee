"""A driver that copies all of its device's counters every ``refresh_interval_s``.

The device itself updates them every ``update_interval_s``, or continuously if that is 0.
"""

import asyncio
import json
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from clients.device_driver import Device


class PollingDevice(Device):
    def __init__(self, context, config):
        super().__init__(context, config)
        self._cached_byte_count = self._device_byte_count = self._byte_counts[0].astype(np.uint64)

    async def run(self, listener):
        await asyncio.gather(super().run(listener), self._update_device(), self._poll_device())

    def read_state(self, status, allowance, now_s):
        state = super().read_state(status, allowance, now_s)
        return replace(state, offered_byte_count=self._cached_byte_count)

    async def _update_device(self):
        while interval_s := self._schedule["update_interval_s"]:
            self._device_byte_count = self._byte_counts[0].astype(np.uint64)
            await asyncio.sleep(interval_s)

    async def _poll_device(self):
        while True:
            if not self._schedule["update_interval_s"]:
                self._device_byte_count = self._byte_counts[0].astype(np.uint64)
            self._cached_byte_count = self._device_byte_count
            elapsed_s = time.time() - self.context.settings.epoch_s
            await asyncio.sleep((1 - elapsed_s) % self._schedule["refresh_interval_s"] + 0.01)


def start_devices(cluster, **schedule):
    """Like ``device_driver.start_devices``, with this driver."""
    (cluster.workspace.root / "schedule.json").write_text(json.dumps(schedule))
    environment = {"PYTHONPATH": str(Path(__file__).parents[1]), "PYTHONDONTWRITEBYTECODE": "1"}
    cluster.start_node("controller-0")
    for name in cluster.routers:
        driver = "clients.polling_device:PollingDevice"
        cluster.start_node(name, "--data-plane", driver, environment=environment)
    cluster.wait_for_plans()
