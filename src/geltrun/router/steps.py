"""Detects steps of a router's traffic in its short readings, for its controller. No I/O.

A counter read shows a step up to 20 s late, and meanwhile one router drops traffic beside another's
unused allowance. The only inputs are noisy, lossy readings, so a report reveals nothing of the
exact meter. See journal/bugs/swap-inside-slice-loses-throughput.md.
"""

import math

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.flows import TrafficReading
from geltrun.model.messages import StepReport
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.traffic import MIN_READ_INTERVAL_S
from geltrun.te.traffic_change import find_router_steps

# Of the router's traffic, summed over the pairs. Small steps never delay or suppress a large one.
SMALL_STEP_FRACTION, LARGE_STEP_FRACTION = 0.03, 0.15
# In scenario seconds. After a briefer step, a router withdraws its report and sends none of that
# size for one cycle, since plans would follow such steps in antiphase.
MIN_STEP_DURATION_S = 9.0
_TIME_TOLERANCE_S = 1e-3


class StepDetector:
    _read_at_s: float
    _suppressed_until_s: float
    _small_suppressed_until_s: float
    _is_report_large: bool
    # In the shape of a reading:
    _rate_gbps: FloatArray  # of the last reading; NaN without any
    _step_at_s: FloatArray  # of the last step
    _unreported_gbps: FloatArray  # the size of that step

    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self.report: StepReport | None = None  # while it is recent
        self._reset_state((0,))

    def record_reading(self, reading_gbps: FloatArray) -> None:
        """Take a regular reading, for the pairs that have had no short one."""
        if self._rate_gbps.shape != reading_gbps.shape:
            self._reset_state(reading_gbps.shape)
        self._rate_gbps = np.where(np.isnan(self._rate_gbps), reading_gbps, self._rate_gbps)

    def record_short_reading(self, reading: TrafficReading) -> None:
        time_s, new_gbps, settings = reading.arrives_at_s, reading.rate_gbps, self._settings
        if time_s < self._read_at_s:  # The clock has stepped back.
            self._reset_state(new_gbps.shape)
        self.record_reading(new_gbps)
        expired_at_s = time_s - MIN_READ_INTERVAL_S * settings.reaction_scale + _TIME_TOLERANCE_S
        self._unreported_gbps[self._step_at_s <= expired_at_s] = 0.0  # The counters show these.
        if self.report and self.report.time_s <= expired_at_s:
            self.report = None

        old_gbps, self._read_at_s = self._rate_gbps, time_s
        self._rate_gbps = np.where(np.isnan(new_gbps), old_gbps, new_gbps)
        has_step = find_router_steps(old_gbps, new_gbps)
        change_gbps = np.where(has_step, np.abs(new_gbps - old_gbps), 0.0)
        total_gbps = max(np.nansum(old_gbps), np.nansum(self._rate_gbps))
        small_gbps, large_gbps = SMALL_STEP_FRACTION * total_gbps, LARGE_STEP_FRACTION * total_gbps
        is_brief = time_s < self._step_at_s + MIN_STEP_DURATION_S * settings.reaction_scale
        if time_s >= self._suppressed_until_s:
            self._unreported_gbps[has_step] = change_gbps[has_step]
        if (brief_gbps := change_gbps[is_brief].sum()) > small_gbps:
            self._small_suppressed_until_s = time_s + settings.cycle_s
        if brief_gbps > large_gbps:
            self._suppressed_until_s = time_s + settings.cycle_s
            self._unreported_gbps[:] = 0.0
        if brief_gbps > (large_gbps if self._is_report_large else small_gbps):
            self.report = self.report and StepReport(self.report.time_s, ())
        self._step_at_s[has_step] = time_s

        unreported_gbps = self._unreported_gbps.sum()
        if is_large := bool(unreported_gbps > large_gbps):
            is_due = not (self.report and self._is_report_large)
        else:
            is_due = unreported_gbps > small_gbps and time_s >= self._small_suppressed_until_s
            is_due &= self.report is None
        if is_due and settings.mode is Mode.BUDGETED:
            self.report, self._is_report_large = self._build_report(time_s), is_large
            self._unreported_gbps[:] = 0.0

    def _build_report(self, time_s: float) -> StepReport:
        *classes, endpoint = index = np.nonzero(self._unreported_gbps)
        key = endpoint * CLASS_COUNT + (classes[0] if classes else TrafficClass.DEFAULT)
        rates_gbps = zip(key.tolist(), self._rate_gbps[index].tolist(), strict=True)
        return StepReport(time_s, tuple(sorted(rates_gbps)))

    def _reset_state(self, shape: tuple[int, ...]) -> None:
        self.report, self._is_report_large = None, False
        self._read_at_s = self._suppressed_until_s = self._small_suppressed_until_s = -math.inf
        self._rate_gbps = np.full(shape, np.nan)
        self._step_at_s = np.full(shape, -np.inf)
        self._unreported_gbps = np.zeros(shape)
