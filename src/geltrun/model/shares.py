"""The values with which routers divide each arc among the slices. See ``router.shares``.

Every message carries state and not a delta, so it may be lost, repeated, reordered or superseded.
During a migration, the sender's topology may have more or fewer sites and arcs than the receiver's.
"""

import math
from dataclasses import dataclass
from enum import StrEnum

import msgspec
import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros

# A granted share is rounded down to a multiple of its inverse.
SHARE_UNIT_COUNT = 2**16 - 1


class ShareMode(StrEnum):
    """Routers in adjacent modes can coexist, so a cluster changes its mode one step at a time."""

    STATIC = "static"  # headends use the provisioned shares, and ignore grants
    TRANSITION = "transition"  # headends use grants, and owners grant the provisioned shares
    DYNAMIC = "dynamic"  # headends use grants, and owners grant by the claims


@dataclass(frozen=True, eq=False)
class RouterShares:
    """The shares in force at one router."""

    # Its slice's share of each arc as uint16 units, 0 without a grant. Empty in mode STATIC.
    granted_units: bytes
    policer_share: FloatArray  # [slice, outgoing arc]
    expires_at_s: float = math.inf  # no later than the end of any grant's lease
    has_unknown_grants: bool = False  # headends may hold grants from before a restart or clock step


def decode_granted_share(granted_units: bytes, arc_count: int) -> FloatArray:
    return resize_with_zeros(np.frombuffer(granted_units, "<u2") / SHARE_UNIT_COUNT, arc_count)


class Grants(msgspec.Struct, frozen=True):
    """The newest known grant of some owners. Both times are on the owner's clock."""

    owner: IntArray  # [owner], site index
    issued_at_s: FloatArray  # [owner], the start of the lease
    revised_at_s: FloatArray  # [owner], when the owner last reduced any share
    arc: IntArray | None  # [entry], the owners' outgoing arcs; None for all arcs
    share_units: IntArray  # [slice, entry], uint16; from a relay, only the receiver's slice


class Message(msgspec.Struct, frozen=True, tag=True):
    sender: int  # site index
    sent_at_s: float


class MemberReport(Message, frozen=True):
    """From a router to its slice's relay."""

    rate_gbps: FloatArray | None  # [class, site], smoothed readings; None before the first
    grants: Grants  # the sender's own
    acknowledged_at_s: FloatArray  # [site], revised_at_s of the grant held from each owner
    required_at_s: float  # the sender accepts only grants that were issued later


class RelayReport(Message, frozen=True):
    """From a relay to each relay."""

    grants: Grants  # of the sender's members
    acknowledged_at_s: FloatArray  # [site], the minimum over all routers of the sender's slice
    required_at_s: float  # the latest known


class SliceClaims(Message, frozen=True):
    """From a relay to each relay: one round of the price iteration."""

    round_index: int
    claim_root: FloatArray  # [class, arc], the square root of Gbps, which fits float16
    price: FloatArray  # [arc], float32; empty in most rounds
    claimant_count: int  # the routers whose traffic the prices reflect
    member_count: int  # the routers whose traffic the claims cover
    publication_rounds: tuple[int, ...]  # the pending rounds whose claims go to the owners


class RelayUpdate(Message, frozen=True):
    """From a relay to each of its members."""

    grants: Grants  # of all owners
    acknowledged_at_s: FloatArray  # [slice], of the receiver's grants
    required_at_s: float
    claim: FloatArray | None  # [class, slice, outgoing arc], fractions of usable capacity


ShareMessage = MemberReport | RelayReport | SliceClaims | RelayUpdate
