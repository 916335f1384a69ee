"""A headend's measurement of the traffic that it is offered, before any rate limit. No I/O."""

import math

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, resize_with_zeros
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.traffic import STEP_REPORT_DURATION_S

# A headend needs this long to measure a change of its offered rates and to reprogram its policers.
METERING_DELAY_SCENARIO_S = 1.0
MIN_METERING_DELAY_S = 0.05
# In a *step*, pairs change by this fraction of their rates, and in sum of the headend's traffic.
STEP_FRACTION = 0.2
MIN_STEP_INTERVAL_S = 3.0  # scenario seconds; plans would follow faster steps in antiphase


class TrafficMeter:
    """Call ``advance`` at ``next_deadline_s``."""

    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self._offered_gbps: FloatArray = np.zeros(0)
        self.measured_gbps: FloatArray = self._offered_gbps  # replaced only when it changes
        self.next_deadline_s = math.inf
        self.stepped_rates_gbps: tuple[tuple[int, float], ...] = ()  # see RouterStatus
        self._is_reported: BoolArray | bool = False  # shaped like measured_gbps
        self._step_at_s = -math.inf

    def record_clock_step(self, step_s: float) -> None:
        self.next_deadline_s += step_s
        self._step_at_s += step_s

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
            self._update_step_report(self.measured_gbps, self._offered_gbps, now_s)
            self.measured_gbps, self.next_deadline_s = self._offered_gbps, math.inf
        return is_due

    def _update_step_report(self, old_gbps: FloatArray, new_gbps: FloatArray, now_s: float) -> None:
        elapsed_s = (now_s - self._step_at_s) / self._settings.reaction_scale
        if old_gbps.shape != new_gbps.shape:
            old_gbps, elapsed_s = new_gbps, math.inf
        if elapsed_s > STEP_REPORT_DURATION_S:
            self._is_reported = False
        change_gbps = np.abs(new_gbps - old_gbps)
        has_step = change_gbps > STEP_FRACTION * old_gbps
        if change_gbps[has_step].sum() > STEP_FRACTION * old_gbps.sum():
            self._step_at_s = now_s
            self._is_reported = (has_step | self._is_reported) & (elapsed_s >= MIN_STEP_INTERVAL_S)
        is_reported = np.broadcast_to(self._is_reported, new_gbps.shape).T
        endpoint, *classes = np.nonzero(is_reported)
        key = endpoint * CLASS_COUNT + (classes[0] if classes else TrafficClass.DEFAULT)
        rate_gbps = new_gbps.T[is_reported]
        self.stepped_rates_gbps = tuple(zip(key.tolist(), rate_gbps.tolist(), strict=True))
