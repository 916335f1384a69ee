"""Drivers whose devices carry the traffic of ``reproduce.py``, and measure it without noise."""

import asyncio
import itertools
import math
import time
from dataclasses import replace

import numpy as np

from geltrun.model.flows import TrafficReading
from geltrun.router.data_plane import DataPlane

ROW_S, TICK_S, READING_DELAY_S = 10.0, 0.5, 1.0
RATES_GBPS = {0: (45.0, 0.0), 1: (150.0, 150.0)}  # by source site, in even and odd rows
TARGET_SITE, SITE_COUNT = 2, 4


class MeanDriver(DataPlane):
    """Reports a mean of 10 s, 1 s after its end."""

    has_short_readings = False
    _offered_gbps = np.zeros(SITE_COUNT)

    async def run(self, listener):
        settings = self.context.settings
        for tick in itertools.count(math.floor(settings.get_offset(0, time.time()) / TICK_S)):
            await asyncio.sleep(settings.get_time(0, tick * TICK_S) - time.time())
            self._offered_gbps = self._get_rates(tick * TICK_S)
            listener.set_conditions(self._offered_gbps, ())
            end_s = tick * TICK_S - READING_DELAY_S
            reading_gbps = self._get_rates(end_s - TICK_S)
            if end_s % ROW_S == 0:
                listener.receive_reading(reading_gbps)
            if self.has_short_readings:
                arrives_at_s = settings.get_time(0, tick * TICK_S)
                listener.receive_short_reading(TrafficReading(arrives_at_s, reading_gbps))

    def read_state(self, status, allowance, now_s):
        state = super().read_state(status, allowance, now_s)
        return replace(state, offered_gbps=self._offered_gbps)

    def _get_rates(self, time_s):
        rate_gbps, row = np.zeros(SITE_COUNT), max(int(time_s // ROW_S), 0)
        rate_gbps[TARGET_SITE] = RATES_GBPS.get(self.config.site, (0.0, 0.0))[row % 2]
        return rate_gbps


class ShortReadingDriver(MeanDriver):
    has_short_readings = True
