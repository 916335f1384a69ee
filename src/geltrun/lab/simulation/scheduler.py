"""The virtual clock and its event queue."""

import heapq
import itertools
from collections.abc import Callable

# A deadline that is still due after a step is retried this much later, so that time advances.
TIMER_RESOLUTION_S = 1e-6

Action = Callable[[], object]


class Scheduler:
    """Runs actions in order of time, and actions of equal time in order of scheduling."""

    def __init__(self, now_s: float) -> None:
        self.now_s = now_s  # true time; a node's clock adds its offset
        self._queue: list[tuple[float, int, Action]] = []
        self._sequence = itertools.count()

    def call_at(self, time_s: float, action: Action) -> None:
        heapq.heappush(self._queue, (max(time_s, self.now_s), next(self._sequence), action))

    def call_later(self, delay_s: float, action: Action) -> None:
        self.call_at(self.now_s + delay_s, action)

    def run_until(self, end_s: float, after_each_action: Action = lambda: None) -> None:
        """Run every action that is due before ``end_s``."""
        while self._queue and self._queue[0][0] < end_s:
            self.now_s, _, action = heapq.heappop(self._queue)
            action()
            after_each_action()
        self.now_s = max(self.now_s, end_s)
