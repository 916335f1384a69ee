"""Messages between a controller and its routers, and between neighbouring routers."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import StrEnum
from functools import cached_property
from itertools import compress, repeat
from typing import Any

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.intent import IntentRecord
from geltrun.model.limits import MAX_SITE_COUNT
from geltrun.model.plan import Allowance, ForwardingKind, Plan, PolicyTable, Routing
from geltrun.model.software import SOFTWARE_VERSION

# An election ID is a round number followed by this many bits of the instance's nonce.
NONCE_BITS = 24
REPORTER_COUNT = 2  # see ``router.status_pacing``


@dataclass(frozen=True)
class LinkAdvertisement:
    """One router's view of its own links. A link is down if either end says so."""

    origin: int
    sequence: int
    down_links: tuple[int, ...]
    # Of those that revoke the origin, and of all that it knows while one of its links is down.
    # It then also has each ``ShareRecord.claim_id``.
    generation_ids: tuple[int, ...] = ()
    # Members of unknown signal. In each direction, their bundle counts as the smallest of them.
    unverified_links: tuple[int, ...] = ()
    healing_links: tuple[int, ...] = ()  # down links that come up after a round of probes

    @property
    def key(self) -> int:
        return self.origin


@dataclass(frozen=True, order=True)
class Generation:
    """Revokes the plans of every router of the slice that has not joined it."""

    slice_index: int
    generation_id: int = 0  # 0 before the first revocation
    until_s: float = 0.0  # a revoked router without a new plan admits nothing before this time
    revoked_sites: tuple[int, ...] = field(default=(), compare=False)  # 0.5.0 drops them

    @property
    def key(self) -> tuple[str, int]:
        return "generation", self.slice_index


@dataclass(frozen=True)
class LoanRevocation:
    """Ends every loan of shares that relies on a lease until ``until_s`` or earlier."""

    origin: int  # has returned its own
    sequence: int = 0
    mode_version: tuple[int, ...] = ()  # of the record of the share mode that the origin knows
    until_s: float = -math.inf
    released_until_s: float = -math.inf  # such leases on the origin's arcs have ended

    @cached_property
    def key(self) -> tuple[str, int]:
        return "loan_revocation", self.origin


@dataclass(frozen=True)
class GrantReset:
    """The origin has restarted, and has forgotten the grants that it held and issued."""

    origin: int
    time_s: float = -math.inf  # later than all of those, and than its previous reset
    is_isolated: bool = False  # ignored; release 0.5.0 sets it
    is_dynamic: bool = False  # its share mode at the restart; release 0.5.0 does not set it

    @cached_property
    def key(self) -> tuple[str, int]:
        return "grant_reset", self.origin


@dataclass(frozen=True)
class FrozenShares:
    """The shares of the origin's arcs when slices were frozen, which it reads after a restart."""

    origin: int
    sequence: int = 0
    freeze_ids: tuple[int, ...] = ()  # checksums of the freezes' intent records
    share_units: tuple[bytes, ...] = ()  # by freeze, uint16[outgoing arc]

    @property
    def key(self) -> tuple[str, int]:
        return "frozen_shares", self.origin


CUT_RECORD_KIND, CLAIM_RECORD_KIND = 0, 4


@dataclass(frozen=True)
class ShareRecord:
    """A flooded value that only ``router.shares`` or ``router.inheritance`` decodes."""

    origin: int
    kind: int
    sequence: int
    payload: bytes

    @cached_property
    def key(self) -> tuple[str, int, int, int]:
        """No record replaces a cut, since its origin may have forgotten it in a restart."""
        is_cut = self.kind == CUT_RECORD_KIND
        return "share_record", self.origin, self.kind, self.sequence * is_cut

    @property
    def claim_id(self) -> int:
        """It is negative, so that it differs from the ID of every generation."""
        return -1 - (self.sequence * MAX_SITE_COUNT + self.origin) % 2**62


Advertisement = (
    LinkAdvertisement
    | IntentRecord
    | Generation
    | LoanRevocation
    | GrantReset
    | FrozenShares
    | ShareRecord
)


# The sequence of a router's first record.
INITIAL_SEQUENCE = 1


@dataclass(slots=True)  # A frozen one takes five times as long to build, for each hello.
class LinkStateUpdate:
    """From a router to a neighbour. The sequences are those of the routers' durable records."""

    advertisements: tuple[Advertisement, ...] = ()
    record_sequence: int = INITIAL_SEQUENCE  # the sender's; 0 until it is synchronized
    witnessed_sequence: int = 0  # the highest that the sender has heard from the receiver
    needs_confirmation: bool = False  # the sender waits for an update in return
    clock_s: float = 0.0  # the sender's
    is_clock_provisional: bool = False  # see ``model.clock``
    is_overloaded: bool = False  # the sender sends, and asks for, fewer hellos
    clock_vote_s: float = 0.0  # how far the time that the sender votes for is ahead of clock_s
    clock_voters: frozenset[int] = frozenset()  # the routers whose votes support clock_s
    is_signal_unknown: bool = False  # the sender's data plane has yet to report its links' signal
    settle_duration_s: float = 0.0  # how long the sender still waits after a skipped migration step
    # By router, how far its vote is ahead of clock_s; see ``model.clock_votes``.
    clock_vote_offsets_s: Mapping[int, float] = field(default_factory=dict)
    lost_sequence: int = 0  # of a write that a restored image lacks; see ``router.recovery``
    # Of a synchronization (see ``router.adjacency``), or 0:
    request_id: int = 0
    response_id: int = 0
    responds_in_stream: bool = False  # unset by version 0.5.0
    is_signal_lost: bool = False  # on every member of the bundle, at the sender's end

    @property
    def is_synchronized(self) -> bool:
        return self.record_sequence > 0


@dataclass(frozen=True)
class Fence:
    """Asks a router to refuse every lower election ID from now on. ID 0 only asks for status."""

    deployment_id: str
    slice_index: int
    headend: int
    election_id: int
    # The router raises its ID only from this one, so a controller sees every ID that it replaces.
    previous_election_id: int = 0
    request_id: int = 0  # echoed by the reply
    generation: Generation | None = None  # the router refuses the fence if it knows another one
    next_generation_id: int = 0  # of the generation that the sender proposes, if any
    active_election_id: int = 0  # with election ID 0: a heartbeat of the instance that has this ID
    heartbeat_at_s: float = math.inf  # the heartbeat was sent by this time, on the router's clock
    announce_until_s: float = -math.inf  # router clock; until then it adopts ``generation``
    may_be_volatile: bool = False  # if the write fails, the router keeps it in memory and abstains
    resumed_boot_nonce: int | None = None  # a revoked router with this nonce resumes its plan


RouterRequest = Plan | Fence


def is_status_poll(request: RouterRequest) -> bool:
    return isinstance(request, Fence) and not request.election_id


@dataclass(frozen=True)
class StepReport:
    """A router's noisy readings of the pairs whose rates have just changed by a large step.

    Without any, it withdraws the report of the same ``time_s``.
    """

    time_s: float  # when the router had the last of them
    rates_gbps: tuple[tuple[int, float], ...]  # (endpoint * CLASS_COUNT + class, rate), ascending
    is_complete: bool = False  # it has all pairs instead, since they contradict a new plan


@dataclass(frozen=True)
class RouterStatus:
    site: int
    deployment_id: str
    boot_nonce: int
    election_id: int
    version: int  # of the last accepted plan; 0 if there is none
    kind: ForwardingKind  # the lease state, so never REPAIR
    bridge_at_s: float
    safe_at_s: float
    advertisements: tuple[Advertisement, ...]
    clock_s: float = 0.0  # the router's clock at its latest input
    software_version: str = SOFTWARE_VERSION
    granted_units: bytes = b""  # see RouterShares
    abstains: bool = False  # it has no vote, like an empty router, as its fence is volatile
    heartbeat_age_s: float = math.inf  # since the last heartbeat of the active instance
    has_failed_write: bool = False  # the last one; the router retries it
    # Set if it is revoked and cannot write, but can resume its stored plan: that one's bridge time.
    resumable_bridge_at_s: float | None = None
    step_report: StepReport | None = None  # only in a pushed status
    has_idle_plan: bool = False  # see ``PolicyTable.is_idle``

    @property
    def router(self) -> int:
        """``site`` is its name in the protocol."""
        return self.site

    def find_generation(self, slice_index: int) -> Generation:
        default = Generation(slice_index)
        entries: tuple[Any, ...] = self.advertisements  # There can be thousands.
        generations = compress(entries, map(isinstance, entries, repeat(Generation)))
        return next((each for each in generations if each.key == default.key), default)


@dataclass(frozen=True, eq=False)
class RouterState:
    """What an observer reads. Counters are uint64, cumulative since the process started."""

    status: RouterStatus
    policies: PolicyTable  # in force, after local repair
    allowance: Allowance
    time_s: float
    offered_gbps: FloatArray  # [site] or [class, site], by endpoint
    offered_byte_count: IntArray  # likewise
    admitted_byte_count: IntArray  # likewise, after the rate limit
    outgoing_arc: IntArray  # [outgoing arc], ascending
    capacity_gbps: FloatArray  # [outgoing arc], of the live members
    slice_load_gbps: FloatArray  # [slice, outgoing arc], before the policer
    policer_drop_gbps: FloatArray  # [slice, outgoing arc]
    sent_byte_count: IntArray  # [outgoing arc]
    dropped_byte_count: IntArray  # [outgoing arc], by the policer or for lack of capacity
    delivered_gbps: float  # traffic whose endpoint is this router
    policer_share: FloatArray | None = None  # [slice, outgoing arc]; None for the provisioned ones
    ungranted_arc_count: int = 0  # see RouterShares
    # When counters were collected, by their field's name. The router sets it, for gNMI, and omits
    # the fields whose counters are all as of time_s.
    counted_at_s: dict[str, FloatArray] = field(default_factory=dict)
    # Of a plan that is not in force, but that the controller of its frozen slice would renew.
    expired_routing: Routing | None = None
    data_plane_error: str = ""  # if not empty, the rates and counters are no measurements
    device_lag_s: float = 0.0  # the age of the oldest change that the device lacks
    device_error: str = ""  # of the last attempt to program the device, if that failed
    # As offered_gbps, by a device's counters. NaN or None where only the policies tell.
    admitted_gbps: FloatArray | None = None


@dataclass(frozen=True)
class ControllerState:
    is_frozen: bool
    software_version: str
    deployment_id: str
    is_standby: bool = False
    election_id: int = 0  # 0 if it is unknown


class Refusal(StrEnum):
    FOREIGN = "foreign"
    FENCED = "fenced"
    STALE = "stale"
    EXPIRED = "expired"
    BOOT_NONCE = "boot_nonce"
    MALFORMED = "malformed"
    OVER_LIMIT = "over_limit"
    STORE_FAILED = "store_failed"


@dataclass(frozen=True)
class RouterReply:
    """A reply without a refusal acknowledges that the request is durable and in force."""

    election_id: int  # of the request
    version: int  # of the request; 0 for a fence
    status: RouterStatus
    refusal: Refusal | None = None
    detail: str = ""
    request_id: int = 0  # of a fence
    routing: Routing | None = None  # in reply to a fence: the last accepted plan's, if any
    safe_allowance: Allowance | None = None  # likewise, while a migration reduces it
