"""The public Python API: splits and link loads for one traffic matrix. See docs/planning.md."""

from collections.abc import Collection, Mapping

import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.limits import check_load
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, TrafficSeries
from geltrun.ops.formats.scenario import read_scenario
from geltrun.ops.formats.topology_import import TopologyOptions, import_topology
from geltrun.ops.formats.traffic_import import import_traffic
from geltrun.ops.formats.traffic_npz import normalize_traffic
from geltrun.te.offline.routing import route_network
from geltrun.te.offline.traffic_plan import (
    DemandPlan,
    LinkLoad,
    PathSplit,
    PlanSummary,
    TrafficPlan,
    build_traffic_plan,
)

__all__ = [
    "DemandPlan",
    "Demands",
    "InputError",
    "LinkLoad",
    "PathSplit",
    "PlanSummary",
    "Topology",
    "TopologyOptions",
    "TrafficPlan",
    "build_demands",
    "find_links",
    "import_topology",
    "import_traffic",
    "plan_traffic",
    "read_scenario",
]


def build_demands(topology: Topology, rate_gbps: Mapping[tuple[str, str], float]) -> Demands:
    """Return the matrix for rates keyed by (source name, target name)."""
    source = np.array([topology.get_site_index(name) for name, _ in rate_gbps], np.int32)
    target = np.array([topology.get_site_index(name) for _, name in rate_gbps], np.int32)
    series = TrafficSeries(source, target, np.array([list(rate_gbps.values())], float), 0.0, 1.0)
    return normalize_traffic("demands", series, topology).get_demands(0)


def find_links(topology: Topology, site: str, neighbour: str | None = None) -> list[int]:
    """Return the IDs of the links at ``site``, or only of those that join it to ``neighbour``."""
    index = topology.get_site_index(site)
    source, target = topology.link_source, topology.link_target
    is_match = (source == index) | (target == index)
    if neighbour is not None:
        is_match &= np.where(source == index, target, source) == topology.get_site_index(neighbour)
        if not is_match.any():
            raise InputError(f"no link joins {site!r} and {neighbour!r}")
    return [int(link) for link in np.flatnonzero(is_match)]


def plan_traffic(
    topology: Topology,
    demands: Demands,
    *,
    down_links: Collection[int | str] = (),
    down_groups: Collection[str] = (),
    load: float = 1.0,
    max_utilization: float = 1.0,
) -> TrafficPlan:
    """Route ``demands``, multiplied by ``load``, on the links that are up.

    ``down_links`` holds link indexes or circuit IDs, and ``down_groups`` shared-risk groups.
    """
    check_load(load)
    if not 0 < max_utilization <= 1:
        raise InputError(f"max_utilization is {max_utilization}; expected above 0 and at most 1")
    links = set(map(topology.get_link_index, down_links))
    damaged = topology.fail_links(links.union(*map(topology.get_group_links, down_groups)))
    capacity_gbps = damaged.compute_arc_capacity()
    is_routed = (demands.rate_gbps > 0) & (demands.source != demands.target)
    demands = Demands(
        demands.source[is_routed], demands.target[is_routed], demands.rate_gbps[is_routed] * load
    )
    routing = route_network(damaged, capacity_gbps * max_utilization, demands)
    return build_traffic_plan(topology, damaged, demands, routing)
