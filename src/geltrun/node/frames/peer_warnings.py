"""Warnings about a peer that retries a failing connection several times per second."""

import logging
import time

REPEAT_INTERVAL_S = 600.0
MAX_WARNING_COUNT = 256  # per interval, since any host can connect

logger = logging.getLogger(__name__)


class PeerWarnings:
    def __init__(self) -> None:
        self._messages: set[str] = set()
        self._reset_at_s = 0.0  # on the monotonic clock

    def warn_once(self, message: str) -> None:
        if (now_s := time.monotonic()) >= self._reset_at_s:
            self._messages, self._reset_at_s = set(), now_s + REPEAT_INTERVAL_S
        if message not in self._messages and len(self._messages) < MAX_WARNING_COUNT:
            self._messages.add(message)
            logger.warning("%s", message)
