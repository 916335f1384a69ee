"""Worker processes that never outlive their parent."""

import os
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import joblib

PARENT_POLL_INTERVAL_S = 0.2


def create_parallel(worker_count: int, **options: object) -> Callable[[Iterable[Any]], Any]:
    """Return a ``joblib.Parallel`` whose workers exit when this process is killed."""
    # Without max_nbytes=None, arrays arrive read-only and numba compiles its kernels again.
    parallel: Callable[[Iterable[Any]], Any] = joblib.Parallel(
        worker_count,
        max_nbytes=None,
        initializer=exit_with_parent,
        initargs=(os.getpid(),),
        **options,
    )
    return hide_working_directory()(parallel)


@contextmanager
def hide_working_directory() -> Iterator[None]:
    """Keep it out of ``sys.path`` in children, which start with ``python -m`` or ``-c``."""
    previous = os.environ.get("PYTHONSAFEPATH")
    os.environ["PYTHONSAFEPATH"] = "1"
    try:
        yield
    finally:
        if previous is None:
            os.environ.pop("PYTHONSAFEPATH", None)
        else:
            os.environ["PYTHONSAFEPATH"] = previous


def exit_with_parent(parent_pid: int) -> None:
    def wait_and_exit() -> None:
        # A worker is reparented at once, whereas the parent's ID exists until it is reaped.
        while os.getppid() == parent_pid:
            time.sleep(PARENT_POLL_INTERVAL_S)
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent shuts the pool down
    threading.Thread(target=wait_and_exit, daemon=True).start()
