"""The rates that a router reports to its relay: smoothed readings, rescaled at each step.

A reading is a mean over 10 s, so a lender that waited for one would lose most of a burst. The
headend's meter shows a step after 1 s. It supplies only the factor, and a rate keeps the error of
its readings.
"""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE
from geltrun.te.traffic_change import STEP_CHANGE, smooth_rates

# After a step, one reading can date from before it, and the next can include it.
_STALE_READING_COUNT = 2


class ReportedRates:
    """All arrays are ``[class, site]``."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self.rate_gbps: FloatArray = np.zeros(shape)
        self._is_unread = np.ones(shape, bool)  # all readings of the pair were lost
        self._error_factor = np.ones(shape)  # of the rate over the meter, when both were positive
        self._stale_count = np.zeros(shape, int)

    @property
    def is_mostly_unread(self) -> bool:
        return bool(self._is_unread.sum() >= max(np.count_nonzero(self.rate_gbps), 1))

    def record_reading(self, reading_gbps: FloatArray) -> None:
        """A lost reading is NaN."""
        max_error_gbps = DEFAULT_SHARE_RULE.reading_error * self.rate_gbps
        is_stale = (self._stale_count > 0) & (abs(reading_gbps - self.rate_gbps) > max_error_gbps)
        self.rate_gbps = smooth_rates(self.rate_gbps, np.where(is_stale, np.nan, reading_gbps))
        self._stale_count = np.maximum(self._stale_count - 1, 0)
        self._is_unread &= np.isnan(reading_gbps)

    def apply_steps(self, previous_gbps: FloatArray, metered_gbps: FloatArray) -> bool:
        """Return whether any pair has a step between two successive values of the meter."""
        min_step_gbps = STEP_CHANGE * np.minimum(previous_gbps, metered_gbps)
        is_step = abs(metered_gbps - previous_gbps) > min_step_gbps
        has_factor = is_step & (previous_gbps > 0) & (self.rate_gbps > 0)
        np.divide(self.rate_gbps, previous_gbps, out=self._error_factor, where=has_factor)
        # A rate lags behind a ramp, and repeated steps would accumulate that error.
        self._error_factor = self._error_factor.clip(1 / (1 + STEP_CHANGE), 1 + STEP_CHANGE)
        self.rate_gbps = np.where(is_step, self._error_factor * metered_gbps, self.rate_gbps)
        self._stale_count[is_step] = _STALE_READING_COUNT
        return bool(is_step.any())
