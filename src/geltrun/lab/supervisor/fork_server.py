"""The process from which nodes are forked, so that they share the memory of its modules.

``multiprocessing``'s fork server needs a temporary directory, a working directory and writable
standard streams for each start, and reports its own exit as that of every child.

A request is a process group ID, a role and three descriptors: the child's connection to the
supervisor, its ``CompletionFlag``, and a file with its pickled ``Cluster``. On that connection the
child sends its process ID, receives a ``NodeJob``, sends None once it has loaded, and sends the
error's text if it fails.
"""

import gc
import logging
import os
import pickle
import signal
import socket
import threading
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import lru_cache
from multiprocessing.connection import Connection
from typing import NamedTuple

import psutil

from geltrun.lab.supervisor.host_faults import HostFaults
from geltrun.lab.supervisor.priorities import ROUTER_NICENESS, START_NICENESS
from geltrun.lab.supervisor.roles import RoleLoader, preload_role
from geltrun.model.errors import InputError, RunError
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind
from geltrun.node.child_processes import start_parent_thread
from geltrun.node.entry import NodeCrashError, NodeOptions, is_before_first_cycle, run_node
from geltrun.node.inventory import Inventory
from geltrun.storage.background_log import CompletionFlag
from geltrun.storage.run_directory import RunDirectory

NODE_LOG_NAME = "node.log"
START_DURATION_S = 6.0
MAX_REQUEST_BYTES = 32
MAX_ERROR_LENGTH = 2000

logger = logging.getLogger(__name__)


class Cluster(NamedTuple):
    """The large fields of ``NodeOptions``. The server unpickles them once for all its children."""

    directory: RunDirectory
    inventory: Inventory
    unix_peers: frozenset[NodeId]


@dataclass(frozen=True)
class NodeJob:
    options: NodeOptions  # A child replaces the fields of its ``Cluster``.
    load_role: RoleLoader
    faults: Sequence[Fault]
    waits_for_start: bool  # Once loaded, the node serves only after another message.
    router_niceness: int = ROUTER_NICENESS


def serve_fork_requests(descriptor: int) -> None:
    """Return when the supervisor has closed its end of the socket ``descriptor``."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    # The kernel sends SIGHUP to an orphaned process group that has a paused member.
    signal.signal(signal.SIGHUP, signal.SIG_IGN)
    with socket.socket(fileno=descriptor) as requests:
        while True:
            request, descriptors, _, _ = socket.recv_fds(requests, MAX_REQUEST_BYTES, 3)
            if not request:
                return
            group_id, role = request.decode().split()
            file = descriptors.pop()
            cluster = _preload_once(Role(role), os.pread(file, os.fstat(file).st_size, 0))
            os.close(file)
            if os.fork() == 0:
                try:
                    requests.close()
                    os._exit(_run_child(int(group_id), cluster, *descriptors))
                finally:
                    os._exit(1)
            for each in descriptors:
                os.close(each)


@lru_cache(maxsize=len(Role))
def _preload_once(role: Role, pickled_cluster: bytes) -> Cluster:
    cluster: Cluster = pickle.loads(pickled_cluster)
    with suppress(Exception):  # The child loads it again, and reports the error.
        preload_role(role, cluster.directory)
    gc.freeze()  # A collection in a child would write to every inherited object and copy its page.
    return cluster


def _run_child(
    group_id: int, cluster: Cluster, connection_descriptor: int, flag_descriptor: int
) -> int:
    """Return the exit status."""
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    os.set_inheritable(connection_descriptor, False)
    os.setpgid(0, group_id)  # before the supervisor knows the process, and could pause it
    connection = Connection(connection_descriptor)
    connection.send(os.getpid())
    job: NodeJob = connection.recv()
    job = replace(job, options=replace(job.options, **cluster._asdict()))
    try:
        _run_job(job, connection, CompletionFlag(flag_descriptor))
    except Exception as error:
        is_expected = isinstance(error, InputError | RunError | OSError)
        if not isinstance(error, NodeCrashError):
            logger.error("the node failed: %s", error, exc_info=not is_expected)
        connection.send((str(error) if is_expected else repr(error))[:MAX_ERROR_LENGTH])
        return 1
    return 0


def _lower_priority(parent_thread_id: int, increment: int) -> None:
    """On Linux each thread has its own niceness."""
    niceness = os.nice(increment)
    for thread_id in {each.id for each in psutil.Process().threads()} - {parent_thread_id}:
        with suppress(OSError):  # It may have ended.
            os.setpriority(os.PRIO_PROCESS, thread_id, niceness)


def _run_job(job: NodeJob, connection: Connection, completion_flag: CompletionFlag) -> None:
    options, faults = job.options, job.faults
    is_router = options.node.role is Role.ROUTER
    has_start_priority = is_router and not is_before_first_cycle(options.directory)
    increment = max(job.router_niceness - START_NICENESS, 0) * has_start_priority  # after the start
    if is_router:
        parent_thread_id = start_parent_thread()
        os.nice(job.router_niceness - increment)
    kinds = {fault.kind for fault in faults}
    if kinds & {FaultKind.CLOCK_STEP, FaultKind.ROUTER_POWER_LOSS}:
        HostFaults(options).intercept_system_calls(FaultKind.CLOCK_STEP in kinds)
    rogue_faults = [fault for fault in faults if fault.kind is FaultKind.CONTROLLER_ROGUE]

    def wait_for_start() -> None:
        if increment:
            timer = threading.Timer(
                START_DURATION_S, _lower_priority, [parent_thread_id, increment]
            )
            timer.daemon = True
            timer.start()
        with suppress(OSError):  # The node does not depend on its supervisor.
            connection.send(None)
        if job.waits_for_start:
            connection.recv()

    run_node(
        options,
        lambda options: job.load_role(options, rogue_faults),
        wait_for_start,
        options.data_directory / NODE_LOG_NAME,
        completion_flag,
    )
