"""The timer of a task that drives a core."""

import asyncio
import math

from geltrun.clock import node_clock


class DeadlineTimer:
    """Deadlines are on the node clock. Moving one does not wake the task that waits for it."""

    def __init__(self) -> None:
        self.deadline_s = -math.inf
        self._has_expired = asyncio.Event()
        self._handle: asyncio.TimerHandle | None = None

    async def wait_until(self, deadline_s: float) -> None:
        """Other tasks run first, even if ``deadline_s`` has passed."""
        self.set_deadline(deadline_s)
        self._has_expired.clear()
        await self._has_expired.wait()

    def limit_deadline(self, deadline_s: float) -> None:
        if deadline_s < self.deadline_s:
            self.set_deadline(deadline_s)

    def set_deadline(self, deadline_s: float) -> None:
        if self._handle:
            self._handle.cancel()
        self.deadline_s, delay_s = deadline_s, max(deadline_s - node_clock.read_time(), 0.0)
        self._handle = asyncio.get_running_loop().call_later(delay_s, self._has_expired.set)
        if not delay_s:  # Otherwise frequent calls could cancel every handle before it runs.
            self._has_expired.set()
