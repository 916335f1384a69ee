"""The records of a node's event log, from which a run is evaluated and verified."""

import math
from collections.abc import Callable, Iterable
from typing import Literal

import msgspec
import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.intent import CommandOrigin
from geltrun.model.messages import Refusal
from geltrun.model.plan import ForwardingKind, PolicyTable
from geltrun.model.scenario import FaultKind
from geltrun.model.shares import ShareMode
from geltrun.model.traffic import Demands

# Why a controller planned, in order of precedence. "telemetry" is the read at a cycle's start.
Trigger = Literal["telemetry", "link_state", "router_state", "shares", "demand"]


class Event(msgspec.Struct, frozen=True, tag=True):
    time_s: float  # node clock


class RouterStarted(Event, frozen=True):
    has_store: bool  # False after a lost or corrupt disk
    version: int
    digest: str  # of the recovered plan; empty if there is none
    is_erasure: bool = False  # the running process discarded a store that it found rolled back


class StoreOpened(Event, frozen=True):
    """What a router process found on its disk. It follows ``RouterStarted``."""

    boot_id: str  # of the kernel
    has_valid_marker: bool  # False for a copy of the files, and after a lost write
    corrupt_name: str  # of the last store file that was set aside as corrupt, if any
    file_id: int = 0  # the birth time of the database file, which differs for a copy; 0 if unknown
    # Since the count of writes last changed: by a write, or because the files were overwritten.
    write_age_s: float = math.inf
    has_copied_marker: bool = False  # another program has written the marker's file


class RecordSaved(Event, frozen=True):
    """A router's store reported a write as durable. Each acceptance must follow one.

    A write that adds only the sequences of neighbours is not logged.
    """


class Heartbeat(Event, frozen=True):
    """A router was running, and its log is complete up to here. It syncs the log after each."""


class ProcessExited(Event, frozen=True):
    """A supervisor appends this to the log of a node that exited and lost no record."""


class MigrationStepApplied(Event, frozen=True):
    deployment_id: str  # the router's active deployment after the step
    other_id: str = ""  # the second one that it has loaded, if any


class IntentChanged(Event, frozen=True):
    """All drains and freezes that a router knows. After a ``RouterStarted`` it knows none."""

    drained_links: tuple[int, ...]
    drained_sites: tuple[int, ...]
    frozen_slices: tuple[int, ...]
    withdrawn_routers: tuple[int, ...] = ()  # those of drained_sites that take no ingress traffic


class CommandReceived(Event, frozen=True):
    """A router accepted the first write of an operator's command, with these drains and freezes."""

    origin: CommandOrigin
    drained_links: tuple[int, ...] = ()
    drained_sites: tuple[int, ...] = ()
    frozen_slices: tuple[int, ...] = ()


class PlanAccepted(Event, frozen=True):
    slice_index: int
    election_id: int
    version: int
    cycle: int
    bridge_at_s: float
    safe_at_s: float
    digest: str
    paths_digest: str = ""  # of the plan's segment lists; empty in logs of earlier releases
    policies_digest: str = ""  # likewise, with their weights and rate limits
    # Likewise. A plan that was being written during a commit is of the previous deployment.
    deployment_id: str = ""


class PoliciesSelected(Event, frozen=True):
    """The policies that a router fits to its budget under a lease. It follows their first fit."""

    version: int
    digest: str


class FenceAccepted(Event, frozen=True):
    election_id: int


class PlanRefused(Event, frozen=True):
    election_id: int
    version: int
    refusal: Refusal
    detail: str


class ForwardingChanged(Event, frozen=True):
    kind: ForwardingKind
    version: int
    policies: PolicyTable


class LeaseStateRetained(Event, frozen=True):
    """After a gap: the last kind of ``ForwardingChanged`` other than a repair."""

    kind: ForwardingKind


class QuarantineChanged(Event, frozen=True):
    """Whether a router process reports itself as empty, as a revoked one does beside its plan."""

    is_quarantined: bool


class LinkStatusChanged(Event, frozen=True):
    """A router lost or regained the signal of one of its own links."""

    link: int
    is_up: bool


class NeighbourLost(Event, frozen=True):
    """A neighbour's hold time expired. This dates a power loss or a partition."""

    neighbour: int
    heard_at_s: float  # when it was last known to be alive; -inf if never


class TimerDelayed(Event, frozen=True):
    """A router ran a timer more than the clock error late, or a controller was paused."""

    due_at_s: float


class ClockStepped(Event, frozen=True):
    """A node's clock stepped. ``time_s`` is on the new clock."""

    step_s: float


class ClockOffsetMeasured(Event, frozen=True):
    """A neighbour's message was dated in this router's future. It is logged at most every 30 s."""

    min_offset_s: float  # by which the neighbour's clock is ahead


class LinkLoadChanged(Event, frozen=True):
    """A router process's own measurement of its outgoing arcs."""

    capacity_gbps: FloatArray  # [outgoing arc]
    slice_load_gbps: FloatArray  # [slice, outgoing arc], before the policer
    policer_drop_gbps: FloatArray  # [slice, outgoing arc]
    delivered_gbps: float  # traffic whose endpoint is this router
    # [outgoing arc], the part of the load whose headend has since changed its policies
    replaced_gbps: FloatArray = msgspec.field(default_factory=lambda: np.zeros(1))


class DriverStarted(Event, frozen=True):
    """The data plane is not the emulated one, so it does not carry the scenario's traffic."""


class OfferedRatesChanged(Event, frozen=True):
    """What a driver measures of the traffic that is offered to its router."""

    offered_gbps: FloatArray  # [site] or [class, site]
    admitted_gbps: FloatArray | None = None  # see ``RouterState``


class DriverStatusChanged(Event, frozen=True):
    """A device became unreadable or fell behind, or recovered. A ``DriverStarted`` resets it."""

    is_readable: bool  # and not behind
    is_only_behind: bool = False  # its own measurements are valid


class ConditionsApplied(Event, frozen=True):
    """An emulated router's traffic and link signals are now those of one time of the scenario."""

    effective_at_s: float  # -inf until its replayer sends any: it has no traffic, and all signals


class IngressChanged(Event, frozen=True):
    """A replayer or a simulation decided at which of a slice's routers the traffic will enter."""

    moves_at_s: float
    routers: tuple[int, ...]
    is_in_service: tuple[bool, ...]  # by element of ``routers``
    # The ``moves_at_s`` of this log's earlier moves that were decided on a wrong clock.
    cancelled_moves_s: tuple[float, ...] = ()


def select_valid_moves(events: Iterable[Event]) -> list[IngressChanged]:
    """Return the moves among ``events`` that no other one cancels."""
    moves = [event for event in events if isinstance(event, IngressChanged)]
    cancelled = {(move.routers, time_s) for move in moves for time_s in move.cancelled_moves_s}
    return [move for move in moves if (move.routers, move.moves_at_s) not in cancelled]


class SharesChanged(Event, frozen=True):
    """A router programmed its slice policers. Until the first, they hold the provisioned shares."""

    share: FloatArray  # [slice, outgoing arc], fractions of live capacity below the hard ceiling
    has_unknown_grants: bool = False  # see RouterShares


class GrantsChanged(Event, frozen=True):
    mode: ShareMode
    ungranted_arc_count: int  # live, undrained and reachable; the headend uses the floor on them
    is_below_provisioned: bool = False  # on one of those arcs


class ControllerStarted(Event, frozen=True):
    """A controller process started, or restarted its core."""

    is_new_process: bool | None = None  # None in a simulation, and in logs of earlier releases


class LeadershipChanged(Event, frozen=True):
    """A controller became its slice's leader, or a standby. One without peers starts as leader."""

    is_standby: bool


class RoutersRevoked(Event, frozen=True):
    """A controller released the reservations of disconnected routers.

    From their next contact with the others they admit nothing, until a new plan or ``until_s``.
    """

    sites: tuple[int, ...]
    until_s: float


class DemandEstimated(Event, frozen=True):
    cycle: int
    demands: Demands

    @classmethod
    def from_demands(cls, time_s: float, cycle: int, demands: Demands) -> "DemandEstimated":
        """Round the rates to 10 significant bits (0.1%), because exact ones do not compress."""
        mantissa, exponent = np.frexp(demands.rate_gbps)
        rate_gbps = np.ldexp(np.round(mantissa * 1024), exponent - 10).astype(np.float32)
        return cls(time_s, cycle, demands.build_demands(rate_gbps))


class TrafficPolled(Event, frozen=True):
    """Shadow mode only: what a replayer offers to the routers of its slice from now on."""

    demands: Demands


class ControllerIdle(Event, frozen=True):
    """By the middle of ``cycle`` a running controller had no reads, or had sent no plan."""

    cycle: int
    has_reads: bool
    has_routers: bool  # at least one of its routers replied to a probe


class PlanSent(Event, frozen=True):
    headend: int
    election_id: int
    version: int
    digest: str


class PlanAcknowledged(Event, frozen=True):
    headend: int
    election_id: int
    version: int


class RolloutFinished(Event, frozen=True):
    """Logged once per planning result, at its last acknowledgment or when it is abandoned."""

    cycle: int
    trigger: Trigger
    triggered_at_s: float  # when the controller held the reads or the link state
    planned_at_s: float
    unacknowledged_sites: tuple[int, ...]
    diagnostics: dict[str, float]


class CycleTimed(Event, frozen=True):
    """Simulation only: the wall time that one slice's cycle took to compute."""

    cycle: int
    wall_s: float


class FaultChanged(Event, frozen=True):
    """A supervisor or simulation injected or observed the start or the end of a fault."""

    kind: FaultKind
    target: int
    is_active: bool
    is_external: bool = False
    instance: int = 0  # of a controller


class NodesStarted(Event, frozen=True):
    """A supervisor is about to start its nodes."""

    nodes: tuple[str, ...]


class NodesStopped(Event, frozen=True):
    """A supervisor ended all of its nodes."""


class LogGap(Event, frozen=True):
    """Records between ``since_s`` and ``time_s`` were lost to a full disk or a torn write."""

    since_s: float


EventSink = Callable[[Event], None]
