"""A thread that runs functions in order."""

import asyncio
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

Result = TypeVar("Result")


class WorkerThread:
    """It ends with this object. An executor's futures and locks would cost more than a write."""

    def __init__(self, name: str) -> None:
        self._jobs: SimpleQueue[Callable[[], object] | None] = SimpleQueue()
        threading.Thread(target=_run_jobs, name=name, args=(self._jobs,), daemon=True).start()
        weakref.finalize(self, self._jobs.put, None)

    def submit(self, function: Callable[[], object]) -> None:
        """``function`` must not raise."""
        self._jobs.put(function)

    def run(self, function: Callable[[], Result]) -> asyncio.Future[Result]:
        """Cancelling the result does not stop ``function``."""

        def run_function() -> None:
            try:
                finish: Callable[[], object] = partial(future.set_result, function())
            except StopIteration as error:  # A future refuses it, and would never complete.
                finish = partial(future.set_exception, RuntimeError(f"a job raised {error!r}"))
            except Exception as error:  # noqa: BLE001 (the future raises it)
                finish = partial(future.set_exception, error)
            with suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(lambda: future.done() or finish())

        future: asyncio.Future[Any] = (loop := asyncio.get_running_loop()).create_future()
        self._jobs.put(run_function)
        return future


def _run_jobs(jobs: SimpleQueue[Callable[[], object] | None]) -> None:
    while function := jobs.get():
        function()
        del function  # It may refer to the ``WorkerThread``.
