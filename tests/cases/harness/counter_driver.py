"""The integration guide's example driver, on a device with constant traffic.

``device.json`` has ``traffic``, as rows of (router, site index, Gbps), and optionally
``refresh_interval_s`` of the device's counters and ``is_staggered``, to refresh them in turn.
The driver writes each set of links in its last state to ``links-N.json``, and the rate limits
by site to ``limits-N.json``. While a file ``refusing-N`` exists, its reads fail. While
``silent-N`` exists, they get no response.
"""

import asyncio
import json
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.clock import node_clock
from geltrun.model.device import build_idle_measurements
from geltrun.router.driver import Driver

BYTES_PER_GIGABIT = 1.25e8
UPTIME_AT_EPOCH_S = 1200.25


class CounterDriver(Driver):
    def __init__(self, context, config):
        super().__init__(context, config)
        self._device = json.loads(Path("device.json").read_text())
        self._measurements = build_idle_measurements(config)
        self._offered_gbps = np.zeros(config.network.topology.site_count)
        for router, site, rate_gbps in self._device["traffic"]:
            self._offered_gbps[site] += rate_gbps * (router == config.router)

    async def apply_state(self, state):
        self.config = state.config
        sets = {name: sorted(e) for name, e in vars(state).items() if isinstance(e, frozenset)}
        names = np.take(state.config.network.topology.site_names, state.policies.endpoint)
        limits = dict(zip(names.tolist(), state.policies.rate_limit_gbps.tolist(), strict=True))
        for name, content in ("links", sets), ("limits", limits):
            path = Path(f"{name}-{state.config.router}.tmp")
            path.write_text(json.dumps(content))
            path.replace(path.with_suffix(".json"))

    async def run(self, listener):
        while True:
            await self._wait_for_device()
            listener.set_failed_links([])
            byte_count = self._read_offered_bytes()
            self._measurements = replace(
                self._measurements,
                offered_gbps=self._offered_gbps,
                offered_byte_count=byte_count,
                admitted_byte_count=byte_count,
            )
            listener.receive_counters(byte_count, node_clock.read_time())
            await asyncio.sleep(0.1)

    def get_measurements(self, now_s):
        return self._measurements

    async def _wait_for_device(self):
        if Path(f"refusing-{self.config.router}").exists():
            raise ConnectionError("the device refuses the connection")
        while Path(f"silent-{self.config.router}").exists():
            await asyncio.sleep(0.1)

    def _read_offered_bytes(self):
        elapsed_s = np.full(len(self._offered_gbps), self._read_uptime())
        if interval_s := self._device.get("refresh_interval_s"):
            phase = self._device.get("is_staggered", 0) * np.arange(len(elapsed_s)) / len(elapsed_s)
            elapsed_s = (np.floor(elapsed_s / interval_s + phase) - phase) * interval_s
        return (self._offered_gbps * BYTES_PER_GIGABIT * elapsed_s).astype(np.uint64)

    def _read_uptime(self):
        """All devices started at one time, so each run has the same phases."""
        return time.time() - self.context.settings.epoch_s + UPTIME_AT_EPOCH_S
