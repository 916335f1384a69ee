"""The emulated traffic that routers and replayers exchange: rates, not packets."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets

FLOW_HEADER = np.dtype(
    [
        ("generation", "<i8"),  # increases with each change of the headend's flows
        ("expires_at_s", "<f8"),  # node clock; when the lease makes the headend change them
        ("headend", "<i4"),
        ("segment_count", "<u2"),  # 0 at the endpoint
        ("class_offset", "<i2"),  # the policy's TrafficClass minus DEFAULT
    ]
)
# Generations start at the time in microseconds; this bound leaves room to increment any of them.
MAX_GENERATION = 2**62


class Flows(NamedTuple):
    """The traffic that enters a router by one arc. A flow is one segment list of one policy."""

    header: np.ndarray[Any, Any]  # [flow], FLOW_HEADER
    rate_gbps: FloatArray  # [flow]
    segment: IntArray  # each flow's remaining arcs, concatenated

    @classmethod
    def from_parts(cls, parts: Sequence["Flows"]) -> "Flows":
        return cls(
            join_headers(parts),
            np.concatenate([part.rate_gbps for part in parts]),
            np.concatenate([part.segment for part in parts]),
        )

    @property
    def segment_offset(self) -> IntArray:
        return build_offsets(self.header["segment_count"])


def join_headers(parts: Sequence[Flows]) -> np.ndarray[Any, Any]:
    """Joining bytes avoids numpy's slow promotion of structured types."""
    return np.frombuffer(b"".join([part.header.tobytes() for part in parts]), FLOW_HEADER)


NO_FLOWS = Flows(np.zeros(0, FLOW_HEADER), np.zeros(0), np.zeros(0, np.int32))


class LeaseKind(IntEnum):
    """See ``lab.dataplane.renewals``."""

    REPORT = 0  # to the parent in the tree, or in answer to a request
    ANNOUNCEMENT = 1  # from the root
    REQUEST = 2


class FlowLeases(NamedTuple):
    """For each headend, the latest renewal of its flows' lease."""

    generation: IntArray  # [router], int64; of the renewed flows, or 0
    expires_at_s: FloatArray  # [router]
    kind: LeaseKind


class FlowUpdate(NamedTuple):
    """Replaces all flows from one neighbour."""

    flows: Flows
    min_generation: IntArray  # [router], int64; that headend has replaced all lower generations
    leases: FlowLeases | None = None


@dataclass(frozen=True, eq=False)
class TrafficReading:
    """A router's noisy measurement of its offered traffic: all that it may tell other nodes."""

    arrives_at_s: float
    rate_gbps: FloatArray  # [site] or [class, site], by endpoint; NaN where lost
    is_cached: bool = False  # it is from a device's cached counters, and may be many seconds old


@dataclass(frozen=True, eq=False)
class SiteConditions:
    """What a replayer imposes on one router from ``effective_at_s`` on."""

    effective_at_s: float
    offered_gbps: FloatArray  # [site] or [class, site], by endpoint
    down_links: tuple[int, ...]  # the router's own links that have no signal
    # The latest at effective_at_s, then those that arrive before the next conditions.
    readings: tuple[TrafficReading, ...] = ()
    share_faults: tuple[str, ...] = ()  # the kinds of the events that affect its slice
    short_readings: tuple[TrafficReading, ...] = ()  # those that arrive before the next conditions

    def get_reading(self, now_s: float) -> TrafficReading | None:
        """Return the latest reading that has arrived."""
        return next((each for each in self.readings[::-1] if each.arrives_at_s <= now_s), None)
