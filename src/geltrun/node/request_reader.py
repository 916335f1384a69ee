"""Limits the share of a node's event loop that one caller's requests can take.

gRPC copies and parses each request on the event loop, which also sends a router's hellos.
"""

import asyncio
from typing import Any
from weakref import WeakValueDictionary

import grpc

from geltrun.node.authentication import CALLER_METADATA_KEY

MAX_BYTES_PER_S = 50e6  # per caller
# A request that is stuck in transit delays its caller's next one for at most this long.
TRANSFER_TIMEOUT_S = 1.0


class RequestReader:
    """Reads each caller's requests one at a time, at no more than ``MAX_BYTES_PER_S``."""

    def __init__(self) -> None:
        self._locks = WeakValueDictionary[object, asyncio.Lock]()

    async def read_request(self, call: Any) -> Any:
        """Return the bytes of the only request of ``call``, or ``grpc.aio.EOF``."""
        names = tuple(call.auth_context().get("x509_common_name", ()))
        caller = names or dict(call.invocation_metadata() or ()).get(CALLER_METADATA_KEY)
        lock, loop = self._locks.setdefault(caller, asyncio.Lock()), asyncio.get_running_loop()
        await lock.acquire()
        is_released = False

        def release_lock() -> None:
            nonlocal is_released
            if not is_released:
                is_released = True
                lock.release()

        content, timer = grpc.aio.EOF, loop.call_later(TRANSFER_TIMEOUT_S, release_lock)
        try:
            return (content := await call.read())
        finally:
            timer.cancel()
            delay_s = len(content) / MAX_BYTES_PER_S if isinstance(content, bytes) else 0.0
            loop.call_later(delay_s, release_lock)
