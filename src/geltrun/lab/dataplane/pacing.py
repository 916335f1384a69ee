"""When the data plane steps. No I/O.

The data plane only measures, so it yields the CPU to flooding, repair and plan installs. All
routers step on one grid of the wall clock: changes coalesce, and updates arrive in batches.
"""

import math

from geltrun.model.settings import ClusterSettings

# A change crosses the longest segment list within this fraction of a cycle.
PROPAGATION_CYCLES = 0.5
MAX_STEP_INTERVAL_S = 1.0
# A step that starts late shows a starved CPU. The next one waits this many times as long.
BACKOFF_FACTOR = 3
MAX_BACKOFF_S = 2.0
# An urgent step, between two full ones, sends only the flows that cross a newly failed link.
URGENT_STEP_INTERVAL_S = 0.02


class StepPacer:
    def __init__(self, settings: ClusterSettings, max_segment_depth: int) -> None:
        self._epoch_s = settings.epoch_s
        hop_s = PROPAGATION_CYCLES * settings.cycle_s / max_segment_depth
        self._interval_s = min(hop_s, MAX_STEP_INTERVAL_S)
        self._backoff_s = 0.0
        self._full_step_at_s = self._urgent_step_at_s = math.inf

    def request_step(self, now_s: float, is_urgent: bool) -> None:
        earliest_s = now_s + self._backoff_s
        index = math.floor((earliest_s - self._epoch_s) / self._interval_s) + 1
        self._full_step_at_s = min(self._full_step_at_s, self._epoch_s + index * self._interval_s)
        if is_urgent:
            self._urgent_step_at_s = min(self._urgent_step_at_s, now_s + URGENT_STEP_INTERVAL_S)

    def get_next_deadline(self) -> float:
        return min(self._full_step_at_s, self._urgent_step_at_s)

    def start_step(self, now_s: float) -> bool:
        """Consume the deadline that is due, and return whether it is that of a full step."""
        self._urgent_step_at_s = math.inf
        lateness_s = now_s - self._full_step_at_s
        if lateness_s >= 0:
            self._backoff_s = min(BACKOFF_FACTOR * lateness_s, MAX_BACKOFF_S)
            self._full_step_at_s = math.inf
        return lateness_s >= 0
