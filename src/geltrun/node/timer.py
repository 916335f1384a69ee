"""A node's event loop, and waiting for a time on the node clock."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import uvloop

from geltrun.clock import node_clock

# libuv truncates its clock to milliseconds, and uvloop rounds each delay to them.
TIMER_SLACK_S = 0.0015
MAX_DRIFT_S = 0.0002  # between two conversions of one deadline to the monotonic clock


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


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()


class DeadlineTimer:
    """Moving the deadline does not wake the task that waits for it."""

    def __init__(self) -> None:
        self.deadline_s, self._poll_at_s = -math.inf, math.inf
        self._expiry: asyncio.Future[None] | None = None
        # It stays set while a task is woken early, since that task often waits for it again.
        self._handle: asyncio.TimerHandle | None = None
        self._handle_due_s = math.inf  # on the monotonic clock

    async def wait_until(self, deadline_s: float, poll_at_s: float = math.inf) -> None:
        """Other tasks run first, even if ``deadline_s`` has passed.

        The wait also ends at ``poll_at_s``. The attribute ``deadline_s`` does not include it.
        """
        self._poll_at_s = poll_at_s
        self._expiry = expiry = asyncio.get_running_loop().create_future()
        self.set_deadline(deadline_s)
        await (asyncio.sleep(0) if expiry.done() else expiry)

    def limit_deadline(self, deadline_s: float) -> None:
        if deadline_s < self.deadline_s:
            self.set_deadline(deadline_s)

    def set_deadline(self, deadline_s: float) -> None:
        self.deadline_s, deadline_s = deadline_s, min(deadline_s, self._poll_at_s)
        if deadline_s == -math.inf or (delay_s := deadline_s - node_clock.read_time()) <= 0:
            self._wake_task()
        elif not abs((due_s := time.monotonic() + delay_s) - self._handle_due_s) < MAX_DRIFT_S:
            if self._handle:
                self._handle.cancel()
            self._handle = asyncio.get_running_loop().call_later(delay_s, self._expire_handle)
            self._handle_due_s = due_s

    def _expire_handle(self) -> None:
        self._handle, self._handle_due_s = None, math.inf
        self._wake_task()

    def _wake_task(self) -> None:
        if self._expiry and not self._expiry.done():
            self._expiry.set_result(None)
