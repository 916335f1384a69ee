"""The thread from which a node starts its child processes and waits for them.

On Linux a child inherits the niceness of that thread. A supervisor starts the thread before it
lowers a router's priority, so a relay's solver keeps the priority of a controller.
"""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

Result = TypeVar("Result")

_executor = ThreadPoolExecutor(1, "children")


def start_parent_thread() -> int:
    """Return its thread ID."""
    return _executor.submit(threading.get_native_id).result()


async def run_in_parent_thread(function: Callable[[], Result]) -> Result:
    return await asyncio.wrap_future(_executor.submit(function))
