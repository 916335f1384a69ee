"""Runs a relay's jobs in a child process, so that the router neither loads the solver nor waits."""

import asyncio
import logging
import pickle
import sys
from asyncio.subprocess import PIPE, Process
from collections.abc import Callable
from contextlib import suppress

from geltrun.model.shares import ClassPriority
from geltrun.te.shares.jobs import RESULT_HEADER, BidJob, BidResult

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0
# By a router's rank among its slice's relay candidates, how long it has no job before it starts its
# process. The second is the standby, and waits so that it does not slow the cluster's start.
START_DELAYS_S = (0.0, 20.0)
IDLE_TIMEOUT_S = 120.0  # any other router then stops its process
JOB_TIMEOUT_S = 300.0  # the first job on a machine waits for the compilation of the kernels


class SolverProcess:
    def __init__(
        self,
        priority: ClassPriority,
        get_relay_rank: Callable[[], int | None],
        receive_result: Callable[[BidResult | None], None],
    ) -> None:
        """The rank is None under static shares. A result is None if the process has failed."""
        self._priority, self._get_relay_rank = priority, get_relay_rank
        self._receive_result = receive_result
        self._jobs: asyncio.Queue[BidJob] = asyncio.Queue(1)
        self._process: Process | None = None

    def submit_job(self, job: BidJob) -> None:
        """Replace any job that has not started."""
        with suppress(asyncio.QueueEmpty):
            self._jobs.get_nowait()
        self._jobs.put_nowait(job)

    async def run_forever(self) -> None:
        idle_s = 0.0
        try:
            while True:
                await self._follow_role(idle_s)
                try:
                    async with asyncio.timeout(POLL_INTERVAL_S):
                        job = await self._jobs.get()
                except TimeoutError:
                    idle_s += POLL_INTERVAL_S
                else:
                    self._receive_result(await self._run_job(job))
                    idle_s = 0.0
        finally:
            await self._stop_process()

    async def _follow_role(self, idle_s: float) -> None:
        rank = self._get_relay_rank()
        if rank is None or rank >= len(START_DELAYS_S):
            if idle_s >= IDLE_TIMEOUT_S:
                await self._stop_process()
        elif idle_s >= START_DELAYS_S[rank]:
            with suppress(OSError):  # A job reports it.
                await self._start_process()

    async def _run_job(self, job: BidJob) -> BidResult | None:
        try:
            async with asyncio.timeout(JOB_TIMEOUT_S):
                process = await self._start_process()
                assert process.stdin, "it is a pipe"
                assert process.stdout, "it is a pipe"
                process.stdin.write(pickle.dumps(job))
                (size,) = RESULT_HEADER.unpack(await process.stdout.readexactly(RESULT_HEADER.size))
                result: BidResult | None = pickle.loads(await process.stdout.readexactly(size))
                return result
        except (OSError, EOFError) as error:
            logger.error("the solver process failed, so the slice lends nothing: %r", error)
            await self._stop_process()
            return None

    async def _start_process(self) -> Process:
        command = sys.executable, "-P", "-m", "geltrun.te.shares.worker", self._priority
        self._process = self._process or await asyncio.create_subprocess_exec(
            *command, stdin=PIPE, stdout=PIPE
        )
        return self._process

    async def _stop_process(self) -> None:
        process, self._process = self._process, None
        if process:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()
