"""The topology as the browser needs it, with the position of each site on the map."""

from dataclasses import dataclass

import networkx as nx
import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.ops.inspection.search import Match, list_named_matches

# Links between slices pull less than links inside one, which keeps each slice together.
CROSS_SLICE_WEIGHT = 0.3
SPACING_DEGREES = 0.5


@dataclass(frozen=True)
class MapLayout:
    site_names: tuple[str, ...]
    router_names: tuple[str, ...]
    has_routers: bool
    router_site: list[int]
    router_slice: list[int]
    positions: list[list[float]]  # [site, (x, y)]; degrees east and north if is_geographic
    is_geographic: bool
    arc_tail: list[int]  # [arc], a router
    link_bundle: list[int]
    retired_links: list[int]
    named_matches: list[Match]


def build_layout(network: Network) -> MapLayout:
    topology = network.topology
    positions = np.column_stack([topology.longitude, topology.latitude])
    located_sites = np.flatnonzero(~np.isnan(positions).any(axis=1)).tolist()
    if len(located_sites) < topology.site_count:
        positions = _compute_site_positions(
            network, {site: positions[site] for site in located_sites}
        )
    return MapLayout(
        topology.site_names,
        topology.router_names,
        topology.has_routers,
        topology.router_site.tolist(),
        network.router_slice.tolist(),
        positions.round(4).tolist(),
        bool(located_sites),
        topology.arc_tail.tolist(),
        topology.link_bundle.tolist(),
        sorted(topology.retired_links),
        list(list_named_matches(network)),
    )


def _compute_site_positions(network: Network, fixed_positions: dict[int, FloatArray]) -> FloatArray:
    """Return a force-directed layout in which the sites that have coordinates keep them."""
    topology, router_slice = network.topology, network.router_slice
    graph = nx.empty_graph(topology.site_count)
    for tail, head in topology.arc_tail.reshape(-1, 2).tolist():
        weight = 1.0 if router_slice[tail] == router_slice[head] else CROSS_SLICE_WEIGHT
        graph.add_edge(*topology.router_site[[tail, head]].tolist(), weight=weight)
    if fixed_positions:
        positions = nx.spring_layout(
            graph, k=SPACING_DEGREES, pos=fixed_positions, fixed=list(fixed_positions), seed=1
        )
    else:
        positions = nx.spring_layout(graph, seed=1)
    return np.array([positions[site] for site in graph])
