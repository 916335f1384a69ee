"""The overview of a snapshot. Field names are the keys of ``geltrun status --json``."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

import numpy as np

from geltrun.model.classes import CLASS_NAMES, NO_CLASSES, ClassName
from geltrun.model.link_state import INTACT_LINK_STATE
from geltrun.model.node import NodeId, Role
from geltrun.model.settings import LEASE_CYCLES, Mode
from geltrun.ops.inspection.policy import count_routers_by_policy
from geltrun.ops.inspection.snapshot import RouterSnapshot, Snapshot
from geltrun.ops.inspection.transit import compute_dropped_rates

# Weights are rounded down to 1/65,536, so a demand that fits can lose this fraction.
ROUNDING_LOSS = 1e-3

MemberState = Literal["up", "drained", "down", "retired"]


@dataclass(frozen=True)
class SliceRow:
    slice: int
    controller: str  # "up", "frozen" or "unreachable"
    leader: str | None  # the controller that is no standby
    routers: dict[str, int]  # by lease state, or "unreachable"
    plan_age_cycles: int | None  # of the oldest plan in force; a freeze renews only its lease
    lease_remaining_s: float | None  # until the first router falls back
    offered_gbps: float | None  # with the last known traffic of unreachable routers
    limited_gbps: float | None
    policer_drop_gbps: float | None
    lost_gbps: float | None  # limited, dropped in transit, or offered to unreachable routers


@dataclass(frozen=True)
class MemberRow:
    link: int
    name: str  # the circuit ID, if the link has one
    sites: tuple[str, str]
    capacity_gbps: float  # from the first router to the second
    latency_ms: float
    state: MemberState
    is_drained: bool  # also while it is down


@dataclass(frozen=True)
class ArcRow:
    source: str
    target: str
    capacity_gbps: float
    load_gbps: float
    utilization: float


@dataclass(frozen=True)
class DemandRow:
    source: str
    target: str
    offered_gbps: float
    admitted_gbps: float
    limited_gbps: float
    dropped_gbps: float  # admitted, then lost in transit
    traffic_class: ClassName


@dataclass(frozen=True)
class ClassRow:
    traffic_class: str
    offered_gbps: float
    admitted_gbps: float
    limited_gbps: float


@dataclass(frozen=True)
class NodeError:
    node: str
    site: str | None  # the router's name
    error: str


@dataclass(frozen=True)
class ClusterStatus:
    origin: Literal["live", "logs"]
    time: str
    cycle: int
    mode: Mode
    share_modes: dict[str, int]  # routers by the share mode in force
    deployments: dict[str, int]  # routers by deployment ID
    operator_policies: dict[str, int] | None  # routers by policy in force; None without any
    software_versions: dict[str, int] | None  # routers and controllers by version
    offered_gbps: float | None
    limited_gbps: float | None
    unreachable_gbps: float | None  # last offered to the unreachable routers; it counts as lost
    delivered_gbps: float | None
    max_utilization: float | None
    down_links: list[int]
    down_groups: list[str] | None  # shared-risk groups; None if the topology has none
    drained_links: list[int]
    drained_groups: list[str] | None
    drained_sites: list[str]  # all of whose routers are drained
    drained_routers: list[str] | None  # None without routers.csv
    drained_router_gbps: dict[str, float] | None  # that paths still send there; None if none
    sites_out_of_service: list[str] | None  # none of their routers takes traffic; None if none
    frozen_slices: list[int]
    classes: list[ClassRow] | None
    slices: list[SliceRow]
    unusable_links: list[MemberRow] | None  # down or drained; None if there is none
    busiest_links: list[ArcRow]
    most_limited_demands: list[DemandRow]
    unreachable_nodes: list[NodeError]
    unreadable_routers: (
        list[NodeError] | None
    )  # their traffic is in no total; None if there is none
    lagging_devices: list[NodeError] | None  # None if there is none


def describe_cluster(snapshot: Snapshot, row_count: int) -> ClusterStatus:
    network = snapshot.network
    names = network.topology.router_names
    router_names = {
        NodeId(Role.ROUTER, router_index): name for router_index, name in enumerate(names)
    }
    slices = [_describe_slice(snapshot, index) for index in range(network.slice_count)]
    arcs = np.argsort(-snapshot.utilization, kind="stable")[:row_count]
    arcs = arcs[~np.isnan(snapshot.utilization[arcs])]
    down_links = snapshot.link_state.down_links - network.topology.retired_links
    unusable_links = down_links | snapshot.link_state.drained_links - network.topology.retired_links
    topology, drained_routers = network.topology, sorted(snapshot.link_state.drained_sites)
    is_in_transit = topology.find_sites_with(~np.isin(np.arange(len(names)), drained_routers))
    # A site without circuits to other sites has nothing to repair or undrain.
    is_connected = topology.find_sites_with(INTACT_LINK_STATE.find_routers_in_service(topology))
    is_connected &= topology.find_sites_with(snapshot.is_deployed)
    unserved_sites = np.flatnonzero(
        is_connected & ~topology.find_sites_with(snapshot.is_in_service)
    )
    drained_groups = topology.find_groups_within(snapshot.link_state.drained_links)
    routers = snapshot.reached_routers.values()
    errors = {
        node: NodeError(str(node), router_names.get(node), error)
        for node, error in sorted(snapshot.node_errors.items())
    }
    device_errors = [
        errors.pop(NodeId(Role.ROUTER, s)) for s in sorted(snapshot.unreadable_routers)
    ]
    return ClusterStatus(
        origin="live" if snapshot.is_live else "logs",
        time=snapshot.calendar.format_time(snapshot.time_s),
        cycle=snapshot.cycle,
        mode=snapshot.settings.mode,
        share_modes=dict(Counter(router.share_mode.value for router in routers)),
        deployments=dict(Counter(router.deployment_id for router in routers)),
        operator_policies=count_routers_by_policy(snapshot),
        software_versions=dict(Counter(snapshot.software_versions.values())) or None,
        offered_gbps=_sum_known(row.offered_gbps for row in slices),
        limited_gbps=_sum_known(row.limited_gbps for row in slices),
        unreachable_gbps=_sum_known(snapshot.unreachable_gbps.values()),
        delivered_gbps=_compute_delivered_rate(snapshot),
        max_utilization=float(snapshot.utilization[arcs].max()) if len(arcs) else None,
        down_links=sorted(down_links),
        down_groups=list_down_groups(snapshot) if topology.risk_groups else None,
        drained_links=sorted(snapshot.link_state.drained_links),
        drained_groups=drained_groups if topology.risk_groups else None,
        drained_sites=[topology.site_names[site] for site in np.flatnonzero(~is_in_transit)],
        drained_routers=[names[each] for each in drained_routers] if topology.has_routers else None,
        drained_router_gbps=_sum_drained_traffic(snapshot) or None,
        sites_out_of_service=[topology.site_names[site] for site in unserved_sites] or None,
        frozen_slices=sorted(snapshot.frozen_slices),
        classes=describe_classes(snapshot.routers.values()),
        slices=slices,
        unusable_links=describe_members(snapshot, sorted(unusable_links)) or None,
        busiest_links=[describe_arc(snapshot, arc) for arc in arcs],
        most_limited_demands=list_limited_demands(snapshot, snapshot.routers, row_count),
        unreachable_nodes=list(errors.values()),
        unreadable_routers=device_errors or None,
        lagging_devices=[
            NodeError(str(NodeId(Role.ROUTER, index)), names[index], router.device_error)
            for index, router in sorted(snapshot.reached_routers.items())
            if router.device_error
        ]
        or None,
    )


def list_down_groups(snapshot: Snapshot) -> list[str]:
    """Return the groups whose links are all down, unless stopped routers explain all of those."""
    topology, down_links = snapshot.topology, snapshot.link_state.down_links
    own_links = (set(topology.find_router_links(router)) for router in snapshot.unreachable_sites)
    stopped_links = [links for links in own_links if links <= down_links | topology.retired_links]
    explained_groups = topology.find_groups_within(set[int]().union(*stopped_links))
    return [
        name for name in topology.find_groups_within(down_links) if name not in explained_groups
    ]


def describe_classes(
    routers: Iterable[RouterSnapshot], target: int | None = None
) -> list[ClassRow] | None:
    """Return each class's traffic to ``target`` or to all sites; None if it has no classes."""
    targets = slice(None) if target is None else slice(target, target + 1)
    rates_gbps = [
        [rate_gbps[:, targets].sum(axis=1) for rate_gbps in (each.offered_gbps, each.admitted_gbps)]
        for each in routers
        if each.offered_gbps.ndim == 2
    ]
    if not rates_gbps:
        return None
    totals = zip(CLASS_NAMES, *np.sum(rates_gbps, axis=0).tolist(), strict=True)
    return [
        ClassRow(name, offered, admitted, offered - admitted) for name, offered, admitted in totals
    ]


def describe_members(snapshot: Snapshot, links: Iterable[int]) -> list[MemberRow]:
    topology = snapshot.topology
    return [
        MemberRow(
            link,
            topology.get_link_name(link),
            topology.get_link_routers(link),
            float(topology.link_capacity_gbps[link]),
            float(topology.link_latency_ms[link]),
            _get_member_state(snapshot, link),
            link in snapshot.link_state.drained_links,
        )
        for link in links
    ]


def _get_member_state(snapshot: Snapshot, link: int) -> MemberState:
    if link in snapshot.topology.retired_links:
        return "retired"
    if link in snapshot.link_state.down_links:
        return "down"
    return "drained" if link in snapshot.link_state.drained_links else "up"


def describe_arc(snapshot: Snapshot, arc: int) -> ArcRow:
    columns = snapshot.in_service_gbps, snapshot.load_gbps, snapshot.utilization
    return ArcRow(*snapshot.topology.get_arc_routers(arc), *(float(each[arc]) for each in columns))


def list_limited_demands(
    snapshot: Snapshot, sources: Iterable[int], row_count: int
) -> list[DemandRow]:
    """Return the demands that lose most, at their headends and in transit."""
    names, rows = snapshot.topology.router_names, []
    for source in sources:
        router = snapshot.routers[source]
        offered_gbps, admitted_gbps = np.atleast_2d(router.offered_gbps, router.admitted_gbps)
        limited_gbps = offered_gbps - admitted_gbps
        dropped_gbps = np.atleast_2d(compute_dropped_rates(snapshot)[source])
        lost_gbps = limited_gbps + dropped_gbps
        is_limited = lost_gbps > ROUNDING_LOSS * offered_gbps
        largest = np.argwhere(is_limited)[np.argsort(-lost_gbps[is_limited])[:row_count]]
        rows += [
            DemandRow(
                names[source],
                snapshot.topology.site_names[target],
                float(offered_gbps[index, target]),
                float(admitted_gbps[index, target]),
                float(limited_gbps[index, target]),
                float(dropped_gbps[index, target]),
                CLASS_NAMES[index] if len(offered_gbps) > 1 else NO_CLASSES,
            )
            for index, target in largest
        ]
    return sorted(rows, key=lambda row: -row.limited_gbps - row.dropped_gbps)[:row_count]


def _sum_drained_traffic(snapshot: Snapshot) -> dict[str, float]:
    """Return by drained router the Gbps that cross it, or end there instead of at a sibling."""
    topology, state = snapshot.topology, snapshot.link_state
    drains = state.add_stranded_routers(topology).build_drains()
    rate_gbps = np.zeros(topology.router_count)
    for source, router in snapshot.routers.items() if state.drained_sites else ():
        paths, flow_gbps = router.policies.paths, router.path_flow_gbps
        tails = topology.arc_tail[paths.arc]
        is_avoided = ~drains.find_transit_routers(topology, source)[tails]
        np.add.at(rate_gbps, tails, flow_gbps[paths.hop_path] * is_avoided)
        ends = topology.arc_head[paths.arc[paths.path_offset[1:] - 1]]
        np.add.at(rate_gbps, ends, flow_gbps * drains.find_drained_ends(topology, paths))
    routers = [router for router in sorted(state.drained_sites) if rate_gbps[router] > 0]
    return {topology.router_names[router]: rate_gbps.item(router) for router in routers}


def _compute_delivered_rate(snapshot: Snapshot) -> float | None:
    """Return what the paths carry, or what the endpoints count if that is less.

    The count alone can exceed the offered traffic, since it includes traffic admitted earlier.
    """
    carried_gbps = _sum_known(
        (snapshot.routers[router].admitted_gbps - dropped_gbps).sum()
        for router, dropped_gbps in compute_dropped_rates(snapshot).items()
    )
    rates_gbps = carried_gbps, snapshot.delivered_gbps
    return min((each for each in rates_gbps if each is not None), default=None)


def _describe_slice(snapshot: Snapshot, slice_index: int) -> SliceRow:
    settings = snapshot.settings
    router_indexes = snapshot.network.find_slice_routers(slice_index)
    routers = [
        snapshot.routers[router_index]
        for router_index in router_indexes
        if router_index in snapshot.routers
    ]
    reached_routers = list(filter(None, map(snapshot.reached_routers.get, router_indexes)))
    state_counts = Counter(router.lease_state.value for router in reached_routers)
    state_counts += {"unreachable": len(router_indexes) - len(reached_routers)}
    age_cycles = remaining_s = None
    if lease_ends_s := [
        router.safe_at_s
        for router in reached_routers
        if router.has_lease and np.isfinite(router.safe_at_s)
    ]:
        plan_cycle = settings.get_cycle(min(lease_ends_s) + settings.cycle_s / 2) - LEASE_CYCLES
        age_cycles = max(snapshot.cycle - plan_cycle, 0)
        remaining_s = min(lease_ends_s) - snapshot.time_s
    controller_state = "up"
    if slice_index in snapshot.frozen_slices:
        controller_state, frozen_at_s = "frozen", snapshot.frozen_at_s.get(slice_index)
        if frozen_at_s is None or age_cycles is None:
            age_cycles = None
        else:
            age_cycles = max(age_cycles, snapshot.cycle - settings.get_cycle(frozen_at_s))
    controllers = [node for node in snapshot.controllers if node.index == slice_index]
    leaders = [str(node) for node in controllers if not snapshot.controllers[node].is_standby]
    if NodeId(Role.CONTROLLER, slice_index) in snapshot.node_errors and not controllers:
        controller_state = "unreachable"
    offered_gbps = [router.offered_gbps.sum() for router in routers]
    unreachable_gbps = list(map(snapshot.unreachable_gbps.get, router_indexes))
    limited_gbps = _sum_known((each.offered_gbps - each.admitted_gbps).sum() for each in routers)
    dropped_gbps = compute_dropped_rates(snapshot)
    transit_gbps = [
        dropped_gbps[router_index].sum()
        for router_index in router_indexes
        if router_index in dropped_gbps
    ]
    return SliceRow(
        slice_index,
        controller_state,
        ", ".join(leaders) or None,
        dict(state_counts),
        age_cycles,
        remaining_s,
        _sum_known([*offered_gbps, *unreachable_gbps]),
        limited_gbps,
        float(np.nansum(snapshot.policer_drop_gbps[slice_index])) if snapshot.routers else None,
        _sum_known([limited_gbps, *transit_gbps, *unreachable_gbps]),
    )


def _sum_known(values: Iterable[float | None]) -> float | None:
    known_values = [value for value in values if value is not None]
    return float(sum(known_values)) if known_values else None
