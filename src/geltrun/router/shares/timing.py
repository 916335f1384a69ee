"""The share protocol's durations, on the node clock."""

from dataclasses import dataclass

from geltrun.model.settings import MAX_READINGS_PER_CYCLE, SHARE_LEASE_READINGS, ClusterSettings
from geltrun.router.liveness import MAX_HOLD_TIME_S

MIN_BATCH_DELAY_S = 0.01  # a few refits
# Every headend whose traffic can reach a router hears its advertisement within this time.
FLOODING_BOUND_S = 1.0
# Within this time, every router has heard of a failure or is known to be cut off by another.
DETECTION_BOUND_S = MAX_HOLD_TIME_S + 2 * FLOODING_BOUND_S
# Of the clock error: two clocks' offsets, and the lateness of a timer.
_CLOCK_MARGIN = 2.25


@dataclass(frozen=True)
class ShareTiming:
    reading_interval_s: float
    lease_s: float
    clock_margin_s: float
    cycle_s: float = ClusterSettings.cycle_s

    @classmethod
    def from_settings(cls, settings: ClusterSettings) -> "ShareTiming":
        interval_s, lease_s = settings.share_reading_interval_s, settings.share_lease_s
        return cls(interval_s, lease_s, _CLOCK_MARGIN * settings.clock_error_s, settings.cycle_s)

    @property
    def reading_timeout_s(self) -> float:
        """A router reports no rates after this long without a reading."""
        return max(self.lease_s, SHARE_LEASE_READINGS * self.cycle_s / MAX_READINGS_PER_CYCLE)

    @property
    def renewal_interval_s(self) -> float:
        return self.lease_s / 4

    @property
    def floor_lease_s(self) -> float:
        """It covers the leases on every grant that is issued before the others hear of a return."""
        return FLOODING_BOUND_S + self.clock_margin_s + self.peer_timeout_s + self.lease_s

    @property
    def peer_timeout_s(self) -> float:
        """A relay or an owner is silent after this long without a renewal."""
        return 0.4 * self.lease_s

    @property
    def expiry_guard_s(self) -> float:
        """A headend returns a loan this early, since at its end all of its policies stop."""
        return self.lease_s / 10

    @property
    def min_lease_s(self) -> float:
        """With less of its lease left, a slice stops lending, so new grants arrive in time."""
        return self.clock_margin_s + 1.75 * self.expiry_guard_s

    @property
    def batch_delay_s(self) -> float:
        """How often a new relay checks whether it has all of its members' rates."""
        return max(self.reading_interval_s / 300, MIN_BATCH_DELAY_S)

    @property
    def reading_delay_s(self) -> float:
        """How long a relay waits after one member's reading for the others'."""
        return 3 * self.batch_delay_s

    @property
    def renewal_delay_s(self) -> float:
        """How long a relay collects renewals."""
        return self.renewal_interval_s / 10
