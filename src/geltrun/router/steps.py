"""Detects steps of a router's traffic in its short readings, for its controller. No I/O.

A counter read shows a step up to 20 s late, and meanwhile one router drops traffic beside another's
unused allowance. The only inputs are noisy, lossy readings, so a report reveals nothing of the
exact meter. See journal/bugs/swap-inside-slice-loses-throughput.md.

A controller also assumes that a site's traffic moves, when a router enters service. If it does not,
no reading has a step. So a router with siblings also reports readings that contradict a new plan.
"""

import math
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.flows import TrafficReading
from geltrun.model.ingress import MAX_DIVISION_ERROR, MAX_MOVE_DURATION_S
from geltrun.model.messages import StepReport
from geltrun.model.plan import Plan
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.traffic import MIN_READ_INTERVAL_S, READING_DELAY_S, SHORT_READING_S
from geltrun.te.traffic_change import find_router_steps

# Of the router's traffic, summed over the pairs. Small steps never delay or suppress a large one.
SMALL_STEP_FRACTION, LARGE_STEP_FRACTION = 0.03, 0.15
# In scenario seconds. After a briefer step, a router withdraws its report and sends none of that
# size for one cycle, since plans would follow such steps in antiphase.
MIN_STEP_DURATION_S = 9.0
# In scenario seconds after a plan. A short reading then follows any move that the plan anticipates.
PLAN_CHECK_DELAY_S = MAX_MOVE_DURATION_S + READING_DELAY_S + SHORT_READING_S
_TIME_TOLERANCE_S = 1e-3


class StepDetector:
    _read_at_s: float
    _suppressed_until_s: float
    _small_suppressed_until_s: float
    _is_report_large: bool
    _check_at_s: float  # of the plan
    _step_report: StepReport | None
    _complete_report: StepReport | None  # only until the next short reading
    # In the shape of a reading:
    _rate_gbps: FloatArray  # of the last reading; NaN without any
    _step_at_s: FloatArray  # of the last step
    _unreported_gbps: FloatArray  # the size of that step

    def __init__(self, settings: ClusterSettings) -> None:
        self._settings = settings
        self._planned_gbps = 0.0  # the sum of the plan's rate limits
        self._reset_state((0,))

    @property
    def report(self) -> StepReport | None:
        """The latest one, while it is recent."""
        return self._complete_report or self._step_report

    def check_plan(self, plan: Plan | None) -> None:
        """Call it after a short reading. It checks each large change of the planned total once."""
        if plan is None or self._settings.mode is not Mode.BUDGETED:
            return
        policies, time_s = plan.routing.policies, self._read_at_s
        previous_gbps, self._planned_gbps = self._planned_gbps, policies.rate_limit_gbps.sum()
        if not math.isclose(previous_gbps, self._planned_gbps, rel_tol=MAX_DIVISION_ERROR):
            self._check_at_s = time_s + PLAN_CHECK_DELAY_S * self._settings.reaction_scale
        if time_s < self._check_at_s or (self.report and self.report.time_s == time_s):
            return
        self._check_at_s, rate_gbps = math.inf, self._rate_gbps
        is_known = policies.endpoint.max(initial=0) < rate_gbps.shape[-1]
        if is_known and not math.isclose(
            np.nansum(rate_gbps), self._planned_gbps, rel_tol=MAX_DIVISION_ERROR
        ):
            planned_gbps = policies.scatter_rates(policies.rate_limit_gbps, rate_gbps.shape)
            report = self._build_report(time_s, planned_gbps + rate_gbps > 0)
            self._complete_report = replace(report, is_complete=True) if report.rates_gbps else None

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
        self._complete_report = None
        expired_at_s = time_s - MIN_READ_INTERVAL_S * settings.reaction_scale + _TIME_TOLERANCE_S
        self._unreported_gbps[self._step_at_s <= expired_at_s] = 0.0  # The counters show these.
        if self.report and self.report.time_s <= expired_at_s:
            self._step_report = None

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
            self._step_report = self.report and StepReport(self.report.time_s, ())
        self._step_at_s[has_step] = time_s

        unreported_gbps = self._unreported_gbps.sum()
        if is_large := bool(unreported_gbps > large_gbps):
            is_due = not (self.report and self._is_report_large)
        else:
            is_due = unreported_gbps > small_gbps and time_s >= self._small_suppressed_until_s
            is_due &= self.report is None
        if is_due and settings.mode is Mode.BUDGETED:
            self._step_report = self._build_report(time_s, self._unreported_gbps > 0)
            self._is_report_large = is_large
            self._unreported_gbps[:] = 0.0

    def _build_report(self, time_s: float, is_reported: BoolArray) -> StepReport:
        *classes, endpoint = index = np.nonzero(is_reported)
        key = endpoint * CLASS_COUNT + (classes[0] if classes else TrafficClass.DEFAULT)
        rates_gbps = zip(key.tolist(), self._rate_gbps[index].tolist(), strict=True)
        return StepReport(time_s, tuple(sorted(rates_gbps)))

    def _reset_state(self, shape: tuple[int, ...]) -> None:
        self._step_report = self._complete_report = None
        self._is_report_large, self._check_at_s = False, math.inf
        self._read_at_s = self._suppressed_until_s = self._small_suppressed_until_s = -math.inf
        self._rate_gbps = np.full(shape, np.nan)
        self._step_at_s = np.full(shape, -np.inf)
        self._unreported_gbps = np.zeros(shape)
