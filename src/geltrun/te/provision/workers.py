"""The processes that solve slices in parallel, and the progress bars of the long stages."""

import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

from joblib.externals.loky import ProcessPoolExecutor

from geltrun.te.parallel import exit_with_parent, hide_working_directory
from geltrun.te.progress import ProgressBar

Item = TypeVar("Item")


@dataclass(frozen=True)
class Workers:
    map_tasks: Callable[..., Iterator[Any]] = map  # with the signature of map
    show_progress: bool = False

    def track_progress(self, items: Iterable[Item], label: str, item_count: int) -> Iterable[Item]:
        if not self.show_progress:
            return items
        return ProgressBar(items, label, item_count, leave=False, delay=2, mininterval=1)


@contextmanager
def start_workers(worker_count: int, show_progress: bool, chunk_size: int = 1) -> Iterator[Workers]:
    """Unlike the pool of ``joblib.Parallel``, this one leaves no idle process beside a cluster."""
    if worker_count == 1:
        yield Workers(map, show_progress)
        return
    with (
        hide_working_directory(),
        ProcessPoolExecutor(
            worker_count, initializer=exit_with_parent, initargs=(os.getpid(),)
        ) as executor,
    ):
        yield Workers(partial(executor.map, chunksize=chunk_size), show_progress)
