"""The rates that a router reports to its relay, from its noisy and lossy readings.

A regular reading is a mean over 10 s, so a lender that waited for one would lose most of a burst.
A pair whose short reading shows a step follows its short readings, until a regular one can no
longer date from before that step.
"""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.te.shares.settings import DEFAULT_SHARE_RULE
from geltrun.te.traffic_change import find_router_steps, find_steps, smooth_rates

# After a step, one regular reading can date from before it, and the next can include it.
_STALE_READING_COUNT = 2
# A pair with this many steps between two regular readings fluctuates, and a loan would always be
# one step late. Its short readings are ignored until an interval has fewer.
_MIN_FLUCTUATION_COUNT = 3


class ReportedRates:
    """All arrays are ``[class, site]``. A lost reading is NaN."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self.rate_gbps: FloatArray = np.zeros(shape)
        self._short_gbps: FloatArray = np.full(shape, np.nan)  # the last short reading
        self._last_gbps = self._short_gbps  # the last regular one, while there is no short one
        self._is_unread = np.ones(shape, bool)  # all readings of the pair were lost
        self._stale_count = np.zeros(shape, int)
        self._step_count = np.zeros(shape, int)  # since the last regular reading
        self._is_fluctuating: BoolArray = np.zeros(shape, bool)

    @property
    def is_mostly_unread(self) -> bool:
        return bool(self._is_unread.sum() >= max(np.count_nonzero(self.rate_gbps), 1))

    def record_reading(self, reading_gbps: FloatArray) -> None:
        if np.isnan(self._short_gbps).all():  # A loan would return only after the next reading.
            has_fallen = find_steps(self._last_gbps, reading_gbps) & (
                reading_gbps < self._last_gbps
            )
            self._last_gbps, reading_gbps = reading_gbps, np.where(has_fallen, np.nan, reading_gbps)
        self._is_fluctuating = self._step_count >= _MIN_FLUCTUATION_COUNT
        self._step_count[:] = self._stale_count[self._is_fluctuating] = 0
        max_error_gbps = DEFAULT_SHARE_RULE.reading_error * self.rate_gbps
        is_stale = (self._stale_count > 0) & (abs(reading_gbps - self.rate_gbps) > max_error_gbps)
        self.rate_gbps = smooth_rates(self.rate_gbps, np.where(is_stale, np.nan, reading_gbps))
        self._stale_count = np.maximum(self._stale_count - 1, 0)
        self._is_unread &= np.isnan(reading_gbps)

    def record_short_reading(self, reading_gbps: FloatArray) -> bool:
        """Return whether any pair follows its short readings."""
        self._step_count += find_steps(self._short_gbps, reading_gbps)
        self._short_gbps = np.where(np.isnan(reading_gbps), self._short_gbps, reading_gbps)
        has_step = find_router_steps(self.rate_gbps, reading_gbps) & ~self._is_fluctuating
        self._stale_count[has_step] = _STALE_READING_COUNT
        is_followed = self._stale_count > 0
        self.rate_gbps = smooth_rates(self.rate_gbps, np.where(is_followed, reading_gbps, np.nan))
        return bool(is_followed.any())
