"""``sites.csv`` and ``links.csv``, and the checks that every topology passes."""

import math
import re
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from geltrun.model import limits
from geltrun.model.topology import Topology
from geltrun.ops.formats.table import Row, limit_rows, read_table, write_table

LINK_COLUMNS = ("source", "target", "capacity_gbps", "latency_ms")
# These would control a terminal or reorder a line: C0, C1, separators and bidirectional overrides.
CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")


class Site(NamedTuple):
    name: str
    latitude: float = math.nan
    longitude: float = math.nan


class Link(NamedTuple):
    source: int
    target: int
    capacity_gbps: float
    latency_ms: float


def index_names(names: Iterable[str]) -> dict[str, int]:
    return {name: index for index, name in enumerate(names)}


def parse_sites(rows: Iterable[Row]) -> list[Site]:
    sites: dict[str, Site] = {}
    for row in limit_rows(rows, limits.MAX_SITE_COUNT):
        name = row.get_text("site")
        if not 0 < len(name) <= limits.MAX_SITE_NAME_LENGTH:
            raise row.build_error("site", f"1 to {limits.MAX_SITE_NAME_LENGTH} characters")
        if CONTROL_CHARACTER.search(name):
            raise row.build_error("site", "a name without control characters")
        if name in sites:
            raise row.build_error("site", "a name that no earlier row has")
        sites[name] = Site(
            name,
            row.parse_number("latitude", -90, 90, default=math.nan),
            row.parse_number("longitude", -360, 360, default=math.nan),
        )
    return list(sites.values())


def build_topology(origin: Path, sites: Sequence[Site], links: Sequence[Link]) -> Topology:
    limits.check_count(origin, "sites", len(sites), 1, limits.MAX_SITE_COUNT)
    limits.check_count(origin, "links", len(links), 0, limits.MAX_LINK_COUNT)
    return Topology(
        tuple(site.name for site in sites),
        np.array([site.latitude for site in sites]),
        np.array([site.longitude for site in sites]),
        np.array([link.source for link in links], np.int32),
        np.array([link.target for link in links], np.int32),
        np.array([link.capacity_gbps for link in links], float),
        np.array([link.latency_ms for link in links], float),
    )


def read_topology(directory: Path) -> Topology:
    sites = parse_sites(read_table(directory / "sites.csv", ["site"]))
    site_index = index_names(site.name for site in sites)
    link_rows = read_table(directory / "links.csv", LINK_COLUMNS)
    links = [
        Link(
            row.parse_site("source", site_index),
            row.parse_site("target", site_index),
            row.parse_number("capacity_gbps", 0, limits.MAX_RATE_GBPS),
            row.parse_number("latency_ms", 0, limits.MAX_LATENCY_MS),
        )
        for row in limit_rows(link_rows, limits.MAX_LINK_COUNT)
    ]
    return build_topology(directory, sites, links)


def write_topology(topology: Topology, directory: Path) -> None:
    names = np.array(topology.site_names)
    latitude, longitude = (
        ["" if math.isnan(value) else value for value in values.tolist()]
        for values in (topology.latitude, topology.longitude)
    )
    site_columns = {"site": topology.site_names, "latitude": latitude, "longitude": longitude}
    write_table(directory / "sites.csv", site_columns)
    link_columns = [
        names[topology.link_source],
        names[topology.link_target],
        topology.link_capacity_gbps,
        topology.link_latency_ms,
    ]
    write_table(directory / "links.csv", dict(zip(LINK_COLUMNS, link_columns, strict=True)))
