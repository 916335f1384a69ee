"""When a router reports to its relay, and with which traffic rates."""

import math

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.reservations import Grant
from geltrun.router.shares.timing import ShareTiming
from geltrun.te.shares.rates import ReportedRates
from geltrun.te.traffic_change import has_traffic_changed

# Of the renewal interval: how long a renewal waits for a reading, and how early it follows one.
_RENEWAL_TOLERANCE = 0.05
_RENEWAL_WINDOW = 0.2


class ReportSchedule:
    def __init__(self, timing: ShareTiming, start_at_s: float) -> None:
        self._timing = timing
        self.is_urgent = False  # a report is due now, and the relays forward it without delay
        self.needs_reply = False  # a report is due now, to end the relay's wait
        self.answered_at_s = -math.inf  # see ``MemberReport``
        self.renew_at_s = start_at_s  # when the owner must issue and report a grant
        self._rates_at_s = math.inf  # when it must report changed rates, which renews nothing
        self._reported_at_s = self._read_at_s = -math.inf  # of its last rates and reading
        self._rates = ReportedRates((0,))
        self._reported_gbps: FloatArray | None = None

    def record_reading(self, reading_gbps: FloatArray, now_s: float) -> None:
        if np.isnan(reading_gbps).all():
            return
        reading_gbps, timing = np.atleast_2d(reading_gbps), self._timing
        if self._rates.rate_gbps.shape != reading_gbps.shape:
            self._rates = ReportedRates(reading_gbps.shape)
        self._rates.record_reading(reading_gbps)
        if self._rates.is_mostly_unread:
            # An unread pair is reported as idle, and the slice would lend what that pair needs.
            self._read_at_s = -math.inf
            return
        self._read_at_s = now_s
        # Routers that read at the same time then share one wave of renewals.
        window_s = max(timing.reading_interval_s, _RENEWAL_WINDOW * timing.renewal_interval_s)
        if self.renew_at_s < now_s + window_s:
            self.renew_at_s = min(self.renew_at_s, now_s)
        self._schedule_rates(now_s)

    def record_short_reading(self, reading_gbps: FloatArray, now_s: float) -> None:
        reading_gbps, rates = np.atleast_2d(reading_gbps), self._rates
        is_usable = rates.rate_gbps.shape == reading_gbps.shape and not rates.is_mostly_unread
        if is_usable and rates.record_short_reading(reading_gbps):
            self._schedule_rates(now_s)

    def get_next_deadline(self) -> float:
        if self.is_urgent or self.needs_reply:
            return -math.inf
        return min(self.renew_at_s, self._rates_at_s)

    def _schedule_rates(self, now_s: float) -> None:
        if has_traffic_changed(self._reported_gbps, self._rates.rate_gbps):
            earliest_at_s = self._reported_at_s + self._timing.reading_interval_s / 20
            self._rates_at_s = min(self._rates_at_s, max(now_s, earliest_at_s))

    def start_report(self, grant: Grant, now_s: float) -> tuple[FloatArray | None, bool, bool]:
        """Return the report's ``rate_gbps``, ``is_urgent`` and ``is_renewal``."""
        timing, is_urgent, is_reply = self._timing, self.is_urgent, self.needs_reply
        self.is_urgent = self.needs_reply = False
        if is_due := self.renew_at_s <= now_s:
            self.renew_at_s = now_s + (1 + _RENEWAL_TOLERANCE) * timing.renewal_interval_s
        if (last_at_s := grant.loan_end_s + timing.clock_margin_s - timing.min_lease_s) > now_s:
            self.renew_at_s = min(self.renew_at_s, last_at_s)
        has_new_rates = is_due or now_s >= self._rates_at_s or self._reported_gbps is None
        self._rates_at_s = math.inf if has_new_rates else self._rates_at_s
        if now_s >= self._read_at_s + timing.reading_timeout_s:
            self._reported_gbps = None
        elif has_new_rates:  # New noise in a reply would start a solve.
            self._reported_gbps = self._rates.rate_gbps.astype(np.float32)
            self._reported_at_s = now_s
        return self._reported_gbps, is_urgent, is_due or (is_urgent and not is_reply)
