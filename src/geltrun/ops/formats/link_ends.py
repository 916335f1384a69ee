"""Which columns of a table hold the ends of its links, and checks of the resulting routers."""

import logging
import re
from collections.abc import Collection
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.topology import Topology
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.table import Row, fold_spelling

END_COLUMNS = ("source", "target")
DEVICE_COLUMNS = ("source_router", "target_router")
# A list of circuits has sites in these columns, and a list of cables has ports.
TERMINATION_COLUMNS = ("source_termination", "target_termination")
_QUALIFIED_NAME = re.compile(r"([^.]+)\.(?:[^.]+\.)*[a-z]{2,}\.?")

logger = logging.getLogger(__name__)


def select_ends(path: Path, edges: list[Row], router_names: Collection[str] | None) -> list[Row]:
    """Return ``edges`` with their ends in ``END_COLUMNS``. ``router_names`` are of --routers."""
    has_ends, has_devices = (
        all(edge.cells.keys() >= set(columns) for edge in edges[:1])
        for columns in (END_COLUMNS, DEVICE_COLUMNS)
    )
    if has_ends:
        columns = END_COLUMNS
        if router_names and has_devices:
            columns = max(
                END_COLUMNS,
                DEVICE_COLUMNS,
                key=lambda each: sum(e.get_text(c) in router_names for e in edges for c in each),
            )
    elif not has_devices:
        columns = TERMINATION_COLUMNS
    elif router_names is not None:
        columns = DEVICE_COLUMNS
    else:
        raise InputError(
            f"{path} has columns of devices, but none that clearly has sites; pass the devices' "
            "sites as --routers FILE, or name the columns of the sites with --column source=HEADER "
            "--column target=HEADER"
        )
    ends = dict(zip(END_COLUMNS, columns, strict=True))
    return [
        replace(edge, cells={**edge.cells, **{end: edge.get_text(c) for end, c in ends.items()}})
        for edge in edges
    ]


def check_site_routers(path: Path, topology: Topology) -> None:
    """Refuse a router with two names. Warn of sites whose routers have no links between them."""
    names, router_site = topology.router_names, topology.router_site.tolist()
    has_links = [router in topology.linked_routers for router in range(topology.router_count)]
    spellings = {(router_site[r], fold_spelling(names[r])): r for r in topology.linked_routers}
    for (site, spelling), router in spellings.items():
        match = _QUALIFIED_NAME.fullmatch(spelling)
        if match and (other := spellings.get((site, match[1]))) is not None:
            raise InputError(
                f"{path} has both {names[other]!r} and {names[router]!r} in site "
                f"{topology.site_names[site]!r}; expected one name for each router, "
                "or --one-router-per-site"
            )
    first_routers = {router_site[router]: router for router in topology.linked_routers}
    is_local = topology.find_connecting_arcs() & ~topology.is_long_haul
    is_reached = topology.find_reachable_routers(list(first_routers.values()), is_local)
    if len(sites := np.unique(topology.router_site[has_links & ~is_reached])):
        logger.warning(
            "%s: no links connect all routers of the sites %s, so transit traffic cannot change "
            "routers there; add those links, or pass --one-router-per-site",
            path,
            format_names([topology.site_names[site] for site in sites]),
        )
