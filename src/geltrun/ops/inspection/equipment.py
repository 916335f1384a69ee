"""The views of ``geltrun show``. Field names are the keys of its JSON."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from geltrun.model.classes import ClassName
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import ForwardingKind
from geltrun.ops.inspection.demand import DemandDetail, describe_demand
from geltrun.ops.inspection.snapshot import Snapshot
from geltrun.ops.inspection.status import (
    ArcRow,
    ClassRow,
    DemandRow,
    MemberRow,
    describe_arc,
    describe_classes,
    describe_members,
    list_limited_demands,
)


@dataclass(frozen=True)
class RouterDetail:
    site: str
    router: str | None  # None without routers.csv
    node: str
    slice: int
    deployment_id: str
    software_version: str | None
    is_drained: bool
    lease_state: ForwardingKind
    plan_version: int
    lease_remaining_s: float | None
    policy_count: int
    offered_gbps: float
    admitted_gbps: float
    classes: list[ClassRow] | None
    outgoing_links: list[ArcRow]
    most_limited_demands: list[DemandRow]


@dataclass(frozen=True)
class ShareRow:
    slice: int
    share: float
    provisioned_share: float
    budget_gbps: float
    load_gbps: float
    policer_drop_gbps: float


@dataclass(frozen=True)
class FlowRow:
    source: str
    target: str
    flow_gbps: float
    traffic_class: ClassName


@dataclass(frozen=True)
class LinkDetail:
    """``slices`` and ``largest_flows`` are of the first direction."""

    directions: list[ArcRow]
    members: list[MemberRow]
    slices: list[ShareRow]
    largest_flows: list[FlowRow]


View = RouterDetail | LinkDetail | DemandDetail


def describe_subject(
    snapshot: Snapshot, subject: str, site_names: Sequence[str], row_count: int
) -> View:
    """A demand's target is a site. Every other name is that of a router."""
    topology = snapshot.topology
    match subject, site_names:
        case "router", [name]:
            return describe_router(snapshot, topology.get_router_index(name), row_count)
        case "link", [source, target]:
            return describe_link(snapshot, topology.find_arc(source, target), row_count)
        case "demand", [source, target]:
            pair = topology.get_router_index(source), topology.get_site_index(target)
            return describe_demand(snapshot, *pair)
    raise InputError(
        f"show is {subject!r} with {len(site_names)} sites;"
        " expected router with 1, or link or demand with 2"
    )


def describe_router(snapshot: Snapshot, site: int, row_count: int) -> RouterDetail:
    network, router = snapshot.network, snapshot.get_router(site)
    topology = network.topology
    return RouterDetail(
        topology.site_names[topology.router_site[site]],
        topology.router_names[site] if topology.has_routers else None,
        str(NodeId(Role.ROUTER, site)),
        int(network.router_slice[site]),
        router.deployment_id,
        snapshot.software_versions.get(NodeId(Role.ROUTER, site)),
        site in snapshot.link_state.drained_sites,
        router.lease_state,
        router.version,
        router.safe_at_s - snapshot.time_s if router.has_lease else None,
        len(router.policies.endpoint),
        float(router.offered_gbps.sum()),
        float(router.admitted_gbps.sum()),
        describe_classes([router]),
        [describe_arc(snapshot, arc) for arc in network.topology.find_outgoing_arcs(site)],
        list_limited_demands(snapshot, [site], row_count),
    )


def describe_link(snapshot: Snapshot, arc: int, row_count: int) -> LinkDetail:
    members = describe_members(snapshot, snapshot.topology.find_bundle_links(arc // 2))
    slices = [
        ShareRow(
            index,
            float(share),
            float(snapshot.cluster.share[index, arc]),
            float(share * snapshot.permitted_gbps[arc]),
            float(snapshot.slice_load_gbps[index, arc]),
            float(snapshot.policer_drop_gbps[index, arc]),
        )
        for index, share in enumerate(snapshot.share[:, arc])
    ]
    directions = [describe_arc(snapshot, arc), describe_arc(snapshot, arc ^ 1)]
    return LinkDetail(directions, members, slices, _list_flows(snapshot, arc)[:row_count])


def _list_flows(snapshot: Snapshot, arc: int) -> list[FlowRow]:
    """Return what each demand sends towards ``arc``, largest first."""
    names, rows = snapshot.topology.router_names, []
    is_arc = (np.arange(snapshot.topology.arc_count) == arc).astype(float)
    for site, router in snapshot.routers.items():
        policies, paths = router.policies, router.policies.paths
        if arc in paths.arc:
            flow_gbps = paths.sum_by_demand(router.path_flow_gbps * paths.sum_along_paths(is_arc))
            rows += [
                FlowRow(
                    names[site],
                    snapshot.topology.site_names[policies.endpoint[policy]],
                    float(flow_gbps[policy]),
                    policies.get_class_name(policy),
                )
                for policy in np.flatnonzero(flow_gbps)
            ]
    return sorted(rows, key=lambda row: -row.flow_gbps)
