"""A supervisor's handles to its nodes' processes, and to the fork server that creates them."""

import asyncio
import multiprocessing
import os
import pickle
import secrets
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import replace
from multiprocessing.connection import Connection
from pathlib import Path

import psutil

from geltrun.lab.supervisor.fork_server import NODE_LOG_NAME as NODE_LOG_NAME
from geltrun.lab.supervisor.fork_server import Cluster, NodeJob
from geltrun.lab.supervisor.priorities import ROUTER_NICENESS
from geltrun.lab.supervisor.roles import RoleLoader, load_emulated_role
from geltrun.model.errors import RunError
from geltrun.model.node import Role
from geltrun.model.scenario import Fault
from geltrun.model.shares import ClassPriority
from geltrun.node.entry import NodeOptions
from geltrun.node.frames.sockets import listen_unix
from geltrun.node.inventory import Inventory
from geltrun.node.peer_process import PeerProcess
from geltrun.storage.background_log import CompletionFlag
from geltrun.storage.run_directory import NODE_LOCK_NAME

# In each node's data directory. It stays locked while the node restarts.
SUPERVISOR_LOCK_NAME = "supervisor.lock"
# Its arguments are a descriptor and the module search path. Every node has this command line too,
# by which a supervisor of any version recognizes it.
FORK_SERVER_CODE = (
    "import sys; sys.path[:] = sys.argv[2:]; import geltrun.lab.supervisor.preload;"
    " geltrun.lab.supervisor.fork_server.serve_fork_requests(int(sys.argv[1]))"
)
SOLVER_SERVER_MODULE = "geltrun.lab.supervisor.solver_server"
# It kills its process group at the end of its input, which also follows a supervisor's SIGKILL.
WATCHDOG_SCRIPT = "trap '' HUP; read line; kill -KILL 0"
FORK_TIMEOUT_S = 120.0  # includes the fork server's imports
MAX_PENDING_FORKS = 8  # of one server, so that a request never blocks on its socket
MAX_BATCH_WAIT_S = 5.0
EXIT_POLL_INTERVAL_S = 0.005
ADOPTED_POLL_INTERVAL_S = 0.1


class NodeProcess:
    """An adopted process, which an earlier supervisor started, has no connection and no flag."""

    def __init__(
        self,
        process: psutil.Process,
        connection: Connection | None = None,
        completion_flag: CompletionFlag | None = None,
    ) -> None:
        self.pid: int = process.pid
        self.error: str | None = None  # with which the node failed
        self._process = process
        self._peer = PeerProcess()
        self._peer.set_process_id(self.pid)
        self._connection = connection
        self._completion_flag = completion_flag

    @property
    def is_paused(self) -> bool:
        return self._peer.read_stop() is not None

    @property
    def is_running(self) -> bool:
        """The status is the main thread's. Locks and ports are held until the last thread ends."""
        if (status := self._read_status()) != psutil.STATUS_ZOMBIE:
            return status != psutil.STATUS_DEAD
        with suppress(psutil.NoSuchProcess):
            return self._process.num_threads() > 1
        return False

    @property
    def is_log_complete(self) -> bool:
        return self._completion_flag is not None and self._completion_flag.is_set()

    def allow_start(self) -> None:
        if self._connection:
            with suppress(OSError):
                self._connection.send(None)

    def set_paused(self, is_paused: bool) -> None:
        with suppress(psutil.NoSuchProcess):
            self._process.suspend() if is_paused else self._process.resume()

    def kill(self) -> None:
        with suppress(psutil.NoSuchProcess):
            self._process.kill()

    def join(self) -> None:
        while self.is_running:
            time.sleep(EXIT_POLL_INTERVAL_S)

    async def wait_for_exit(self, on_loaded: Callable[[], None]) -> None:
        if self._connection is None:
            on_loaded()
        with suppress(EOFError, OSError):
            while self._connection:
                await wait_until_readable(self._connection.fileno())
                self.error = self._connection.recv()
                if self.error is None:
                    on_loaded()
        while self.is_running:
            await asyncio.sleep(
                EXIT_POLL_INTERVAL_S if self._connection else ADOPTED_POLL_INTERVAL_S
            )

    def close(self) -> None:
        self._peer.set_process_id(0)
        for resource_to_close in (self._connection, self._completion_flag):
            if resource_to_close:
                resource_to_close.close()

    def _read_status(self) -> str:
        with suppress(psutil.NoSuchProcess):
            if self._process.is_running():  # False if another process has its ID by now
                return str(self._process.status())
        return psutil.STATUS_DEAD


class ProcessGroup:
    """With ``has_watchdog``, no node outlives this process, even if it is paused."""

    def __init__(
        self, load_role: RoleLoader = load_emulated_role, has_watchdog: bool = True
    ) -> None:
        self._load_role = load_role
        self._solver_server: subprocess.Popen[bytes] | None = None
        self._watchdog = None
        if has_watchdog:
            command = ["/bin/sh", "-c", WATCHDOG_SCRIPT]
            self._watchdog = subprocess.Popen(command, stdin=subprocess.PIPE, process_group=0)
        self._group_id = group_id = self._watchdog.pid if self._watchdog else os.getpgrp()
        # By whether it forks routers, which must not have the solver in their memory.
        self._servers = {is_router: _ForkServer(group_id) for is_router in (False, True)}

    async def start_node(
        self,
        options: NodeOptions,
        faults: Sequence[Fault] = (),
        waits_for_start: bool = False,
        router_niceness: int = ROUTER_NICENESS,
    ) -> NodeProcess:
        """If this fails or is cancelled, the child exits without running the node."""
        server = self._servers[options.node.role is Role.ROUTER]
        with ExitStack() as stack:
            try:
                cluster = Cluster(options.directory, options.inventory, options.unix_peers)
                child = await server.fork_child(options.node.role, cluster, stack)
                process, connection, flag = child
                options = replace(options, inventory=Inventory({}), unix_peers=frozenset())
                connection.send(
                    NodeJob(options, self._load_role, faults, waits_for_start, router_niceness)
                )
            except (EOFError, OSError, psutil.Error) as error:
                raise RunError(f"the fork server failed: {error!r}") from error
            stack.pop_all()
        return NodeProcess(process, connection, flag)

    def start_solver_server(self, priority: ClassPriority) -> str:
        """Return the path of its socket."""
        with listen_unix(path := f"\0geltrun-solvers-{secrets.token_hex(16)}") as listener:
            command = [sys.executable, "-P", "-m", SOLVER_SERVER_MODULE]
            self._solver_server = subprocess.Popen(
                [*command, str(listener.fileno()), priority],
                stdin=subprocess.PIPE,
                pass_fds=[listener.fileno()],
                process_group=self._group_id,
            )
        return path

    def close(self) -> None:
        """A watchdog kills every process of the group."""
        if self._solver_server:
            self._solver_server.kill()
            self._solver_server.communicate()
        for server in self._servers.values():
            server.stop()
        if self._watchdog:
            self._watchdog.communicate()


class _ForkServer:
    """Its process starts with the first request, and again after a failure."""

    def __init__(self, group_id: int) -> None:
        self._group_id = group_id
        self._running: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._request_limit = asyncio.Semaphore(MAX_PENDING_FORKS)
        self._request_count = 0
        self._is_idle = asyncio.Event()
        self._pickled_cluster: tuple[Cluster, bytes] | None = None  # the last one

    async def fork_child(
        self, role: Role, cluster: Cluster, stack: ExitStack
    ) -> tuple[psutil.Process, Connection, CompletionFlag]:
        """Return once no other fork is due: nodes that run would starve the server of CPU time."""
        self._request_count += 1
        self._is_idle.clear()
        try:
            async with self._request_limit:
                child = await self._request_fork(role, cluster, stack)
        finally:
            self._request_count -= 1
            if not self._request_count:
                self._is_idle.set()
        with suppress(TimeoutError):
            async with asyncio.timeout(MAX_BATCH_WAIT_S):
                await self._is_idle.wait()
        return child

    def stop(self) -> None:
        if self._running:
            (process, requests), self._running = self._running, None
            requests.close()
            process.kill()
            process.wait()

    async def _request_fork(
        self, role: Role, cluster: Cluster, stack: ExitStack
    ) -> tuple[psutil.Process, Connection, CompletionFlag]:
        connection, child_connection = multiprocessing.Pipe()
        stack.enter_context(connection)
        stack.enter_context(child_connection)
        stack.callback((flag := CompletionFlag()).close)
        if self._running is None or self._running[0].poll() is not None:
            self.stop()
            self._running = _start_fork_server()
        running, request = self._running, f"{self._group_id} {role}".encode()
        try:
            with open(os.memfd_create("cluster"), "wb") as file:  # noqa: PTH123 (a descriptor)
                file.write(self._pickle_cluster(cluster))
                file.flush()
                descriptors = child_connection.fileno(), flag.descriptor, file.fileno()
                socket.send_fds(running[1], [request], descriptors)
            child_connection.close()
            async with asyncio.timeout(FORK_TIMEOUT_S):
                await wait_until_readable(connection.fileno())
            return psutil.Process(connection.recv()), connection, flag
        except (EOFError, OSError):
            if self._running is running:
                self.stop()
            raise

    def _pickle_cluster(self, cluster: Cluster) -> bytes:
        if not (self._pickled_cluster and self._pickled_cluster[0] == cluster):
            self._pickled_cluster = cluster, pickle.dumps(cluster)
        return self._pickled_cluster[1]


def _start_fork_server() -> tuple[subprocess.Popen[bytes], socket.socket]:
    requests, server_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with server_socket:
        descriptor = server_socket.fileno()
        command = [sys.executable, "-c", FORK_SERVER_CODE, str(descriptor), *sys.path]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[descriptor]), requests


def find_orphaned_node(lock_path: Path) -> NodeProcess | None:
    """Return the child of a fork server that has ``lock_path`` open, if there is one."""
    target = lock_path.resolve()
    processes = psutil.process_iter()
    return next((NodeProcess(p) for p in processes if find_node_lock(p.pid) == target), None)


def find_node_lock(process_id: int) -> Path | None:
    """Return the open lock file of ``process_id``, if it is a node that a supervisor started."""
    with suppress(psutil.Error):
        if FORK_SERVER_CODE in psutil.Process(process_id).cmdline():
            paths = list_open_paths(process_id)
            return next((path for path in paths if path.name == NODE_LOCK_NAME), None)
    return None


def list_open_paths(process_id: int) -> list[Path]:
    """psutil's ``open_files`` would stat each file, and block on another node's disk."""
    paths = []
    with suppress(OSError):
        for link in Path(f"/proc/{process_id}/fd").iterdir():
            with suppress(FileNotFoundError):
                paths.append(link.readlink())
    return paths


async def wait_until_readable(descriptor: int) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(descriptor)
