"""Parse each supported topology format into rows of nodes and edges, without interpreting them."""

import logging
import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import ParseError

import msgspec

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_LINK_COUNT, MAX_SITE_COUNT, check_count
from geltrun.ops.formats import sndlib
from geltrun.ops.formats.columns import LINK_FIELDS, SITE_FIELDS, Field, Schema, normalize_header
from geltrun.ops.formats.link_ends import DEVICE_COLUMNS, END_COLUMNS, TERMINATION_COLUMNS
from geltrun.ops.formats.repetita import parse_section
from geltrun.ops.formats.table import (
    Row,
    limit_rows,
    normalize_cell,
    parse_table,
    read_text,
    split_rows,
)

MAX_EDGE_COUNT = 2 * MAX_LINK_COUNT  # a directed file has two edges per link
MAX_GRAPH_BYTES = 64 * 2**20  # a parsed document takes up to 30 times its size
GML_GRAPH = re.compile(r"(?m)^[ \t]*graph\s*\[")
GRAPHML_DIRECTION = re.compile(r"""\s(?:edgedefault|directed)\s*=\s*["']\w*["']""")
_Edge = tuple[object, object, dict[str, Any]]  # source, target and attributes
_NODE_SCHEMA = Schema([Field("id"), Field("label"), Field("name"), *SITE_FIELDS[1:]])
_EDGE_FIELDS = (*LINK_FIELDS, Field("length_km", "dist"))  # as TopoHub names it

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class GraphFile:
    nodes: dict[str, Row] | None  # by node ID, with SITE_FIELDS; None if only edges name them
    edges: list[Row]  # with LINK_FIELDS; source and target hold node IDs
    is_directed: bool | None  # None if the format does not say
    has_indexed_nodes: bool = False  # the format's traffic files name nodes by their position


class _NodeLinkDocument(msgspec.Struct):
    nodes: list[dict[str, Any]]
    links: list[dict[str, Any]] = []
    edges: list[dict[str, Any]] = []
    directed: bool = False


def read_graph_file(path: Path, column_mapping: Mapping[str, str]) -> GraphFile:
    text, suffix = read_text(path, MAX_GRAPH_BYTES), path.suffix.lower()
    if "tags" in column_mapping:  # That column has all tags, unless another is named too.
        column_mapping = {"admin_group": "", **column_mapping}
    schema = Schema(LINK_FIELDS, column_mapping, "--column")
    if text.startswith("Node_num:"):
        return _parse_abilene(path, text)
    if sndlib.is_sndlib(text):
        return _parse_sndlib(path, text)
    if suffix == ".graph":
        return _parse_repetita(path, text)
    if suffix in (".gml", ".graphml", ".json"):
        parse_document = _parse_node_link if suffix == ".json" else _parse_with_networkx
        return _convert_document(
            path, parse_document(path, text), replace(schema, fields=_EDGE_FIELDS)
        )
    for columns in *product(*zip(END_COLUMNS, TERMINATION_COLUMNS, strict=True)), DEVICE_COLUMNS:
        if (rows := parse_table(path, text, columns, schema)) is not None:
            return GraphFile(None, list(limit_rows(rows, MAX_EDGE_COUNT)), is_directed=None)
    raise InputError(
        f"{path}: expected a header row with source,target,capacity_gbps (--column maps other "
        "names), or a file name that ends in .graphml, .gml, .json or .graph"
    )


def _parse_sndlib(path: Path, text: str) -> GraphFile:
    rows = limit_rows(sndlib.parse_records(path, text, "NODES"), MAX_SITE_COUNT)
    nodes = _drop_drawing_coordinates({row.get_text("site"): row for row in rows}, 180)
    edges = list(limit_rows(sndlib.parse_records(path, text, "LINKS"), MAX_EDGE_COUNT))
    for index, edge in enumerate(edges):
        column = next(column for column in edge.cells if column.startswith("capacity"))
        if edge.parse_number(column, 0, math.inf, default=0.0) == 0:
            edges[index] = replace(edge, cells={**edge.cells, column: ""})
    return GraphFile(nodes, edges, is_directed=False)


def _drop_drawing_coordinates(nodes: dict[str, Row], max_longitude: float) -> dict[str, Row]:
    for node in nodes.values():
        for column, maximum in ("latitude", 90), ("longitude", max_longitude):
            if abs(value := node.parse_number(column, -math.inf, math.inf, 0.0)) > maximum:
                message = "%s: %s is %g, so the coordinates are not degrees and are ignored"
                logger.warning(message, node.location, column, value)
                return {
                    node_id: Row(row.location, {c: row.get_text(c) for c in ("site", "tags")})
                    for node_id, row in nodes.items()
                }
    return nodes


def _parse_abilene(path: Path, text: str) -> GraphFile:
    header = re.match(r"Node_num:\s*\d+\s+Edge_num:\s*(\d{1,9}).*\n.*\n", text)
    if header is None:
        raise InputError(f"{path}, row 1: expected 'Node_num: count Edge_num: count' and a header")
    columns = ["index", "source", "target", "weight", "capacity_kbps"]
    edges = list(limit_rows(split_rows(path, text[header.end() :], 3, columns), MAX_EDGE_COUNT))
    if len(edges) != int(header[1]):
        raise InputError(f"{path} has {len(edges)} links; its Edge_num is {header[1]}")
    return GraphFile(None, edges, is_directed=True)


def _parse_repetita(path: Path, text: str) -> GraphFile:
    # x and y are degrees in some files and drawing coordinates in others, so they are ignored.
    nodes = parse_section(path, text, "NODES", ["site", "x", "y"], MAX_SITE_COUNT)
    columns = ["label", "source", "target", "weight", "capacity_kbps", "latency"]
    edges = parse_section(path, text, "EDGES", columns, MAX_EDGE_COUNT)
    nodes_by_id = {str(index): node for index, node in enumerate(nodes)}
    return GraphFile(nodes_by_id, edges, is_directed=True, has_indexed_nodes=True)


def _parse_node_link(path: Path, text: str) -> _NodeLinkDocument:
    try:
        return msgspec.json.decode(text, type=_NodeLinkDocument)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"{path} is not node-link JSON: {error}") from error


def _parse_with_networkx(path: Path, text: str) -> _NodeLinkDocument:
    import networkx  # slow to import, and no other format needs it

    try:
        if path.suffix.lower() == ".gml":
            # Topology Zoo files have parallel edges but do not declare a multigraph.
            text = GML_GRAPH.sub(r"\g<0> multigraph 1 ", text, count=1)
            # networkx reads 1e+10 as the integer 1 and a key e, so add a point outside strings.
            text = re.sub(
                r'("[^"]*")|\s[-+]?\d+(?=[eE][-+]?\d)',
                lambda match: match[1] or f"{match[0]}.",
                text,
            )
            parse_graph = partial(networkx.parse_gml, label="id")
            directed_text = GML_GRAPH.sub(r"\g<0> directed 1 ", text, count=1)
        else:
            # networkx merges parallel edges with equal keys, and numbers those without an ID.
            parse_graph = partial(
                networkx.parse_graphml, force_multigraph=True, edge_key_type=lambda _: object()
            )
            directed_text = re.sub(
                r"<(?:\w+:)?graph\b",
                r'\g<0> edgedefault="directed"',
                GRAPHML_DIRECTION.sub("", text),
            )
        graph = parse_graph(text)
        # An undirected graph does not keep which end of an edge is its source.
        directed_graph = graph if graph.is_directed() else parse_graph(directed_text)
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
    return _NodeLinkDocument(
        nodes=[node_default | values | {"id": node} for node, values in graph.nodes(data=True)],
        edges=[
            edge_default | edge
            for edge in _orient_edges(graph.edges(data=True), directed_graph.edges(data=True))
        ],
        directed=graph.is_directed(),
    )


def _orient_edges(
    edges: Iterable[_Edge], directed_edges: Iterable[_Edge]
) -> Iterator[dict[str, Any]]:
    """Keep the order of ``edges``, which numbers the links, with the ends of ``directed_edges``."""
    counts = Counter((source, target, repr(values)) for source, target, values in directed_edges)
    for source, target, values in edges:
        ends = (source, target) if counts[source, target, repr(values)] else (target, source)
        counts[*ends, repr(values)] -= 1
        yield values | {"source": ends[0], "target": ends[1]}


def _convert_document(path: Path, document: _NodeLinkDocument, schema: Schema) -> GraphFile:
    records = document.links + document.edges
    check_count(path, "nodes", len(document.nodes), 1, MAX_SITE_COUNT)
    check_count(path, "edges", len(records), 0, MAX_EDGE_COUNT)
    nodes = {}
    _convert_positions(document.nodes)
    for index, cells in enumerate(_map_attributes(f"{path}, nodes", document.nodes, _NODE_SCHEMA)):
        node_id = cells.get("id", "")
        name = cells.get("label") or cells.get("name") or node_id
        row = Row(f"{path}, node {index}", cells | {"site": name})
        if not node_id or node_id in nodes:
            raise row.build_error("id", "a unique ID")
        nodes[node_id] = row
    edges = [
        Row(f"{path}, edge from {cells.get('source')} to {cells.get('target')}", cells)
        for cells in _map_attributes(f"{path}, edges", records, schema)
    ]
    return GraphFile(_drop_drawing_coordinates(nodes, 360), edges, document.directed)


def _convert_positions(nodes: list[dict[str, Any]]) -> None:
    """Read ``pos`` as [longitude, latitude], unless it is a layout of networkx, from -1 to 1."""
    with suppress(msgspec.ValidationError):
        located = [node for node in nodes if node.get("pos")]
        positions = msgspec.convert(
            [node["pos"] for node in located], list[tuple[float, float]], strict=False
        )
        columns = _NODE_SCHEMA.find_columns(list({key for node in nodes for key in node}))
        if "latitude" not in columns and any(max(map(abs, each)) > 1 for each in positions):
            for node in located:
                node["longitude"], node["latitude"] = node.pop("pos")


def _map_attributes(
    origin: str, records: list[dict[str, Any]], schema: Schema
) -> list[dict[str, str]]:
    """Return each record's cells by column. Keys that differ only in case are one attribute."""
    key_headers = {
        key: "capacity_bps" if key == "LinkSpeedRaw" else normalize_header(key)
        for key in dict.fromkeys(key for record in records for key in record)
    }
    headers = list(dict.fromkeys(key_headers.values()))
    schema.check_headers(origin, headers)
    columns = dict(zip(headers, schema.find_columns(headers), strict=True))
    return [
        {
            columns[key_headers[key]]: _format_cell(value, columns[key_headers[key]])
            for key, value in record.items()
            if value is not None
        }
        for record in records
    ]


def _format_cell(value: object, column: str) -> str:
    """The numbers 1.0 and 1 are one node ID. A list becomes items separated by semicolons."""
    if isinstance(value, list):
        return ";".join(_format_cell(item, column) for item in value if item is not None)
    if isinstance(value, float):
        return str(value).removesuffix(".0")
    return normalize_cell(str(value), column)
