"""Limits the share of a node's event loop that one caller's requests can take.

gRPC copies and parses each request on the event loop, which also sends a router's hellos.
"""

import asyncio
import time
from collections import Counter, defaultdict
from typing import Any

import grpc

MAX_BYTES_PER_S = 50e6  # per caller
# A request that is stuck in transit delays its caller's next one for at most this long.
TRANSFER_TIMEOUT_S = 1.0


class RequestReader:
    """Reads each caller's requests one at a time, at no more than ``MAX_BYTES_PER_S``."""

    def __init__(self) -> None:
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        self._unread_counts = Counter[str]()
        self._resume_at_s = defaultdict[str, float](float)  # on the monotonic clock

    async def read_request(self, call: Any, caller: str, max_call_count: int) -> Any:
        """Return the bytes of the only request of ``call``, or ``grpc.aio.EOF``."""
        if self._unread_counts[caller] >= max_call_count:
            detail = f"{caller!r} has the maximum of {max_call_count} unread requests"
            await call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
        self._unread_counts[caller] += 1
        try:
            return await self._read_with_lock(call, caller)
        finally:
            self._unread_counts[caller] -= 1

    async def _read_with_lock(self, call: Any, caller: str) -> Any:
        await (lock := self._locks[caller]).acquire()
        is_released, timer = False, None

        def release_lock() -> None:
            nonlocal is_released
            if not is_released:
                is_released = True
                lock.release()

        try:
            if (delay_s := self._resume_at_s[caller] - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            timer = asyncio.get_running_loop().call_later(TRANSFER_TIMEOUT_S, release_lock)
            if isinstance(content := await call.read(), bytes):
                self._resume_at_s[caller] = time.monotonic() + len(content) / MAX_BYTES_PER_S
            return content
        finally:
            if timer:
                timer.cancel()
            release_lock()
