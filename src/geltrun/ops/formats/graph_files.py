"""Parse each supported topology format into rows of nodes and edges, without interpreting them."""

import math
import re
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from xml.etree.ElementTree import ParseError

import msgspec

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_LINK_COUNT, MAX_SITE_COUNT, check_count
from geltrun.ops.formats import sndlib
from geltrun.ops.formats.columns import LINK_FIELDS, SITE_FIELDS, Field, Schema, normalize_header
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
_NODE_SCHEMA = Schema([Field("id"), Field("label"), Field("name"), *SITE_FIELDS[1:]])


@dataclass(frozen=True)
class GraphFile:
    nodes: dict[str, Row] | None  # by node ID, with SITE_FIELDS; None if only edges name them
    edges: list[Row]  # with LINK_FIELDS; source and target hold node IDs
    is_directed: bool | None  # None if the format does not say


class _NodeLinkDocument(msgspec.Struct):
    nodes: list[dict[str, Any]]
    links: list[dict[str, Any]] = []
    edges: list[dict[str, Any]] = []
    directed: bool = False


def read_graph_file(path: Path, column_mapping: Mapping[str, str]) -> GraphFile:
    text, suffix = read_text(path, MAX_GRAPH_BYTES), path.suffix.lower()
    schema = Schema(LINK_FIELDS, column_mapping, "--column")
    if text.startswith("Node_num:"):
        return _parse_abilene(path, text)
    if sndlib.is_native_format(text):
        return _parse_sndlib(path, text)
    if suffix == ".graph":
        return _parse_repetita(path, text)
    if suffix in (".gml", ".graphml", ".json"):
        parse_document = _parse_node_link if suffix == ".json" else _parse_with_networkx
        return _convert_document(path, parse_document(path, text), schema)
    rows = parse_table(path, text, ["source", "target"], schema)
    if rows is None:
        raise InputError(
            f"{path}: expected a header row with source,target,capacity_gbps (--column maps other "
            "names), or a file name that ends in .graphml, .gml, .json or .graph"
        )
    return GraphFile(None, list(limit_rows(rows, MAX_EDGE_COUNT)), is_directed=None)


def _parse_sndlib(path: Path, text: str) -> GraphFile:
    nodes = list(limit_rows(sndlib.parse_records(path, text, "NODES"), MAX_SITE_COUNT))
    # Some instances have drawing coordinates in place of degrees.
    if any(
        abs(node.parse_number(column, -math.inf, math.inf, 0.0)) > max_degrees
        for node in nodes
        for column, max_degrees in (("latitude", 90), ("longitude", 180))
    ):
        nodes = [Row(node.location, {"site": node.get_text("site")}) for node in nodes]
    edges = list(limit_rows(sndlib.parse_records(path, text, "LINKS"), MAX_EDGE_COUNT))
    column = f"capacity{sndlib.find_unit_suffix(text)}"
    for index, edge in enumerate(edges):
        if edge.parse_number(column, 0, math.inf) == 0:
            first_module = edge.get_text("modules").partition(" ")[0]
            cells = {**edge.cells, column: "", f"module_{column}": first_module}
            edges[index] = Row(edge.location, cells)
    return GraphFile({node.get_text("site"): node for node in nodes}, edges, is_directed=False)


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
    return GraphFile(nodes_by_id, edges, is_directed=True)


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
    return _NodeLinkDocument(
        nodes=[node_default | values | {"id": node} for node, values in graph.nodes(data=True)],
        edges=[
            edge_default | values | {"source": source, "target": target}
            for source, target, values in graph.edges(data=True)
        ],
        directed=graph.is_directed(),
    )


def _convert_document(path: Path, document: _NodeLinkDocument, schema: Schema) -> GraphFile:
    records = document.links + document.edges
    check_count(path, "nodes", len(document.nodes), 1, MAX_SITE_COUNT)
    check_count(path, "edges", len(records), 0, MAX_EDGE_COUNT)
    nodes = {}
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
    return GraphFile(nodes, edges, document.directed)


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
            columns[key_headers[key]]: _format_cell(value)
            for key, value in record.items()
            if value is not None
        }
        for record in records
    ]


def _format_cell(value: object) -> str:
    """The numbers 1.0 and 1 are one node ID."""
    if isinstance(value, float):
        return str(value).removesuffix(".0")
    return normalize_cell(str(value))
