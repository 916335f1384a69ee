"""When a supervisor or a simulation starts and ends each fault of a scenario."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass

from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import ClusterSettings

# A controller fault without an offset starts this fraction of a cycle early, to precede the read.
CONTROLLER_FAULT_LEAD = 0.02


@dataclass(frozen=True)
class FaultChange:
    time_s: float
    fault: Fault
    is_active: bool


def get_fault_node(fault: Fault) -> NodeId | None:
    """Return None for a link or share fault, which the replayers signal to the routers."""
    return NodeId(fault.kind.role, fault.target, fault.instance) if fault.kind.role else None


def list_fault_changes(faults: Iterable[Fault], settings: ClusterSettings) -> list[FaultChange]:
    """Return the changes in time order.

    Overlapping faults of one kind and target are merged, except clock steps, which add up.
    """
    changes = []
    for fault in faults:
        start_s = settings.get_time(fault.start_cycle, fault.offset_s)
        if fault.kind.role is Role.CONTROLLER and not fault.offset_s:
            start_s -= CONTROLLER_FAULT_LEAD * settings.cycle_s
        changes.append(FaultChange(start_s, fault, is_active=True))
        if math.isfinite(end_cycle := fault.end[0]):
            end_s = settings.get_time(int(end_cycle), fault.end[1])
            changes.append(FaultChange(end_s, fault, is_active=False))

    active_count: Counter[tuple[FaultKind, int, int]] = Counter()
    merged_changes = []
    for change in sorted(changes, key=lambda change: (change.time_s, not change.is_active)):
        key = change.fault.kind, change.fault.target, change.fault.instance
        active_count[key] += 1 if change.is_active else -1
        if active_count[key] == int(change.is_active) or key[0] is FaultKind.CLOCK_STEP:
            merged_changes.append(change)
    return merged_changes
