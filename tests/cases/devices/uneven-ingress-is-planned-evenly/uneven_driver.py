"""A driver that writes its rate limit to ``limit-N.txt``. Router N is offered ``INGRESS_GBPS``."""

import asyncio
import os
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.clock import node_clock
from geltrun.model.device import build_idle_measurements
from geltrun.router.driver import Driver

BYTES_PER_GIGABIT = 1.25e8
TARGET_SITE = 1


class UnevenDriver(Driver):
    def __init__(self, context, config):
        super().__init__(context, config)
        self._measurements, self._router = build_idle_measurements(config), config.router

    async def apply_state(self, state):
        limit_gbps = state.policies.rate_limit_gbps[state.policies.endpoint == TARGET_SITE].sum()
        (path := Path(f"limit-{self._router}.tmp")).write_text(str(limit_gbps))
        path.replace(path.with_suffix(".txt"))

    async def run(self, listener):
        rate_gbps, start_s = np.zeros_like(self._measurements.offered_gbps), time.monotonic()
        rate_gbps[TARGET_SITE] = float(os.environ["INGRESS_GBPS"])
        while True:
            gigabits = rate_gbps * (time.monotonic() - start_s)
            byte_count = (gigabits * BYTES_PER_GIGABIT).astype(np.uint64)
            self._measurements = replace(
                self._measurements, offered_gbps=rate_gbps, offered_byte_count=byte_count
            )
            listener.set_failed_links(())
            listener.receive_counters(byte_count, node_clock.read_time())
            await asyncio.sleep(0.1)

    def get_measurements(self, now_s):
        return self._measurements
