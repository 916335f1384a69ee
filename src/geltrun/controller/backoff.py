"""When to replan after link state or shares change: the SPF back-off algorithm of RFC 8405.

The first event after a quiet period is acted on almost at once. Events during the time to learn
belong to the same failure and wait a little; later ones show an unstable network and wait long.
"""

import math

# In scenario seconds. The time to learn covers both share updates that follow a failure.
INITIAL_DELAY_S = 0.1
SHORT_DELAY_S = 0.3
LONG_DELAY_S = 3.0
TIME_TO_LEARN_S = 7.0
HOLDDOWN_S = 8.0


class Backoff:
    def __init__(self) -> None:
        self._first_event_at_s = self._last_event_at_s = -math.inf

    def record_event(self, time_s: float) -> float:
        """Return how long to wait, unless an earlier event's timer is still running."""
        is_quiet = time_s - self._last_event_at_s >= HOLDDOWN_S
        self._last_event_at_s = time_s
        if is_quiet:
            self._first_event_at_s = time_s
            return INITIAL_DELAY_S
        return SHORT_DELAY_S if time_s - self._first_event_at_s < TIME_TO_LEARN_S else LONG_DELAY_S
