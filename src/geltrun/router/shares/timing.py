"""The share protocol's durations, on the node clock."""

from dataclasses import dataclass

from geltrun.model.settings import ClusterSettings

ROUND_TIMEOUT_S = 1.0
MIN_BATCH_DELAY_S = 0.01  # a few refits
# Of the clock error: two clocks' offsets, and the lateness of a timer.
_CLOCK_MARGIN = 2.25


@dataclass(frozen=True)
class ShareTiming:
    epoch_s: float  # between a router's reports, each of which renews its grant
    lease_s: float
    clock_margin_s: float

    @classmethod
    def from_settings(cls, settings: ClusterSettings) -> "ShareTiming":
        epoch_s, lease_s = settings.share_epoch_s, settings.share_lease_s
        return cls(epoch_s, lease_s, _CLOCK_MARGIN * settings.clock_error_s)

    def compute_restart_bound(self, now_s: float) -> float:
        """Return a time that no router's clock has passed yet."""
        return now_s + self.clock_margin_s

    @property
    def peer_timeout_s(self) -> float:
        """After this long without news, a member or a relay is replaced or forgotten."""
        return 0.4 * self.lease_s

    @property
    def expiry_guard_s(self) -> float:
        """A headend gives a grant up this early, since at its expiry all its policies stop."""
        return self.lease_s / 10

    @property
    def batch_delay_s(self) -> float:
        """How long a relay collects changes before it forwards them."""
        return max(self.epoch_s / 300, MIN_BATCH_DELAY_S)

    @property
    def reading_delay_s(self) -> float:
        """How long a relay waits after one member's reading for the others'."""
        return 3 * self.batch_delay_s

    def get_update_interval(self, link_state_age_s: float) -> float:
        """Return the least time between a relay's updates, each of which makes members refit."""
        is_repair = link_state_age_s < self.epoch_s / 4
        return max(4 * self.batch_delay_s, 0.0 if is_repair else self.epoch_s / 20)

    @property
    def renewal_delay_s(self) -> float:
        """How long a relay collects grants that change no share."""
        return self.epoch_s / 10
