"""Relays' solvers that are forked from a supervisor's server."""

import asyncio
from contextlib import closing

import numpy as np
import psutil

from geltrun.lab.supervisor.processes import ProcessGroup
from geltrun.model.shares import ClassPriority
from geltrun.router.shares.solver_process import SolverProcess
from geltrun.te.shares.bidder import BidSolver
from tests.commands import wait_until
from tests.router.shares.test_solver_process import build_job, list_workers

PRIORITY = ClassPriority.NETWORK


def test_a_forked_solver_outlives_its_server_and_a_router_then_starts_its_own():
    async def solve_job(bidder_id):
        solver.submit_job(build_job(bidder_id))
        return await results.get()

    async def use_solver():
        task = asyncio.create_task(solver.run_forever())
        assert np.array_equal((await solve_job(1.0)).bid, expected.bid)
        [child] = server.children()
        server.kill()
        assert np.array_equal((await solve_job(2.0)).bid, expected.bid)
        assert not list_workers()
        child.kill()
        assert np.array_equal((await solve_job(3.0)).bid, expected.bid)
        assert np.array_equal((await solve_job(4.0)).bid, expected.bid)
        assert len(list_workers()) == 1
        task.cancel()
        await asyncio.wait([task])

    results, expected = asyncio.Queue(), BidSolver(PRIORITY).run_job(build_job(1.0))
    with closing(ProcessGroup()) as group:
        path = group.start_solver_server(PRIORITY)
        server = psutil.Process(group._solver_server.pid)
        solver = SolverProcess(PRIORITY, lambda: 0, results.put_nowait, path)
        asyncio.run(use_solver())


def test_a_forked_solver_exits_with_its_router():
    async def use_solver():
        task = asyncio.create_task(solver.run_forever())
        solver.submit_job(build_job(1.0))
        assert await results.get()
        assert len(server.children()) == 1
        task.cancel()
        await asyncio.wait([task])

    with closing(ProcessGroup()) as group:
        results, path = asyncio.Queue(), group.start_solver_server(PRIORITY)
        server = psutil.Process(group._solver_server.pid)
        solver = SolverProcess(PRIORITY, lambda: 0, results.put_nowait, path)
        asyncio.run(use_solver())
        wait_until(lambda: not server.children())
