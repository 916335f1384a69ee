"""A relay's jobs in a real child process."""

import asyncio
import pickle
import socket
import subprocess
import sys

import numpy as np
import psutil

from geltrun.model.path_constraints import NO_CONSTRAINTS
from geltrun.model.shares import ClassPriority
from geltrun.router.shares import solver_process
from geltrun.router.shares.solver_process import SolverProcess
from geltrun.te.shares.bidder import BidSolver
from geltrun.te.shares.jobs import BidderConfig, BidJob, NetworkTraffic
from tests.router.shares.test_reactions import provision_ring


def build_job(bidder_id):
    deployment, rate_gbps = provision_ring(), np.zeros((1, 6, 6))
    rate_gbps[0, [1, 2], 3] = 10, 150
    config = BidderConfig(bidder_id, deployment.network, 0, deployment.share)
    traffic = NetworkTraffic(rate_gbps, np.full(12, 100.0), NO_CONSTRAINTS, np.ones(2, bool))
    return BidJob(config, 0.0, traffic, deployment.share[0], False)


def list_workers():
    children = (each for each in psutil.Process().children() if each.status() != "zombie")
    return [each for each in children if "geltrun.te.shares.worker" in each.cmdline()]


async def wait_for_workers(count):
    async with asyncio.timeout(60):
        while len(list_workers()) != count:
            await asyncio.sleep(0.02)


def run_solver(rank, use_solver):
    async def run():
        results = asyncio.Queue()
        solver = SolverProcess(ClassPriority.NETWORK, lambda: rank, results.put_nowait)
        task = asyncio.create_task(solver.run_forever())
        try:
            await use_solver(solver, results)
        finally:
            task.cancel()
            await asyncio.wait([task])

    asyncio.run(run())
    assert not list_workers()


def test_only_the_newest_job_runs_and_has_the_result_of_the_simulation():
    async def use_solver(solver, results):
        for bidder_id in 1.0, 2.0:
            solver.submit_job(build_job(bidder_id))
        result, expected = (
            await results.get(),
            BidSolver(ClassPriority.NETWORK).run_job(build_job(2)),
        )
        assert result.bidder_id == 2
        assert np.array_equal(result.bid, expected.bid)

    run_solver(0, use_solver)


def test_a_killed_process_is_replaced_and_fails_no_job():
    async def use_solver(solver, results):
        await wait_for_workers(1)
        list_workers()[0].kill()
        solver.submit_job(build_job(1.0))
        assert (await results.get()).bid.shape == (2, 12)

    run_solver(0, use_solver)


def test_a_process_that_dies_without_a_job_is_replaced(monkeypatch):
    async def use_solver(solver, results):
        await wait_for_workers(1)
        (worker := list_workers()[0]).kill()
        async with asyncio.timeout(30):
            while worker.is_running() or not list_workers():
                await asyncio.sleep(0.02)

    monkeypatch.setattr(solver_process, "SLOW_POLL_INTERVAL_S", 0.1)
    run_solver(0, use_solver)


def test_a_damaged_result_fails_only_its_job(monkeypatch):
    async def use_solver(solver, results):
        with monkeypatch.context() as patch:
            patch.setattr(solver_process, "_exchange_job", lambda *_: pickle.loads(b"Invalid\n"))
            solver.submit_job(build_job(1.0))
            assert await asyncio.wait_for(results.get(), 30) is None
        solver.submit_job(build_job(2.0))
        assert (await results.get()).bidder_id == 2

    run_solver(0, use_solver)


def test_a_line_that_the_solver_prints_is_no_part_of_its_results():
    program = (
        "from geltrun.te.shares import worker;"
        "worker.load_kernels = lambda: print('Invalid', flush=True);"
        "worker.serve_jobs(worker.ClassPriority.NETWORK)"
    )
    result = subprocess.run([sys.executable, "-c", program], input=b"", capture_output=True)
    assert (result.stdout, result.stderr) == (b"", b"Invalid\n")


def test_a_later_candidate_has_a_process_only_while_it_has_jobs(monkeypatch):
    async def use_solver(solver, results):
        await asyncio.sleep(0.1)
        assert not list_workers()
        solver.submit_job(build_job(1.0))
        assert await results.get()
        await wait_for_workers(0)

    monkeypatch.setattr(solver_process, "IDLE_TIMEOUT_S", 1.0)
    run_solver(2, use_solver)


def test_a_solver_exits_silently_if_its_router_exits_with_an_unread_result():
    router_end, solver_end = socket.socketpair()
    with solver_end:
        with router_end:
            solver_end.sendall(b"an unread result")
        command = sys.executable, "-m", "geltrun.te.shares.worker", ClassPriority.NETWORK
        result = subprocess.run(command, stdin=solver_end, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
