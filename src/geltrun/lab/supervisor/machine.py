"""The supervisor of one machine's nodes. It is on no control path: nodes never call it."""

import asyncio
import logging
import math
import multiprocessing
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from dataclasses import dataclass, field, replace
from multiprocessing import connection
from multiprocessing.process import BaseProcess

import psutil

from geltrun.clock import node_clock
from geltrun.lab.emulator.fault_schedule import get_fault_node, list_fault_changes
from geltrun.lab.supervisor.host_faults import HostFaults
from geltrun.lab.supervisor.partition import PartitionProxy
from geltrun.lab.supervisor.processes import NODE_LOG_NAME, ProcessGroup, wait_until_readable
from geltrun.lab.supervisor.roles import RoleLoader, load_emulated_role
from geltrun.model.errors import RunError
from geltrun.model.events import FaultChanged, NodesStarted, NodesStopped, ProcessExited
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import ROUTER_CRASHES, Fault, FaultKind
from geltrun.node.context import STORE_FILE_NAME
from geltrun.node.entry import NodeOptions, is_before_first_cycle
from geltrun.node.inventory import get_node_slice, read_inventory
from geltrun.storage.deployment import read_network
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.log_segments import Retention
from geltrun.storage.run_directory import RunDirectory, write_volatile_json

# Between two starts of a node; doubled by each of up to MAX_FAILED_STARTS failed starts in a row.
MIN_START_INTERVAL_S = 0.5
PAUSE_POLL_INTERVAL_S = {Role.CONTROLLER: 0.1, Role.ROUTER: 0.5}
# This many failed starts in a row end the run, but only before cycle 0. Later the node is retried
# without limit, because ending the run would stop the nodes of other slices too.
MAX_FAILED_STARTS = 3
MIN_UPTIME_S = 30.0
KILL_TIMEOUT_S = 0.2
KILLING_FAULTS = {FaultKind.CONTROLLER_KILL, *ROUTER_CRASHES}
EXIT_FAULTS = {Role.CONTROLLER: FaultKind.CONTROLLER_KILL, Role.ROUTER: FaultKind.ROUTER_RESTART}
PAUSE_FAULTS = {Role.CONTROLLER: FaultKind.CONTROLLER_PAUSE, Role.ROUTER: FaultKind.ROUTER_PAUSE}

# Called with the seconds that the routers took to load.
OnLoaded = Callable[[float], None]

logger = logging.getLogger(__name__)


@dataclass
class _Child:
    options: NodeOptions
    faults: list[Fault]
    proxy: PartitionProxy
    process: BaseProcess | None = None
    active_faults: set[FaultKind] = field(default_factory=set)
    is_restartable: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def is_paused(self) -> bool:
        return not self.active_faults.isdisjoint(PAUSE_FAULTS.values())


@asynccontextmanager
async def supervise_nodes(
    nodes: Sequence[NodeOptions],
    log_name: str,
    on_loaded: OnLoaded | None = None,
    load_role: RoleLoader = load_emulated_role,
) -> AsyncIterator["Supervisor"]:
    """Keep ``nodes`` running during the block. If ``on_loaded`` is given, none serves earlier."""
    with ExitStack() as stack:
        directory = nodes[0].directory
        directory.log_directory.mkdir(exist_ok=True)
        event_log = EventLogWriter(directory.get_event_log_path(log_name))
        stack.callback(event_log.close)
        names = tuple(str(options.node) for options in nodes)
        event_log.append(NodesStarted(node_clock.read_time(), names))
        event_log.sync()  # After a power loss the log must not end with an earlier stop.
        group = stack.enter_context(closing(ProcessGroup(load_role)))
        supervisor = stack.enter_context(closing(Supervisor(directory, group, event_log)))
        await supervisor.start_nodes(nodes, on_loaded)
        try:
            async with asyncio.TaskGroup() as tasks:
                task = tasks.create_task(supervisor.run())
                yield supervisor
                task.cancel()
        except* RunError as errors:
            error: BaseException = errors
            while isinstance(error, BaseExceptionGroup):
                error = error.exceptions[0]
            raise error from None


class Supervisor:
    def __init__(
        self, directory: RunDirectory, group: ProcessGroup, event_log: EventLogWriter
    ) -> None:
        self._directory = directory
        self._group = group
        self._event_log = event_log
        self._network = read_network(directory.deployment_directory)
        self._inventory = read_inventory(directory.inventory_path)
        self._children: list[_Child] = []
        self._node_faults: dict[NodeId | None, list[Fault]] = defaultdict(list)
        for fault in directory.read_faults():
            self._node_faults[get_fault_node(fault)].append(fault)

    async def start_nodes(self, nodes: Sequence[NodeOptions], on_loaded: OnLoaded | None) -> None:
        barriers, started_at_s, router_load_s = [], time.monotonic(), 0.0
        nodes = sorted(nodes, key=lambda options: options.node.role is not Role.ROUTER)
        unix_peers = frozenset(options.node for options in nodes)
        for options in nodes:
            child = await self._add_child(replace(options, unix_peers=unix_peers))
            barrier, child_barrier = multiprocessing.Pipe()
            with child_barrier:
                child.process = self._group.start_node(child.options, child_barrier, child.faults)
            barriers.append(barrier)
            if on_loaded is None:
                barrier.send(None)
        failure_count = 0
        for options, barrier in zip(nodes, barriers, strict=True):
            if not await _wait_until_loaded(barrier):
                failure_count += 1
                if (
                    on_loaded
                    or failure_count == len(nodes)
                    or is_before_first_cycle(self._directory)
                ):
                    raise _build_start_error(options)
            if options.node.role is Role.ROUTER:
                router_load_s = time.monotonic() - started_at_s
        if on_loaded is not None:
            on_loaded(router_load_s)
            for barrier in barriers:
                barrier.send(None)
        self._write_process_list()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for child in self._children:
                tasks.create_task(self._restart_on_exit(child))
                if child.faults:
                    tasks.create_task(self._inject_faults(child))
                if child.options.node.role in PAUSE_FAULTS:
                    tasks.create_task(self._report_external_pauses(child))

    def get_process_ids(self) -> dict[NodeId, int]:
        return {
            child.options.node: child.process.pid
            for child in self._children
            if child.process and child.process.pid
        }

    def close(self) -> None:
        """Nodes are crash-safe, so they need no orderly shutdown."""
        processes = [child.process for child in self._children if child.process]
        for process in processes:
            process.kill()
        stopped_at_s = node_clock.read_time()
        for process in processes:
            process.join()
        self._event_log.append(NodesStopped(stopped_at_s))
        for child in self._children:
            child.proxy.close()
        self._children.clear()
        self._write_process_list()

    async def _add_child(self, options: NodeOptions) -> _Child:
        faults = self._node_faults.get(options.node, [])
        child = _Child(options, faults, PartitionProxy())
        self._children.append(child)
        if any(fault.kind is FaultKind.CONTROLLER_PARTITION for fault in faults):
            sites = self._network.find_slice_sites(options.node.index)
            peers = [NodeId(Role.ROUTER, site) for site in sites]
            peers.append(NodeId(Role.REPLAYER, options.node.index))
            inventory = await child.proxy.start(options.inventory, peers)
            child.options = replace(child.options, inventory=inventory)
        return child

    async def _restart_on_exit(self, child: _Child) -> None:
        node, failed_start_count = child.options.node, 0
        epoch_s = self._directory.read_manifest().settings.epoch_s
        while process := child.process:
            started_at_s = time.monotonic()
            await wait_until_readable(process.sentinel)
            exit_code, is_external = process.exitcode or 0, child.process is not None
            child.process = None
            process.close()
            self._write_process_list()
            if is_external:
                logger.warning("%s exited with code %d; restarting it", node, exit_code)
                uptime_s = time.monotonic() - started_at_s
                has_failed = exit_code > 0 and uptime_s < MIN_UPTIME_S
                failed_start_count = failed_start_count + 1 if has_failed else 0
                if failed_start_count == MAX_FAILED_STARTS and node_clock.read_time() < epoch_s:
                    raise _build_start_error(child.options)
                await self._delay_restart(node, failed_start_count, uptime_s)
            while child.active_faults & KILLING_FAULTS:
                child.is_restartable.clear()
                await child.is_restartable.wait()
            child.process = self._group.start_node(child.options, None, child.faults)
            if child.is_paused:
                _set_paused(child, is_paused=True)
            self._write_process_list()

    async def _delay_restart(self, node: NodeId, failed_start_count: int, uptime_s: float) -> None:
        kind = EXIT_FAULTS.get(node.role)
        if kind:
            self._log_fault(kind, node, is_active=True, is_external=True)
            _mark_log_complete(self._directory, node)
        interval_s = MIN_START_INTERVAL_S * 2 ** min(failed_start_count, MAX_FAILED_STARTS)
        await asyncio.sleep(interval_s - uptime_s)
        if kind:
            self._log_fault(kind, node, is_active=False, is_external=True)

    async def _inject_faults(self, child: _Child) -> None:
        node, settings = child.options.node, self._directory.read_manifest().settings
        # After a reboot, the faults that started earlier are not repeated.
        faults = [
            fault
            for fault in child.faults
            if settings.get_time(fault.start_cycle, fault.offset_s) > node_clock.read_time()
        ]
        for change in list_fault_changes(faults, settings):
            await asyncio.sleep(change.time_s - node_clock.read_time())
            kind = change.fault.kind
            if kind is FaultKind.CLOCK_STEP:
                step_s = change.fault.step_s
                HostFaults(child.options).step_wall_clock(step_s if change.is_active else -step_s)
                continue
            self._log_fault(kind, node, change.is_active, is_external=False)
            child.active_faults ^= {kind}
            if kind is FaultKind.CONTROLLER_PARTITION:
                child.proxy.set_cut(change.is_active)
            elif kind in PAUSE_FAULTS.values():
                _set_paused(child, change.is_active)
            elif kind in KILLING_FAULTS and change.is_active:
                _kill_child(child, kind)
            elif kind in KILLING_FAULTS:
                child.is_restartable.set()

    async def _report_external_pauses(self, child: _Child) -> None:
        node, was_paused = child.options.node, False
        while True:
            await asyncio.sleep(PAUSE_POLL_INTERVAL_S[node.role])
            is_paused = False
            if child.process and not child.is_paused:
                with suppress(psutil.NoSuchProcess):
                    is_paused = psutil.Process(child.process.pid).status() == psutil.STATUS_STOPPED
            if is_paused != was_paused:
                self._log_fault(PAUSE_FAULTS[node.role], node, is_paused, is_external=True)
            was_paused = is_paused

    def _log_fault(self, kind: FaultKind, node: NodeId, is_active: bool, is_external: bool) -> None:
        event = FaultChanged(
            node_clock.read_time(), kind, node.index, is_active, is_external, node.instance
        )
        self._event_log.append(event)

    def _write_process_list(self) -> None:
        site_names = self._network.topology.site_names
        processes = [
            {
                "role": node.role,
                "name": site_names[node.index] if node.role is Role.ROUTER else str(node),
                "node": str(node),
                "slice": get_node_slice(self._network, node),
                "pid": process_id,
                "address": self._inventory.get_entry(node).address,
            }
            for node, process_id in self.get_process_ids().items()
        ]
        path = self._directory.process_list_path
        try:
            write_volatile_json(processes, path)
        except OSError as error:  # A full disk must not stop the nodes.
            logger.warning("cannot write %s: %s", path, error)


async def _wait_until_loaded(barrier: connection.Connection) -> bool:
    """Return False if the node exited instead."""
    await wait_until_readable(barrier.fileno())
    try:
        barrier.recv()
    except (EOFError, ConnectionResetError):
        return False
    return True


def _build_start_error(options: NodeOptions) -> RunError:
    log_path = options.data_directory / NODE_LOG_NAME
    last_lines = "\n".join(log_path.read_text().splitlines()[-5:])
    return RunError(f"{options.node} cannot start; {log_path} ends with:\n{last_lines}")


def _kill_child(child: _Child, kind: FaultKind) -> None:
    if child.process:
        child.process.kill()
        connection.wait([child.process.sentinel], KILL_TIMEOUT_S)  # for its last write
        child.process = None
    if kind is FaultKind.ROUTER_POWER_LOSS:
        HostFaults(child.options).discard_unsynced_writes()
    else:
        _mark_log_complete(child.options.directory, child.options.node)
    if kind is FaultKind.ROUTER_DISK_LOSS:
        for path in child.options.data_directory.glob(f"{STORE_FILE_NAME}*"):
            path.unlink()


def _mark_log_complete(directory: RunDirectory, node: NodeId) -> None:
    """The machine has outlived the node's process, so none of its records was lost."""
    writer = EventLogWriter(directory.get_event_log_path(node), Retention(math.inf, 0))
    writer.append(ProcessExited(node_clock.read_time()))


def _set_paused(child: _Child, is_paused: bool) -> None:
    if child.process:
        with suppress(psutil.NoSuchProcess):
            process = psutil.Process(child.process.pid)
            process.suspend() if is_paused else process.resume()
