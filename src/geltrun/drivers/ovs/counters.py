"""Derives a router's measurements from samples of its switch's counters. No I/O."""

from collections import deque
from dataclasses import dataclass

import numpy as np

from geltrun.drivers.ovs.connection import MeterSample
from geltrun.drivers.ovs.pipeline import ACCESS_PORT, METER_INDEX_BITS, MeterKind
from geltrun.drivers.ovs.switch import get_bundle_interface
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import Measurements
from geltrun.model.plan import PolicyTable
from geltrun.model.settings import SAMPLE_INTERVAL_S
from geltrun.model.traffic import BYTES_PER_GIGABIT

KBPS_PER_GBPS = 1e6
# A policy that admitted less over these samples exceeds its rate limit.
MIN_ADMITTED_FRACTION, RECENT_SAMPLE_COUNT = 0.99, 4
MIN_SPAN_S = 0.95 * SAMPLE_INTERVAL_S  # of the samples; a poll can be a little late


@dataclass(frozen=True, eq=False)
class CounterSample:
    """Bytes of packets, not scaled."""

    time_s: float  # on the monotonic clock
    offered: IntArray  # [site] or [class, site]
    admitted: IntArray  # likewise
    load: IntArray  # [slice, outgoing arc], before the policer
    passed: IntArray  # likewise, after it
    sent: IntArray  # [outgoing arc]
    delivered: IntArray  # [1]


class CounterHistory:
    """The samples of one configuration. Rates and counters are in the deployment's units."""

    def __init__(self, config: RouterConfig, kbps_per_gbps: float) -> None:
        self.config = config
        self._scale = KBPS_PER_GBPS / kbps_per_gbps
        self._outgoing_arc = config.network.topology.find_outgoing_arcs(config.site)
        self._samples = deque[CounterSample]()
        self._dropped = np.zeros(len(self._outgoing_arc), np.int64)

    def add_sample(self, meters: MeterSample, sent_bytes: dict[str, int]) -> None:
        def select_meters(kind: MeterKind, *shape: int) -> IntArray:
            index, counts = meter_id - (kind << METER_INDEX_BITS), np.zeros(shape, np.int64)
            is_selected = (index >= 0) & (index < counts.size)
            counts.ravel()[index[is_selected]] = byte_count[is_selected]
            return counts

        time_s, meter_id, byte_count = meters
        network, arcs = self.config.network, self._outgoing_arc
        classes = slice(None) if network.has_classes else int(TrafficClass.DEFAULT)
        offered, admitted = (
            select_meters(kind, network.topology.site_count, CLASS_COUNT).T[classes].copy()
            for kind in (MeterKind.OFFERED, MeterKind.ADMITTED)
        )
        load, passed = (
            select_meters(kind, network.slice_count, ACCESS_PORT)[:, 1 : len(arcs) + 1]
            for kind in (MeterKind.LOAD, MeterKind.PASSED)
        )
        sent = np.array([sent_bytes.get(get_bundle_interface(arc // 2), 0) for arc in arcs], int)
        samples, delivered = self._samples, select_meters(MeterKind.DELIVERED, 1)
        if samples and ((offered < samples[-1].offered).any() or (load < samples[-1].load).any()):
            samples.clear()  # The switch has restarted.
        samples.append(CounterSample(time_s, offered, admitted, load, passed, sent, delivered))
        while len(samples) > 2 and samples[1].time_s <= time_s - MIN_SPAN_S:
            samples.popleft()
        # What the oldest sample counted and the link has not sent is no longer in a queue.
        self._dropped = np.maximum(self._dropped, samples[0].load.sum(axis=0) - sent)

    def get_offered_counts(self) -> IntArray:
        return self._scale_counts(self._samples[-1].offered)

    def find_limited_policies(self, policies: PolicyTable) -> frozenset[int]:
        """Return ``site * CLASS_COUNT + class`` of those that drop packets, or now will."""
        first, last = (
            self._samples[-min(len(self._samples), RECENT_SAMPLE_COUNT)],
            self._samples[-1],
        )
        offered, admitted = (
            policies.select_rates(self._to_gbps(byte_count, last.time_s - first.time_s))
            for byte_count in (last.offered - first.offered, last.admitted - first.admitted)
        )
        is_limited = (
            np.minimum(admitted, policies.rate_limit_gbps) < MIN_ADMITTED_FRACTION * offered
        )
        return frozenset(
            (policies.endpoint * CLASS_COUNT + policies.policy_class)[is_limited].tolist()
        )

    def build_measurements(self, capacity_gbps: FloatArray) -> Measurements:
        """The rates are means over ``SAMPLE_INTERVAL_S``."""
        first, last = self._samples[0], self._samples[-1]
        elapsed_s, load = last.time_s - first.time_s, last.load - first.load
        policed = (load - (last.passed - first.passed)).clip(0) * (capacity_gbps > 0)
        return Measurements(
            offered_gbps=self._to_gbps(last.offered - first.offered, elapsed_s),
            offered_byte_count=self._scale_counts(last.offered),
            admitted_byte_count=self._scale_counts(last.admitted),
            capacity_gbps=capacity_gbps,
            slice_load_gbps=self._to_gbps(load, elapsed_s),
            policer_drop_gbps=self._to_gbps(policed, elapsed_s),
            sent_byte_count=self._scale_counts(last.sent),
            dropped_byte_count=self._scale_counts(self._dropped),
            delivered_gbps=self._to_gbps(last.delivered - first.delivered, elapsed_s).item(),
        )

    def _to_gbps(self, byte_count: IntArray, elapsed_s: float) -> FloatArray:
        return byte_count * (self._scale / BYTES_PER_GIGABIT / elapsed_s if elapsed_s else 0.0)

    def _scale_counts(self, byte_count: IntArray) -> IntArray:
        return (byte_count * self._scale % 2.0**64).astype(np.uint64)
