"""Convert a topology file of any supported format, keeping every node and every link in service."""

import logging
import math
import re
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field, replace
from numbers import Real
from pathlib import Path

import numpy as np

from geltrun.model import limits
from geltrun.model.errors import InputError
from geltrun.model.geography import FIBER_KM_PER_MS, estimate_latency_ms
from geltrun.model.spelling import fold_spelling, strip_zero_fraction
from geltrun.model.topology import Topology
from geltrun.ops.formats.admin_groups import convert_admin_groups
from geltrun.ops.formats.columns import format_names, log_count, normalize_header
from geltrun.ops.formats.device_list import read_device_rows, select_router_sites
from geltrun.ops.formats.graph_files import MAX_EDGE_COUNT, GraphFile, read_graph_file
from geltrun.ops.formats.link_ends import (
    END_COLUMNS,
    check_site_routers,
    fill_ends,
    select_router_ends,
)
from geltrun.ops.formats.router_import import connect_devices, group_routers
from geltrun.ops.formats.table import MISSING_VALUES, Row, record_spelling
from geltrun.ops.formats.topology_csv import (
    Link,
    Site,
    build_topology,
    index_names,
    parse_link_names,
    parse_sites,
    parse_tags,
    read_sites,
    unwrap_list,
)
from geltrun.ops.formats.units import GBPS_PER_UNIT, KM_PER_UNIT, MS_PER_UNIT, Quantity

ACTIVE_STATUSES = "active up in_service in_use live online operational production connected enabled"
INACTIVE_STATUSES = (
    "decommissioned decommissioning deprovisioning retired cancelled canceled terminated planned "
    "disconnected disabled inactive offline down out_of_service ordered pending provisioning"
)
# An inventory has one of these, or a missing value, for the far end of a one-ended circuit.
NO_SITE = re.compile(r"[-?\u2010-\u2015]+|#[A-Z/]+[!?]|(?i:tb[acd]|unknown|unassigned|not set|nil)")
# SNMP's ifSpeed reports this for every faster port (RFC 2863).
MAX_IF_SPEED_GBPS = (2**32 - 1) / 1e9
# Of a table's rows. With so many opposite rows, it has one row per interface.
MIN_PAIRED_FRACTION = 2 / 3
MAX_LENGTH_KM = limits.MAX_LATENCY_MS * FIBER_KM_PER_MS

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class TopologyOptions:
    sites_path: Path | None = None  # a table of site names and coordinates
    capacity_unit: str | None = None  # a key of GBPS_PER_UNIT, for a file that states none
    latency_unit: str | None = None  # a key of MS_PER_UNIT, likewise
    default_capacity_gbps: float | None = None  # None makes a missing capacity an error
    default_latency_ms: float = 1.0  # for a link with neither a latency nor coordinates
    is_directed: bool | None = None  # each row is one direction of a link; None follows the file
    columns: Mapping[str, str] = field(default_factory=dict)  # column to the file's header
    active_statuses: Collection[str] = ()  # if given, every other status is out of service
    routers_path: Path | None = None  # a table of routers and their sites; the links join routers
    ignores_devices: bool = False  # each site is one router, whatever the device columns say

    def __post_init__(self) -> None:
        for name, maximum in (
            ("default_capacity_gbps", limits.MAX_RATE_GBPS),
            ("default_latency_ms", limits.MAX_LATENCY_MS),
        ):
            value = getattr(self, name)
            if value is not None and not (isinstance(value, Real) and 0 <= float(value) <= maximum):
                raise InputError(f"{name} is {value!r}; expected 0 to {maximum:g}")


def import_topology(path: Path | str, options: TopologyOptions | None = None) -> Topology:
    """Read CSV, GraphML, GML, node-link JSON, REPETITA, SNDlib or Abilene's link list."""
    return import_topology_rows(path, options)[0]


def import_topology_rows(
    path: Path | str, options: TopologyOptions | None = None
) -> tuple[Topology, list[Row]]:
    """Also return each link's row of the file. Of two directions, that is the first."""
    path, options = Path(path), options or TopologyOptions()
    graph = read_graph_file(path, options.columns)
    listed_sites = read_sites(options.sites_path) if options.sites_path else None
    listed_names = {site.name for site in listed_sites or ()}
    router_rows = read_device_rows(options.routers_path) if options.routers_path else None
    if graph.nodes is None:
        graph = replace(graph, edges=fill_ends(path, graph.edges, router_rows is not None))
        graph = replace(graph, edges=_remove_comments(path, graph.edges, listed_names))
        graph = replace(graph, edges=select_router_ends(graph.edges, router_rows or ()))
        graph = replace(graph, edges=_merge_numbered_sites(graph.edges, listed_names))
    edges = _select_active_edges(path, graph.edges, options.active_statuses)
    if graph.nodes is None:
        edges = _select_two_ended_edges(edges, listed_names)
    edges = _replace_decimal_commas(edges)
    edges = convert_admin_groups(path, _qualify_circuit_ids(path, _restore_integer_ids(edges)))
    limits.check_count(path, "edges", len(edges), 1, MAX_EDGE_COUNT)
    nodes, router_sites = graph.nodes or _collect_nodes(edges), dict[str, str]()
    if options.routers_path and router_rows is not None:
        node_names = {node.get_text("site") for node in nodes.values()}
        router_sites = select_router_sites(options.routers_path, router_rows, node_names)
    elif graph.nodes is None and not options.ignores_devices:
        edges, router_sites = connect_devices(path, edges)
        nodes = _collect_nodes(edges)
    has_routers = bool(router_sites or options.routers_path)
    sites, node_index = _convert_nodes(nodes, None if has_routers else listed_sites)
    if graph.has_indexed_nodes and list(node_index.values()) != list(range(len(node_index))):
        logger.warning("%s: the sites keep this file's order, to which its demands refer", path)
        order = dict.fromkeys([*node_index.values(), *range(len(sites))])
        sites, node_index = [sites[index] for index in order], index_names(node_index)
    links = _convert_edges(path, edges, node_index, options)
    is_directed = options.is_directed
    if is_directed is None:
        is_directed = graph.is_directed or _infer_directed(path, graph, edges, links)
    if is_directed:
        links = _merge_directions(path, links)
    topology = build_topology(path, sites, links)
    if has_routers:
        topology = group_routers(options.routers_path or path, topology, router_sites, listed_sites)
        check_site_routers(path, topology, router_rows is not None)
    rows_by_link = [link.row for link in links if link.row]
    return _fill_latency(path, topology, options.default_latency_ms), rows_by_link


def _remove_comments(path: Path, edges: list[Row], listed_names: set[str]) -> list[Row]:
    """Omit the rows that "#" disables. It may also start the name of a site or a circuit."""
    column = next((column for edge in edges for column in edge.cells), "")
    marked_count = sum(edge.get_text(column).startswith("#") for edge in edges)
    if marked_count in (0, len(edges)):
        return edges
    site_names = listed_names | {
        edge.get_text(end)
        for edge in edges
        for end in END_COLUMNS
        if end != column or not edge.get_text(end).startswith("#")
    }

    def is_comment(edge: Row) -> bool:
        text = edge.get_text(column)
        if column not in END_COLUMNS:
            return text.startswith("#") and not any(map(edge.get_text, END_COLUMNS))
        return text not in site_names and (text.startswith("# ") or text.lstrip("# ") in site_names)

    selected = [edge for edge in edges if not is_comment(edge)]
    comment_count = len(edges) - len(selected)
    log_count(path, comment_count, "rows start with '#' and are left out as comments")
    log_count(path, marked_count - comment_count, "rows start with '#', read as part of a name")
    return selected


def _merge_numbered_sites(edges: list[Row], listed_names: set[str]) -> list[Row]:
    """Read sites such as "2.0" as integers, if some site has both spellings."""
    names = listed_names | {edge.get_text(end) for edge in edges for end in END_COLUMNS}
    new_names = {n: n if n in listed_names else strip_zero_fraction(n) for n in names}
    if len(set(new_names.values())) == len(names):
        return edges
    return [
        replace(edge, cells={**edge.cells, **{c: new_names[edge.get_text(c)] for c in END_COLUMNS}})
        for edge in edges
    ]


def _select_active_edges(path: Path, edges: list[Row], statuses: Collection[str]) -> list[Row]:
    active_statuses = set(map(normalize_header, statuses)) or {"", *ACTIVE_STATUSES.split()}
    active_edges, inactive_names = [], defaultdict(list)
    for edge in edges:
        status = normalize_header(edge.get_text("status"))
        if status in active_statuses:
            active_edges.append(edge)
        elif statuses or status in INACTIVE_STATUSES.split():
            position = edge.location.removeprefix(f"{path}, ")
            inactive_names[status].append(edge.get_text("circuit_id") or position)
        else:
            raise edge.build_error("status", "active or decommissioned, or --active-status STATUS")
    for status, names in inactive_names.items():
        message = "%s: leaving out %d circuits with status %r: %s"
        logger.warning(message, path, len(names), status, format_names(names))
    return active_edges


def _select_two_ended_edges(edges: list[Row], site_names: set[str]) -> list[Row]:
    selected = []
    for edge in edges:
        names = {edge.get_text("source"), edge.get_text("target")} - site_names
        if name := next(filter(_is_placeholder, names), None):
            logger.warning(
                "%s: leaving out the circuit, whose end %r is no site", edge.location, name
            )
        else:
            selected.append(edge)
    return selected


def _is_placeholder(name: str) -> bool:
    is_missing = name.lower() in MISSING_VALUES and name not in ("", "NAN")  # NAN is an airport
    return is_missing or NO_SITE.fullmatch(name) is not None


def _replace_decimal_commas(edges: list[Row]) -> list[Row]:
    """With decimal commas, a column that has only cells like "7,0" has floats, and no lists."""
    if not any(edge.has_decimal_comma or edge.has_ignored_decimal_comma for edge in edges):
        return edges
    columns = [
        column
        for column in ("circuit_id", "srlg", "tags", "admin_group")
        if all(
            text.lower() in MISSING_VALUES or (text.endswith(",0") and text[:-2].isdecimal())
            for text in (edge.get_text(column) for edge in edges)
        )
    ]
    return [
        replace(
            e, cells={c: t.replace(",", ".") if c in columns else t for c, t in e.cells.items()}
        )
        for e in edges
    ]


def _restore_integer_ids(edges: list[Row]) -> list[Row]:
    """Read the circuit ID "7.0" as "7", if every ID has that form."""
    names = {edge.get_text("circuit_id") for edge in edges}
    names = {name for name in names if name.lower() not in MISSING_VALUES}
    if not names or any(strip_zero_fraction(name) == name for name in names):
        return edges
    new_names = (strip_zero_fraction(edge.get_text("circuit_id")) for edge in edges)
    return [
        replace(edge, cells={**edge.cells, "circuit_id": name})
        for edge, name in zip(edges, new_names, strict=True)
    ]


def _qualify_circuit_ids(path: Path, edges: list[Row]) -> list[Row]:
    """Prefix the provider to each circuit ID that several providers use."""
    providers = defaultdict(set)
    for edge in edges:
        circuit_id, provider = edge.get_text("circuit_id"), edge.get_text("provider")
        if MISSING_VALUES.isdisjoint({circuit_id.lower(), provider.lower()}):
            providers[circuit_id].add(fold_spelling(provider))
    if shared_ids := {circuit_id for circuit_id, names in providers.items() if len(names) > 1}:
        message = "%s: several providers use the circuit IDs %s, which become PROVIDER/ID"
        logger.warning(message, path, format_names(sorted(shared_ids)))
    return [
        replace(edge, cells={**edge.cells, "circuit_id": f"{edge.get_text('provider')}/{name}"})
        if (name := edge.get_text("circuit_id")) in shared_ids
        else edge
        for edge in edges
    ]


def _collect_nodes(edges: list[Row]) -> dict[str, Row]:
    """Return the sites that ``edges`` name."""
    nodes: dict[str, Row] = {}
    spellings: dict[str, str] = {}
    for edge in edges:
        for column in END_COLUMNS:
            name = edge.get_site_name(column)
            record_spelling(spellings, edge, column, name)
            nodes.setdefault(name, Row(edge.location, {"site": name}))
    return nodes


def _convert_nodes(
    nodes: dict[str, Row], sites: list[Site] | None
) -> tuple[list[Site], dict[str, int]]:
    """Return the sites, and each node ID's site index."""
    if all(strip_zero_fraction(node_id).isdecimal() for node_id in nodes):
        # Matrices without site names are ordered by node ID, not by position in the file.
        nodes = {node_id: nodes[node_id] for node_id in sorted(nodes, key=float)}
    name_count = Counter(row.get_text("site") for row in nodes.values())
    rows = [
        replace(row, cells={**row.cells, "site": f"{name}#{node_id}"})
        if name_count[name := row.get_text("site")] > 1
        else row
        for node_id, row in nodes.items()
    ]
    if sites is None:
        return parse_sites(rows), index_names(nodes)
    site_index = index_names(site.name for site in sites)
    site_index = {strip_zero_fraction(name): e for name, e in site_index.items()} | site_index
    is_unnamed = list(name_count) == [str(index) for index in range(len(sites))]
    indexes = list(range(len(rows)))
    if not is_unnamed or site_index.keys() >= name_count.keys():
        indexes = [row.parse_site("site", site_index) for row in rows]
    sites = sites.copy()
    for index, row in zip(indexes, rows, strict=True):
        tags = tuple(sorted({*sites[index].tags, *parse_tags(row)}))
        sites[index] = sites[index]._replace(tags=tags)
    return sites, dict(zip(nodes, indexes, strict=True))


def _convert_edges(
    path: Path, edges: list[Row], node_index: dict[str, int], options: TopologyOptions
) -> list[Link]:
    unit = options.capacity_unit
    capacity, reverse_capacity, module_capacity = (
        Quantity(name, GBPS_PER_UNIT, limits.MAX_RATE_GBPS, path, "--capacity-unit", unit)
        for name in ("capacity", "reverse_capacity", "module_capacity")
    )
    latency = Quantity(
        "latency", MS_PER_UNIT, limits.MAX_LATENCY_MS, path, "--latency-unit", options.latency_unit
    )
    length = Quantity("length", KM_PER_UNIT, MAX_LENGTH_KM, path, "--column", None)
    default_gbps = options.default_capacity_gbps
    links, module_count, default_count, length_count = [], 0, 0, 0
    for edge in edges:
        capacity_gbps = edge.parse_quantity(capacity)
        if math.isnan(capacity_gbps) and default_gbps is not None:
            capacity_gbps, default_count = default_gbps, default_count + 1
        if math.isnan(capacity_gbps):
            capacity_gbps, module_count = edge.parse_quantity(module_capacity), module_count + 1
        if math.isnan(capacity_gbps):
            raise edge.build_error(
                capacity.find_column(edge.cells),
                "a link speed; pass --default-capacity-gbps or --column capacity=HEADER",
            )
        length_km = edge.parse_quantity(length, "length_km")
        length_count += math.isnan(edge.parse_quantity(latency)) and not math.isnan(length_km)
        links.append(
            Link(
                edge.parse_site("source", node_index),
                edge.parse_site("target", node_index),
                capacity_gbps,
                edge.parse_quantity(latency, default=length_km / FIBER_KM_PER_MS),
                *parse_link_names(_unwrap_group_list(edge)),
                edge.parse_quantity(reverse_capacity, default=capacity_gbps),
                parse_tags(edge),
                edge,
            )
        )
    count = sum(abs(link.capacity_gbps - MAX_IF_SPEED_GBPS) < 1e-3 for link in links)
    log_count(
        path, count, "links have 4.295 Gbps, the maximum of SNMP's ifSpeed; export ifHighSpeed"
    )
    log_count(path, default_count, "links have no capacity; using --default-capacity-gbps")
    log_count(path, length_count, "links have no latency; computing it from length_km")
    advice = "using that of their first module, unless you pass --default-capacity-gbps"
    log_count(path, module_count, f"links have no installed capacity; {advice}")
    return links


def _infer_directed(path: Path, graph: GraphFile, edges: list[Row], links: list[Link]) -> bool:
    """Return whether each row is one direction. ``edges`` and ``links`` are those in service."""
    fraction = max(map(_compute_paired_fraction, (edges, graph.edges)))
    has_own_ids = len({link.circuit_id for link in links}) == len(links)
    is_duplex = has_own_ids or _states_both_directions(edges, links)
    is_directed = graph.is_directed is None and not is_duplex and fraction >= MIN_PAIRED_FRACTION
    if fraction == 1 or (fraction > 0 and not has_own_ids):
        logger.warning(
            "%s lists %s in both directions; each row counts as %s",
            path,
            "every link" if fraction == 1 else "some links",
            "one direction, unless you pass --no-directed"
            if is_directed
            else "a full-duplex link, unless you pass --directed",
        )
    return is_directed


def _states_both_directions(edges: list[Row], links: list[Link]) -> bool:
    """Return whether a row has a reverse capacity, and no two rows are ends of one circuit."""
    circuit_ids = [link.circuit_id for link in links if link.circuit_id]
    return len(set(circuit_ids)) == len(circuit_ids) and any(
        column.startswith("reverse_capacity") and text.lower() not in MISSING_VALUES
        for edge in edges
        for column, text in edge.cells.items()
    )


def _compute_paired_fraction(edges: list[Row]) -> float:
    """Return the fraction of ``edges`` that have an opposite edge."""
    ends = [(edge.get_text("source"), edge.get_text("target")) for edge in edges]
    count = Counter((source, target) for source, target in ends if source != target)
    # Parallel circuits in arbitrary orientation also pair up, but rarely to within one row.
    paired_count = sum(
        min(count[pair], count[pair[::-1]])
        for pair in count
        if abs(count[pair] - count[pair[::-1]]) <= 1
    )
    return paired_count / max(count.total(), 1)


def _merge_directions(path: Path, arcs: list[Link]) -> list[Link]:
    """Pair opposite edges: those of one circuit, then those of equal capacity, then any."""
    links = dict(enumerate(arcs))
    unmatched = {index: arc for index, arc in links.items() if arc.source != arc.target}
    criteria: list[Callable[[Link], object]] = [
        lambda arc: arc.circuit_id or (arc.capacity_gbps, str(arc.latency_ms)),
        lambda arc: arc.capacity_gbps,
        lambda _: None,
    ]
    for get_key in criteria:
        waiting: dict[object, deque[int]] = defaultdict(deque)
        for index, arc in list(unmatched.items()):
            if opposite := waiting[arc.target, arc.source, get_key(arc)]:
                first_index = opposite.popleft()
                links[first_index] = _join_arcs(unmatched.pop(first_index), arc)
                del links[index], unmatched[index]
            else:
                waiting[arc.source, arc.target, get_key(arc)].append(index)
    for index, arc in unmatched.items():
        links[index] = arc._replace(reverse_capacity_gbps=0.0)
    log_count(path, len(unmatched), "edges have no opposite edge and are one-way")
    return list(links.values())


def _join_arcs(forward: Link, reverse: Link) -> Link:
    known_ms = [arc.latency_ms for arc in (forward, reverse) if not math.isnan(arc.latency_ms)]
    return forward._replace(
        latency_ms=sum(known_ms) / len(known_ms) if known_ms else math.nan,
        circuit_id=forward.circuit_id or reverse.circuit_id,
        groups=tuple(dict.fromkeys(forward.groups + reverse.groups)),
        reverse_capacity_gbps=reverse.capacity_gbps,
        tags=tuple(sorted({*forward.tags, *reverse.tags})),
    )


def _fill_latency(path: Path, topology: Topology, default_latency_ms: float) -> Topology:
    source, target = topology.router_site[[topology.link_source, topology.link_target]]
    latitude, longitude = topology.latitude, topology.longitude
    ends = latitude[source], longitude[source], latitude[target], longitude[target]
    estimate_ms = estimate_latency_ms(*ends).round(3)
    is_missing = np.isnan(topology.link_latency_ms)
    latency_ms = np.where(is_missing, estimate_ms, topology.link_latency_ms)
    advice = f"using --default-latency-ms {default_latency_ms:g}"
    default_count = np.isnan(latency_ms).sum()
    estimate_count = is_missing.sum() - default_count
    log_count(path, estimate_count, "links have no latency; estimating it from the coordinates")
    log_count(path, default_count, f"links have neither a latency nor coordinates; {advice}")
    return replace(topology, link_latency_ms=np.nan_to_num(latency_ms, nan=default_latency_ms))


def _unwrap_group_list(edge: Row) -> Row:
    return replace(edge, cells={**edge.cells, "srlg": unwrap_list(edge.get_text("srlg"))})
