"""Offered traffic, and what a controller observes of it.

In every type the pairs are unique and sorted by (source, target, class), so two ends can form one
pair per class. Ends are int32 indexes, and a target is always a site. A source is a site in a
scenario's traffic and history, and an ingress router elsewhere: ``model.ingress`` converts them.
"""

from dataclasses import dataclass, replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import (
    CLASS_COUNT,
    NO_CLASSES,
    ClassArray,
    fill_classes,
    select_classes,
)
from geltrun.model.errors import InputError

BYTES_PER_GIGABIT = 1e9 / 8
MIN_READ_INTERVAL_S = 10.0  # scenario seconds between two reads of the same counters
# In scenario seconds: the delay of a router's readings, and the interval of a short one.
READING_DELAY_S = 1.0
SHORT_READING_S = 0.5

_CLASS_BITS = 2  # of a pair's key


class Pairs:
    """The operations of every dataclass that has these three fields."""

    source: IntArray  # [pair]
    target: IntArray  # [pair]
    traffic_class: ClassArray  # [pair]

    @property
    def has_classes(self) -> bool:
        return self.traffic_class is not NO_CLASSES

    @property
    def pair_class(self) -> IntArray:
        """[pair]; ``DEFAULT`` without classes."""
        return fill_classes(self.traffic_class, len(self.source))

    @property
    def pair_keys(self) -> IntArray:
        return compute_pair_keys(self.source, self.target, self.traffic_class)

    def build_demands(self, rate_gbps: FloatArray) -> "Demands":
        return Demands(self.source, self.target, rate_gbps, self.traffic_class)

    def build_series(self, rate_gbps: FloatArray, start_s: float, step_s: float) -> "TrafficSeries":
        return TrafficSeries(
            self.source, self.target, rate_gbps, start_s, step_s, self.traffic_class
        )

    def find_pairs_in(self, reference: "Pairs") -> IntArray:
        """Return each pair's index in ``reference``, or -1."""
        return _match_keys(self.pair_keys, reference.pair_keys)

    def _find_first_classes(self) -> IntArray:
        """Return the index of the first pair of each (source, target)."""
        return np.flatnonzero(np.diff(compute_pair_keys(self.source, self.target), prepend=-1))


@dataclass(frozen=True, eq=False)
class Demands(Pairs):
    """One sparse traffic matrix. It may hold zero rates, self pairs and unreachable pairs."""

    source: IntArray  # [pair]
    target: IntArray  # [pair]
    rate_gbps: FloatArray  # [pair], float64
    traffic_class: ClassArray = NO_CLASSES  # [pair]

    @property
    def dense_index(self) -> tuple[IntArray, ...]:
        """Each pair's index in the result of ``to_dense``."""
        if self.traffic_class is NO_CLASSES:
            return self.source, self.target
        return self.source, self.traffic_class, self.target

    def to_dense(self, site_count: int, router_count: int | None = None) -> FloatArray:
        """Return ``rate_gbps[source, target]`` or ``[source, class, target]``; 0 if absent.

        The sources are routers with ``router_count``, and sites without it.
        """
        class_axis = (CLASS_COUNT,) if self.has_classes else ()
        rate_gbps = np.zeros((router_count or site_count, *class_axis, site_count))
        rate_gbps[self.dense_index] = self.rate_gbps
        return rate_gbps

    def to_offered_rates(self, site_count: int) -> FloatArray:
        """Return ``rate_gbps[target]`` or ``[class, target]`` of demands with a single source."""
        rate_gbps = np.zeros((CLASS_COUNT, site_count) if self.has_classes else site_count)
        rate_gbps[self.dense_index[1:]] = self.rate_gbps
        return rate_gbps

    def select_pairs(self, index: IntArray | BoolArray | slice) -> "Demands":
        traffic_class = select_classes(self.traffic_class, index)
        return Demands(self.source[index], self.target[index], self.rate_gbps[index], traffic_class)

    def split_by_class(self, merged: "Demands") -> FloatArray:
        """Return ``rate_gbps[class, pair]`` for the pairs of ``merged``, which has no classes."""
        rate_gbps = np.zeros((CLASS_COUNT, len(merged.source)))
        rate_gbps[self.pair_class, match_pairs(self.source, self.target, merged)] = self.rate_gbps
        return rate_gbps

    def merge_classes(self) -> "Demands":
        """Return the sum of the classes, as a matrix without classes."""
        if not self.has_classes:
            return self
        first = self._find_first_classes()
        rate_gbps = np.add.reduceat(self.rate_gbps, first)
        return Demands(self.source[first], self.target[first], rate_gbps)


@dataclass(frozen=True, eq=False)
class TrafficSeries(Pairs):
    source: IntArray  # [pair]
    target: IntArray  # [pair]
    rate_gbps: FloatArray  # [row, pair], float32 or float64
    start_time_s: float  # Unix time of row 0
    interval_s: float
    traffic_class: ClassArray = NO_CLASSES  # [pair]

    @property
    def row_count(self) -> int:
        return len(self.rate_gbps)

    @property
    def end_time_s(self) -> float:
        return self.start_time_s + self.row_count * self.interval_s

    def get_demands(self, row: int) -> Demands:
        if not -self.row_count <= row < self.row_count:
            raise InputError(f"row is {row}; expected 0 to {self.row_count - 1}")
        return self.build_demands(np.array(self.rate_gbps[row], np.float64))  # never a memmap

    def select_pairs(self, index: IntArray | BoolArray | slice) -> "TrafficSeries":
        rate_gbps = self.rate_gbps[:, index]
        return replace(
            self,
            source=self.source[index],
            target=self.target[index],
            # An index array gives a column-major copy, and a slice gives a view.
            rate_gbps=rate_gbps if isinstance(index, slice) else np.ascontiguousarray(rate_gbps),
            traffic_class=select_classes(self.traffic_class, index),
        )

    def merge_classes(self) -> "TrafficSeries":
        """Return the sum of the classes, as a series without classes."""
        if not self.has_classes:
            return self
        first = self._find_first_classes()
        ends = self.source[first], self.target[first]
        rate_gbps = np.add.reduceat(self.rate_gbps, first, axis=1)
        return TrafficSeries(*ends, rate_gbps, self.start_time_s, self.interval_s)


@dataclass(frozen=True, eq=False)
class CounterReads(Pairs):
    """The counters of one read during ``cycle``. A lost read's pair is absent."""

    cycle: int
    source: IntArray  # [pair]
    target: IntArray  # [pair]
    byte_count: IntArray  # [pair], uint64, cumulative; wraps, and resets when the router restarts
    read_time_s: FloatArray  # [pair], scenario seconds since the start of cycle 0
    traffic_class: ClassArray = NO_CLASSES  # [pair]
    empty_sites: tuple[int, ...] = ()  # whose routers answered without any counter; only over gNMI
    complete_sites: tuple[int, ...] = ()  # whose absent pairs have sent nothing; only over gNMI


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


def expand_classes(pairs: Demands, class_gbps: FloatArray) -> Demands:
    """Return a demand for each positive ``class_gbps[class, pair]``."""
    pair, pair_class = np.nonzero(class_gbps.T)
    ends = pairs.source[pair], pairs.target[pair]
    return Demands(*ends, class_gbps[pair_class, pair], pair_class.astype(np.int8))


def compute_pair_keys(
    source: IntArray, target: IntArray, traffic_class: ClassArray = NO_CLASSES
) -> IntArray:
    """Return one int64 per pair that sorts as (source, target, class) does."""
    low_bits = (target << _CLASS_BITS) | fill_classes(traffic_class, len(source))
    return (source.astype(np.int64) << 32) | low_bits


def split_pair_keys(key: IntArray) -> tuple[IntArray, IntArray, IntArray]:
    """Return the source, the target and the class of each key."""
    target, pair_class = np.divmod(key.astype(np.int32), 1 << _CLASS_BITS)
    return (key >> 32).astype(np.int32), target, pair_class.astype(np.int8)


def match_pairs(source: IntArray, target: IntArray, reference: Demands) -> IntArray:
    """Return each pair's index in ``reference``, which has no classes, or -1."""
    return _match_keys(compute_pair_keys(source, target), reference.pair_keys)


def _match_keys(key: IntArray, reference_key: IntArray) -> IntArray:
    index = np.searchsorted(reference_key, key)
    return np.where(np.append(reference_key, -1)[index] == key, index, -1)
