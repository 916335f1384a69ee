"""When the data plane steps. No I/O.

The data plane only measures, so it yields the CPU to flooding, repair and plan installs. All
routers step on one grid of the wall clock: changes coalesce, and updates arrive in batches.
"""

import math

from geltrun.model.settings import ClusterSettings

# A change crosses the longest segment list within this fraction of a cycle.
PROPAGATION_CYCLES = 0.5
MAX_STEP_INTERVAL_S = 1.0
# A step that starts later than this shows a starved CPU. The next one is postponed by this many
# steps per second of excess. See journal/scarce-cpu.md.
TOLERATED_LATENESS_S = 0.03
BACKOFF_STEPS_PER_S = 30
MAX_BACKOFF_STEPS = 8
# After an on-time step, a larger lateness indicates a pause or a clock correction, not overload.
MAX_FIRST_LATENESS_S = 1.0
# An urgent step, between two full ones, sends only the flows that cross a newly failed link.
URGENT_STEP_INTERVAL_S = 0.02
# An operator stops a router as soon as its drain is confirmed, when real traffic has long left it.
# So the grid is this fine while a drain or an undrain moves traffic, if the CPU keeps up.
DRAIN_STEP_INTERVAL_S = 0.05
DRAIN_DURATION_S = 5.0  # from the command's last call


class StepPacer:
    def __init__(self, settings: ClusterSettings, max_segment_depth: int) -> None:
        self._epoch_s = settings.epoch_s
        hop_s = PROPAGATION_CYCLES * settings.cycle_s / max_segment_depth
        self.interval_s = min(hop_s, MAX_STEP_INTERVAL_S)
        # Flows are renewed this long before they expire, so that none expires in transit.
        self.renewal_margin_s = (max_segment_depth + MAX_BACKOFF_STEPS) * self.interval_s
        self.backoff_s, self._was_late = 0.0, False
        self._drained_at_s = -math.inf
        self._full_step_at_s = self._urgent_step_at_s = math.inf

    def record_command(self, has_drain: bool, now_s: float) -> None:
        if has_drain or self._is_draining(now_s):
            self._drained_at_s = now_s

    def request_step(self, now_s: float, is_urgent: bool) -> None:
        interval_s = self.interval_s
        if self._is_draining(now_s):
            interval_s = min(interval_s, DRAIN_STEP_INTERVAL_S)
        index = math.floor((now_s + self.backoff_s - self._epoch_s) / interval_s) + 1
        self._full_step_at_s = min(self._full_step_at_s, self._epoch_s + index * interval_s)
        if is_urgent:
            self._urgent_step_at_s = min(self._urgent_step_at_s, now_s + URGENT_STEP_INTERVAL_S)

    def limit_backoff(self, expires_at_s: float, now_s: float) -> None:
        """Request a step whose updates arrive before the sent flows expire."""
        remaining_s = max(expires_at_s - 2 * self.interval_s - now_s, 0.0)
        self.request_step(now_s - max(self.backoff_s - remaining_s, 0.0), is_urgent=False)

    def get_next_deadline(self) -> float:
        return min(self._full_step_at_s, self._urgent_step_at_s)

    def start_step(self, now_s: float) -> bool:
        """Consume the deadline that is due, and return whether it is that of a full step."""
        self._urgent_step_at_s = math.inf
        lateness_s = now_s - self._full_step_at_s
        if lateness_s >= 0:
            is_pause = lateness_s > MAX_FIRST_LATENESS_S and not self._was_late
            self._was_late = lateness_s > TOLERATED_LATENESS_S
            excess_s = 0.0 if is_pause else max(lateness_s - TOLERATED_LATENESS_S, 0.0)
            step_count = min(BACKOFF_STEPS_PER_S * excess_s, MAX_BACKOFF_STEPS)
            self.backoff_s = step_count * self.interval_s
            self._full_step_at_s = math.inf
        return lateness_s >= 0

    def _is_draining(self, now_s: float) -> bool:
        return abs(now_s - self._drained_at_s) < DRAIN_DURATION_S
