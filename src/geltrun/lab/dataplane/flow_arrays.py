"""Operations on the flows of a forwarder's ports."""

import itertools
from collections.abc import Iterator
from typing import Any

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, build_offsets
from geltrun.model.flows import FLOW_HEADER, Flows

# A smaller relative change of rate is not sent. This ends the iteration between arcs that drop.
RATE_TOLERANCE = 1e-4


def pop_segments(
    header: np.ndarray[Any, Any],
    rate_gbps: FloatArray,
    segment: IntArray,
    first_hop: IntArray,
    port_offset: IntArray,
) -> Iterator[Flows]:
    """Yield each port's flows without their first segments, which are ``segment[first_hop]``."""
    header["segment_count"] -= 1
    segment_count = header["segment_count"].astype(np.intp)
    offset = build_offsets(segment_count)
    hop = (first_hop + 1 - offset[:-1]).repeat(segment_count)
    hop += np.arange(len(hop), dtype=np.int32)
    segment = segment.take(hop)
    bounds = zip(port_offset.tolist(), offset.take(port_offset).tolist(), strict=True)
    for (start, first), (end, last) in itertools.pairwise(bounds):
        # Views would keep all ports' flows in memory.
        port_header = np.frombuffer(header[start:end].tobytes(), FLOW_HEADER)
        yield Flows(port_header, rate_gbps[start:end].copy(), segment[first:last].copy())


def have_changed(old: Flows, new: Flows, tolerance: float = RATE_TOLERANCE) -> bool:
    if (
        old.header.tobytes() != new.header.tobytes()
        or old.segment.tobytes() != new.segment.tobytes()
    ):
        return True
    if old.rate_gbps.tobytes() == new.rate_gbps.tobytes():
        return False
    return bool((np.abs(new.rate_gbps - old.rate_gbps) > tolerance * old.rate_gbps).any())
