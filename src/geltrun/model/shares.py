"""The values with which slices lend each other their shares. See ``router.shares``.

Every message carries state and not a delta, so it may be lost, repeated, reordered or superseded.
"""

import math
from dataclasses import dataclass
from enum import StrEnum
from typing import Any

import msgspec
import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros

# A granted share is rounded down to a multiple of its inverse.
SHARE_UNIT_COUNT = 2**16 - 1
RECORD_TIME_COUNT = 4
GRANT_TIME_STEP_S = 0.25  # see ``SliceGrants``
MAX_SAVED_SHARES_AGE_S = 5.0  # it covers the restarts that keep a router's links up


class ShareMode(StrEnum):
    STATIC = "static"  # every slice uses its provisioned shares, and routers send no share message
    DYNAMIC = "dynamic"

    @classmethod
    def _missing_(cls, value: object) -> "ShareMode | None":
        """Stores and logs of 0.3.0 can name a third mode, which had the provisioned shares."""
        return cls.STATIC if value == "transition" else None


class ClassPriority(StrEnum):
    """Whose traffic a higher class displaces."""

    NETWORK = "network"  # the lower classes of any slice
    SLICE = "slice"  # of other slices, only what their provisioned shares would not carry


@dataclass(frozen=True, eq=False)
class RouterShares:
    """The shares in force at one router."""

    # Its slice's share of each arc as uint16 units, 0 for the floor. Empty for static shares.
    granted_units: bytes
    policer_share: FloatArray  # [slice, outgoing arc]
    expires_at_s: float = math.inf  # of the first loan that the router uses
    has_unknown_grants: bool = False  # headends may still use loans from before its restart
    ungranted_arc_count: int = 0  # the usable arcs for which it has no current grant
    is_below_provisioned: bool = False  # on one of those


class SavedShares(msgspec.Struct, frozen=True, array_like=True):
    """What a router's process leaves for the next one. See ``router.shares.grants``."""

    granted_units: bytes  # of ``RouterShares``
    deployment_hash: bytes  # of ``ShareConfig``
    cut_ids: frozenset[int]  # those that ``granted_units`` already obey


def quantize_shares(share: FloatArray) -> IntArray:
    return (np.minimum(share, 1.0) * SHARE_UNIT_COUNT).astype("<u2")


def decode_granted_share(granted_units: bytes, arc_count: int) -> FloatArray:
    return resize_with_zeros(np.frombuffer(granted_units, "<u2") / SHARE_UNIT_COUNT, arc_count)


class Records(msgspec.Struct, frozen=True):
    """One grant or acknowledgment for each of some slices and owners. The message implies which.

    =========== ======================== ===============================
    field       of a grant               of an acknowledgment
    =========== ======================== ===============================
    time_s[0]   issued                   issued
    time_s[1]   the last reduction       no headend holds an older grant
    time_s[2]   the loan's end           the lease's end
    time_s[3]   the last challenge heard the relay's challenge, or -inf
    share_units the granted share        the retained share
    =========== ======================== ===============================
    """

    time_s: FloatArray  # [RECORD_TIME_COUNT, slice, owner]
    share_units: IntArray  # [slice, arc], uint16, of the owners' outgoing arcs
    checksum: IntArray  # [slice, owner], uint64


class PackedArray(msgspec.Struct, frozen=True, array_like=True):
    """An array with few distinct values."""

    values: np.ndarray[Any, Any]
    index: IntArray  # into ``values``, with the array's shape; uint8 or uint16

    @classmethod
    def from_array(cls, array: np.ndarray[Any, Any]) -> "PackedArray":
        values = np.unique(array)
        return cls(values, values.searchsorted(array).astype("u1" if len(values) <= 256 else "<u2"))

    def to_array(self) -> np.ndarray[Any, Any]:
        return self.values.take(self.index)


class SliceGrants(msgspec.Struct, frozen=True):
    """All owners' grants to one slice, as its relay gives them to the members.

    The times are rounded down, but no issue time to before the grant's last reduction. So they
    still order an owner's reductions, and grants with equal issue times only grow.
    """

    time_s: PackedArray  # [2, owner]: the issue, and the loan's end
    digest: PackedArray  # [owner], uint64, by the checksum; arbitrary for an altered grant
    share_units: IntArray  # [arc], uint16
    echo_s: FloatArray | None = None  # [owner], the last challenge heard; only for the relay itself


class Cut(msgspec.Struct, frozen=True, order=True, array_like=True):
    """The routers that one router has reached. See ``router.shares.cuts``."""

    cut_id: int  # positive; its origin is the remainder by ``MAX_SITE_COUNT``
    inside: bytes  # one bit per router
    early_until_s: float  # until then, routers outside may not have heard of the last failure
    reset_sum_s: float  # of the reset times of the routers at its boundary, as its origin knew them

    def find_inside(self, router_count: int) -> BoolArray:
        return np.unpackbits(np.frombuffer(self.inside, np.uint8), count=router_count).view(bool)


class GrantRequest(msgspec.Struct, frozen=True, array_like=True):
    """A router on the floor asks for a copy of its slice's grants. See ``router.shares.grants``."""

    site: int
    started_at_s: float  # the time of its reset
    fresh_at_s: float  # identifies the last start of its floor
    cut_ids: tuple[int, ...]  # those that it knows; the router that answers must know them too


class GrantCopy(msgspec.Struct, frozen=True):
    """What a router of the slice held after it had received ``requests``."""

    requests: tuple[GrantRequest, ...]
    time_s: FloatArray  # [2, owner]: the grant's issue and the lease's end; inf if it is unknown
    share_units: IntArray  # [arc], uint16

    def __post_init__(self) -> None:
        is_shaped = self.time_s.shape[:-1] == (2,) and self.share_units.ndim == 1
        is_typed = (self.time_s.dtype.str, self.share_units.dtype.str) == ("<f8", "<u2")
        if not (is_shaped and is_typed) or np.isnan(self.time_s).any():
            raise ValueError("a copy needs time_s as float64[2, owner], and share_units as uint16")


class Message(msgspec.Struct, frozen=True, tag=True):
    sender: int  # router index
    sent_at_s: float


class MemberReport(Message, frozen=True):
    """From a router to its slice's relay."""

    rate_gbps: FloatArray | None  # [class, site], smoothed readings; None without a recent one
    grants: Records  # the sender's, to all slices
    acknowledged_s: PackedArray  # [2, router], the sender's part of an acknowledgment's time_s[1:]
    is_urgent: bool  # it starts a round
    started_at_s: float = -math.inf  # the time of the sender's reset
    request: GrantRequest | None = None
    cut_id: int = 0  # of the cut that the sender confirms
    is_renewal: bool = True  # False if it only replies, or has new rates
    copy: GrantCopy | None = None  # in answer to the relay's request
    answered_at_s: float = -math.inf  # the ``sent_at_s`` of the relay's last update


class RelayReport(Message, frozen=True):
    """From a relay to each relay."""

    grants: Records  # of the sender's members, to the receiver's slice
    acknowledgments: Records  # of the sender's slice, to the receiver's members
    round_number: int = 0  # see ``router.shares.rounds``
    is_urgent: bool = False  # it has more than renewals
    is_renewal: bool = False  # it has renewals
    has_new_bids: bool = False  # the owners get them in this round
    cut_id: int = 0  # of the cut that all of the slice's routers at its boundary confirm


class SliceClaims(Message, frozen=True):
    """From a relay to each other relay. The arrays hold square roots, which fit float16."""

    rate_root: FloatArray  # [class, member, site], of the slice's readings in Gbps
    # [class + 1, arc], of the claims and then the retained share; empty before the first solve.
    bid_root: FloatArray
    requested_at_s: float  # it changes with each bid that needs new bids of the other slices
    held_fraction: float = 1.0  # of its shares at its freeze, that a frozen slice still needs
    links_digest: int = 0  # of the links for which it has published the bid; 0 if it is interim


class RelayUpdate(Message, frozen=True):
    """From a relay to each of its members."""

    grants: SliceGrants
    acknowledgments: Records  # of all slices, to the receiver
    claim: FloatArray | None  # [class, slice, outgoing arc], fractions of usable capacity
    cut_id: int = 0  # of the cut that all routers at its boundary have confirmed
    copy: GrantCopy | None = None  # while the receiver requests it
    held_fraction: tuple[float, ...] = ()  # by slice; see ``SliceClaims``
    needs_reply: bool = False
    request: GrantRequest | None = None  # the relay's own


ShareMessage = MemberReport | RelayReport | SliceClaims | RelayUpdate
Envelope = tuple[int, ShareMessage]  # with the receiver's router
