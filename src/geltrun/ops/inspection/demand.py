"""One demand of a snapshot: its paths, and the link that limits it.

A headend may send ``allowance * capacity`` on an arc, whatever the arc's utilization. A path's
bottleneck is therefore the arc on which the headend has the least of that left, and not the
busiest one. See journal/inspection.md.
"""

import math
from dataclasses import dataclass
from enum import StrEnum

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import CLASS_COUNT, CLASS_NAMES, NO_CLASSES, ClassName, TrafficClass
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import LEASE_CYCLES, Mode
from geltrun.ops.inspection.snapshot import RouterSnapshot, Snapshot
from geltrun.ops.inspection.status import ROUNDING_LOSS, ClassRow, describe_classes
from geltrun.ops.inspection.transit import compute_dropped_rates
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

FULL_USE = 0.95  # of a link's capacity or a slice's budget
LOW_ESTIMATE = 0.97  # of the offered rate


class Cause(StrEnum):
    NONE = "none"
    NO_PATH = "no_path"
    SEGMENT_DEPTH = "segment_depth"
    RECOVERY = "recovery"
    LINK_DOWN = "link_down"
    DRAIN = "drain"
    CAPACITY = "capacity"
    CEILING = "ceiling"
    EXCLUSION = "exclusion"
    SHARE = "share"
    NO_GRANT = "no_grant"
    SAFE_PLAN = "safe_plan"
    OLD_PLAN = "old_plan"
    ESTIMATE = "estimate"
    ALLOWANCE = "allowance"
    RATE_LIMIT = "rate_limit"
    DEVICE = "device"
    OUT_OF_SERVICE = "out_of_service"
    UNKNOWN = "unknown"


EXPLANATIONS = {
    Cause.NONE: "all offered traffic is carried",
    Cause.NO_PATH: "the headend has no path to the target",
    Cause.SEGMENT_DEPTH: "every path with spare capacity exceeds the maximum segment depth",
    Cause.RECOVERY: "the headend admits nothing until it can trust its store, clock and link state",
    Cause.LINK_DOWN: "the limiting link has no live member",
    Cause.DRAIN: "the limiting link is full because members are drained",
    Cause.CAPACITY: "the limiting link is full",
    Cause.CEILING: "the limiting link has reached the policy's hard ceiling",
    Cause.EXCLUSION: "the policy excludes every live path to the target",
    Cause.SHARE: "the limiting link has spare capacity, but the slice has used its share",
    Cause.NO_GRANT: "the limiting link has spare capacity, but the headend has no current grant",
    Cause.SAFE_PLAN: "the headend has no current plan, and is held to its safe allowance",
    Cause.OLD_PLAN: "the slice is frozen, or its controller has missed a cycle",
    Cause.ESTIMATE: "the share has room, but the plan was computed for other traffic than this",
    Cause.UNKNOWN: "the router that measures the limiting link does not respond",
    Cause.ALLOWANCE: "the rest of the slice's share is reserved for its other routers",
    Cause.RATE_LIMIT: "the paths have spare allowance, but the rate limit has not been raised",
    Cause.DEVICE: "the device drops traffic that the rate limit permits",
    Cause.OUT_OF_SERVICE: "every router of the source site is drained or cut off",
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
    dropped_gbps: float  # admitted, then lost in transit
    rate_limit_gbps: float  # inf for no limit
    limited_by: Cause
    limiting_link: tuple[str, ...] | None
    explanation: str
    classes: list[ClassRow] | None
    paths: list[PathRow]


def describe_demand(snapshot: Snapshot, source: int, target: int) -> DemandDetail:
    network, router = snapshot.network, snapshot.get_router(source)
    paths = _list_paths(snapshot, source, target)
    offered_gbps = np.atleast_1d(router.offered_gbps[..., target])
    admitted_gbps = np.atleast_1d(router.admitted_gbps[..., target])
    excluded = network.get_operator_policy().compute_excluded_arcs(network.topology)
    groups = excluded.group[:, network.topology.router_site[source], target]
    groups = groups if len(offered_gbps) == CLASS_COUNT else groups[[TrafficClass.DEFAULT]]
    permitted_gbps = np.atleast_1d(router.permitted_gbps[..., target])
    class_rates_gbps = offered_gbps, admitted_gbps, permitted_gbps
    # With classes, the cause is that of the highest class that is limited.
    for name, is_excluded, *rates_gbps in zip(
        CLASS_NAMES, excluded.is_excluded[groups], *class_rates_gbps, strict=False
    ):
        own_paths = [path for path in paths if path.traffic_class in (name, NO_CLASSES)]
        cause, limiting_path = _find_cause(
            snapshot, (source, target), is_excluded, own_paths, *rates_gbps
        )
        if cause is not Cause.NONE:
            break
    return DemandDetail(
        network.topology.router_names[source],
        network.topology.site_names[target],
        int(network.router_slice[source]),
        float(offered_gbps.sum()),
        float(admitted_gbps.sum()),
        float(compute_dropped_rates(snapshot)[source][..., target].sum()),
        float(router.policies.rate_limit_gbps[router.policies.endpoint == target].sum()),
        cause,
        limiting_path.bottleneck if limiting_path else None,
        EXPLANATIONS[cause],
        describe_classes([router], target),
        paths,
    )


def _find_cause(
    snapshot: Snapshot,
    pair: tuple[int, int],
    is_excluded: BoolArray,
    paths: list[PathRow],
    offered_gbps: float,
    admitted_gbps: float,
    permitted_gbps: float,
) -> tuple[Cause, PathRow | None]:
    """Return the cause, and the path that loses traffic in transit or else carries the most."""
    router, capacity_gbps = snapshot.routers[pair[0]], snapshot.usable_capacity_gbps
    max_hop_count = snapshot.network.max_segment_depth
    tolerance_gbps = ROUNDING_LOSS * offered_gbps
    limited_gbps = offered_gbps - admitted_gbps
    lossy_paths = [
        path for path in paths if path.flow_gbps and path.headroom_gbps < -tolerance_gbps
    ]
    if not lossy_paths:
        if limited_gbps <= tolerance_gbps:
            return Cause.NONE, None
        topology = snapshot.topology
        if not topology.find_sites_with(snapshot.is_in_service)[topology.router_site[pair[0]]]:
            return Cause.OUT_OF_SERVICE, None
        if permitted_gbps - admitted_gbps > limited_gbps / 2:
            return Cause.DEVICE, None
        if router.lease_state is ForwardingKind.EMPTY or _is_closed(router, paths):
            return Cause.RECOVERY, None
        is_live = capacity_gbps > 0
        is_permitted = is_live & ~is_excluded
        if _count_hops(snapshot, pair, is_live) and not _count_hops(snapshot, pair, is_permitted):
            return Cause.EXCLUSION, None
        if not paths:
            is_too_deep = _count_hops(snapshot, pair, is_permitted) > max_hop_count
            return Cause.SEGMENT_DEPTH if is_too_deep else Cause.NO_PATH, None
        # Without the allowance, the headroom is only an upper bound.
        if router.allowance and max(path.headroom_gbps for path in paths) >= limited_gbps:
            return Cause.RATE_LIMIT, None
    path = (lossy_paths or paths)[0]
    cause = _find_link_cause(snapshot, pair, path)
    is_link_full = cause in (Cause.LINK_DOWN, Cause.DRAIN, Cause.CAPACITY, Cause.CEILING)
    has_room = (snapshot.load_gbps < FULL_USE * snapshot.permitted_gbps) & ~is_excluded
    if is_link_full and _count_hops(snapshot, pair, has_room) > max_hop_count:
        return Cause.SEGMENT_DEPTH, path
    return cause, path


def _is_closed(router: RouterSnapshot, paths: list[PathRow]) -> bool:
    """Return whether ``router`` admits no traffic to any site, although a path has room."""
    has_room = any(path.capacity_gbps and path.share_use < FULL_USE for path in paths)
    return has_room and not router.policies.rate_limit_gbps.any()


def _find_link_cause(snapshot: Snapshot, pair: tuple[int, int], path: PathRow) -> Cause:
    arc = snapshot.topology.find_arc(*path.bottleneck)
    if snapshot.capacity_gbps[arc] == 0:
        return Cause.LINK_DOWN
    if math.isnan(path.utilization):
        return Cause.UNKNOWN
    if snapshot.load_gbps[arc] >= FULL_USE * snapshot.capacity_gbps[arc]:
        return Cause.CAPACITY
    if snapshot.load_gbps[arc] >= FULL_USE * snapshot.usable_capacity_gbps[arc]:
        return Cause.DRAIN
    if snapshot.load_gbps[arc] >= FULL_USE * snapshot.permitted_gbps[arc]:
        return Cause.CEILING
    router = snapshot.routers[pair[0]]
    if router.granted_share is not None and not router.granted_share[arc]:
        return Cause.NO_GRANT
    cause = Cause.SHARE if path.share_use >= FULL_USE else _find_plan_cause(snapshot, pair, arc)
    if router.ungranted_arc_count and cause in (Cause.SHARE, Cause.ALLOWANCE):
        return Cause.NO_GRANT
    return cause


def _find_plan_cause(snapshot: Snapshot, pair: tuple[int, int], arc: int) -> Cause:
    """Return why the headend's allowance of ``arc`` is too small, although the share has room."""
    (source, target), network = pair, snapshot.network
    router, slice_index = snapshot.routers[source], int(network.router_slice[source])
    if router.lease_state is not ForwardingKind.PLAN:
        return Cause.SAFE_PLAN
    lease_cycles = (router.safe_at_s - snapshot.time_s) / snapshot.settings.cycle_s
    # A cycle counts as missed from its middle, because its rollout takes some time.
    if slice_index in snapshot.frozen_slices or lease_cycles < LEASE_CYCLES - 1.5:
        return Cause.OLD_PLAN
    estimate = snapshot.read_estimate(slice_index)
    if estimate is None:
        # A controller leaves a part of its share idle by choice only for routers out of its reach.
        members = map(snapshot.routers.get, network.find_slice_routers(slice_index))
        is_current = all(each and each.safe_at_s >= router.safe_at_s for each in members)
        return Cause.ESTIMATE if is_current else Cause.ALLOWANCE
    site_count = network.topology.site_count
    estimated_gbps = estimate.select_pairs(estimate.source == source).to_offered_rates(site_count)
    paths = router.policies.paths
    targets = router.policies.endpoint[paths.path_demand[paths.hop_path[paths.arc == arc]]]
    is_low = any(
        estimated_gbps[..., each].sum() < LOW_ESTIMATE * router.offered_gbps[..., each].sum()
        for each in ([target], np.unique(targets))
    )
    return Cause.ESTIMATE if is_low else Cause.ALLOWANCE


def _count_hops(snapshot: Snapshot, pair: tuple[int, int], is_usable: BoolArray) -> int:
    """Return the least number of arcs of ``is_usable`` that join ``pair``, or 0 if none do."""
    topology = snapshot.topology
    routing_state = snapshot.link_state.add_stranded_routers(topology)
    avoided_routers = routing_state.list_avoided_routers(topology, pair[0])
    is_usable = is_usable & ~np.isin(topology.arc_tail, list(avoided_routers))
    is_reached, hop_count = np.arange(topology.router_count) == pair[0], 0
    while not topology.find_sites_with(is_reached)[pair[1]]:
        is_next = is_usable & is_reached[topology.arc_tail] & ~is_reached[topology.arc_head]
        if not is_next.any():
            return 0
        is_reached[topology.arc_head[is_next]] = True
        hop_count += 1
    return hop_count


def _list_paths(snapshot: Snapshot, source: int, target: int) -> list[PathRow]:
    """Return the paths by class, and then in descending order of their splits."""
    network, router = snapshot.network, snapshot.routers[source]
    topology, paths = network.topology, router.policies.paths
    budget_gbps = _compute_budget(snapshot, source)
    slice_load_gbps = snapshot.slice_load_gbps[network.router_slice[source]]
    share_use = slice_load_gbps / np.where(budget_gbps > 0, budget_gbps, np.nan)
    headroom_gbps, split = _compute_headroom(snapshot, source), router.policies.compute_splits()
    flow_gbps = router.path_flow_gbps
    order = np.lexsort((-split, paths.path_demand))
    latency_ms, rows = topology.compute_arc_latency(snapshot.link_state.down_links), []
    for path in order[router.policies.endpoint[paths.path_demand] == target]:
        arcs = paths.arc[paths.path_offset[path] : paths.path_offset[path + 1]]
        sites = tuple(topology.router_names[site] for site in (source, *topology.arc_head[arcs]))
        # Of the arcs with the same headroom to 10 Mbps, the busiest is the bottleneck.
        hop = np.lexsort((-snapshot.utilization[arcs], headroom_gbps[arcs].round(2)))[0]
        arc_values = headroom_gbps, snapshot.utilization, share_use, snapshot.in_service_gbps
        rows.append(
            PathRow(
                router.policies.get_class_name(paths.path_demand[path]),
                sites,
                float(split[path]),
                float(flow_gbps[path]),
                float(latency_ms[arcs].sum()),
                sites[hop : hop + 2],
                *(float(values[arcs[hop]]) for values in arc_values),
            )
        )
    return rows


def _compute_budget(snapshot: Snapshot, source: int) -> FloatArray:
    """Return the Gbps that the slice of ``source`` may use of each arc; NaN if it has no limit."""
    if snapshot.settings.mode is not Mode.BUDGETED:
        return np.full_like(snapshot.capacity_gbps, np.nan)
    router, slice_index = snapshot.routers[source], snapshot.network.router_slice[source]
    share, policer_share = snapshot.cluster.share[slice_index], snapshot.share[slice_index]
    if router.granted_share is not None:
        share = np.maximum(router.granted_share, MIN_SHARE_FRACTION * share)
    elif not snapshot.is_live:  # The logs hold only what each owner has granted.
        granted_share = np.where(np.isnan(policer_share), share, policer_share)
        share = np.minimum(granted_share, share) if router.ungranted_arc_count else granted_share
    return np.asarray(share * snapshot.permitted_gbps)


def _compute_headroom(snapshot: Snapshot, source: int) -> FloatArray:
    """Return the Gbps that ``source`` could add to each arc; negative where traffic is dropped."""
    network, router = snapshot.network, snapshot.routers[source]
    link_headroom_gbps = snapshot.capacity_gbps - snapshot.load_gbps
    if snapshot.settings.mode is not Mode.BUDGETED:
        return link_headroom_gbps
    slice_load_gbps = snapshot.slice_load_gbps[network.router_slice[source]]
    budget_gbps = _compute_budget(snapshot, source)
    slice_headroom_gbps = budget_gbps - slice_load_gbps
    if router.allowance is None:
        allowance_gbps = _bound_allowance(snapshot, source)
    else:
        allowance_gbps = router.allowance.to_dense(len(budget_gbps)) * snapshot.permitted_gbps
    headend_headroom_gbps = allowance_gbps - router.compute_arc_load(len(allowance_gbps))
    return np.asarray(np.fmin(slice_headroom_gbps, headend_headroom_gbps))


def _bound_allowance(snapshot: Snapshot, source: int) -> FloatArray:
    """Return the slice's budget less the rate limits of its other routers, in Gbps per arc."""
    network, budget_gbps = snapshot.network, _compute_budget(snapshot, source)
    saturating_gbps = np.full(
        (CLASS_COUNT, network.topology.site_count), snapshot.capacity_gbps.sum()
    )
    for site in network.find_slice_routers(network.router_slice[source]):
        if site != source and site in snapshot.routers:
            policies = snapshot.routers[site].policies
            limit_gbps = policies.compute_path_flow(saturating_gbps)
            budget_gbps -= policies.paths.compute_arc_load(limit_gbps, len(budget_gbps))
    return budget_gbps
