"""Parse each supported topology format into rows of nodes and edges, without interpreting them."""

import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from unicodedata import normalize
from xml.etree.ElementTree import ParseError

import msgspec

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_LINK_COUNT, MAX_SITE_COUNT, check_count
from geltrun.ops.formats.repetita import parse_section
from geltrun.ops.formats.table import (
    Row,
    limit_rows,
    normalize_cell,
    parse_table,
    read_text,
    split_rows,
)
from geltrun.ops.formats.units import GBPS_PER_UNIT, MS_PER_UNIT, find_unit_column

MAX_EDGE_COUNT = 2 * MAX_LINK_COUNT  # a directed file has two edges per link
MAX_GRAPH_BYTES = 64 * 2**20  # a parsed document takes up to 30 times its size


@dataclass(frozen=True)
class GraphFile:
    nodes: dict[str, Row]  # by node ID; columns site, latitude, longitude
    edges: list[Row]  # columns source and target hold node IDs
    is_directed: bool
    capacity_column: str = "capacity"
    capacity_unit: str | None = None
    latency_column: str = "latency"
    latency_unit: str | None = None


class _NodeLinkDocument(msgspec.Struct):
    nodes: list[dict[str, Any]]
    links: list[dict[str, Any]] = []
    edges: list[dict[str, Any]] = []
    directed: bool = False


def read_graph_file(path: Path) -> GraphFile:
    parsers: dict[str, Callable[[Path, str], GraphFile]] = {
        ".gml": _parse_with_networkx,
        ".graphml": _parse_with_networkx,
        ".json": _parse_node_link,
        ".graph": _parse_repetita,
    }
    text = read_text(path, MAX_GRAPH_BYTES)
    if text.startswith("Node_num:"):
        return _parse_abilene(path, text)
    return parsers.get(path.suffix.lower(), _parse_csv)(path, text)


def _parse_csv(path: Path, text: str) -> GraphFile:
    rows = parse_table(path, text, ["source", "target"])
    if rows is None:
        raise InputError(
            f"{path}: expected a header row with source,target,capacity_gbps, "
            "or a file name that ends in .graphml, .gml, .json or .graph"
        )
    edges = list(limit_rows(rows, MAX_EDGE_COUNT))
    return _build_graph_file(path, _collect_nodes(edges), edges, is_directed=False)


def _parse_abilene(path: Path, text: str) -> GraphFile:
    header = re.match(r"Node_num:\s*\d+\s+Edge_num:\s*(\d{1,9}).*\n.*\n", text)
    if header is None:
        raise InputError(f"{path}, row 1: expected 'Node_num: count Edge_num: count' and a header")
    columns = ["index", "source", "target", "weight", "capacity"]
    edges = list(limit_rows(split_rows(path, text[header.end() :], 3, columns), MAX_EDGE_COUNT))
    if len(edges) != int(header[1]):
        raise InputError(f"{path} has {len(edges)} links; its Edge_num is {header[1]}")
    return GraphFile(_collect_nodes(edges), edges, is_directed=True, capacity_unit="kbps")


def _parse_repetita(path: Path, text: str) -> GraphFile:
    # x and y are degrees in some files and drawing coordinates in others, so they are ignored.
    nodes = parse_section(path, text, "NODES", ["site", "x", "y"], MAX_SITE_COUNT)
    columns = ["label", "source", "target", "weight", "capacity", "latency"]
    edges = parse_section(path, text, "EDGES", columns, MAX_EDGE_COUNT)
    nodes_by_id = {str(index): node for index, node in enumerate(nodes)}
    return GraphFile(nodes_by_id, edges, is_directed=True, capacity_unit="kbps")


def _parse_node_link(path: Path, text: str) -> GraphFile:
    try:
        document = msgspec.json.decode(text, type=_NodeLinkDocument)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"{path} is not node-link JSON: {error}") from error
    return _convert_document(path, document)


def _parse_with_networkx(path: Path, text: str) -> GraphFile:
    import networkx  # slow to import, and no other format needs it

    try:
        if path.suffix.lower() == ".gml":
            # Topology Zoo files have parallel edges but do not declare a multigraph.
            text = re.sub(r"(?m)^[ \t]*graph\s*\[", r"\g<0> multigraph 1 ", text, count=1)
            # networkx reads 1e+10 as the integer 1 and a key e, so add a point outside strings.
            text = re.sub(
                r'("[^"]*")|\s[-+]?\d+(?=[eE][-+]?\d)',
                lambda match: match[1] or f"{match[0]}.",
                text,
            )
            graph = networkx.parse_gml(text, label="id")
        else:
            graph = networkx.parse_graphml(text, force_multigraph=True)
        # networkx reads GraphML's <default> elements but does not apply them.
        node_default = dict(graph.graph.get("node_default", {}))
        edge_default = dict(graph.graph.get("edge_default", {}))
    except (
        networkx.NetworkXError,
        ParseError,
        AttributeError,
        LookupError,
        RecursionError,
        TypeError,
        ValueError,
    ) as error:
        raise InputError(f"cannot parse {path}: {error}") from error
    document = _NodeLinkDocument(
        nodes=[node_default | values | {"id": node} for node, values in graph.nodes(data=True)],
        edges=[
            edge_default | values | {"source": source, "target": target}
            for source, target, values in graph.edges(data=True)
        ],
        directed=graph.is_directed(),
    )
    return _convert_document(path, document)


def _convert_document(path: Path, document: _NodeLinkDocument) -> GraphFile:
    check_count(path, "nodes", len(document.nodes), 1, MAX_SITE_COUNT)
    check_count(path, "edges", len(document.links) + len(document.edges), 0, MAX_EDGE_COUNT)
    nodes = {}
    for index, attributes in enumerate(document.nodes):
        cells = _format_cells(attributes)
        node_id = cells.get("id", "")
        name = cells.get("label") or cells.get("name") or node_id
        row = Row(f"{path}, node {index}", cells | {"site": name})
        if not node_id or node_id in nodes:
            raise row.build_error("id", "a unique ID")
        nodes[node_id] = row
    edges = [
        Row(f"{path}, edge from {edge.get('source')} to {edge.get('target')}", _format_cells(edge))
        for edge in document.links + document.edges
    ]
    return _build_graph_file(path, nodes, edges, document.directed)


def _format_cells(attributes: Mapping[str, object]) -> dict[str, str]:
    return {
        "capacity_bps" if key == "LinkSpeedRaw" else key.lower(): normalize_cell(str(value))
        for key, value in attributes.items()
        if value is not None
    }


def _collect_nodes(edges: list[Row]) -> dict[str, Row]:
    """Return the sites that ``edges`` name. Two spellings of a name would split a site in two."""
    nodes: dict[str, Row] = {}
    spellings: dict[str, str] = {}
    for edge in edges:
        for column in ("source", "target"):
            name = edge.get_text(column)
            if not name:
                raise edge.build_error(column, "a site name")
            spelling = spellings.setdefault(normalize("NFKC", name).casefold().rstrip("."), name)
            if spelling != name:
                raise edge.build_error(column, f"{spelling!r}, as in an earlier row")
            nodes.setdefault(name, Row(edge.location, {"site": name}))
    return nodes


def _build_graph_file(
    path: Path, nodes: dict[str, Row], edges: list[Row], is_directed: bool
) -> GraphFile:
    columns = {column for edge in edges for column in edge.cells}
    return GraphFile(
        nodes,
        edges,
        is_directed,
        *find_unit_column(path, columns, "capacity", GBPS_PER_UNIT),
        *find_unit_column(path, columns, "latency", MS_PER_UNIT),
    )
