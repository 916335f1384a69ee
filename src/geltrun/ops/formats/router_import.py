"""The routers of an imported topology: from its device columns, or from a table of routers.

Either way the file is first read with each router as a node, and the nodes are then grouped.
"""

import logging
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.model import limits
from geltrun.model.errors import InputError
from geltrun.model.spelling import fold_spelling
from geltrun.model.topology import Routers, Topology
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import MISSING_VALUES, Row, record_spelling
from geltrun.ops.formats.topology_csv import (
    Site,
    index_members,
    index_names,
    parse_name,
)

_DEVICE_COLUMNS = {"source": "source_router", "target": "target_router"}

logger = logging.getLogger(__name__)


def connect_devices(path: Path, edges: list[Row]) -> tuple[list[Row], dict[str, str]]:
    """Return ``edges`` with routers as their ends, and each router's site.

    If no site has several devices, return ``edges`` unchanged and no routers.
    """
    site_devices = _collect_devices(edges)
    if all(len(devices) < 2 for devices in site_devices.values()):
        return edges, {}
    device_sites = defaultdict[str, set[str]](set)
    for site, devices in site_devices.items():
        for spelling in devices or [fold_spelling(site)]:
            device_sites[spelling].add(site)
    if shared_names := sorted(name for name, sites in device_sites.items() if len(sites) > 1):
        message = "%s: several sites have the devices %s, which become SITE/DEVICE"
        logger.warning(message, path, format_names(shared_names))
    router_sites: dict[str, str] = {}

    def get_router_name(edge: Row, end: str) -> str:
        column, site = _DEVICE_COLUMNS[end], edge.get_text(end)
        name = _get_device_name(edge, column)
        if not name and site_devices[site]:
            expected = f"a device, as other rows of {site!r} have, or --one-router-per-site"
            raise edge.build_error(column, expected)
        if name and len(device_sites[fold_spelling(name)]) > 1:
            name = f"{site}/{name}"
        name = parse_name(edge, column, name or site)
        if router_sites.setdefault(name, site) != site:
            raise edge.build_error(column, f"a name that no device of {router_sites[name]!r} has")
        return name

    edges = [
        replace(
            edge, cells={**edge.cells, **{e: get_router_name(edge, e) for e in _DEVICE_COLUMNS}}
        )
        for edge in edges
    ]
    return edges, router_sites


def _collect_devices(edges: list[Row]) -> dict[str, dict[str, str]]:
    """Return each site's device names, by folded spelling."""
    site_devices = defaultdict[str, dict[str, str]](dict)
    for edge in edges:
        for end, column in _DEVICE_COLUMNS.items():
            devices = site_devices[edge.get_text(end)]
            if name := _get_device_name(edge, column):
                record_spelling(devices, edge, column, name)
    return site_devices


def list_device_names(edge: Row) -> list[str]:
    """Return the devices at the source and the target of ``edge``; "" where it names none."""
    return [_get_device_name(edge, column) for column in _DEVICE_COLUMNS.values()]


def _get_device_name(edge: Row, column: str) -> str:
    name = edge.get_text(column)
    return "" if name.lower() in MISSING_VALUES else name


def group_routers(
    origin: Path, topology: Topology, router_sites: Mapping[str, str], sites: Sequence[Site] | None
) -> Topology:
    """Return ``topology``, whose nodes are routers, with those in the sites of ``router_sites``.

    Without ``sites``, a site has the coordinates of its first router that has any.
    """
    nodes = topology.site_names
    if unknown_names := [name for name in nodes if name not in router_sites]:
        raise InputError(f"{origin} has no row for the routers {format_names(unknown_names)}")
    if sites is None:
        by_name = {name: Site(name) for name in router_sites.values()}
        for node in np.flatnonzero(~np.isnan(topology.latitude))[::-1]:
            name = router_sites[nodes[node]]
            by_name[name] = Site(name, topology.latitude[node], topology.longitude[node])
        sites = list(by_name.values())
    site_index = index_names(site.name for site in sites)
    if unknown_names := sorted(set(router_sites.values()) - site_index.keys()):
        raise InputError(
            f"{origin} has the sites {format_names(unknown_names)}; --sites lacks them"
        )
    # A router without links, or a site without either, is kept.
    routers = {name: router_sites[name] for name in (*nodes, *router_sites)}
    for name in sorted(site_index.keys() - set(routers.values()), key=site_index.__getitem__):
        if routers.setdefault(name, name) != name:
            raise InputError(f"{origin}: site {name!r} has no router, and another's has its name")
    limits.check_count(origin, "routers", len(routers), 1, limits.MAX_SITE_COUNT)
    router_site = np.array([site_index[name] for name in routers.values()], np.int32)
    site_tags = [set(site.tags) for site in sites]
    for tag, tagged_routers in (topology.site_tags or {}).items():
        for router in tagged_routers:
            site_tags[router_site[router]].add(tag)
    return replace(
        topology,
        site_tags=index_members(site_tags),
        site_names=tuple(site_index),
        latitude=np.array([site.latitude for site in sites]),
        longitude=np.array([site.longitude for site in sites]),
        routers=Routers(tuple(routers), router_site),
    )
