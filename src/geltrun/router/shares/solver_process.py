"""Runs a relay's jobs in a child process, so that the router neither loads the solver nor waits."""

import asyncio
import logging
import pickle
import select
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from subprocess import PIPE, Popen

from geltrun.model.shares import ClassPriority
from geltrun.node.child_processes import run_in_parent_thread
from geltrun.node.frames.sockets import connect_unix
from geltrun.te.shares.jobs import BidJob, BidResult

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0
SLOW_POLL_INTERVAL_S = 10.0  # Only a migration changes a rank.
# By a router's rank among its slice's relay candidates, how long it has no job before it starts its
# process. The second is the standby, and waits so that it does not slow the cluster's start.
START_DELAYS_S = (0.0, 20.0)
IDLE_TIMEOUT_S = 120.0  # any other router then stops its process
JOB_TIMEOUT_S = 300.0  # the first job on a machine waits for the compilation of the kernels


class _ForkedProcess:
    """Like ``Popen``, for a process that exits when ``stream`` closes."""

    def __init__(self, stream: socket.socket) -> None:
        stream.setblocking(True)
        self._socket = stream
        self.stdin, self.stdout = stream.makefile("wb"), stream.makefile("rb")

    def __enter__(self) -> None:
        pass

    def __exit__(self, *_: object) -> None:
        with self._socket, self.stdout:
            self.stdin.close()

    def kill(self) -> None:
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)


_Process = Popen[bytes] | _ForkedProcess


class SolverProcess:
    def __init__(
        self,
        priority: ClassPriority,
        get_relay_rank: Callable[[], int | None],
        receive_result: Callable[[BidResult | None], None],
        server_path: str = "",
    ) -> None:
        """The rank is None under static shares. A result is None if the process has failed.

        A server at the Unix socket ``server_path`` forks the process, which then loads nothing.
        """
        self._priority, self._get_relay_rank = priority, get_relay_rank
        self._server_path = server_path
        self._receive_result = receive_result
        self._jobs: asyncio.Queue[BidJob] = asyncio.Queue(1)
        self._process: _Process | None = None

    def submit_job(self, job: BidJob) -> None:
        """Replace any job that has not started."""
        with suppress(asyncio.QueueEmpty):
            self._jobs.get_nowait()
        self._jobs.put_nowait(job)

    async def run_forever(self) -> None:
        idle_s = 0.0
        try:
            while True:
                interval_s = await self._follow_role(idle_s)
                try:
                    async with asyncio.timeout(interval_s):
                        job = await self._jobs.get()
                except TimeoutError:
                    idle_s += interval_s
                else:
                    self._receive_result(await self._run_job(job))
                    idle_s = 0.0
        finally:
            await self._stop_process()

    async def _follow_role(self, idle_s: float) -> float:
        """Return the time until the next call."""
        if self._process and _has_exited(self._process):
            logger.warning("the solver process has exited while it had no job")
            await self._stop_process()
        rank = self._get_relay_rank()
        if rank is None or rank >= len(START_DELAYS_S):
            if self._process and idle_s >= IDLE_TIMEOUT_S:
                await self._stop_process()
        elif idle_s >= START_DELAYS_S[rank]:
            with suppress(OSError):  # A job reports it.
                await self._start_process()
        is_start_near = rank is None or (rank < len(START_DELAYS_S) and not self._process)
        return POLL_INTERVAL_S if is_start_near else SLOW_POLL_INTERVAL_S

    async def _run_job(self, job: BidJob) -> BidResult | None:
        is_reused = self._process is not None  # It may have ended before the job.
        try:
            async with asyncio.timeout(JOB_TIMEOUT_S):
                process = await self._start_process()
                return await run_in_parent_thread(partial(_exchange_job, process, job))
        except Exception as error:  # noqa: BLE001 (a damaged pickle can raise any)
            await self._stop_process()
            if is_reused and not isinstance(error, TimeoutError):
                logger.warning("the solver process failed; repeating its job: %r", error)
                return await self._run_job(job)
            logger.error("the solver process failed, so the slice lends nothing: %r", error)
            return None

    async def _start_process(self) -> _Process:
        def start_process() -> _Process:
            command = sys.executable, "-P", "-m", "geltrun.te.shares.worker", self._priority
            if self._server_path and (connection := connect_unix(self._server_path)):
                self._process = _ForkedProcess(connection[0])
            else:
                self._process = Popen(command, stdin=PIPE, stdout=PIPE)
            return self._process

        return self._process or await run_in_parent_thread(start_process)

    async def _stop_process(self) -> None:
        def stop_process() -> None:
            process, self._process = self._process, None
            if process:
                with suppress(OSError), process:
                    process.kill()

        if self._process:
            self._process.kill()  # It ends the job for which the thread may be waiting.
        await run_in_parent_thread(stop_process)


def _has_exited(process: _Process) -> bool:
    """Between jobs, its output is readable only at its end."""
    assert process.stdout, "it is a pipe"
    (poller := select.poll()).register(process.stdout, select.POLLIN)
    return bool(poller.poll(0))


def _exchange_job(process: _Process, job: BidJob) -> BidResult | None:
    assert process.stdin, "it is a pipe"
    assert process.stdout, "it is a pipe"
    process.stdin.write(pickle.dumps(job))
    process.stdin.flush()
    result: BidResult | None = pickle.load(process.stdout)
    return result
