"""The input of a run. Controllers and routers never see it."""

import math
from dataclasses import dataclass
from enum import StrEnum
from functools import cached_property
from typing import Literal

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import DEFAULT_LATENCY_BOUND, LatencyBound
from geltrun.model.ingress import IngressPairs
from geltrun.model.node import Role
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries


class TelemetryModel(StrEnum):
    COUNTERS = "counters"
    UNIFORM = "uniform"
    OWN_HIGH = "own_high"
    OWN_LOW = "own_low"
    SLICE_BIAS = "slice_bias"


@dataclass(frozen=True)
class TelemetrySettings:
    model: TelemetryModel = TelemetryModel.COUNTERS
    max_divergence: float = 0.15
    peak_read_loss: float = 0.05


class FaultKind(StrEnum):
    CONTROLLER_KILL = "controller_kill"
    CONTROLLER_PAUSE = "controller_pause"
    CONTROLLER_PARTITION = "controller_partition"
    CONTROLLER_ROGUE = "controller_rogue"
    LINK_DOWN = "link_down"
    ROUTER_RESTART = "router_restart"
    ROUTER_DISK_LOSS = "router_disk_loss"
    ROUTER_POWER_LOSS = "router_power_loss"
    ROUTER_PAUSE = "router_pause"
    ROUTER_DRAIN = "router_drain"
    CLOCK_STEP = "clock_step"
    SHARE_OUTAGE = "share_outage"
    SHARE_ROGUE = "share_rogue"

    @property
    def role(self) -> Role | None:
        """The role of the node that the fault affects; None for a link or share fault."""
        if self is FaultKind.LINK_DOWN or self in SHARE_FAULTS:
            return None
        return Role.ROUTER if self is FaultKind.CLOCK_STEP else Role(self.partition("_")[0])

    @property
    def target_key(self) -> Literal["link", "site", "slice"]:
        """What ``Fault.target`` is an index of. "site" is the documented key for a router."""
        if self is FaultKind.LINK_DOWN:
            return "link"
        return "site" if self.role is Role.ROUTER else "slice"


ROUTER_CRASHES = frozenset(
    {FaultKind.ROUTER_RESTART, FaultKind.ROUTER_DISK_LOSS, FaultKind.ROUTER_POWER_LOSS}
)
SHARE_FAULTS = frozenset({FaultKind.SHARE_OUTAGE, FaultKind.SHARE_ROGUE})


@dataclass(frozen=True)
class Fault:
    """One ``[[events]]`` table of ``scenario.toml``."""

    kind: FaultKind
    target: int  # a slice, link or router index, according to kind
    start_cycle: int
    # Exclusive. Without it a crashed router starts again at once, and other faults never end.
    end_cycle: int | None = None
    is_creeping: bool = False  # a rogue controller that raises its load gradually
    offset_s: float = 0.0  # of the start and the end, in scenario seconds; less than a cycle
    step_s: float = 0.0  # what a clock_step adds to the router's wall clock
    instance: int = 0  # which of the slice's controllers a controller fault affects
    end_offset_s: float | None = None  # replaces offset_s for the end; set by ``duration_s``

    @property
    def end(self) -> tuple[float, float]:
        """The (cycle, offset_s) at which the fault ends; the cycle is infinite for never."""
        default_cycle = self.start_cycle if self.kind in ROUTER_CRASHES else math.inf
        offset_s = self.offset_s if self.end_offset_s is None else self.end_offset_s
        return default_cycle if self.end_cycle is None else self.end_cycle, offset_s

    def is_active(self, cycle: int, offset_s: float) -> bool:
        return (self.start_cycle, self.offset_s) <= (cycle, offset_s) < self.end


@dataclass(frozen=True, eq=False)
class Scenario:
    topology: Topology
    traffic: TrafficSeries
    history: TrafficSeries
    slice_count: int = 8
    paths_per_demand: int = 4
    seed: int = 1
    telemetry: TelemetrySettings = TelemetrySettings()
    faults: tuple[Fault, ...] = ()
    latency_bound: LatencyBound = DEFAULT_LATENCY_BOUND
    rows_per_cycle: int = 1
    controllers_per_slice: int = 1

    @property
    def cycle_s(self) -> float:
        return self.rows_per_cycle * self.traffic.interval_s

    @property
    def cycle_count(self) -> int:
        """The cycles that have traffic. The last row fills an incomplete last cycle."""
        return math.ceil(self.traffic.row_count / self.rows_per_cycle)

    @cached_property
    def ingress_pairs(self) -> IngressPairs:
        """The pairs of ``traffic`` by ingress router."""
        return IngressPairs.from_site_pairs(self.traffic, self.topology)

    @property
    def has_ingress_moves(self) -> bool:
        """Whether a router's part of its site's traffic can change."""
        has_drains = any(fault.kind is FaultKind.ROUTER_DRAIN for fault in self.faults)
        return self.topology.has_routers or has_drains

    @cached_property
    def relative_load(self) -> FloatArray:
        """[row], the total demand over its peak."""
        total_gbps: FloatArray = self.traffic.rate_gbps.sum(axis=1, dtype=np.float64)
        return total_gbps / (total_gbps.max() or 1.0)

    def list_row_offsets(self) -> list[float]:
        """Return the scenario seconds from the start of a cycle to each of its rows."""
        return [index * self.traffic.interval_s for index in range(self.rows_per_cycle)]

    def get_row(self, cycle: int, offset_s: float = 0.0) -> int:
        """The first row also holds before it, and the last row after it."""
        index = math.floor((offset_s + TIME_TOLERANCE_S) / self.traffic.interval_s)
        return min(max(cycle * self.rows_per_cycle + index, 0), self.traffic.row_count - 1)

    def compute_mean_rates(self, cycle: int, start_s: float, end_s: float) -> FloatArray:
        """Return each pair's mean Gbps between two offsets from the start of ``cycle``."""
        row_s, mean_gbps = self.traffic.interval_s, np.zeros(len(self.traffic.source))
        for index in range(math.floor(start_s / row_s), math.ceil(end_s / row_s)):
            if (overlap_s := min(end_s, (index + 1) * row_s) - max(start_s, index * row_s)) > 0:
                demands = self.traffic.get_demands(self.get_row(cycle, index * row_s))
                mean_gbps += overlap_s / (end_s - start_s) * demands.rate_gbps
        return mean_gbps

    def get_offered_rates(self, site: int, cycle: int, offset_s: float = 0.0) -> FloatArray:
        """Return the Gbps that ``site`` is offered, as ``[site]`` or ``[class, site]``."""
        return self.select_site_rates(site, self.traffic.rate_gbps[self.get_row(cycle, offset_s)])

    def select_site_rates(self, site: int, rate_gbps: FloatArray) -> FloatArray:
        """Return the part of ``rate_gbps[pair]`` whose source is ``site``, by endpoint."""
        pairs = slice(*self.traffic.source.searchsorted(np.array([site, site + 1], np.int32)))
        demands = self.traffic.build_demands(rate_gbps).select_pairs(pairs)
        return demands.to_offered_rates(self.topology.site_count)

    def find_failed_links(self, cycle: int, offset_s: float = 0.0) -> list[int]:
        """Return the links that a ``link_down`` fault covers at that time."""
        return [
            fault.target
            for fault in self.faults
            if fault.kind is FaultKind.LINK_DOWN and fault.is_active(cycle, offset_s)
        ]
