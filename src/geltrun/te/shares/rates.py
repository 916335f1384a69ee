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
# A pair with this many steps between two readings fluctuates, and a loan would always be one step
# late. Until the next reading, only a doubling or halving of its traffic counts.
_MIN_FLUCTUATION_COUNT = 3


class ReportedRates:
    """All arrays are ``[class, site]``."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self.rate_gbps: FloatArray = np.zeros(shape)
        self._is_unread = np.ones(shape, bool)  # all readings of the pair were lost
        self._error_factor = np.ones(shape)  # of the rate over the meter, when they last agreed
        self._stale_count = np.zeros(shape, int)
        self._step_count = np.zeros(shape, int)  # since the last reading
        self._is_fluctuating = np.zeros(shape, bool)

    @property
    def is_mostly_unread(self) -> bool:
        return bool(self._is_unread.sum() >= max(np.count_nonzero(self.rate_gbps), 1))

    def record_reading(self, reading_gbps: FloatArray) -> None:
        """A lost reading is NaN."""
        self._is_fluctuating = self._step_count >= _MIN_FLUCTUATION_COUNT
        self._step_count[:] = self._stale_count[self._is_fluctuating] = 0
        max_error_gbps = DEFAULT_SHARE_RULE.reading_error * self.rate_gbps
        is_stale = (self._stale_count > 0) & (abs(reading_gbps - self.rate_gbps) > max_error_gbps)
        self.rate_gbps = smooth_rates(self.rate_gbps, np.where(is_stale, np.nan, reading_gbps))
        self._stale_count = np.maximum(self._stale_count - 1, 0)
        self._is_unread &= np.isnan(reading_gbps)

    def apply_steps(self, previous_gbps: FloatArray, metered_gbps: FloatArray) -> bool:
        """Take two successive values of the meter, and return whether any rate was rescaled.

        A pair follows every change of the meter for as long as its readings may be ignored.
        """
        change_gbps = abs(metered_gbps - previous_gbps)
        lower_gbps = np.minimum(previous_gbps, metered_gbps)
        is_step = change_gbps > STEP_CHANGE * lower_gbps
        self._step_count += is_step
        is_step &= ~self._is_fluctuating | (change_gbps > lower_gbps)
        # A larger difference is no error of the readings, but their lag behind a ramp.
        max_error_gbps = DEFAULT_SHARE_RULE.reading_error * previous_gbps
        has_factor = is_step & (abs(self.rate_gbps - previous_gbps) < max_error_gbps)
        np.divide(self.rate_gbps, previous_gbps, out=self._error_factor, where=has_factor)
        self._stale_count[is_step] = _STALE_READING_COUNT
        is_rescaled = (self._stale_count > 0) & (metered_gbps != previous_gbps)
        self.rate_gbps = np.where(is_rescaled, self._error_factor * metered_gbps, self.rate_gbps)
        return bool(is_rescaled.any())
