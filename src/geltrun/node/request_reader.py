"""Limits the rate at which a node reads one caller's requests.

Sockets are read in the event loop's callbacks, which no ``CpuBudget`` covers.
"""

import asyncio
import time
from typing import Any

MAX_BYTES_PER_S = 50e6
# A request that is stuck in transit delays its caller's next one for at most this long.
TRANSFER_TIMEOUT_S = 1.0


class RequestReader:
    """Reads a caller's requests one at a time, at no more than ``MAX_BYTES_PER_S``."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._resume_at_s = 0.0  # on the monotonic clock

    async def read_request(self, call: Any) -> Any:
        """Return the bytes of the only request of ``call``, or ``grpc.aio.EOF``."""
        await self._lock.acquire()
        is_released, timer = False, None

        def release_lock() -> None:
            nonlocal is_released
            if not is_released:
                is_released = True
                self._lock.release()

        try:
            if (delay_s := self._resume_at_s - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            timer = asyncio.get_running_loop().call_later(TRANSFER_TIMEOUT_S, release_lock)
            if isinstance(content := await call.read(), bytes):
                self._resume_at_s = time.monotonic() + len(content) / MAX_BYTES_PER_S
            return content
        finally:
            if timer:
                timer.cancel()
            release_lock()
