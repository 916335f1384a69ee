"""Messages between a controller and its routers, and between neighbouring routers."""

from dataclasses import dataclass
from enum import StrEnum

from geltrun.model.plan import ForwardingKind, Plan


@dataclass(frozen=True)
class LinkAdvertisement:
    """One router's view of its own links. A link is down or drained if either end says so."""

    origin: int
    sequence: int
    down_links: tuple[int, ...]
    drained_links: tuple[int, ...] = ()


@dataclass(frozen=True)
class Fence:
    """Asks a router to refuse every lower election ID from now on. ID 0 only asks for status."""

    deployment_id: str
    slice_index: int
    headend: int
    election_id: int


RouterRequest = Plan | Fence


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
    advertisements: tuple[LinkAdvertisement, ...]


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
