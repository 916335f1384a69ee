"""When to replan after link state or shares change: the SPF back-off algorithm of RFC 8405.

The first event after a quiet period is acted on almost at once. Events during the time to learn
belong to the same failure and wait a little; later ones show an unstable network and wait long.
"""

import math
from dataclasses import dataclass


@dataclass(frozen=True)
class BackoffSettings:
    """In scenario seconds. The time to learn covers both share updates that follow a failure."""

    initial_delay_s: float = 0.1
    short_delay_s: float = 0.3
    long_delay_s: float = 3.0
    time_to_learn_s: float = 7.0
    holddown_s: float = 8.0


DEFAULT_BACKOFF = BackoffSettings()


class Backoff:
    def __init__(self, settings: BackoffSettings = DEFAULT_BACKOFF) -> None:
        self._settings = settings
        self._first_event_at_s = self._last_event_at_s = -math.inf

    def record_event(self, time_s: float) -> float:
        """Return how long to wait, unless an earlier event's timer is still running."""
        settings = self._settings
        is_quiet = time_s - self._last_event_at_s >= settings.holddown_s
        self._last_event_at_s = time_s
        if is_quiet:
            self._first_event_at_s = time_s
            return settings.initial_delay_s
        is_learning = time_s - self._first_event_at_s < settings.time_to_learn_s
        return settings.short_delay_s if is_learning else settings.long_delay_s
