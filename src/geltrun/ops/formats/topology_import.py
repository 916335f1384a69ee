"""Convert a topology file of any supported format, keeping every node and link."""

import logging
import math
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from geltrun.model import limits
from geltrun.model.geography import estimate_latency_ms
from geltrun.model.topology import Topology
from geltrun.ops.formats.graph_files import MAX_EDGE_COUNT, GraphFile, read_graph_file
from geltrun.ops.formats.table import Row, read_table
from geltrun.ops.formats.topology_csv import Link, Site, build_topology, index_names, parse_sites
from geltrun.ops.formats.units import GBPS_PER_UNIT, MS_PER_UNIT, resolve_unit

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class TopologyOptions:
    sites_path: Path | None = None  # a table of site names and coordinates
    capacity_unit: str | None = None  # a key of GBPS_PER_UNIT, for a file that states none
    latency_unit: str | None = None  # a key of MS_PER_UNIT, likewise
    default_capacity_gbps: float | None = None  # None makes a missing capacity an error
    default_latency_ms: float = 1.0  # for a link with neither a latency nor coordinates
    is_directed: bool = False  # the file lists each direction of a link separately


def import_topology(path: Path | str, options: TopologyOptions | None = None) -> Topology:
    """Read CSV, GraphML, GML, node-link JSON, REPETITA or Abilene's link list."""
    path, options = Path(path), options or TopologyOptions()
    graph = read_graph_file(path)
    limits.check_count(path, "edges", len(graph.edges), 1, MAX_EDGE_COUNT)
    sites, node_index = _convert_nodes(graph.nodes, options.sites_path)
    links = _convert_edges(path, graph, node_index, options)
    if graph.is_directed or options.is_directed:
        links = _merge_directions(graph, links)
    elif Counter(link[:2] for link in links) == Counter(
        (link.target, link.source) for link in links
    ):
        logger.warning(
            "%s lists every link in both directions, and each row counts as a full-duplex link; "
            "if each row is one direction, pass --directed",
            path,
        )
    return _fill_latency(path, build_topology(path, sites, links), options.default_latency_ms)


def _convert_nodes(
    nodes: dict[str, Row], sites_path: Path | None
) -> tuple[list[Site], dict[str, int]]:
    """Return the sites, and each node ID's site index."""
    if all(node_id.isdecimal() for node_id in nodes):
        # Matrices without site names are ordered by node ID, not by position in the file.
        nodes = {node_id: nodes[node_id] for node_id in sorted(nodes, key=float)}
    name_count = Counter(row.get_text("site") for row in nodes.values())
    rows = [
        replace(row, cells={**row.cells, "site": f"{name}#{node_id}"})
        if name_count[name := row.get_text("site")] > 1
        else row
        for node_id, row in nodes.items()
    ]
    if sites_path is None:
        return parse_sites(rows), index_names(nodes)
    sites = parse_sites(read_table(sites_path, ["site"]))
    site_index = index_names(site.name for site in sites)
    is_unnamed = list(name_count) == [str(index) for index in range(len(sites))]
    if is_unnamed and site_index.keys() != name_count.keys():
        return sites, index_names(nodes)
    indexes = [row.parse_site("site", site_index) for row in rows]
    return sites, dict(zip(nodes, indexes, strict=True))


def _convert_edges(
    path: Path, graph: GraphFile, node_index: dict[str, int], options: TopologyOptions
) -> list[Link]:
    def parse_capacity(edge: Row) -> float:
        if edge.get_text(graph.capacity_column):
            factor = resolve_unit(
                path, graph.capacity_unit, options.capacity_unit, "--capacity-unit", GBPS_PER_UNIT
            )
            return edge.parse_quantity(graph.capacity_column, factor, limits.MAX_RATE_GBPS)
        if options.default_capacity_gbps is None:
            raise edge.build_error(
                graph.capacity_column, "a link speed; add one, or pass --default-capacity-gbps"
            )
        return options.default_capacity_gbps

    def parse_latency(edge: Row) -> float:
        if not edge.get_text(graph.latency_column):
            return math.nan
        factor = resolve_unit(
            path, graph.latency_unit, options.latency_unit, "--latency-unit", MS_PER_UNIT
        )
        return edge.parse_quantity(graph.latency_column, factor, limits.MAX_LATENCY_MS)

    return [
        Link(
            edge.parse_site("source", node_index),
            edge.parse_site("target", node_index),
            parse_capacity(edge),
            parse_latency(edge),
        )
        for edge in graph.edges
    ]


def _merge_directions(graph: GraphFile, arcs: list[Link]) -> list[Link]:
    """Merge each two opposite edges of equal capacity into a link with their mean latency."""
    links: list[Link] = []
    unmatched: dict[tuple[int, int, float], deque[tuple[int, Row]]] = defaultdict(deque)
    for edge, arc in zip(graph.edges, arcs, strict=True):
        if opposite := unmatched[arc.target, arc.source, arc.capacity_gbps]:
            index, _ = opposite.popleft()
            latency_ms = (links[index].latency_ms + arc.latency_ms) / 2
            links[index] = links[index]._replace(latency_ms=latency_ms)
            continue
        if arc.source != arc.target:
            unmatched[arc.source, arc.target, arc.capacity_gbps].append((len(links), edge))
        links.append(arc)
    for queue in filter(None, unmatched.values()):
        raise queue[0][1].build_error(
            graph.capacity_column, "an opposite edge of equal capacity, as links are full duplex"
        )
    return links


def _fill_latency(path: Path, topology: Topology, default_latency_ms: float) -> Topology:
    source, target = topology.link_source, topology.link_target
    estimate_ms = estimate_latency_ms(
        topology.latitude[source],
        topology.longitude[source],
        topology.latitude[target],
        topology.longitude[target],
    ).round(3)
    is_missing = np.isnan(topology.link_latency_ms)
    latency_ms = np.where(is_missing, estimate_ms, topology.link_latency_ms)
    if default_count := np.isnan(latency_ms).sum():
        logger.warning(
            "%s: %d links have neither a latency nor coordinates; using --default-latency-ms %g",
            path,
            default_count,
            default_latency_ms,
        )
    return replace(topology, link_latency_ms=np.nan_to_num(latency_ms, nan=default_latency_ms))
