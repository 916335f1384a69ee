"""Which columns of a table hold the ends of its links, and checks of the resulting routers."""

import logging
import re
from collections.abc import Collection
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.spelling import fold_spelling
from geltrun.model.topology import Topology
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import Row

END_COLUMNS = ("source", "target")
DEVICE_COLUMNS = ("source_router", "target_router")
# A list of circuits has sites in these columns, and a list of cables has ports.
TERMINATION_COLUMNS = ("source_termination", "target_termination")
_QUALIFIED_NAME = re.compile(r"([^.]+)\.(?:[^.]+\.)*[a-z]{2,}\.?")

logger = logging.getLogger(__name__)


def fill_ends(path: Path, edges: list[Row], has_router_list: bool) -> list[Row]:
    """Return ``edges`` with ``END_COLUMNS``, in the positions of the columns that supply them."""
    if _has_columns(edges, END_COLUMNS):
        return edges
    if not _has_columns(edges, DEVICE_COLUMNS):
        pairs = zip(TERMINATION_COLUMNS, END_COLUMNS, strict=True)
        ends = {column: end for column, end in pairs if not _has_columns(edges, [end])}
    elif has_router_list:
        ends = dict(zip(DEVICE_COLUMNS, END_COLUMNS, strict=True))
    else:
        raise InputError(
            f"{path} has columns of devices, but none that clearly has sites; pass the devices' "
            "sites as --routers FILE, or name the columns of the sites with --column source=HEADER "
            "--column target=HEADER"
        )
    return [_copy_cells(edge, ends) for edge in edges]


def select_router_ends(edges: list[Row], router_names: Collection[str]) -> list[Row]:
    """Return ``edges`` with their devices as ends, if more of those are among ``router_names``."""
    end_count, device_count = (
        sum(edge.get_text(column) in router_names for edge in edges for column in columns)
        for columns in (END_COLUMNS, DEVICE_COLUMNS)
    )
    if device_count <= end_count or not _has_columns(edges, DEVICE_COLUMNS):
        return edges
    ends = dict(zip(DEVICE_COLUMNS, END_COLUMNS, strict=True))
    return [_copy_cells(edge, ends) for edge in edges]


def _has_columns(edges: list[Row], columns: Collection[str]) -> bool:
    return all(edge.cells.keys() >= set(columns) for edge in edges[:1])


def _copy_cells(edge: Row, ends: dict[str, str]) -> Row:
    """``ends`` maps a column to its copy. The first column marks comments, so the order is kept."""
    cells = {ends.get(column, column): "" for column in edge.cells} | dict(edge.cells)
    return replace(edge, cells=cells | {end: edge.get_text(c) for c, end in ends.items()})


def check_site_routers(path: Path, topology: Topology, has_router_list: bool) -> None:
    """Refuse a router with two names. Warn of sites whose routers have no links between them."""
    advice = "" if has_router_list else ", or pass --one-router-per-site"
    neighbours = set(zip(topology.arc_tail.tolist(), topology.arc_head.tolist(), strict=True))
    names, router_site = topology.router_names, topology.router_site.tolist()
    has_links = [router in topology.linked_routers for router in range(topology.router_count)]
    spellings = {(router_site[r], fold_spelling(names[r])): r for r in topology.linked_routers}
    for (site, spelling), router in spellings.items():
        match = _QUALIFIED_NAME.fullmatch(spelling)
        other = spellings.get((site, match[1])) if match else None
        if other is not None and (router, other) not in neighbours:
            raise InputError(
                f"{path} has both {names[other]!r} and {names[router]!r} in site "
                f"{topology.site_names[site]!r}; give each router one name{advice}"
            )
    first_routers = {router_site[router]: router for router in topology.linked_routers}
    is_local = topology.find_connecting_arcs() & ~topology.is_long_haul
    is_reached = topology.find_reachable_routers(list(first_routers.values()), is_local)
    if len(sites := np.unique(topology.router_site[has_links & ~is_reached])):
        logger.warning(
            "%s: no links connect all routers of the sites %s, so transit traffic cannot change "
            "routers there; add those links%s",
            path,
            format_names([topology.site_names[site] for site in sites]),
            advice,
        )
