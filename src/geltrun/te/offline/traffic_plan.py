"""The result of planning one matrix, with routers and sites by name."""

from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, select_rows
from geltrun.model.classes import CLASS_NAMES
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.topology import Topology, compute_utilization
from geltrun.model.traffic import Demands
from geltrun.solver.paths import compute_distances
from geltrun.solver.throughput import maximize_throughput
from geltrun.te.offline.prediction import NetworkRouting, Predictor

BOUND_TOLERANCE = 1e-4


@dataclass(frozen=True, slots=True)
class PathSplit:
    sites: tuple[str, ...]  # the routers, from the ingress to one of the target site
    fraction: float  # of the demand's carried traffic
    latency_ms: float


@dataclass(frozen=True, slots=True)
class DemandPlan:
    source: str  # the ingress router
    target: str  # a site
    offered_gbps: float
    carried_gbps: float
    paths: tuple[PathSplit, ...]  # empty if nothing is carried
    traffic_class: str = "default"


@dataclass(frozen=True)
class ClassSummary:
    offered_gbps: float
    carried_gbps: float
    latency_stretch: float


@dataclass(frozen=True, slots=True)
class LinkLoad:
    """One direction of a bundle of parallel links."""

    source: str
    target: str
    capacity_gbps: float  # of the live members
    load_gbps: float
    utilization: float  # 0 if the capacity is 0


@dataclass(frozen=True)
class PlanSummary:
    offered_gbps: float
    carried_gbps: float
    unreachable_gbps: float  # offered between sites that no live path joins
    upper_bound_gbps: float  # no routing carries more
    max_utilization: float
    latency_stretch: float  # carried traffic's latency over its lowest with every link up


@dataclass(frozen=True)
class TrafficPlan:
    """Demands of rate 0, and those from a site to itself, use no link and are left out."""

    summary: PlanSummary
    links: tuple[LinkLoad, ...]
    classes: dict[str, ClassSummary]  # by name, for each class that has traffic
    _routing: NetworkRouting = field(repr=False)

    @cached_property
    def demands(self) -> tuple[DemandPlan, ...]:
        """Built on first use, which takes seconds for 250,000 demands."""
        return _build_demand_plans(self._routing, np.flatnonzero(self._routing.demands.rate_gbps))

    def find_limited_demands(self, count: int) -> tuple[DemandPlan, ...]:
        """Return ``count`` demands: those that lose the most traffic, and then the largest."""
        rate_gbps = self._routing.demands.rate_gbps
        order = np.lexsort((-rate_gbps, -(rate_gbps - self._routing.carried_gbps).round(6)))
        return _build_demand_plans(self._routing, order[rate_gbps[order] > 0][:count])


def build_traffic_plan(predictor: Predictor, intact: Topology, topology: Topology) -> TrafficPlan:
    """``topology`` is ``intact`` after the failures."""
    routing = predictor.predict_splits(predictor.predict_baseline(topology), intact)
    links = _build_link_loads(routing, topology)
    topology, demands = routing.topology, routing.demands
    distance_ms = compute_lowest_latency(topology, demands, routing.constraints)
    intact_distance_ms = np.nan_to_num(compute_lowest_latency(intact, demands), posinf=0)

    def summarize_demands(is_selected: BoolArray | bool) -> ClassSummary:
        carried_gbps = routing.carried_gbps * is_selected
        min_delay = float(carried_gbps @ intact_distance_ms)
        return ClassSummary(
            float(np.sum(demands.rate_gbps * is_selected)),
            float(carried_gbps.sum()),
            float(carried_gbps @ routing.latency_ms) / min_delay if min_delay else 1.0,
        )

    total = summarize_demands(True)
    classes = {
        CLASS_NAMES[each]: summarize_demands(demands.pair_class == each)
        for each in np.unique(demands.pair_class)
    }
    upper_bound_gbps = float(demands.rate_gbps[np.isfinite(distance_ms)].sum())
    if routing.flow_gbps.sum() < (1 - BOUND_TOLERANCE) * upper_bound_gbps:
        merged = routing.constraints.merge_classes(topology, demands)
        optimum = maximize_throughput(
            topology, routing.limit_gbps, merged, None, BOUND_TOLERANCE, routing.constraints
        )
        upper_bound_gbps = optimum.upper_bound_gbps
    summary = PlanSummary(
        offered_gbps=total.offered_gbps,
        carried_gbps=total.carried_gbps,
        unreachable_gbps=float(demands.rate_gbps[np.isinf(distance_ms)].sum()),
        upper_bound_gbps=upper_bound_gbps,
        max_utilization=max((link.utilization for link in links), default=0.0),
        latency_stretch=total.latency_stretch,
    )
    return TrafficPlan(summary, links, classes, routing)


def _build_link_loads(routing: NetworkRouting, topology: Topology) -> tuple[LinkLoad, ...]:
    """``topology`` still has the capacity that ``Predictor.close_drained_exits`` removes."""
    capacity_gbps = topology.compute_arc_capacity()
    load_gbps = routing.paths.compute_arc_load(routing.flow_gbps, topology.arc_count)
    utilization = compute_utilization(load_gbps, capacity_gbps)
    rows = np.column_stack([capacity_gbps, load_gbps, utilization]).tolist()
    return tuple(LinkLoad(*topology.get_arc_routers(arc), *row) for arc, row in enumerate(rows))


def compute_lowest_latency(
    topology: Topology, demands: Demands, constraints: PathConstraints = NO_CONSTRAINTS
) -> FloatArray:
    """Return each demand's latency in ms on its shortest live path; infinite if it has none."""
    latency_ms = np.where(topology.compute_arc_capacity() > 0, topology.arc_latency_ms, np.inf)
    return compute_distances(
        topology, latency_ms, demands.source, demands.target, constraints, demands.traffic_class
    )


def _build_demand_plans(routing: NetworkRouting, rows: IntArray) -> tuple[DemandPlan, ...]:
    topology, demands = routing.topology, routing.demands.select_pairs(rows)
    paths, names = routing.paths.select_demands(rows), np.array(topology.router_names, object)
    flow_gbps = routing.flow_gbps[select_rows(routing.paths.demand_offset, rows)[1]]
    carried_gbps = routing.carried_gbps[rows]
    hop_names = names[topology.arc_head[paths.arc]].tolist()
    splits = tuple(
        PathSplit((source, *hop_names[start:end]), fraction, latency_ms)
        for source, (start, end), fraction, latency_ms in zip(
            names[demands.source[paths.path_demand]],
            pairwise(paths.path_offset.tolist()),
            (flow_gbps / carried_gbps[paths.path_demand]).tolist(),
            paths.sum_along_paths(topology.arc_latency_ms).tolist(),
            strict=True,
        )
    )
    target_names = np.array(topology.site_names, object)[demands.target]
    columns = names[demands.source], target_names, demands.rate_gbps, carried_gbps
    class_names = np.array(CLASS_NAMES, object)[demands.pair_class]
    demand_splits = (splits[start:end] for start, end in pairwise(paths.demand_offset.tolist()))
    return tuple(
        map(DemandPlan, *(column.tolist() for column in columns), demand_splits, class_names)
    )
