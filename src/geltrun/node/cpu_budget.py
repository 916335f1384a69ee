"""Limits the share of the event loop's CPU time that a group of coroutines takes."""

import asyncio
import math
import time
import types
from collections import OrderedDict
from collections.abc import Awaitable, Generator
from typing import Any, TypeVar

BURST_CPU_S = 0.05  # a router's hold time is 0.6 s
MAX_DELAY_S = 1.0  # after one step, however long it has run

Result = TypeVar("Result")


class CpuBudget:
    """A token bucket. A *step* is what a coroutine runs between two suspensions.

    Once the bucket is empty, steps wait, and timers run between them. So they do once one pass of
    the event loop has run steps for ``BURST_CPU_S``: the bucket refills while the process waits for
    a core or works outside the steps, and alone would not end that pass.
    """

    def __init__(self, cpu_fraction: float, serves_newest_first: bool = False) -> None:
        self._serves_newest_first = serves_newest_first
        self._cpu_fraction = cpu_fraction
        self._ready_at_s = -math.inf  # on the monotonic clock
        self._waiters = OrderedDict[asyncio.Future[None], None]()  # oldest first
        self._is_release_scheduled = False
        self._pass_deadline_s = math.inf  # infinite until the first step of a pass

    def record_cpu_time(self, cpu_s: float) -> None:
        now_s, fraction = time.monotonic(), self._cpu_fraction
        ready_at_s = max(self._ready_at_s, now_s - cpu_s - BURST_CPU_S / fraction)
        self._ready_at_s = min(ready_at_s + cpu_s / fraction, now_s + MAX_DELAY_S)

    async def wait_until_ready(self) -> None:
        loop, now_s = asyncio.get_running_loop(), time.monotonic()
        if not self._is_release_scheduled and self._ready_at_s <= now_s < self._pass_deadline_s:
            if self._pass_deadline_s == math.inf:
                self._pass_deadline_s = now_s + BURST_CPU_S
                loop.call_soon(self._end_pass)
            return
        self._waiters[waiter := loop.create_future()] = None
        if not self._is_release_scheduled:
            self._release_waiter()
        try:
            await waiter
        finally:
            self._waiters.pop(waiter, None)

    def _end_pass(self) -> None:
        self._pass_deadline_s = math.inf

    def _release_waiter(self) -> None:
        """The next call follows the released step, and so knows its cost."""
        self._is_release_scheduled = bool(self._waiters)
        if not self._waiters:
            return
        if (delay_s := self._ready_at_s - time.monotonic()) > 0:
            asyncio.get_running_loop().call_later(delay_s, self._release_waiter)
            return
        if not (waiter := self._waiters.popitem(self._serves_newest_first)[0]).done():
            waiter.set_result(None)
        asyncio.get_running_loop().call_soon(self._release_waiter)

    @types.coroutine
    def run_steps(self, awaitable: Awaitable[Result]) -> Generator[Any, None, Result]:
        """Await ``awaitable`` within the budget. A cancellation does not wait for it."""
        steps, future, is_started = awaitable.__await__(), None, False
        while True:
            error: BaseException | None = None
            try:
                if is_started:
                    yield future
                yield from self.wait_until_ready().__await__()
            except BaseException as raised:  # noqa: BLE001 (the coroutine gets it)
                error = raised
            start_s, is_started = time.thread_time(), True
            try:
                future = steps.throw(error) if error else steps.send(None)
            except StopIteration as stop:
                result: Result = stop.value
                return result
            finally:
                del error  # Its traceback refers to this frame.
                self.record_cpu_time(time.thread_time() - start_s)
