"""Read a network's addresses, SIDs and colors from CSV files. See docs/guides/integration.md."""

from collections.abc import Hashable, Iterable
from contextlib import suppress
from ipaddress import IPv4Interface
from pathlib import Path

import numpy as np

from geltrun.model.arrays import IntArray
from geltrun.model.classes import CLASS_NAMES
from geltrun.model.errors import InputError
from geltrun.model.segments import MAX_COLOR, MAX_LABEL, MIN_LABEL, POLICY_COLORS
from geltrun.model.topology import Topology
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import Row, read_table
from geltrun.ops.formats.topology_csv import index_names
from geltrun.storage.identifiers import IdentifierTables

FILE_NAMES = ("addresses.csv", "colors.csv", "adjacency_sids.csv", "binding_sids.csv")


def import_identifiers(directory: Path, topology: Topology) -> IdentifierTables:
    """Raise ``InputError`` unless each site has an address, and each usable arc a SID."""
    address_path, color_path, adjacency_path, binding_path = map(directory.joinpath, FILE_NAMES)
    labels: set[Hashable] = set()  # (site, label): both kinds of SID share a router's label space
    addresses = _read_addresses(address_path, topology)
    columns = "source", "target", "sid"
    adjacency_sids = _parse_sids(read_table(adjacency_path, columns), topology, labels, False)
    binding_rows = read_table(binding_path, columns) if binding_path.exists() else ()
    binding_sids = _parse_sids(binding_rows, topology, labels, True)
    _check_adjacencies(adjacency_path, adjacency_sids, topology)
    colors = _read_colors(color_path) if color_path.exists() else POLICY_COLORS
    return IdentifierTables(addresses, colors, adjacency_sids, binding_sids)


def _read_addresses(path: Path, topology: Topology) -> tuple[str, ...]:
    site_index, addresses, seen = index_names(topology.router_names), {}, set[Hashable]()
    for row in read_table(path, ("site", "address")):
        site, address = row.parse_site("site", site_index), _parse_address(row)
        _add_unique(seen, site, row, "site", "one row per site")
        _add_unique(seen, address, row, "address", "an address that no other site has")
        addresses[site] = address
    if missing := [name for name, site in site_index.items() if site not in addresses]:
        raise InputError(f"{path} has no address for {format_names(missing)}")
    return tuple(addresses[site] for site in range(topology.router_count))


def _parse_address(row: Row) -> str:
    with suppress(ValueError):
        address = IPv4Interface(row.get_text("address")).ip
        if not (address.is_unspecified or address.is_multicast):
            return str(address)
    raise row.build_error("address", "a unicast IPv4 address")


def _read_colors(path: Path) -> tuple[int, ...]:
    colors, seen = list(POLICY_COLORS), set[Hashable]()
    for row in read_table(path, ("class", "color")):
        _add_unique(seen, _parse_class(row), row, "class", "one row per class")
        colors[_parse_class(row)] = row.parse_integer("color", 1, MAX_COLOR)
    if len(set(colors)) < len(colors):
        named_colors = dict(zip(CLASS_NAMES, colors, strict=True))
        raise InputError(f"{path} gives the colors {named_colors}; expected distinct ones")
    return tuple(colors)


def _parse_sids(
    rows: Iterable[Row], topology: Topology, labels: set[Hashable], has_class: bool
) -> IntArray:
    site_index, seen, values = index_names(topology.router_names), set[Hashable](), []
    for row in rows:
        key = [row.parse_site(column, site_index) for column in ("source", "target")]
        key += [_parse_class(row)] if has_class else []
        label = row.parse_integer("sid", MIN_LABEL, MAX_LABEL)
        expected = "one SID per policy" if has_class else "one SID for all links to a neighbour"
        _add_unique(seen, tuple(key), row, "target", expected)
        _add_unique(labels, (key[0], label), row, "sid", "a label that its source uses only once")
        values.append([*key, label])
    return np.array(values, np.int32).reshape(-1, 3 + has_class)


def _check_adjacencies(path: Path, adjacency_sids: IntArray, topology: Topology) -> None:
    known = {(tail, head) for tail, head, _ in adjacency_sids.tolist()}
    arcs = zip(topology.arc_tail, topology.arc_head, topology.compute_arc_capacity(), strict=True)
    missing = [
        f"{topology.router_names[tail]} > {topology.router_names[head]}"
        for tail, head, capacity_gbps in arcs
        if tail != head and capacity_gbps > 0 and (tail, head) not in known
    ]
    if missing:
        raise InputError(f"{path} has no SID for {format_names(missing)}")


def _parse_class(row: Row) -> int:
    if (name := row.get_text("class").lower() or "default") not in CLASS_NAMES:
        raise row.build_error("class", ", ".join(CLASS_NAMES))
    return CLASS_NAMES.index(name)


def _add_unique(seen: set[Hashable], key: Hashable, row: Row, column: str, expected: str) -> None:
    if key in seen:
        raise row.build_error(column, expected)
    seen.add(key)
