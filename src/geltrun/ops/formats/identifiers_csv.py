"""Read a network's addresses, SIDs and colors from CSV files. See docs/guides/integration.md."""

from collections.abc import Hashable, Iterable
from contextlib import suppress
from ipaddress import IPv4Interface
from pathlib import Path
from typing import Literal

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
ROUTER_ADDRESS_FILE_NAME = "router_addresses.csv"


def import_identifiers(directory: Path, topology: Topology) -> IdentifierTables:
    """Raise ``InputError`` unless each site and router has an address, and each arc a SID."""
    address_path, color_path, adjacency_path, binding_path = map(directory.joinpath, FILE_NAMES)
    labels: set[Hashable] = set()  # (router, label): both kinds of SID share a router's label space
    owners: dict[str, int] = {}  # the site of each address
    addresses = _read_addresses(address_path, "site", topology, owners)
    router_addresses: tuple[str, ...] = ()
    if topology.has_routers:
        path = directory / ROUTER_ADDRESS_FILE_NAME
        router_addresses = _read_addresses(path, "router", topology, owners)
    columns = "source", "target", "sid"
    adjacency_sids = _parse_sids(read_table(adjacency_path, columns), topology, labels, False)
    binding_rows = read_table(binding_path, columns) if binding_path.exists() else ()
    binding_sids = _parse_sids(binding_rows, topology, labels, True)
    _check_adjacencies(adjacency_path, adjacency_sids, topology)
    colors = _read_colors(color_path) if color_path.exists() else POLICY_COLORS
    return IdentifierTables(addresses, colors, adjacency_sids, binding_sids, router_addresses)


def _read_addresses(
    path: Path, column: Literal["site", "router"], topology: Topology, owners: dict[str, int]
) -> tuple[str, ...]:
    """Only a site's sole router may have the site's address. ``owners`` gains those of sites."""
    names = topology.site_names if column == "site" else topology.router_names
    name_index, addresses, seen = index_names(names), {}, set[Hashable]()
    for row in read_table(path, (column, "address")):
        index = row.parse_site(column, name_index, f"a {column} of the topology")
        addresses[index] = address = _parse_address(row)
        _add_unique(seen, index, row, column, f"one row per {column}")
        _add_unique(seen, address, row, "address", f"an address that no other {column} has")
        if column == "site":
            owners[address] = index
        elif address in owners and topology.find_site_routers(owners[address]) != [index]:
            site_name = topology.site_names[owners[address]]
            raise row.build_error("address", f"another than the anycast address of {site_name!r}")
    if missing := [name for name, index in name_index.items() if index not in addresses]:
        raise InputError(f"{path} has no address for {format_names(missing)}")
    return tuple(addresses[index] for index in range(len(names)))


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
    """With ``has_class`` a row is of a policy, whose target is a site."""
    routers = index_names(topology.router_names), "a router of the topology"
    sites = index_names(topology.site_names), "a site of the topology"
    source = routers if topology.has_routers else sites
    target, seen, values = sites if has_class else source, set[Hashable](), []
    for row in rows:
        key = [row.parse_site("source", *source), row.parse_site("target", *target)]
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
