"""One demand of a snapshot: its paths, and the link that limits it.

A headend may send ``allowance * capacity`` on an arc, whatever the arc's utilization. A path's
bottleneck is therefore the arc on which the headend has the least of that left, and not the
busiest one. See journal/inspection.md.
"""

from dataclasses import dataclass
from enum import StrEnum

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT, CLASS_NAMES, NO_CLASSES, ClassName
from geltrun.model.settings import Mode
from geltrun.ops.inspection.equipment import get_router
from geltrun.ops.inspection.snapshot import RouterSnapshot, Snapshot
from geltrun.ops.inspection.status import ROUNDING_LOSS, ClassRow, describe_classes

FULL_USE = 0.95  # of a link's capacity or a slice's budget


class Cause(StrEnum):
    NONE = "none"
    NO_PATH = "no_path"
    LINK_DOWN = "link_down"
    CAPACITY = "capacity"
    SHARE = "share"
    ALLOWANCE = "allowance"
    RATE_LIMIT = "rate_limit"


EXPLANATIONS = {
    Cause.NONE: "all offered traffic is carried",
    Cause.NO_PATH: "the headend has no path to the target",
    Cause.LINK_DOWN: "the limiting link has no live member",
    Cause.CAPACITY: "the limiting link is full",
    Cause.SHARE: "the limiting link has spare capacity, but the slice has used its share",
    Cause.ALLOWANCE: "the rest of the slice's share is reserved for its other routers",
    Cause.RATE_LIMIT: "the paths have spare allowance, but the rate limit has not been raised",
}


@dataclass(frozen=True)
class PathRow:
    traffic_class: ClassName
    sites: tuple[str, ...]
    split: float
    flow_gbps: float
    latency_ms: float
    bottleneck: tuple[str, ...]  # the sites of one arc; the remaining fields are of that arc
    headroom_gbps: float
    utilization: float
    share_use: float  # the slice's load over its budget; NaN if it has none
    capacity_gbps: float


@dataclass(frozen=True)
class DemandDetail:
    source: str
    target: str
    slice: int
    offered_gbps: float
    admitted_gbps: float
    rate_limit_gbps: float  # inf for no limit
    limited_by: Cause
    limiting_link: tuple[str, ...] | None
    explanation: str
    classes: list[ClassRow] | None
    paths: list[PathRow]


def describe_demand(snapshot: Snapshot, source: int, target: int) -> DemandDetail:
    network, router = snapshot.cluster.network, get_router(snapshot, source)
    paths = _list_paths(snapshot, source, target)
    offered_gbps = np.atleast_1d(router.offered_gbps[..., target])
    admitted_gbps = np.atleast_1d(router.admitted_gbps[..., target])
    # With classes, the cause is that of the highest class that is limited.
    for name, *rates_gbps in zip(CLASS_NAMES, offered_gbps, admitted_gbps, strict=False):
        own_paths = [path for path in paths if path.traffic_class in (name, NO_CLASSES)]
        cause, limiting_path = _find_cause(router, own_paths, *rates_gbps)
        if cause is not Cause.NONE:
            break
    return DemandDetail(
        network.topology.site_names[source],
        network.topology.site_names[target],
        int(network.site_slice[source]),
        float(offered_gbps.sum()),
        float(admitted_gbps.sum()),
        float(router.policies.rate_limit_gbps[router.policies.endpoint == target].sum()),
        cause,
        limiting_path.bottleneck if limiting_path else None,
        EXPLANATIONS[cause],
        describe_classes([router], target),
        paths,
    )


def _find_cause(
    router: RouterSnapshot, paths: list[PathRow], offered_gbps: float, admitted_gbps: float
) -> tuple[Cause, PathRow | None]:
    """Return the cause, and the path that loses traffic in transit or else carries the most."""
    tolerance_gbps = ROUNDING_LOSS * offered_gbps
    limited_gbps = offered_gbps - admitted_gbps
    lossy_paths = [
        path for path in paths if path.flow_gbps and path.headroom_gbps < -tolerance_gbps
    ]
    if not lossy_paths:
        if limited_gbps <= tolerance_gbps:
            return Cause.NONE, None
        if not paths:
            return Cause.NO_PATH, None
        # Without the allowance, the headroom is only an upper bound.
        if router.allowance and max(path.headroom_gbps for path in paths) >= limited_gbps:
            return Cause.RATE_LIMIT, None
    path = (lossy_paths or paths)[0]
    if path.capacity_gbps == 0:
        return Cause.LINK_DOWN, path
    if path.utilization >= FULL_USE:
        return Cause.CAPACITY, path
    return Cause.SHARE if path.share_use >= FULL_USE else Cause.ALLOWANCE, path


def _list_paths(snapshot: Snapshot, source: int, target: int) -> list[PathRow]:
    """Return the paths by class, and then in descending order of their splits."""
    network, router = snapshot.cluster.network, snapshot.routers[source]
    topology, paths = network.topology, router.policies.paths
    budget_gbps = _compute_budget(snapshot, source)
    slice_load_gbps = snapshot.slice_load_gbps[network.site_slice[source]]
    share_use = slice_load_gbps / np.where(budget_gbps > 0, budget_gbps, np.nan)
    headroom_gbps, split = _compute_headroom(snapshot, source), router.policies.compute_splits()
    flow_gbps = router.policies.compute_path_flow(router.offered_gbps)
    order = np.lexsort((-split, paths.path_demand))
    rows = []
    for path in order[router.policies.endpoint[paths.path_demand] == target]:
        arcs = paths.arc[paths.path_offset[path] : paths.path_offset[path + 1]]
        sites = tuple(topology.site_names[site] for site in (source, *topology.arc_head[arcs]))
        # Of the arcs with the same headroom to 10 Mbps, the busiest is the bottleneck.
        hop = np.lexsort((-snapshot.utilization[arcs], headroom_gbps[arcs].round(2)))[0]
        arc_values = headroom_gbps, snapshot.utilization, share_use, snapshot.capacity_gbps
        rows.append(
            PathRow(
                router.policies.get_class_name(paths.path_demand[path]),
                sites,
                float(split[path]),
                float(flow_gbps[path]),
                float(topology.arc_latency_ms[arcs].sum()),
                sites[hop : hop + 2],
                *(float(values[arcs[hop]]) for values in arc_values),
            )
        )
    return rows


def _compute_budget(snapshot: Snapshot, source: int) -> FloatArray:
    """Return the Gbps that the slice of ``source`` may use of each arc; NaN if it has no limit."""
    cluster = snapshot.cluster
    if cluster.manifest.settings.mode is not Mode.BUDGETED:
        return np.full_like(snapshot.capacity_gbps, np.nan)
    return np.asarray(cluster.share[cluster.network.site_slice[source]] * snapshot.capacity_gbps)


def _compute_headroom(snapshot: Snapshot, source: int) -> FloatArray:
    """Return the Gbps that ``source`` could add to each arc; negative where traffic is dropped."""
    network, router = snapshot.cluster.network, snapshot.routers[source]
    link_headroom_gbps = snapshot.capacity_gbps - snapshot.load_gbps
    if snapshot.cluster.manifest.settings.mode is not Mode.BUDGETED:
        return link_headroom_gbps
    slice_load_gbps = snapshot.slice_load_gbps[network.site_slice[source]]
    slice_headroom_gbps = _compute_budget(snapshot, source) - slice_load_gbps
    if router.allowance is None:
        allowance_gbps = _bound_allowance(snapshot, source)
    else:
        allowance_gbps = router.allowance.to_dense(len(slice_load_gbps)) * snapshot.capacity_gbps
    headend_headroom_gbps = allowance_gbps - router.compute_arc_load(len(allowance_gbps))
    return np.asarray(np.fmin(slice_headroom_gbps, headend_headroom_gbps))


def _bound_allowance(snapshot: Snapshot, source: int) -> FloatArray:
    """Return the slice's budget less the rate limits of its other routers, in Gbps per arc."""
    network, budget_gbps = snapshot.cluster.network, _compute_budget(snapshot, source)
    saturating_gbps = np.full(
        (CLASS_COUNT, network.topology.site_count), snapshot.capacity_gbps.sum()
    )
    for site in network.find_slice_sites(network.site_slice[source]):
        if site != source and site in snapshot.routers:
            policies = snapshot.routers[site].policies
            limit_gbps = policies.compute_path_flow(saturating_gbps)
            budget_gbps -= policies.paths.compute_arc_load(limit_gbps, len(budget_gbps))
    return budget_gbps
