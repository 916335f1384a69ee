"""What needs an operator's attention in a snapshot."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import StrEnum

import numpy as np

from geltrun.model.formatting import format_number
from geltrun.model.node import Role
from geltrun.model.settings import LEASE_CYCLES
from geltrun.ops.inspection.snapshot import NO_RECORDS, NOT_DEPLOYED, Snapshot
from geltrun.ops.inspection.status import ROUNDING_LOSS, ClusterStatus, SliceRow

OVERLOAD_UTILIZATION = 1.000001  # routers measure in single precision
MAX_LOST_FRACTION = 0.05


class Severity(StrEnum):
    CRITICAL = "critical"
    WARNING = "warning"
    INTENDED = "intended"  # an operator's command caused it


@dataclass(frozen=True)
class Problem:
    """``slice``, ``sites`` and ``link`` name its subject as in a ``TimelineEntry``."""

    severity: Severity
    kind: str
    detail: str
    slice: int | None = None
    sites: tuple[str, ...] | None = None
    link: str | None = None
    consequences: tuple["Problem", ...] = ()  # the links that are down with a router


def list_problems(snapshot: Snapshot, status: ClusterStatus) -> list[Problem]:
    """Return the most severe first."""
    if not snapshot.reached_routers:
        error = next(iter(snapshot.node_errors.values()))
        return [Problem(Severity.CRITICAL, "all_routers_unreachable", error)]
    problems = [*_list_node_problems(snapshot, status)]
    for row in status.slices:
        problems += _list_slice_problems(row, snapshot.settings.cycle_s)
    problems += _list_link_problems(snapshot, status)
    problems += _list_site_problems(snapshot, status)
    if len(status.deployments) > 1:
        detail = f"routers run {len(status.deployments)} deployments"
        problems.append(Problem(Severity.INTENDED, "migration", detail))
    problems = _group_links_by_router(problems)
    return sorted(problems, key=lambda problem: list(Severity).index(problem.severity))


def count_missed_cycles(row: SliceRow, cycle_s: float) -> int:
    """A cycle counts as missed from its middle, because its rollout takes some time."""
    if row.lease_remaining_s is None:
        return 0
    return int(LEASE_CYCLES - row.lease_remaining_s / cycle_s - 0.5)


def find_switched_off_routers(snapshot: Snapshot) -> set[int]:
    """Return the unreachable routers whose drain has moved their traffic to a sibling."""
    topology, withdrawn_routers = snapshot.topology, snapshot.link_state.withdrawn_routers
    is_served = topology.find_sites_with(snapshot.is_in_service)[topology.router_site]
    routers = withdrawn_routers.intersection(snapshot.unreachable_sites)
    return {each for each in routers - snapshot.unrecorded_routers if is_served[each]}


def _list_site_problems(snapshot: Snapshot, status: ClusterStatus) -> Iterator[Problem]:
    topology, state = snapshot.topology, snapshot.link_state
    for name in status.sites_out_of_service or ():
        detail = "every router is down, drained or cut off, so the site's traffic is lost"
        yield Problem(Severity.CRITICAL, "site_out_of_service", detail, sites=(name,))
    for name, rate_gbps in (status.drained_router_gbps or {}).items():
        detail = f"paths still send {format_number(rate_gbps)} Gbps there"
        yield Problem(Severity.WARNING, "drain_incomplete", detail, sites=(name,))
    sites = topology.router_site[list(state.drained_sites - state.withdrawn_routers)]
    for name in (topology.site_names[site] for site in np.unique(sites)):
        yield Problem(Severity.INTENDED, "site_drained", "closed to transit traffic", sites=(name,))
    for name in (topology.router_names[router] for router in sorted(state.withdrawn_routers)):
        detail = "closed to transit traffic, and to its site's"
        yield Problem(Severity.INTENDED, "router_drained", detail, sites=(name,))


def _list_node_problems(snapshot: Snapshot, status: ClusterStatus) -> Iterator[Problem]:
    names, off_routers = snapshot.topology.router_names, find_switched_off_routers(snapshot)
    for row in status.lagging_devices or ():
        detail = f"the device of {row.node} is {row.error}"
        yield Problem(Severity.CRITICAL, "device_behind", detail, sites=(str(row.site),))
    for node, error in sorted(snapshot.node_errors.items()):
        kind, detail = f"{node.role}_unreachable", f"{node}: {error}"
        routers = names[node.index : node.index + 1] or None  # a migration may add a router later
        if error == NO_RECORDS:
            detail = f"the log of {node} lacks this instant"
            routers = routers if node.role is Role.ROUTER else None
            yield Problem(Severity.WARNING, "state_unknown", detail, sites=routers)
        elif error == NOT_DEPLOYED:
            yield Problem(
                Severity.INTENDED, "router_not_deployed", f"{node}: {error}", sites=routers
            )
        elif node.role is Role.ROUTER and node.index in snapshot.unreadable_routers:
            detail = f"{node} cannot read its device: {error}"
            yield Problem(Severity.WARNING, "state_unknown", detail, sites=routers)
        elif node.role is Role.ROUTER and node.index in off_routers:
            detail = f"no traffic enters at it ({detail})"
            yield Problem(Severity.INTENDED, "drained_router_off", detail, sites=routers)
        elif node.role is Role.ROUTER:
            detail = f"{_describe_lost_traffic(snapshot, node.index)} ({detail})"
            yield Problem(Severity.CRITICAL, kind, detail, sites=routers)
        elif node.role is Role.CONTROLLER and status.slices[node.index].controller != "unreachable":
            yield Problem(Severity.WARNING, kind, f"another instance is up ({detail})", node.index)
        else:
            yield Problem(Severity.CRITICAL, kind, detail, node.index)


def _describe_lost_traffic(snapshot: Snapshot, router: int) -> str:
    if router not in snapshot.unreachable_gbps:
        return "its traffic is unknown, and not in the totals"
    if snapshot.topology.has_routers and not snapshot.unreachable_gbps[router]:
        return "no traffic enters at it"
    text = f"its last known {format_number(snapshot.unreachable_gbps[router])} Gbps count as lost"
    arcs = snapshot.topology.find_outgoing_arcs(router)
    return f"{text}, though it has live links" if snapshot.capacity_gbps[arcs].any() else text


def _group_links_by_router(problems: list[Problem]) -> list[Problem]:
    """Make each link that is down a consequence of the unreachable routers at its ends."""
    down_links = [problem for problem in problems if problem.kind == "link_down"]

    def add_links(problem: Problem) -> Problem:
        if (
            problem.kind not in ("router_unreachable", "drained_router_off", "router_not_deployed")
            or not problem.sites
        ):
            return problem
        links = tuple(each for each in down_links if problem.sites[0] in (each.sites or ()))
        return replace(problem, consequences=links)

    problems = list(map(add_links, problems))
    grouped_links = {link for problem in problems for link in problem.consequences}
    return [problem for problem in problems if problem not in grouped_links]


def _list_slice_problems(row: SliceRow, cycle_s: float) -> Iterator[Problem]:
    for state, kind in ("empty", "no_plan"), ("safe", "fallback"):
        if state in row.routers:
            detail = f"{row.routers[state]} of {sum(row.routers.values())} routers"
            yield Problem(Severity.CRITICAL, kind, detail, row.slice)
    if count_missed_cycles(row, cycle_s) > 0:
        detail = f"fallback in {row.lease_remaining_s:.0f} s"
        yield Problem(Severity.WARNING, "lease_not_renewed", detail, row.slice)
    if row.controller == "frozen":
        yield Problem(Severity.INTENDED, "freeze", "its plan does not follow traffic", row.slice)
    is_limited = (row.limited_gbps or 0.0) > MAX_LOST_FRACTION * (row.offered_gbps or 0.0)
    is_explained = is_limited and (row.limited_gbps or 0.0) > (row.lost_gbps or 0.0) / 2
    for kind, lost_gbps, max_fraction in (
        ("traffic_lost", None if is_explained else row.lost_gbps, MAX_LOST_FRACTION),
        ("rate_limited", row.limited_gbps, MAX_LOST_FRACTION),
        ("policer_drops", row.policer_drop_gbps, ROUNDING_LOSS),
    ):
        if lost_gbps and row.offered_gbps and lost_gbps > max_fraction * row.offered_gbps:
            detail = (
                f"{format_number(lost_gbps)} Gbps, {lost_gbps / row.offered_gbps:.1%} of offered"
            )
            yield Problem(Severity.WARNING, kind, detail, row.slice)


def _list_link_problems(snapshot: Snapshot, status: ClusterStatus) -> Iterator[Problem]:
    topology = snapshot.topology
    arcs = np.flatnonzero(snapshot.utilization > OVERLOAD_UTILIZATION)
    for arc in arcs[np.argsort(-snapshot.utilization[arcs])]:
        detail = f"{snapshot.utilization[arc]:.1%} of its capacity"
        yield Problem(Severity.CRITICAL, "overload", detail, sites=topology.get_arc_routers(arc))
    link_bundle = topology.link_bundle
    member_count = Counter(np.delete(link_bundle, list(topology.retired_links)))
    up_count = member_count - Counter(link_bundle[row.link] for row in status.unusable_links or ())
    for member in status.unusable_links or ():
        bundle = link_bundle[member.link]
        for state in sorted({member.state, "drained" if member.is_drained else member.state}):
            yield Problem(
                Severity.WARNING if state == "down" else Severity.INTENDED,
                f"{'member' if up_count[bundle] else 'link'}_{state}",
                f"{up_count[bundle]} of {member_count[bundle]} members in service",
                sites=member.sites,
                link=member.name,
            )
