"""The input of a run. Controllers and routers never see it."""

import math
from dataclasses import dataclass
from enum import StrEnum

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import DEFAULT_LATENCY_BOUND, LatencyBound
from geltrun.model.node import Role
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
    ROUTER_PAUSE = "router_pause"  # only observed; a scenario cannot schedule it

    @property
    def role(self) -> Role | None:
        """The role of the node that the fault affects; None for a link fault."""
        return None if self is FaultKind.LINK_DOWN else Role(self.partition("_")[0])


ROUTER_CRASHES = frozenset({FaultKind.ROUTER_RESTART, FaultKind.ROUTER_DISK_LOSS})
SCHEDULABLE_FAULTS = tuple(kind for kind in FaultKind if kind is not FaultKind.ROUTER_PAUSE)


@dataclass(frozen=True)
class Fault:
    """One ``[[events]]`` table of ``scenario.toml``."""

    kind: FaultKind
    target: int  # a slice, link or site index, according to kind
    start_cycle: int
    # Exclusive. Without it a router starts again at once, and other faults never end.
    end_cycle: int | None = None
    is_creeping: bool = False  # a rogue controller that raises its load gradually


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

    def get_offered_rates(self, site: int, cycle: int) -> FloatArray:
        """Return the Gbps that ``site`` is offered, as ``[site]`` or ``[class, site]``."""
        traffic = self.traffic
        pairs = slice(*traffic.source.searchsorted(np.array([site, site + 1], np.int32)))
        demands = traffic.select_pairs(pairs).get_demands(traffic.get_row(cycle))
        return demands.to_offered_rates(self.topology.site_count)

    def find_failed_links(self, cycle: int) -> list[int]:
        """Return the links that a ``link_down`` fault covers during ``cycle``."""
        return [
            fault.target
            for fault in self.faults
            if fault.kind is FaultKind.LINK_DOWN
            and fault.start_cycle <= cycle < (fault.end_cycle or math.inf)
        ]
