"""Derives a router's measurements from samples of its switch's counters. No I/O."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

from geltrun.drivers.ovs.connection import MeterSample
from geltrun.drivers.ovs.pipeline import (
    ACCESS_PORT,
    METER_INDEX_BITS,
    POLICY_BURST_S,
    MeterKind,
    Program,
    get_queue_index,
)
from geltrun.drivers.ovs.switch import get_bundle_interface
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import Measurements
from geltrun.model.plan import PolicyTable
from geltrun.model.settings import SAMPLE_INTERVAL_S
from geltrun.model.traffic import BYTES_PER_GIGABIT

KBPS_PER_GBPS = 1e6
RECENT_SAMPLE_COUNT = 4  # of the shorter period, which shows a step sooner
FRAME_BYTES = 1514  # a period's count of a steady rate can err by one frame
MIN_SPAN_S = 0.95 * SAMPLE_INTERVAL_S  # of the samples; a poll can be a little late


@dataclass(frozen=True, eq=False)
class CounterSample:
    """Bytes of packets, not scaled."""

    time_s: float  # on the monotonic clock
    offered: IntArray  # [site] or [class, site]
    admitted: IntArray  # likewise
    load: IntArray  # [slice, outgoing arc], before the policer
    passed: IntArray  # likewise, after it
    class_load: IntArray  # [class except the last, slice, outgoing arc], before the policer
    sent: IntArray  # [outgoing arc]
    delivered: IntArray  # [1]


_SelectCounts = Callable[[CounterSample], tuple[Any, Any]]  # the bytes before and after a meter


class CounterHistory:
    """The samples of one configuration. Rates and counters are in the deployment's units."""

    def __init__(self, config: RouterConfig, kbps_per_gbps: float) -> None:
        self.config = config
        self._scale = KBPS_PER_GBPS / kbps_per_gbps
        self._outgoing_arc = config.network.topology.find_outgoing_arcs(config.site)
        self._samples = deque[CounterSample]()
        self._has_meters = False  # in the last sample; an empty switch counts nothing
        self._dropped = np.zeros(len(self._outgoing_arc), np.int64)
        # The meters and the kernel's counters start at different times, and restart separately.
        self._drop_offset: IntArray = self._dropped

    @property
    def has_rates(self) -> bool:
        return self._has_meters and len(self._samples) > 1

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
        shape = network.slice_count, ACCESS_PORT, CLASS_COUNT
        class_load = select_meters(MeterKind.CLASS_LOAD, *shape)[:, 1 : len(arcs) + 1, :-1]
        counts = offered, admitted, load, passed, class_load.transpose(2, 0, 1)
        sent = np.array([sent_bytes.get(get_bundle_interface(arc // 2), 0) for arc in arcs], int)
        samples, delivered = self._samples, select_meters(MeterKind.DELIVERED, 1)
        if samples and ((offered < samples[-1].offered).any() or (load < samples[-1].load).any()):
            samples.clear()  # The switch has restarted.
        if not self._has_meters:
            samples.clear()
        self._has_meters = len(meter_id) > 0
        is_reset = sent < samples[-1].sent if samples else True
        offset = self._dropped + sent - load.sum(axis=0)
        self._drop_offset = np.where(is_reset, offset, self._drop_offset)
        samples.append(CounterSample(time_s, *counts, sent, delivered))
        while len(samples) > 2 and samples[1].time_s <= time_s - MIN_SPAN_S:
            samples.popleft()
        # What the oldest sample counted and the link has not sent is no longer in a queue.
        dropped = samples[0].load.sum(axis=0) - sent + self._drop_offset
        self._dropped = np.maximum(self._dropped, dropped)

    def get_last_sample(self) -> CounterSample:
        return self._samples[-1]

    def get_offered_counts(self) -> IntArray:
        return self._scale_counts(self._samples[-1].offered)

    def find_saturated_meters(self, program: Program, policies: PolicyTable) -> set[int]:
        """Return the IDs of the paths' meters and policers whose traffic exceeds their new rate."""
        is_limited = self._find_excess(
            lambda each: (
                policies.select_rates(each.offered),
                policies.select_rates(each.admitted),
            ),
            policies.rate_limit_gbps * KBPS_PER_GBPS / self._scale,
        )
        indexes = set(
            (policies.endpoint * CLASS_COUNT + policies.policy_class)[is_limited].tolist()
        )
        # A policer must pass the bursts of the policies that fill it.
        is_policed = self._find_excess(
            lambda each: (each.load, each.passed), program.policer_kbps, POLICY_BURST_S
        )
        queues = np.argwhere(is_policed).tolist()
        return {
            meter_id for meter_id, index in program.meter_policy.items() if index in indexes
        } | {
            MeterKind.POLICER.get_meter_id(get_queue_index(slice_index, port + 1))
            for slice_index, port in queues
        }

    def compute_class_loads(self) -> FloatArray:
        """Return ``CounterSample.class_load`` in kbit/s, of the period in which it is higher."""
        last = self._samples[-1]
        loads_kbps = [
            (last.class_load - first.class_load) / 125 / (last.time_s - first.time_s or np.inf)
            for first in self._list_period_starts()
        ]
        return np.asarray(np.max(loads_kbps, axis=0))

    def _list_period_starts(self) -> list[CounterSample]:
        return [self._samples[-min(len(self._samples), RECENT_SAMPLE_COUNT)], self._samples[0]]

    def _find_excess(
        self, select_counts: _SelectCounts, limit_kbps: FloatArray, burst_s: float = 0.0
    ) -> BoolArray:
        """Return where traffic exceeds its limit by a frame and a burst, or is being dropped."""
        last, is_excessive = self._samples[-1], np.zeros(limit_kbps.shape, bool)
        for first in self._list_period_starts():
            arrived, passed = np.subtract(select_counts(last), select_counts(first))
            is_dropping = (first is self._samples[0]) & (passed < arrived)
            duration_s = max(last.time_s - first.time_s, 1e-9) + burst_s * ~is_dropping
            is_excessive |= arrived - limit_kbps * 125 * duration_s > FRAME_BYTES * ~is_dropping
        return is_excessive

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
