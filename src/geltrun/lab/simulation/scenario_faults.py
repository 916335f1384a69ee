"""Applies the ``[[events]]`` of a scenario to a simulated cluster."""

from functools import partial

from geltrun.lab.emulator.fault_schedule import get_fault_node, list_fault_changes
from geltrun.lab.emulator.rogue import RogueController
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.lab.simulation.scheduler import Scheduler
from geltrun.model.events import Event, EventSink, FaultChanged, Heartbeat, RecordSaved
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, Version
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import ROUTER_CRASHES, SHARE_FAULTS, Fault, FaultKind
from geltrun.storage.event_log import HEARTBEAT_INTERVAL_S


class _UnsyncedLog:
    """Withholds a router's events until a router process would have synced its log."""

    def __init__(self, log: EventSink, scheduler: Scheduler) -> None:
        self._log = log
        self._scheduler = scheduler
        self.events: list[Event] = []

    def append(self, event: Event) -> None:
        self.events.append(event)
        if isinstance(event, RecordSaved):
            self._scheduler.call_later(0.0, self.sync)

    def sync(self) -> None:
        for event in self.events:
            self._log(event)
        self.events.clear()


class ScenarioFaults:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._active_faults: dict[NodeId, dict[FaultKind, Fault]] = {}
        self._unsynced_logs: dict[NodeId, _UnsyncedLog] = {}  # of the routers that lose power
        self._write_count = 0

    def schedule_faults(self) -> None:
        """Call before ``start_nodes``, so that a fault precedes its cycle's counter read."""
        cluster, settings = self._cluster, self._cluster.settings
        faults = cluster.scenario.faults
        for change in list_fault_changes(faults, settings):
            fault = change.fault
            time_s = max(change.time_s, settings.get_time(fault.start_cycle, fault.offset_s))
            cluster.scheduler.call_at(time_s, partial(self._apply_change, fault, change.is_active))
        nodes = {get_fault_node(f) for f in faults if f.kind is FaultKind.ROUTER_POWER_LOSS}
        for node, machine in cluster.machines.items():
            if node in nodes:
                log = self._unsynced_logs[node] = _UnsyncedLog(machine.log, cluster.scheduler)
                machine.log = log.append
        self._log_heartbeats()

    def sync_logs(self) -> None:
        """Call at the end of the run."""
        for log in self._unsynced_logs.values():
            log.sync()

    def _log_heartbeats(self) -> None:
        for node, log in self._unsynced_logs.items():
            if (router := self._cluster.routers.get(node.index)) and not router.is_paused:
                log.append(Heartbeat(router.read_clock()))
                log.sync()
        self._cluster.scheduler.call_later(HEARTBEAT_INTERVAL_S, self._log_heartbeats)

    def _apply_change(self, fault: Fault, is_active: bool) -> None:
        cluster, node, kind = self._cluster, get_fault_node(fault), fault.kind
        if kind is FaultKind.LINK_DOWN:
            cluster.link_layer.set_link_failure(fault.target, is_active)
        if fault.kind in SHARE_FAULTS and cluster.share_network:
            cluster.share_network.slice_faults[fault.target] ^= {fault.kind}
        if node is None:
            return
        if kind is FaultKind.ROUTER_DRAIN:
            self._write_count += 1
            key = IntentKey(IntentKind.ROUTER_DRAIN, fault.target)
            self._write_record(IntentRecord(key, Version(self._write_count), is_active))
            return
        if kind is FaultKind.CLOCK_STEP:
            if node in cluster.machines:
                cluster.step_wall_clock(node, fault.step_s if is_active else -fault.step_s)
            return
        if node in cluster.machines:
            now_s = cluster.scheduler.now_s
            event = FaultChanged(now_s, kind, fault.target, is_active, instance=fault.instance)
            cluster.supervisor_log(event)
        active_faults = self._active_faults.setdefault(node, {})
        if is_active:
            active_faults[kind] = fault
        else:
            del active_faults[kind]
        if node.role is Role.ROUTER:
            self._update_router(node, kind, is_active)
        elif node in cluster.machines:
            self._update_controller(node, kind, is_active)

    def _write_record(self, record: IntentRecord) -> None:
        """Like an operator's command, write to every router that responds."""
        link_layer = self._cluster.link_layer
        routers = link_layer.speakers.keys() - link_layer.paused_at_s.keys()
        for router in sorted(routers):
            link_layer.speakers[router].originate_advertisements([record])
        if not routers:
            self._cluster.scheduler.call_later(1.0, partial(self._write_record, record))

    def _update_router(self, node: NodeId, kind: FaultKind, is_active: bool) -> None:
        cluster, active_faults = self._cluster, self._active_faults[node]
        if machine := cluster.machines.get(node):
            if kind is FaultKind.ROUTER_DISK_LOSS:
                machine.record = None
            elif kind is FaultKind.ROUTER_POWER_LOSS:
                self._unsynced_logs[node].events.clear()
        if kind is FaultKind.ROUTER_POWER_LOSS:
            cluster.erase_memory(node)
        crash_count = len(ROUTER_CRASHES & active_faults.keys())
        if kind in ROUTER_CRASHES and crash_count == int(is_active):
            (cluster.stop_router if is_active else cluster.start_router)(node.index)
        if not crash_count:
            cluster.link_layer.set_paused(node.index, FaultKind.ROUTER_PAUSE in active_faults)

    def _update_controller(self, node: NodeId, kind: FaultKind, is_active: bool) -> None:
        cluster, active_faults = self._cluster, self._active_faults[node]
        process = cluster.find_controller(node)
        if kind is FaultKind.CONTROLLER_PARTITION:
            cluster.partitioned_controllers ^= {node}
            if process and not is_active:
                cluster.connect_controller(process)
        elif kind is not FaultKind.CONTROLLER_PAUSE:
            # A rogue period starts and ends with a restart, as a faulty release would.
            if process:
                cluster.stop_controller(process)
            if FaultKind.CONTROLLER_KILL not in active_faults:
                rogue = active_faults.get(FaultKind.CONTROLLER_ROGUE)
                build = partial(RogueController, is_creeping=rogue.is_creeping) if rogue else None
                cluster.start_controller(cluster.machines[node], build)
        if process := cluster.find_controller(node):
            process.set_paused(FaultKind.CONTROLLER_PAUSE in active_faults)
