"""Exhaustive exploration of the smallest cases, up to a bound on the number of faults.

Each message and each disk write of the first cycles is a choice point, with a fixed list of faults.
An execution is deterministic given the faults chosen, so the search needs no snapshot of the cores:
it replays from the start, and extends each execution by one fault at each later choice point.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from enum import StrEnum, auto
from functools import partial

from checking.contended_network import (
    EDGE_SLICE,
    build_adversarial_controller,
    build_contended_network,
)
from checking.fuzzing import MAX_RECOVERY_CYCLES, SETTINGS
from checking.invariants import CheckedCluster, InvariantError
from geltrun.lab.simulation.environment import Environment, Machine, WriteOutcome
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import LEASE_CYCLES

LATE_S = 1.2 * SETTINGS.cycle_s  # after the next cycle's rollout
OUTAGE_S = (LEASE_CYCLES + 1.2) * SETTINGS.cycle_s  # after every lease has ended


class Deviation(StrEnum):
    LOSE = auto()
    DELAY = auto()
    DUPLICATE = auto()
    PARTITION = auto()  # this direction of this channel, for OUTAGE_S
    RESTART = auto()  # of the sender or writer, right after the current step
    OUTAGE = auto()  # likewise, but it stays down for OUTAGE_S
    EMPTY_DISK = auto()  # a restart with an empty disk
    RESTORED_DISK = auto()  # a restart with the disk as provisioned
    SECOND_INSTANCE = auto()  # of the controller, with a newly provisioned disk
    FAIL_UNSTORED = auto()
    FAIL_STORED = auto()
    CRASH_UNSTORED = auto()
    CRASH_STORED = auto()


_CRASHES = (Deviation.RESTART, Deviation.OUTAGE, Deviation.EMPTY_DISK, Deviation.RESTORED_DISK)
_MESSAGE_DELAYS: dict[Deviation, tuple[float, ...]] = {
    Deviation.LOSE: (),
    Deviation.DELAY: (LATE_S,),
    Deviation.DUPLICATE: (0.0, LATE_S),
    Deviation.PARTITION: (),
}
_WRITE_OUTCOMES = {
    Deviation.FAIL_UNSTORED: WriteOutcome(is_stored=False, is_reported=False),
    Deviation.FAIL_STORED: WriteOutcome(is_reported=False),
    Deviation.CRASH_UNSTORED: WriteOutcome(is_stored=False, crashes=True),
    Deviation.CRASH_STORED: WriteOutcome(crashes=True),
}

# Pairs of a choice point's index and the fault injected there, ascending.
Deviations = tuple[tuple[int, Deviation], ...]


@dataclass(frozen=True)
class Bounds:
    router_count: int
    cycle_count: int  # the cycles that have choice points
    fault_count: int  # per execution


class Execution(Environment):
    """Routers' clocks are alternately as far ahead and as far behind as is tolerated."""

    def __init__(self, bounds: Bounds, deviations: Deviations) -> None:
        self.choice_points: list[Sequence[Deviation]] = []
        self._deviations = dict(deviations)
        self._window_end_s = self._healed_at_s = SETTINGS.get_cycle_start(bounds.cycle_count)
        self._blocked_until_s: dict[tuple[Machine, Machine], float] = {}
        self._crashes: dict[NodeId, Deviation] = {}
        self._has_second_instance = False
        scenario, deployment = build_contended_network(bounds.router_count, is_saturated=False)
        self.cluster = CheckedCluster(
            scenario, deployment, SETTINGS, [EDGE_SLICE], self, build_adversarial_controller
        )

    def run(self) -> None:
        """Raise ``InvariantError`` on a violation."""
        self.cluster.start_nodes()
        self.cluster.run_until(self._window_end_s - 0.001)
        self.cluster.run_until(self._healed_at_s - 0.001)
        self.cluster.run_until_recovered(MAX_RECOVERY_CYCLES)

    def draw_message_delays(self, sender: Machine, receiver: Machine) -> tuple[float, ...]:
        scheduler = self.cluster.scheduler
        if scheduler.now_s < self._blocked_until_s.get((sender, receiver), 0.0):
            return ()
        options = [*_MESSAGE_DELAYS, *_CRASHES]
        if sender.node.role is Role.CONTROLLER and not self._has_second_instance:
            options.append(Deviation.SECOND_INSTANCE)
        deviation = self._choose_deviation(sender.node, options)
        if deviation is Deviation.PARTITION:
            self._blocked_until_s[sender, receiver] = scheduler.now_s + OUTAGE_S
        elif deviation is Deviation.SECOND_INSTANCE:
            self._has_second_instance = True
            spare = replace(sender, record=self.cluster.build_initial_record(sender.node))
            scheduler.call_later(0.0, partial(self.cluster.start_controller, spare))
        return _MESSAGE_DELAYS.get(deviation, (0.0,)) if deviation else (0.0,)

    def draw_write_outcome(self, node: NodeId) -> WriteOutcome:
        deviation = self._choose_deviation(node, list(_WRITE_OUTCOMES))
        return _WRITE_OUTCOMES[deviation] if deviation else WriteOutcome()

    def draw_crash(self, node: NodeId) -> bool:
        return node in self._crashes

    def draw_surviving_record(self, machine: Machine) -> bytes | None:
        node, record = machine.node, machine.record
        if self._crashes.get(node) is Deviation.RESTORED_DISK:
            return self.cluster.build_initial_record(node)
        return None if self._crashes.get(node) is Deviation.EMPTY_DISK else record

    def draw_restart_delay(self, node: NodeId) -> float:
        return OUTAGE_S if self._crashes.pop(node, None) is Deviation.OUTAGE else 0.0

    def draw_clock_offset(self, node: NodeId) -> float:
        return SETTINGS.clock_error_s * (-1 if node.index % 2 else 1)

    def _choose_deviation(self, node: NodeId, options: Sequence[Deviation]) -> Deviation | None:
        now_s = self.cluster.scheduler.now_s
        if now_s >= self._window_end_s:
            return None
        deviation = self._deviations.get(len(self.choice_points))
        self.choice_points.append(options)
        if deviation is not None:
            is_outage = deviation in (Deviation.OUTAGE, Deviation.PARTITION)
            self._healed_at_s = max(self._healed_at_s, now_s + (OUTAGE_S if is_outage else LATE_S))
            if deviation in _CRASHES:
                self._crashes[node] = deviation
        return deviation


def list_extensions(bounds: Bounds, deviations: Deviations = ()) -> list[Deviations]:
    """Check one execution, and return those with one more fault after its last."""
    execution = Execution(bounds, deviations)
    try:
        execution.run()
    except InvariantError as error:
        error.add_note(f"{bounds}, deviations {deviations}")
        raise
    first_index = deviations[-1][0] + 1 if deviations else 0
    return [
        (*deviations, (index, deviation))
        for index in range(first_index, len(execution.choice_points))
        for deviation in execution.choice_points[index]
        if len(deviations) < bounds.fault_count
    ]


def explore_executions(bounds: Bounds, deviations: Deviations = ()) -> Iterator[Deviations]:
    """Check and yield every execution within ``bounds`` that begins with ``deviations``."""
    extensions = list_extensions(bounds, deviations)
    yield deviations
    for extension in extensions:
        yield from explore_executions(bounds, extension)
