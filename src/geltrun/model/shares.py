"""The values with which slices lend each other their shares. See ``router.shares``.

Every message carries state and not a delta, so it may be lost, repeated, reordered or superseded.
"""

import math
from dataclasses import dataclass
from enum import StrEnum
from typing import NamedTuple

import msgspec
import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros

# A granted share is rounded down to a multiple of its inverse.
SHARE_UNIT_COUNT = 2**16 - 1


class ShareMode(StrEnum):
    STATIC = "static"  # every slice uses its provisioned shares, and routers send no share message
    DYNAMIC = "dynamic"

    @classmethod
    def _missing_(cls, value: object) -> "ShareMode | None":
        """Stores and logs of 0.3.0 can name a third mode, which had the provisioned shares."""
        return cls.STATIC if value == "transition" else None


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


def quantize_shares(share: FloatArray) -> IntArray:
    return (np.minimum(share, 1.0) * SHARE_UNIT_COUNT).astype("<u2")


def decode_granted_share(granted_units: bytes, arc_count: int) -> FloatArray:
    return resize_with_zeros(np.frombuffer(granted_units, "<u2") / SHARE_UNIT_COUNT, arc_count)


class Records(msgspec.Struct, frozen=True):
    """One grant or acknowledgment for each of some slices and owners. The message implies which.

    ============== ========= ================================ ============== ==============
    kind           time_s[0] time_s[1]                        time_s[2]      share_units
    ============== ========= ================================ ============== ==============
    grant          issued    the owner's last reduction       the loan's end granted share
    acknowledgment issued    no headend holds an older grant  the lease's end retained share
    ============== ========= ================================ ============== ==============
    """

    time_s: FloatArray  # [3, slice, owner]
    share_units: IntArray  # [slice, arc], uint16, of the owners' outgoing arcs
    checksum: IntArray  # [slice, owner], uint64


class Message(msgspec.Struct, frozen=True, tag=True):
    sender: int  # site index
    sent_at_s: float


class MemberReport(Message, frozen=True):
    """From a router to its slice's relay."""

    rate_gbps: FloatArray | None  # [class, site], smoothed readings; None without a recent one
    grants: Records  # the sender's, to all slices
    acknowledged_s: FloatArray  # [2, site], the sender's part of an acknowledgment's time_s[1:]
    is_urgent: bool  # False for a renewal
    has_short_readings: bool = False  # release 0.4 has none


class RelayReport(Message, frozen=True):
    """From a relay to each relay."""

    grants: Records  # of the sender's members, to the receiver's slice
    acknowledgments: Records  # of the sender's slice, to the receiver's members
    is_urgent: bool


class TrafficLoss(NamedTuple):
    """What the prices would drop of a slice's traffic, if no other promise yielded."""

    offered_gbps: float = 0.0  # to reachable sites
    lost_gbps: float = 0.0
    displaced_gbps: float = 0.0  # by its guaranteed traffic on several full arcs, less that traffic
    margin_gbps: float = 0.0  # what the margin for its readings' error would cost the others
    error_gbps: float = 0.0  # what readings that are too high can cost them


NO_LOSS = TrafficLoss()


class SliceClaims(Message, frozen=True):
    """From a relay to each relay: one round of the price iteration."""

    round_index: int
    # [class + 1, arc]: the claims, then the retained load. The square root of Gbps fits float16.
    load_root: FloatArray
    price: FloatArray  # [arc], float32; empty in most rounds
    publication_rounds: tuple[int, ...]  # the pending rounds whose claims go to the owners
    flooded_sites: tuple[int, ...] = ()  # whose links carry far less than the slice offers
    loss: TrafficLoss = NO_LOSS  # release 0.4 sends none


class RelayUpdate(Message, frozen=True):
    """From a relay to each of its members."""

    grants: Records  # of all owners, to the receiver's slice
    acknowledgments: Records  # of all slices, to the receiver
    claim: FloatArray | None  # [class, slice, outgoing arc], fractions of usable capacity


ShareMessage = MemberReport | RelayReport | SliceClaims | RelayUpdate
Envelope = tuple[int, ShareMessage]  # with the receiver's site
