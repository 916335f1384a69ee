"""The supervisor of one machine's nodes. It is on no control path: nodes never call it.

Each node has its own task, and each access to a disk runs in a thread. A node that fails or blocks
therefore delays no other.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from dataclasses import dataclass, field, replace
from functools import cached_property, partial
from typing import TypeVar

from geltrun.clock import node_clock
from geltrun.lab.emulator.fault_schedule import FaultChange, get_fault_node, list_fault_changes
from geltrun.lab.supervisor.host_faults import HostFaults
from geltrun.lab.supervisor.partition import PartitionProxy
from geltrun.lab.supervisor.priorities import (
    RELAY_NICENESS,
    ROUTER_NICENESS,
    compute_router_niceness,
)
from geltrun.lab.supervisor.process_list import ProcessList
from geltrun.lab.supervisor.processes import (
    NODE_LOG_NAME,
    SUPERVISOR_LOCK_NAME,
    NodeProcess,
    ProcessGroup,
    find_orphaned_node,
)
from geltrun.lab.supervisor.roles import RoleLoader, load_emulated_role
from geltrun.model.errors import InputError, RunError
from geltrun.model.events import FaultChanged, NodesStarted, NodesStopped, ProcessExited
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import ROUTER_CRASHES, Fault, FaultKind
from geltrun.model.shares import ShareMode
from geltrun.node.context import STORE_FILE_NAME
from geltrun.node.entry import NodeOptions
from geltrun.storage.background_log import BackgroundEventLog
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.files import hold_lock
from geltrun.storage.log_segments import Retention
from geltrun.storage.run_directory import NODE_LOCK_NAME
from geltrun.storage.selection import DeploymentCatalog

# Between two starts of a node; doubled by each of up to MAX_FAILED_STARTS failed starts in a row.
MIN_START_INTERVAL_S = 0.5
PAUSE_POLL_INTERVAL_S = {Role.CONTROLLER: 0.1, Role.ROUTER: 0.5}
# This many failed starts in a row end a local run, but only before cycle 0. Otherwise the node is
# retried without limit, because ending the supervisor would stop the nodes of other slices too.
MAX_FAILED_STARTS = 3
MIN_UPTIME_S = 30.0
# The first process list waits this long for every node to load, so that it is usually complete.
FIRST_LIST_TIMEOUT_S = 15.0
KILLING_FAULTS = {FaultKind.CONTROLLER_KILL, *ROUTER_CRASHES}
EXIT_FAULTS = {Role.CONTROLLER: FaultKind.CONTROLLER_KILL, Role.ROUTER: FaultKind.ROUTER_RESTART}
PAUSE_FAULTS = {Role.CONTROLLER: FaultKind.CONTROLLER_PAUSE, Role.ROUTER: FaultKind.ROUTER_PAUSE}

# Called with the seconds that the routers took to load.
OnLoaded = Callable[[float], None]
Result = TypeVar("Result")

logger = logging.getLogger(__name__)


@dataclass
class _Child:
    options: NodeOptions
    faults: list[Fault]
    router_niceness: int = ROUTER_NICENESS
    proxy: PartitionProxy | None = None
    lock: ExitStack | None = None
    process: NodeProcess | None = None
    active_faults: set[FaultKind] = field(default_factory=set)
    killing_fault: FaultKind | None = None  # that ended the process
    is_restartable: asyncio.Event = field(default_factory=asyncio.Event)
    # Its result is None once the node has loaded, or the error of its first start.
    first_start: asyncio.Future[str | None] = field(default_factory=asyncio.Future)

    @property
    def is_paused(self) -> bool:
        return not self.active_faults.isdisjoint(PAUSE_FAULTS.values())

    @property
    def fault_kinds(self) -> set[FaultKind]:
        return {fault.kind for fault in self.faults}

    def record_start(self, error: str | None = None) -> None:
        if not self.first_start.done():
            self.first_start.set_result(error)


@asynccontextmanager
async def supervise_nodes(
    nodes: Sequence[NodeOptions],
    log_name: str,
    on_loaded: OnLoaded | None = None,
    load_role: RoleLoader = load_emulated_role,
) -> AsyncIterator["Supervisor"]:
    """Keep ``nodes`` running during the block. Raise ``RunError`` if none of them can start.

    With ``on_loaded`` they are a local run: all must load, none serves before that call, and none
    survives this process's crash. Otherwise they do, and the next supervisor adopts them.
    """
    with (
        closing(ProcessGroup(load_role, has_watchdog=on_loaded is not None)) as group,
        closing(Supervisor(nodes, log_name, group, on_loaded)) as supervisor,
    ):
        try:
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(supervisor.run())
                await supervisor.is_started.wait()
                yield supervisor
                task.cancel()
        except* Exception as errors:  # noqa: BLE001 (the first is raised without its group)
            error: BaseException = errors
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            if on_loaded is None and not isinstance(error, RunError):
                supervisor.detach_nodes()
            raise error from None


class Supervisor:
    def __init__(
        self,
        nodes: Sequence[NodeOptions],
        log_name: str,
        group: ProcessGroup,
        on_loaded: OnLoaded | None,
    ) -> None:
        self.is_started = asyncio.Event()
        self._directory = nodes[0].directory
        self._log_path = self._directory.get_event_log_path(log_name)
        self._group = group
        self._on_loaded = on_loaded
        self._stops_orphans = on_loaded is None
        self._settings = self._directory.read_manifest().settings
        self._node_names = tuple(str(options.node) for options in nodes)
        self._event_log: BackgroundEventLog | None = None
        self._process_list = ProcessList(self._directory, nodes[0].inventory)
        self._is_list_outdated = asyncio.Event()
        self._list_executor = ThreadPoolExecutor(1, "process-list")
        self._executor = ThreadPoolExecutor(2 * len(nodes) + 1, "supervisor")  # one per task
        node_faults: dict[NodeId | None, list[Fault]] = defaultdict(list)
        for fault in self._directory.read_faults():
            node_faults[get_fault_node(fault)].append(fault)
        unix_peers = frozenset(options.node for options in nodes)
        self._children = [
            _Child(replace(options, unix_peers=unix_peers), node_faults[options.node])
            for options in sorted(nodes, key=lambda options: options.node.role is not Role.ROUTER)
        ]

    async def run(self) -> None:
        await self._prepare_routers()
        async with asyncio.TaskGroup() as tasks:
            for child in self._children:
                tasks.create_task(self._supervise_child(child))
            await self._wait_for_first_starts(tasks)
            tasks.create_task(self._update_process_list())
            for child in self._children:
                if child.faults:
                    tasks.create_task(self._inject_faults(child))
            tasks.create_task(self._inject_drains())
            for role in PAUSE_FAULTS:
                tasks.create_task(self._report_external_pauses(role))
            self.is_started.set()

    def get_process_ids(self) -> dict[NodeId, int]:
        return {child.options.node: child.process.pid for child in self._children if child.process}

    def close(self) -> None:
        """Nodes are crash-safe, so they need no orderly shutdown."""
        processes = [child.process for child in self._children if child.process]
        for process in processes:
            process.kill()
        stopped_at_s = node_clock.read_time()
        for process in processes:
            process.join()
            process.close()
        self._executor.shutdown()
        self._list_executor.shutdown()
        if self._stops_orphans and self._stop_orphans():
            if not self._event_log:
                self._write_start_record()
            stopped_at_s = node_clock.read_time()
        if self._event_log:
            self._event_log.append(NodesStopped(stopped_at_s))
            self._event_log.close()
            self._process_list.write_processes({})
        for child in self._children:
            if child.proxy:
                child.proxy.close()
            if child.lock:
                child.lock.close()
        self._children.clear()

    def detach_nodes(self) -> None:
        """Make ``close`` leave the nodes running, and record no stop."""
        self._event_log, self._stops_orphans = None, False
        for child in self._children:
            child.process = None

    def _stop_orphans(self) -> int:
        """Stop the nodes that an earlier supervisor left and this one has not adopted yet.

        Return their count. A node whose supervisor is running cannot be claimed.
        """
        orphans = []
        for child in self._children:
            with suppress(InputError, RunError, OSError):
                if not child.process and (process := _claim_node(child)):
                    process.kill()
                    orphans.append(process)
        for process in orphans:
            process.join()
        return len(orphans)

    async def _prepare_routers(self) -> None:
        """Without this, or after a later migration, the relays and the hubs are only slower."""
        catalog = DeploymentCatalog(self._directory.deployment_directory)
        try:
            niceness = compute_router_niceness(
                await self._run_in_thread(catalog.read_active_network)
            )
        except (InputError, OSError):
            return
        for child in self._children:
            if (node := child.options.node).role is Role.ROUTER and node.index < len(niceness):
                child.router_niceness = int(niceness[node.index])
        relay_count = sum(child.router_niceness == RELAY_NICENESS for child in self._children)
        if relay_count > 1 and self._settings.share_mode is ShareMode.DYNAMIC:
            with suppress(OSError):
                path = self._group.start_solver_server(self._settings.class_priority)
                for child in self._children:
                    child.options = replace(child.options, solver_server_path=path)

    async def _check_first_starts(self) -> None:
        await asyncio.wait(starts := [child.first_start for child in self._children])
        if all(start.result() for start in starts):
            raise RunError(starts[0].result())

    async def _wait_for_first_starts(self, tasks: asyncio.TaskGroup) -> None:
        if self._on_loaded is None:
            check = tasks.create_task(self._check_first_starts())
            await asyncio.wait([check], timeout=FIRST_LIST_TIMEOUT_S)
            return
        started_at_s, router_load_s = time.monotonic(), 0.0
        for child in self._children:
            if error := await child.first_start:
                raise RunError(error)
            if child.options.node.role is Role.ROUTER:
                router_load_s = time.monotonic() - started_at_s
        self._on_loaded(router_load_s)
        self._settings = self._directory.read_manifest().settings
        self._on_loaded = None
        for child in self._children:
            if child.process:
                child.process.allow_start()

    async def _supervise_child(self, child: _Child) -> None:
        node, failed_start_count = child.options.node, 0
        is_local_run = self._on_loaded is not None
        while True:
            started_at_s, is_crash = time.monotonic(), False
            try:
                process = await self._start_child(child)
                started_at_s = time.monotonic()
                await self._wait_for_exit(child, process)
                if child.killing_fault:
                    continue
                log_path = child.options.data_directory / NODE_LOG_NAME
                error, is_crash = process.error and f"{process.error}; see {log_path}", True
            except (InputError, RunError, OSError) as failure:
                error = str(failure)
            except Exception as failure:
                logger.exception("cannot supervise %s", node)
                error = repr(failure)
            logger.warning("%s: %s; restarting it", node, error or "its process ended")
            start_error = f"{node} cannot start: {error or 'its process ended'}"
            child.record_start(start_error)
            uptime_s = time.monotonic() - started_at_s
            failed_start_count = failed_start_count + 1 if error and uptime_s < MIN_UPTIME_S else 0
            is_before_epoch = node_clock.read_time() < self._settings.epoch_s
            if is_local_run and is_before_epoch and failed_start_count == MAX_FAILED_STARTS:
                raise RunError(start_error)
            interval_s = MIN_START_INTERVAL_S * 2 ** min(failed_start_count, MAX_FAILED_STARTS)
            await asyncio.sleep(interval_s - uptime_s)
            if is_crash and (kind := EXIT_FAULTS.get(node.role)):
                self._log_fault(kind, node, is_active=False, is_external=True)

    async def _start_child(self, child: _Child) -> NodeProcess:
        while child.active_faults & KILLING_FAULTS:
            child.is_restartable.clear()
            await child.is_restartable.wait()
        child.killing_fault = None
        process = await self._run_in_thread(partial(_claim_node, child))
        await asyncio.shield(self._start_record)
        if process is None:
            if FaultKind.CONTROLLER_PARTITION in child.fault_kinds and child.proxy is None:
                await self._start_proxy(child)
            waits_for_start = self._on_loaded is not None
            process = await self._group.start_node(
                child.options, child.faults, waits_for_start, child.router_niceness
            )
            if waits_for_start and self._on_loaded is None:  # The others were released meanwhile.
                process.allow_start()
        child.process = process
        self._is_list_outdated.set()
        if child.killing_fault:  # It began during the start.
            process.kill()
        elif PAUSE_FAULTS.get(child.options.node.role) in child.fault_kinds:
            process.set_paused(child.is_paused)  # An earlier supervisor may have paused it.
        return process

    async def _wait_for_exit(self, child: _Child, process: NodeProcess) -> None:
        await process.wait_for_exit(child.record_start)
        with closing(process):
            child.process = None
            self._is_list_outdated.set()
            if kind := EXIT_FAULTS.get(child.options.node.role):
                if not child.killing_fault:
                    self._log_fault(kind, child.options.node, is_active=True, is_external=True)
                if process.is_log_complete and child.killing_fault != FaultKind.ROUTER_POWER_LOSS:
                    await self._run_in_thread(partial(_mark_log_complete, child.options))

    @cached_property
    def _start_record(self) -> asyncio.Future[None]:
        """It is written once a node is claimed, so a second supervisor changes no file."""
        return self._run_in_thread(self._write_start_record)

    def _write_start_record(self) -> None:
        event_log = BackgroundEventLog(self._log_path)
        event_log.append(NodesStarted(node_clock.read_time(), self._node_names))
        event_log.sync()  # After a power loss the log must not end with an earlier stop.
        self._event_log = event_log

    async def _start_proxy(self, child: _Child) -> None:
        options, proxy = child.options, PartitionProxy()
        read_first_network = partial(read_network, self._directory.deployment_directory)
        routers = (await self._run_in_thread(read_first_network)).find_slice_routers(
            options.node.index
        )
        peers = [NodeId(Role.ROUTER, router) for router in routers]
        peers.append(NodeId(Role.REPLAYER, options.node.index))
        child.options = replace(options, inventory=await proxy.start(options.inventory, peers))
        child.proxy = proxy
        if FaultKind.CONTROLLER_PARTITION in child.active_faults:
            proxy.set_cut(True)

    def _list_future_changes(self, faults: Iterable[Fault]) -> list[FaultChange]:
        """After a reboot, the faults that started earlier are not repeated."""
        settings, now_s = self._settings, node_clock.read_time()
        faults = (f for f in faults if settings.get_time(f.start_cycle, f.offset_s) > now_s)
        return list_fault_changes(faults, settings)

    async def _inject_drains(self) -> None:
        faults = (fault for child in self._children for fault in child.faults)
        drains = (fault for fault in faults if fault.kind is FaultKind.ROUTER_DRAIN)
        if changes := self._list_future_changes(drains):
            from geltrun.lab.supervisor.drains import inject_drains  # loads gRPC

            try:
                await inject_drains(self._directory, changes)
            except (InputError, OSError) as error:
                logger.error("cannot drain routers: %s", error)

    async def _inject_faults(self, child: _Child) -> None:
        faults = (fault for fault in child.faults if fault.kind is not FaultKind.ROUTER_DRAIN)
        for change in self._list_future_changes(faults):
            await asyncio.sleep(change.time_s - node_clock.read_time())
            try:
                await self._apply_fault(child, change.fault, change.is_active)
            except (InputError, OSError) as error:
                logger.error("cannot inject a fault into %s: %s", child.options.node, error)

    async def _apply_fault(self, child: _Child, fault: Fault, is_active: bool) -> None:
        kind = fault.kind
        if kind is FaultKind.CLOCK_STEP:
            step_s = fault.step_s if is_active else -fault.step_s
            await self._run_in_thread(partial(HostFaults(child.options).step_wall_clock, step_s))
            return
        self._log_fault(kind, child.options.node, is_active, is_external=False)
        child.active_faults ^= {kind}
        if kind is FaultKind.CONTROLLER_PARTITION and child.proxy:
            child.proxy.set_cut(is_active)
        elif kind in PAUSE_FAULTS.values() and child.process:
            child.process.set_paused(is_active)
        elif kind in KILLING_FAULTS and is_active:
            child.killing_fault = kind
            if child.process:
                child.process.kill()
            discard_data = partial(_discard_data, child.options, child.process, kind)
            await asyncio.sleep(0)  # Starting a thread would delay simultaneous kills.
            await self._run_in_thread(discard_data)
        elif kind in KILLING_FAULTS:
            child.is_restartable.set()

    async def _report_external_pauses(self, role: Role) -> None:
        children = [child for child in self._children if child.options.node.role is role]
        paused_nodes: set[NodeId] = set()
        while children:
            await asyncio.sleep(PAUSE_POLL_INTERVAL_S[role])
            previous_nodes, paused_nodes = (
                paused_nodes,
                {
                    child.options.node
                    for child in children
                    if child.process and child.process.is_paused and not child.is_paused
                },
            )
            for node in sorted(paused_nodes ^ previous_nodes):
                self._log_fault(PAUSE_FAULTS[role], node, node in paused_nodes, is_external=True)

    async def _update_process_list(self) -> None:
        while await self._is_list_outdated.wait():
            self._is_list_outdated.clear()
            await asyncio.get_running_loop().run_in_executor(
                self._list_executor, self._process_list.write_processes, self.get_process_ids()
            )

    def _log_fault(self, kind: FaultKind, node: NodeId, is_active: bool, is_external: bool) -> None:
        event = FaultChanged(
            node_clock.read_time(), kind, node.index, is_active, is_external, node.instance
        )
        if self._event_log:
            self._event_log.append(event)

    def _run_in_thread(self, function: Callable[[], Result]) -> asyncio.Future[Result]:
        return asyncio.get_running_loop().run_in_executor(self._executor, function)


def _claim_node(child: _Child) -> NodeProcess | None:
    """Return the node's process, if an earlier supervisor left it. Raise if it cannot start."""
    if child.lock is None:
        lock = ExitStack()
        lock.enter_context(hold_lock(child.options.data_directory / SUPERVISOR_LOCK_NAME))
        child.lock = lock
    try:
        with child.options.lock_node(NODE_LOCK_NAME):
            return None
    except RunError:
        if not (process := find_orphaned_node(child.options.data_directory / NODE_LOCK_NAME)):
            raise
    if FaultKind.CONTROLLER_PARTITION not in child.fault_kinds:
        return process
    process.kill()  # Its connections led through the earlier supervisor's proxy.
    process.join()
    return None


def _discard_data(options: NodeOptions, process: NodeProcess | None, kind: FaultKind) -> None:
    if process:
        process.join()  # for its last write
    if kind is FaultKind.ROUTER_POWER_LOSS:
        HostFaults(options).discard_unsynced_writes()
    elif kind is FaultKind.ROUTER_DISK_LOSS:
        for path in options.data_directory.glob(f"{STORE_FILE_NAME}*"):
            path.unlink()


def _mark_log_complete(options: NodeOptions) -> None:
    """The node had passed each event to the kernel, and the machine has outlived its process."""
    path = options.directory.get_event_log_path(options.node)
    EventLogWriter(path, Retention(math.inf, 0)).append(ProcessExited(node_clock.read_time()))
