"""Applies the ``[[events]]`` of a scenario to a cluster."""

from functools import partial

from geltrun.lab.emulator.fault_schedule import get_fault_node, list_fault_changes
from geltrun.lab.emulator.rogue import RogueController
from geltrun.lab.simulation.cluster import SimulatedCluster
from geltrun.model.events import FaultChanged
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind


class ScenarioFaults:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._active_faults: dict[NodeId, dict[FaultKind, Fault]] = {}

    def schedule_faults(self) -> None:
        """Call before ``start_nodes``, so that a fault precedes its cycle's counter read."""
        settings = self._cluster.settings
        for change in list_fault_changes(self._cluster.scenario.faults, settings):
            fault = change.fault
            time_s = max(change.time_s, settings.get_time(fault.start_cycle, fault.offset_s))
            action = partial(self._apply_change, fault, change.is_active)
            self._cluster.scheduler.call_at(time_s, action)

    def _apply_change(self, fault: Fault, is_active: bool) -> None:
        cluster, node = self._cluster, get_fault_node(fault)
        if fault.kind is FaultKind.LINK_DOWN:
            cluster.link_layer.set_link_failure(fault.target, is_active)
        if node is None:
            return
        if node in cluster.machines:
            now_s = cluster.scheduler.now_s
            cluster.supervisor_log(FaultChanged(now_s, fault.kind, fault.target, is_active))
        active_faults = self._active_faults.setdefault(node, {})
        if is_active:
            active_faults[fault.kind] = fault
        else:
            del active_faults[fault.kind]
        if node.role is Role.ROUTER:
            self._update_router(node, fault.kind, is_active)
        elif node in cluster.machines:
            self._update_controller(node, fault.kind, is_active)

    def _update_router(self, node: NodeId, kind: FaultKind, is_active: bool) -> None:
        cluster = self._cluster
        if kind is FaultKind.ROUTER_DISK_LOSS and node in cluster.machines:
            cluster.machines[node].record = None
        if is_active and len(self._active_faults[node]) == 1:
            cluster.stop_router(node.index)
        elif not self._active_faults[node]:
            cluster.start_router(node.index)

    def _update_controller(self, node: NodeId, kind: FaultKind, is_active: bool) -> None:
        cluster, active_faults = self._cluster, self._active_faults[node]
        processes = cluster.controllers[node.index]
        if kind is FaultKind.CONTROLLER_PARTITION:
            cluster.partitioned_slices ^= {node.index}
            if processes and not is_active:
                cluster.connect_controller(processes[0])
        elif kind is not FaultKind.CONTROLLER_PAUSE:
            # A rogue period starts and ends with a restart, as a faulty release would.
            if processes:
                cluster.stop_controller(processes[0])
            if FaultKind.CONTROLLER_KILL not in active_faults:
                rogue = active_faults.get(FaultKind.CONTROLLER_ROGUE)
                build = partial(RogueController, is_creeping=rogue.is_creeping) if rogue else None
                cluster.start_controller(cluster.machines[node], build)
        for process in processes:
            process.set_paused(FaultKind.CONTROLLER_PAUSE in active_faults)
