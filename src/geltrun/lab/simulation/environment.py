"""Everything that a simulated node does not control: its network, disk, CPU and clock."""

import math
from dataclasses import dataclass
from typing import Protocol

from geltrun.model.device import NO_LIMITS, DesiredState
from geltrun.model.events import EventSink
from geltrun.model.node import NodeId
from geltrun.model.shares import SavedShares, ShareMessage
from geltrun.model.write_marker import WriteMarker

WRITE_DURATION_S = 0.002
SOLVE_DURATION_S = 0.1  # at least twice a warm planning step on 180 sites


class Device(Protocol):
    """What a router programs through a driver. It outlives the router's process."""

    def is_running(self) -> bool:
        """Return False from a power loss of its machine until the next ``start_apply``."""

    def start_apply(self, state: DesiredState) -> None:
        """Later call ``finish_apply`` of the process that runs now."""


@dataclass(eq=False)
class Machine:
    node: NodeId
    log: EventSink
    record: bytes | None  # the content of the disk
    marked_record: bytes | None = None  # the last one written; only a disk image restores this
    has_rebooted: bool = False  # since the last write
    boot_count: int = 0
    wall_clock_error_s: float = 0.0  # the sum of its steps
    device: Device | None = None  # without one, a router's state is in force at once
    saved_shares: SavedShares | None = None
    stopped_at_s: float = -math.inf  # true time, of its router's last process

    @property
    def marker(self) -> WriteMarker:
        if self.record != self.marked_record:
            return WriteMarker.INVALID
        return WriteMarker.EARLIER_BOOT if self.has_rebooted else WriteMarker.CURRENT_BOOT


@dataclass(frozen=True)
class WriteOutcome:
    duration_s: float = WRITE_DURATION_S
    is_stored: bool = True  # whether the record reaches the disk
    is_reported: bool = True  # whether the write call reports success
    crashes: bool = False  # whether the writer crashes before it learns the outcome


class Environment:
    """The environment of ``geltrun simulate``, in which only the scenario causes faults.

    A subclass injects faults by overriding the draws.
    """

    device_limits = NO_LIMITS  # of every router

    def draw_message_delays(self, sender: Machine, receiver: Machine) -> tuple[float, ...]:
        """Return the delay, beyond propagation, of each copy of a message that arrives."""
        return (0.0,)

    def draw_share_delays(self, receiver: int, message: ShareMessage) -> tuple[float, ...]:
        """Likewise, for a message between two routers' share agents."""
        return (0.0,)

    def draw_write_outcome(self, node: NodeId) -> WriteOutcome:
        return WriteOutcome()

    def draw_solve_duration(self, node: NodeId) -> float:
        return SOLVE_DURATION_S

    def draw_bid_duration(self, router: int) -> float:
        return 0.0

    def draw_read_delay(self, node: NodeId) -> float:
        """Return how long after a cycle's start the controller holds that cycle's telemetry."""
        return 0.0

    def draw_crash(self, node: NodeId) -> bool:
        """Return whether the node crashes after the step that it just finished."""
        return False

    def draw_surviving_record(self, machine: Machine) -> bytes | None:
        """Return what the disk of a crashed node holds at its restart."""
        return machine.record

    def draw_power_loss(self, node: NodeId) -> bool:
        """Return whether the machine of a crashed node restarts too."""
        return False

    def draw_restart_delay(self, node: NodeId) -> float:
        return 0.0

    def draw_clock_offset(self, node: NodeId) -> float:
        """Return the wall clock of a starting node minus true time."""
        return 0.0
