"""Successive measurements as the counters of a controller and the conditions of its routers."""

import math
from collections import deque
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.flows import SiteConditions, TrafficReading
from geltrun.model.ingress import compute_ingress_fractions, compute_offered_fractions
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.model.traffic import BYTES_PER_GIGABIT, CounterReads
from geltrun.shadow.prometheus.matrix import build_demands

# A pair whose series are missing keeps its last rate for this long, and is idle afterwards.
HOLD_CYCLES = 3
MAX_READINGS_PER_POLL = 90  # bounds the size of one SiteConditions message


class LiveTraffic:
    """Arrays are [source, target] or [source, class, target].

    Measurements are between sites. Counters and conditions are of routers, each of which has its
    ``ingress_fraction`` of its site's traffic.
    """

    def __init__(
        self, shape: tuple[int, ...], topology: Topology, settings: ClusterSettings, poll_s: float
    ) -> None:
        self._settings = settings
        self._topology, self._router_site = topology, topology.router_site
        self.ingress_fraction = compute_ingress_fractions(topology)  # [router]
        self._poll_s = poll_s
        self.polled_at_s = -math.inf
        self.offered_gbps: FloatArray = np.zeros(shape)
        self.held_gbps: FloatArray = np.zeros(shape)  # the part that no counter confirms
        self._measured_at_s = np.full(shape, -math.inf)
        self._byte_count = np.zeros_like(self.router_gbps, np.uint64)  # over scenario seconds
        self._reads = deque[CounterReads](maxlen=2)

    @property
    def router_gbps(self) -> FloatArray:
        """``offered_gbps`` by ingress router."""
        return self._split_rates(self.ingress_fraction)

    def compute_offered_rates(self) -> FloatArray:
        """Return ``router_gbps``, and the traffic of each site that has no router in service."""
        is_in_service = self.ingress_fraction > 0
        return self._split_rates(compute_offered_fractions(self._topology, is_in_service))

    def _split_rates(self, fraction: FloatArray) -> FloatArray:
        return np.asarray((self.offered_gbps[self._router_site].T * fraction).T)

    @property
    def held_pair_count(self) -> int:
        return int(np.count_nonzero(self.held_gbps))

    def add_poll(self, rate_gbps: FloatArray, held_gbps: FloatArray, now_s: float) -> None:
        """The rates are those of a ``Measurement``."""
        settings, is_measured = self._settings, ~np.isnan(rate_gbps)
        if not self._reads or now_s <= self.polled_at_s:
            self._append_read(rate_gbps, now_s - self._poll_s)
        self._measured_at_s[is_measured] = now_s
        is_recent = now_s - self._measured_at_s <= HOLD_CYCLES * settings.cycle_s
        self.offered_gbps = np.where(is_measured, rate_gbps, self.offered_gbps * is_recent)
        self.held_gbps = np.where(is_measured, held_gbps, self.offered_gbps)
        elapsed_s = (now_s - self.polled_at_s) * settings.interval_s / settings.cycle_s
        increment = np.minimum(self.router_gbps * elapsed_s * BYTES_PER_GIGABIT, 2.0**63)
        self._byte_count += increment.astype(np.uint64)
        # A held pair's counter grows at its last rate, and an idle pair's does not change.
        self._append_read(np.where(self._select_read_pairs(), self.offered_gbps, np.nan), now_s)

    def list_reads(self, cycle: int) -> list[CounterReads]:
        """Return the counters at the last two polls, as reads of ``cycle``."""
        return [replace(read, cycle=cycle) for read in self._reads]

    def build_conditions(self, router: int, moved_at_s: float = -math.inf) -> SiteConditions:
        """A router needs readings more often than polls arrive, so each poll is repeated."""
        reading_gbps = self.offered_gbps[self._router_site[router]] * self.ingress_fraction[router]
        count = min(
            math.ceil(self._poll_s / self._settings.share_reading_interval_s), MAX_READINGS_PER_POLL
        )
        readings = tuple(
            TrafficReading(self.polled_at_s + self._poll_s * index / count, reading_gbps)
            for index in range(count)
        )
        return SiteConditions(max(self.polled_at_s, moved_at_s), reading_gbps, (), readings)

    def _select_read_pairs(self) -> BoolArray:
        """A site without any series gets one counter, or its forecast would stay in force."""
        is_read: BoolArray = np.isfinite(self._measured_at_s)
        site_count = len(is_read)
        sites = np.flatnonzero(~is_read.reshape(site_count, -1).any(axis=1))
        by_target = is_read[:, TrafficClass.DEFAULT] if is_read.ndim == 3 else is_read
        by_target[sites, (sites + 1) % site_count] = True
        return is_read

    def _append_read(self, rate_gbps: FloatArray, time_s: float) -> None:
        pairs, self.polled_at_s = build_demands(rate_gbps[self._router_site]), time_s
        read_time_s = np.full(len(pairs.source), self._settings.to_scenario_seconds(time_s))
        values = self._byte_count[pairs.dense_index], read_time_s, pairs.traffic_class
        self._reads.append(CounterReads(0, pairs.source, pairs.target, *values))
