"""Follows a directory while its cluster stops and starts, and while other runs replace it.

One poller feeds all browsers, so viewers add no load to the nodes. It also watches a stopped
cluster, whose next start may leave no trace in this directory.
"""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from geltrun.model.errors import InputError, RunError
from geltrun.node.transport import OBSERVER, list_credential_paths
from geltrun.ops.history.reading import has_stopped
from geltrun.ops.inspection.polling import open_poller
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.web.reports import ComparedRun
from geltrun.ops.web.source import RunSource
from geltrun.storage.run_directory import RUN_SUPERVISOR_NAME, RunDirectory
from geltrun.storage.run_replacement import LOCK_FILE_NAME

WATCH_INTERVAL_S = 0.5
RETRY_INTERVAL_S = 10.0
MIN_POLL_INTERVAL_S = 0.5
MAX_POLL_INTERVAL_S = 10.0
POLLS_PER_CYCLE = 3
# Of one core. They lengthen the intervals for a large cluster and for long logs.
MAX_POLL_CPU_FRACTION = 0.25
MAX_LOG_CPU_FRACTION = 0.1
# A poll is overdue this long after twice its usual period. An unresponsive node adds a timeout.
OVERDUE_MARGIN_S = 8.0
READ_ERRORS = InputError, RunError, OSError

logger = logging.getLogger(__name__)


class _Revision(NamedTuple):
    is_live: bool
    manifest_time_ns: int | None
    report_time_ns: int | None
    log_versions: frozenset[tuple[str, int, int]]  # names, times and sizes, unless it is live


class DirectoryFollower:
    def __init__(
        self,
        directory: RunDirectory,
        compared_runs: Sequence[ComparedRun],
        timeout_s: float | None,
        always_polls: bool,
    ) -> None:
        self._directory = directory
        self._compared_runs = compared_runs
        self._timeout_s = timeout_s
        self._always_polls = always_polls
        self._has_polled = False
        self._restart_log_time_ns: int | None = None  # of logs whose stop a poll has disproved
        self._revision = self._read_revision()
        try:
            self._source: RunSource | str = self._open_source()  # or why there is none
        except READ_ERRORS as error:
            if not is_being_written(directory):
                raise
            self._source = str(error)

    def get_source(self) -> RunSource:
        """Raise ``RunError`` unless a source for the directory's current run can respond."""
        if isinstance(self._source, str):
            raise RunError(self._source)
        if _read_change_time(self._directory.manifest_path) != self._revision.manifest_time_ns:
            raise RunError(f"another run is replacing the one in {self._directory.root}")
        is_undecided = not self._has_polled and self._source.cluster.can_restart
        if is_undecided or (self._revision.is_live and self._source.samples is None):
            raise RunError("the first poll of the nodes is in progress")
        return self._source

    async def follow_directory(self) -> None:
        while True:
            try:
                if isinstance(self._source, str):
                    self._revision = self._read_revision()
                    self._source = await asyncio.to_thread(self._open_source)
                await self._update_until_change(self._source)
                self._source = f"{self._directory.root} has changed and is being read"
            except Exception as error:
                if not isinstance(error, READ_ERRORS):
                    logger.exception("cannot follow %s", self._directory.root)
                self._source = str(error)
                await asyncio.sleep(WATCH_INTERVAL_S)
                await self._wait_for_change(time.monotonic() + RETRY_INTERVAL_S)

    def _open_source(self) -> RunSource:
        cluster = Cluster.from_directory(self._directory)
        return RunSource(cluster, self._revision.is_live, self._compared_runs)

    def _read_supervisor_log_time(self) -> int:
        paths = self._directory.log_directory.glob(f"{RUN_SUPERVISOR_NAME}*")
        return max((path.stat().st_mtime_ns for path in paths), default=0)

    def _read_revision(self) -> _Revision:
        directory = self._directory
        has_restarted = self._restart_log_time_ns == self._read_supervisor_log_time()
        is_live = self._always_polls or has_restarted or not has_stopped(directory)
        manifest_time_ns = _read_change_time(directory.manifest_path)
        if is_live:
            return _Revision(True, manifest_time_ns, None, frozenset())
        statuses = {path.name: path.stat() for path in directory.log_directory.glob("*")}
        versions = frozenset((name, s.st_mtime_ns, s.st_size) for name, s in statuses.items())
        return _Revision(
            False, manifest_time_ns, _read_change_time(directory.report_path), versions
        )

    async def _wait_for_change(self, deadline_s: float = float("inf")) -> None:
        """A file that disappears while it is read is a change too."""
        with suppress(*READ_ERRORS):
            while time.monotonic() < deadline_s and self._read_revision() == self._revision:
                await asyncio.sleep(WATCH_INTERVAL_S)

    async def _update_until_change(self, source: RunSource) -> None:
        coroutines = [self._wait_for_change()]
        interval_s = source.cluster.manifest.settings.cycle_s / POLLS_PER_CYCLE
        interval_s = min(max(interval_s, MIN_POLL_INTERVAL_S), MAX_POLL_INTERVAL_S)
        if self._revision.is_live:
            coroutines += self._poll_nodes(source, interval_s), _refresh_logs(source, interval_s)
        elif source.cluster.can_restart:
            coroutines.append(self._watch_stopped_nodes(source, interval_s))
        tasks = list(map(asyncio.create_task, coroutines))
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        finally:
            for task in tasks:
                task.cancel()

    async def _watch_stopped_nodes(self, source: RunSource, interval_s: float) -> None:
        """Return when a router responds. Reading the logs needs no credentials, unlike a poll."""
        with suppress(*READ_ERRORS):
            await self._poll_nodes(source, interval_s)
            return
        self._has_polled = True
        await asyncio.Future()

    async def _poll_nodes(self, source: RunSource, interval_s: float) -> None:
        """Return when a router of a stopped cluster responds."""
        while not await self._poll_inventory(source, interval_s):
            pass

    async def _poll_inventory(self, source: RunSource, interval_s: float) -> bool:
        """Return False when the connector's files change, and True if a stopped cluster runs."""
        change_times_ns = self._read_connector_times()
        async with open_poller(source.cluster, self._timeout_s) as poller:
            while self._read_connector_times() == change_times_ns:
                start_s, start_cpu_s = time.monotonic(), time.thread_time()
                snapshot = await poller.poll_snapshot()
                if self._revision.is_live:
                    source.add_snapshot(snapshot)
                elif snapshot.reached_routers:
                    self._restart_log_time_ns = self._read_supervisor_log_time()
                    return True
                self._has_polled = True
                delay_s = max(
                    interval_s, (time.thread_time() - start_cpu_s) / MAX_POLL_CPU_FRACTION
                )
                source.max_age_s = 2 * (time.monotonic() - start_s + delay_s) + OVERDUE_MARGIN_S
                await asyncio.sleep(delay_s)
        return False

    def _read_connector_times(self) -> list[int | None]:
        paths = list_credential_paths(self._directory.certificate_directory, OBSERVER)
        return list(map(_read_change_time, [self._directory.inventory_path, *paths]))


async def _refresh_logs(source: RunSource, interval_s: float) -> None:
    while True:
        start_s = time.monotonic()
        try:
            await asyncio.to_thread(source.read_logs)
        except READ_ERRORS as error:
            source.log_error = str(error)
        await asyncio.sleep(max(interval_s, (time.monotonic() - start_s) / MAX_LOG_CPU_FRACTION))


def is_being_written(directory: RunDirectory) -> bool:
    """Return whether ``directory`` is the output of a run that has no report yet."""
    return (directory.root / LOCK_FILE_NAME).exists() and not directory.report_path.exists()


def _read_change_time(path: Path) -> int | None:
    try:
        return path.stat().st_mtime_ns
    except FileNotFoundError:
        return None
