"""``sites.csv``, ``routers.csv`` and ``links.csv``, and the checks that every topology passes."""

import logging
import math
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, UnsetType

from geltrun.model import limits
from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.spelling import fold_spelling
from geltrun.model.topology import Routers, Topology
from geltrun.ops.formats.columns import (
    ROUTER_FIELDS,
    SITE_FIELDS,
    TAGS_FIELD,
    Field,
    Schema,
    format_names,
)
from geltrun.ops.formats.table import MISSING_VALUES, Row, limit_rows, read_table, write_table

ROUTERS_FILE_NAME = "routers.csv"
LINK_COLUMNS = ("source", "target", "capacity_gbps", "latency_ms")
LINK_SCHEMA = Schema(
    [Field(name) for name in (*LINK_COLUMNS, "circuit_id", "srlg", "reverse_capacity_gbps")]
    + [TAGS_FIELD, Field("cost")]
)
# These would control a terminal or reorder a line: C0, C1, separators and bidirectional overrides.
CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")
GROUP_SEPARATOR = re.compile(r"[;,|]|(?<=\d) +(?=\S*\d)")  # a space only between numbered names
HEX_MASK = re.compile(r"0x[0-9a-f]{1,64}", re.IGNORECASE)
BRACKETED_LIST = re.compile(r"\[[^][]*]|\{[^{}]*}|\([^()]*\)")

logger = logging.getLogger(__name__)


class Site(NamedTuple):
    name: str
    latitude: float = math.nan
    longitude: float = math.nan
    tags: tuple[str, ...] = ()


class Link(NamedTuple):
    source: int
    target: int
    capacity_gbps: float
    latency_ms: float
    circuit_id: str = ""
    groups: tuple[str, ...] = ()
    reverse_capacity_gbps: float | None = None  # None if it equals capacity_gbps
    tags: tuple[str, ...] = ()
    row: Row | None = None  # for its cost, which only some commands read


def index_names(names: Iterable[str]) -> dict[str, int]:
    return {name: index for index, name in enumerate(names)}


def parse_name(row: Row, column: str, name: str) -> str:
    """Return ``name``, which is all or part of the cell, if commands can print it."""
    if not 0 < len(name) <= limits.MAX_SITE_NAME_LENGTH:
        raise row.build_error(column, f"1 to {limits.MAX_SITE_NAME_LENGTH} characters")
    if CONTROL_CHARACTER.search(name):
        raise row.build_error(column, "a name without control characters")
    return name


def parse_link_names(row: Row) -> tuple[str, tuple[str, ...]]:
    """Return the circuit ID and the shared-risk groups, which are both optional."""
    circuit_id, srlg = (
        "" if text.lower() in MISSING_VALUES else text
        for text in (row.get_text("circuit_id"), row.get_text("srlg"))
    )
    groups = filter(None, map(str.strip, GROUP_SEPARATOR.split(srlg)))
    return (
        circuit_id and parse_name(row, "circuit_id", circuit_id),
        tuple(parse_name(row, "srlg", name) for name in dict.fromkeys(groups)),
    )


def unwrap_list(text: str) -> str:
    """Remove the brackets and quotes of a list, as Python, JSON and PostgreSQL write it."""
    if not BRACKETED_LIST.fullmatch(text):
        return text
    items = ";".join(item.strip().strip("'\"") for item in text[1:-1].split(","))
    return re.sub(r"""['"][ ;]+['"]""", ";", items)


def split_tags(text: str) -> list[str]:
    """Spellings are folded, since a second one would exempt a link from the tag's rules."""
    names = map(str.strip, GROUP_SEPARATOR.split(unwrap_list(text)))
    return sorted({fold_spelling(name) for name in names if name.lower() not in MISSING_VALUES})


def parse_tags(row: Row) -> tuple[str, ...]:
    text = row.get_text("tags")
    is_missing = text.lower() in MISSING_VALUES
    return () if is_missing else tuple(parse_name(row, "tags", tag) for tag in split_tags(text))


def index_members(item_names: Iterable[Iterable[str]]) -> dict[str, tuple[int, ...]] | UnsetType:
    """Return the indexes of each name's items, given the names of each item."""
    members = defaultdict(list)
    for index, names in enumerate(item_names):
        for name in names:
            members[name].append(index)
    return {name: tuple(members[name]) for name in sorted(members)} or UNSET


def _format_members(members: Mapping[str, Iterable[int]], item_count: int) -> Iterable[str]:
    """The inverse of ``index_members``, as the cells of a column."""
    item_names: list[list[str]] = [[] for _ in range(item_count)]
    for name, indexes in members.items():
        for index in indexes:
            item_names[index].append(name)
    return map(";".join, item_names)


def parse_sites(rows: Iterable[Row]) -> list[Site]:
    sites: dict[str, Site] = {}
    for row in limit_rows(rows, limits.MAX_SITE_COUNT):
        name = parse_name(row, "site", row.get_text("site"))
        if name in sites:
            raise row.build_error("site", "a name that no earlier row has")
        sites[name] = Site(
            name,
            row.parse_number("latitude", -90, 90, default=math.nan),
            row.parse_number("longitude", -360, 360, default=math.nan),
            parse_tags(row),
        )
    return list(sites.values())


def read_sites(path: Path) -> list[Site]:
    return parse_sites(_read_site_rows(path))


def _read_site_rows(path: Path) -> list[Row]:
    return list(limit_rows(read_table(path, ["site"], Schema(SITE_FIELDS)), limits.MAX_SITE_COUNT))


def read_router_rows(path: Path) -> dict[str, Row]:
    """Return the rows of a table of routers and their sites, by router name."""
    router_rows: dict[str, Row] = {}
    rows = read_table(path, ["router", "site"], Schema(ROUTER_FIELDS))
    for row in limit_rows(rows, limits.MAX_SITE_COUNT):
        name = parse_name(row, "router", row.get_text("router"))
        if router_rows.setdefault(name, row) is not row:
            raise row.build_error("router", "a name that no earlier row has")
    return router_rows


def read_routers(path: Path, site_rows: Sequence[Row]) -> Routers:
    """``site_rows`` are the rows of ``sites.csv``."""
    site_index = index_names(row.get_text("site") for row in site_rows)
    router_site = {
        name: row.parse_site("site", site_index, "a site of sites.csv")
        for name, row in read_router_rows(path).items()
    }
    if empty_sites := set(site_index.values()).difference(router_site.values()):
        raise site_rows[min(empty_sites)].build_error("site", f"a site with a row in {path.name}")
    return Routers(tuple(router_site), np.array(list(router_site.values()), np.int32))


def _merge_group_spellings(path: Path, links: Sequence[Link]) -> list[Link]:
    """Give each shared-risk group its first spelling. Two would hide the failure of the whole."""
    spellings: dict[str, str] = {}
    new_names = {
        name: spellings.setdefault(fold_spelling(name), name)
        for link in links
        for name in link.groups
    }
    if variants := [name for name, new_name in new_names.items() if name != new_name]:
        message = "%s: the shared-risk groups %s are merged with their earlier spellings"
        logger.warning(message, path, format_names(variants))
    return [
        link._replace(groups=tuple(dict.fromkeys(new_names[name] for name in link.groups)))
        for link in links
    ]


def build_topology(
    origin: Path, sites: Sequence[Site], links: Sequence[Link], routers: Routers | UnsetType = UNSET
) -> Topology:
    """The ends of ``links`` are indexes of ``routers``, or of ``sites`` without them."""
    names = [site.name for site in sites] if routers is UNSET else routers.names
    limits.check_count(origin, "sites", len(sites), 1, limits.MAX_SITE_COUNT)
    limits.check_count(origin, "links", len(links), 0, limits.MAX_LINK_COUNT)
    links = _merge_group_spellings(origin, links)
    circuit_links: dict[str, int] = {}
    for index, link in enumerate(links):
        for capacity_gbps in link.capacity_gbps, link.reverse_capacity_gbps:
            if capacity_gbps and capacity_gbps < limits.MIN_CAPACITY_GBPS:
                raise InputError(
                    f"{origin}: the link from {names[link.source]} to "
                    f"{names[link.target]} has a capacity of {capacity_gbps:g} Gbps; "
                    f"expected 0, or at least {limits.MIN_CAPACITY_GBPS:g}"
                )
        if link.circuit_id and circuit_links.setdefault(link.circuit_id, index) != index:
            raise InputError(f"{origin}: two links have circuit_id {link.circuit_id!r}")
    tags = {tag for link in links for tag in link.tags}.union(*(site.tags for site in sites))
    if joined_tags := sorted(tag for tag in tags if " " in tag and tags.intersection(tag.split())):
        message = "%s: %s each count as one tag; separate several tags with ';'"
        logger.warning(message, origin, format_names(joined_tags))
    if masks := sorted(t for t in tags if HEX_MASK.fullmatch(t) and int(t, 16).bit_count() > 1):
        message = "%s: %s each count as one tag; to split bit masks, import them as admin_group"
        logger.warning(message, origin, format_names(masks))
    reverse_capacity_gbps = {
        index: link.reverse_capacity_gbps
        for index, link in enumerate(links)
        if link.reverse_capacity_gbps is not None
        and link.reverse_capacity_gbps != link.capacity_gbps
    }
    return Topology(
        tuple(site.name for site in sites),
        np.array([site.latitude for site in sites]),
        np.array([site.longitude for site in sites]),
        np.array([link.source for link in links], np.int32),
        np.array([link.target for link in links], np.int32),
        np.array([link.capacity_gbps for link in links], float),
        np.array([link.latency_ms for link in links], float),
        {index: name for name, index in circuit_links.items()} or UNSET,
        index_members(link.groups for link in links),
        reverse_capacity_gbps or UNSET,
        routers,
        index_members(link.tags for link in links),
        index_members(site.tags for site in sites),
    )


def read_topology(directory: Path) -> Topology:
    site_rows = _read_site_rows(directory / "sites.csv")
    sites, routers_path = parse_sites(site_rows), directory / ROUTERS_FILE_NAME
    has_routers = routers_path.exists() or routers_path.is_symlink()
    routers = read_routers(routers_path, site_rows) if has_routers else UNSET
    if routers is UNSET:
        end_index, expected = index_names(site.name for site in sites), "a site of the topology"
    else:
        end_index, expected = index_names(routers.names), f"a router of {ROUTERS_FILE_NAME}"
    link_rows = read_table(directory / "links.csv", LINK_COLUMNS, LINK_SCHEMA)
    links = [
        Link(
            row.parse_site("source", end_index, expected),
            row.parse_site("target", end_index, expected),
            capacity_gbps := row.parse_number("capacity_gbps", 0, limits.MAX_RATE_GBPS),
            row.parse_number("latency_ms", 0, limits.MAX_LATENCY_MS),
            *parse_link_names(row),
            row.parse_number("reverse_capacity_gbps", 0, limits.MAX_RATE_GBPS, capacity_gbps),
            parse_tags(row),
        )
        for row in limit_rows(link_rows, limits.MAX_LINK_COUNT)
    ]
    return build_topology(directory, sites, links, routers)


def read_link_costs(directory: Path) -> FloatArray | None:
    return parse_link_costs(read_table(directory / "links.csv", LINK_COLUMNS, LINK_SCHEMA))


def parse_link_costs(rows: Iterable[Row]) -> FloatArray | None:
    """Return the cost of one more circuit like each link: NaN if empty, and None if all are."""
    cost = np.array([row.parse_number("cost", 0, limits.MAX_COST, math.nan) for row in rows])
    return None if np.isnan(cost).all() else cost


def write_topology(
    topology: Topology, directory: Path, link_cost: FloatArray | None = None
) -> None:
    names = np.array(topology.router_names)
    latitude, longitude = (
        ["" if math.isnan(value) else value for value in values.tolist()]
        for values in (topology.latitude, topology.longitude)
    )
    site_columns = {"site": topology.site_names, "latitude": latitude, "longitude": longitude}
    if topology.site_tags:
        site_columns["tags"] = list(_format_members(topology.site_tags, topology.site_count))
    write_table(directory / "sites.csv", site_columns)
    if topology.has_routers:
        router_sites = [topology.site_names[site] for site in topology.router_site]
        write_table(directory / ROUTERS_FILE_NAME, {"router": names, "site": router_sites})
    columns: dict[str, Iterable[object]] = {
        "source": names[topology.link_source],
        "target": names[topology.link_target],
        "capacity_gbps": topology.link_capacity_gbps,
        "latency_ms": topology.link_latency_ms,
    }
    links = range(topology.link_count)
    if topology.circuit_ids:
        columns["circuit_id"] = [topology.circuit_ids.get(link, "") for link in links]
    if topology.risk_groups:
        columns["srlg"] = _format_members(topology.risk_groups, topology.link_count)
    if topology.link_tags:
        columns["tags"] = _format_members(topology.link_tags, topology.link_count)
    if topology.reverse_capacity_gbps:
        columns["reverse_capacity_gbps"] = topology.compute_link_capacity()[:, 1]
    if link_cost is not None:
        columns["cost"] = ["" if math.isnan(cost) else cost for cost in link_cost.tolist()]
    write_table(directory / "links.csv", columns)
