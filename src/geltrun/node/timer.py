"""A node's event loop, and waiting for a time on the node clock."""

import asyncio
import math
from collections.abc import Callable
from typing import Any

import uvloop

from geltrun.clock import node_clock

# libuv truncates its clock to milliseconds, and uvloop rounds each delay to them.
TIMER_SLACK_S = 0.0015


class NodeEventLoop(uvloop.Loop):
    """No timer runs early. Its task would find nothing due, and poll until the deadline."""

    def call_later(  # type: ignore[override]  # uvloop's own signature differs too
        self, delay: float, callback: Callable[..., Any], *arguments: Any, context: Any = None
    ) -> asyncio.TimerHandle:
        delay += TIMER_SLACK_S * (delay > 0)
        return super().call_later(delay, callback, *arguments, context=context)


async def sleep_until(time_s: float) -> None:
    # The event loop's timers do not count a suspend of the machine.
    while (remaining_s := time_s - node_clock.read_time()) > 0:
        await asyncio.sleep(min(remaining_s, 1.0))


class DeadlineTimer:
    """Moving the deadline does not wake the task that waits for it."""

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
