"""A headend's measurement of the traffic that it is offered, before any rate limit. No I/O."""

import math

import numpy as np

from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.settings import ClusterSettings, Mode

# A headend needs this long to measure a change of its offered rates and to reprogram its policers.
METERING_DELAY_SCENARIO_S = 1.0
MIN_METERING_DELAY_S = 0.05


class TrafficMeter:
    """Call ``advance`` at ``next_deadline_s``."""

    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self._offered_gbps: FloatArray = np.zeros(0)
        self.measured_gbps: FloatArray = self._offered_gbps  # replaced only when it changes
        self.next_deadline_s = math.inf

    def set_offered(self, offered_gbps: FloatArray, now_s: float) -> None:
        previous_gbps = resize_with_zeros(self._offered_gbps, offered_gbps.shape[-1])
        if self._settings.mode is Mode.BUDGETED and np.any(offered_gbps != previous_gbps):
            self._offered_gbps = offered_gbps.astype(np.float64)
            delay_s = METERING_DELAY_SCENARIO_S * self._settings.cycle_s / self._settings.interval_s
            measured_at_s = now_s + max(delay_s, MIN_METERING_DELAY_S)
            self.next_deadline_s = min(self.next_deadline_s, measured_at_s)

    def advance(self, now_s: float) -> bool:
        """Return whether ``measured_gbps`` has changed."""
        if is_due := now_s >= self.next_deadline_s:
            self.measured_gbps, self.next_deadline_s = self._offered_gbps, math.inf
        return is_due
