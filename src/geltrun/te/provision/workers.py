"""The processes that solve slices in parallel, and the progress bars of the long stages."""

import os
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, TypeVar

import joblib
from joblib.externals.loky import ProcessPoolExecutor
from tqdm import tqdm

PARENT_POLL_INTERVAL_S = 0.2

Item = TypeVar("Item")


@dataclass(frozen=True)
class Workers:
    map_tasks: Callable[..., Iterator[Any]] = map  # with the signature of map
    show_progress: bool = False

    def track_progress(self, items: Iterable[Item], label: str, item_count: int) -> Iterable[Item]:
        if not self.show_progress:
            return items
        return tqdm(items, label, item_count, leave=False, delay=2, mininterval=1)


@contextmanager
def start_workers(worker_count: int, show_progress: bool) -> Iterator[Workers]:
    """Unlike the pool of ``joblib.Parallel``, this one leaves no idle process beside a cluster."""
    if worker_count == 1:
        yield Workers(map, show_progress)
        return
    with ProcessPoolExecutor(
        worker_count, initializer=_exit_with_parent, initargs=(os.getpid(),)
    ) as executor:
        yield Workers(executor.map, show_progress)


def create_parallel(worker_count: int, **options: object) -> Callable[[Iterable[Any]], Any]:
    """Return a ``joblib.Parallel`` whose workers exit when this process is killed."""
    # Without max_nbytes=None, arrays arrive read-only and numba compiles its kernels again.
    parallel: Callable[[Iterable[Any]], Any] = joblib.Parallel(
        worker_count,
        max_nbytes=None,
        initializer=_exit_with_parent,
        initargs=(os.getpid(),),
        **options,
    )
    return parallel


def _exit_with_parent(parent_pid: int) -> None:
    def wait_and_exit() -> None:
        # A worker is reparented at once, whereas the parent's ID exists until it is reaped.
        while os.getppid() == parent_pid:
            time.sleep(PARENT_POLL_INTERVAL_S)
        os._exit(1)

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent shuts the pool down
    threading.Thread(target=wait_and_exit, daemon=True).start()
