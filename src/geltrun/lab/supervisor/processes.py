"""Child processes that never outlive their supervisor.

Nodes are forked from a server that has imported the router's modules, so they share that memory.
They join the process group of a watchdog, which kills the group when the supervisor is gone. That
also covers a supervisor ended by SIGKILL, and a node that is paused.
"""

import asyncio
import logging
import multiprocessing
import os
import resource
import signal
import sys
from collections.abc import Sequence
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess

from geltrun.lab.supervisor.host_faults import HostFaults
from geltrun.lab.supervisor.roles import RoleLoader, load_emulated_role
from geltrun.model.errors import InputError, RunError
from geltrun.model.node import Role
from geltrun.model.scenario import Fault, FaultKind
from geltrun.node.entry import NodeOptions, run_node

NODE_LOG_NAME = "node.log"
# At equal priority, hundreds of busy routers would leave a controller a few percent of one core.
ROUTER_NICENESS = 12

logger = logging.getLogger(__name__)


class ProcessGroup:
    def __init__(self, load_role: RoleLoader = load_emulated_role) -> None:
        self._load_role = load_role
        self._context = multiprocessing.get_context("forkserver")
        self._context.set_forkserver_preload(["geltrun.lab.supervisor.preload"])
        self._watchdog_pipe, child_pipe = self._context.Pipe()
        self._context.Process(target=_run_watchdog, args=(child_pipe,)).start()
        child_pipe.close()
        self._group_id: int = self._watchdog_pipe.recv()

    def start_node(
        self,
        options: NodeOptions,
        barrier: Connection | None = None,
        faults: Sequence[Fault] = (),
    ) -> BaseProcess:
        """Once loaded, the node writes to ``barrier`` and waits for a reply before it serves."""
        arguments = options, self._load_role, self._group_id, barrier, faults
        process: BaseProcess = self._context.Process(target=_run_child, args=arguments)
        try:
            process.start()
        except FileNotFoundError:  # The fork server's socket is in /tmp, which may be cleaned.
            process = multiprocessing.get_context("spawn").Process(
                target=_run_child, args=arguments
            )
            process.start()
        return process

    def close(self) -> None:
        """Kill every process of the group."""
        self._watchdog_pipe.close()


def raise_descriptor_limit() -> None:
    """A supervisor holds five file descriptors per node, and the usual soft limit is 1,024."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


async def wait_until_readable(descriptor: int) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(descriptor)


def _run_watchdog(supervisor_pipe: Connection) -> None:
    os.setpgid(0, 0)
    # The kernel sends SIGHUP to an orphaned process group that has a paused member.
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    try:
        supervisor_pipe.send(os.getpid())
        supervisor_pipe.poll(None)
    finally:
        os.killpg(0, signal.SIGKILL)


def _run_child(
    options: NodeOptions,
    load_role: RoleLoader,
    group_id: int,
    barrier: Connection | None,
    faults: Sequence[Fault],
) -> None:
    os.setpgid(0, group_id)
    if options.node.role is Role.ROUTER:
        os.nice(ROUTER_NICENESS)
    options.data_directory.mkdir(parents=True, exist_ok=True)

    if any(fault.kind in (FaultKind.CLOCK_STEP, FaultKind.ROUTER_POWER_LOSS) for fault in faults):
        HostFaults(options).intercept_system_calls()
    rogue_faults = [fault for fault in faults if fault.kind is FaultKind.CONTROLLER_ROGUE]

    def wait_for_start() -> None:
        if barrier is not None:
            with barrier:
                barrier.send(None)
                barrier.recv()

    try:
        log_path = options.data_directory / NODE_LOG_NAME
        run_node(
            options, lambda options: load_role(options, rogue_faults), wait_for_start, log_path
        )
    except (InputError, RunError) as error:
        logger.error("%s", error)
        sys.exit(1)
    except Exception:
        logger.exception("the node failed")
        sys.exit(1)
