"""Offered traffic, and what a controller observes of it.

In every type the (source, target) pairs are int32 site indexes, unique and sorted.
"""

from dataclasses import dataclass

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray

BYTES_PER_GIGABIT = 1e9 / 8


@dataclass(frozen=True, eq=False)
class Demands:
    """One sparse traffic matrix. It may hold zero rates, self pairs and unreachable pairs."""

    source: IntArray  # [pair]
    target: IntArray  # [pair]
    rate_gbps: FloatArray  # [pair], float64

    def to_dense(self, site_count: int) -> FloatArray:
        """Return ``rate_gbps[source, target]``; 0 for an absent pair."""
        rate_gbps = np.zeros((site_count, site_count))
        rate_gbps[self.source, self.target] = self.rate_gbps
        return rate_gbps


@dataclass(frozen=True, eq=False)
class TrafficSeries:
    source: IntArray  # [pair]
    target: IntArray  # [pair]
    rate_gbps: FloatArray  # [row, pair], float32 or float64
    start_time_s: float  # Unix time of row 0
    interval_s: float

    @property
    def row_count(self) -> int:
        return len(self.rate_gbps)

    @property
    def end_time_s(self) -> float:
        return self.start_time_s + self.row_count * self.interval_s

    def get_demands(self, row: int) -> Demands:
        return Demands(self.source, self.target, self.rate_gbps[row].astype(np.float64))

    def get_row(self, cycle: int) -> int:
        """The first row also holds before it, and the last row after it."""
        return min(max(cycle, 0), self.row_count - 1)


@dataclass(frozen=True, eq=False)
class CounterReads:
    """The counters read at the start of one cycle. A lost read's pair is absent."""

    cycle: int
    source: IntArray  # [pair]
    target: IntArray  # [pair]
    byte_count: IntArray  # [pair], uint64, cumulative; wraps, and resets when the router restarts
    read_time_s: FloatArray  # [pair], scenario seconds since the start of cycle 0


@dataclass(frozen=True, eq=False)
class DemandView:
    """A matrix for one cycle that bypasses the counter estimator."""

    cycle: int
    demands: Demands


Telemetry = CounterReads | DemandView


@dataclass(frozen=True, eq=False)
class DemandEstimate:
    """A controller's forecast of every observed pair for one cycle."""

    cycle: int
    demands: Demands
    log_deviation: FloatArray  # [pair], scale of log(true rate / estimated rate)


def compute_pair_keys(source: IntArray, target: IntArray) -> IntArray:
    """Return one int64 per pair that sorts as (source, target) does."""
    return (source.astype(np.int64) << 32) | target


def match_pairs(source: IntArray, target: IntArray, reference: Demands) -> IntArray:
    """Return each pair's index in ``reference``, or -1."""
    key = compute_pair_keys(source, target)
    reference_key = compute_pair_keys(reference.source, reference.target)
    index = np.searchsorted(reference_key, key)
    return np.where(np.append(reference_key, -1)[index] == key, index, -1)
