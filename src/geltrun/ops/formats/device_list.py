"""The table of ``--routers``. An inventory's list of devices also has panels and power supplies."""

import logging
from collections import defaultdict
from collections.abc import Collection, Mapping
from pathlib import Path

from geltrun.model.limits import MAX_LINK_COUNT
from geltrun.ops.formats.columns import ROUTER_FIELDS, Schema, format_names, log_count
from geltrun.ops.formats.table import Row, limit_rows, read_table, record_spelling
from geltrun.ops.formats.topology_csv import parse_name

MAX_DEVICE_COUNT = MAX_LINK_COUNT

logger = logging.getLogger(__name__)


def read_device_rows(path: Path) -> dict[str, list[Row]]:
    """Return the rows by device name. A name need only be unique within a site."""
    device_rows = defaultdict(list)
    rows = read_table(path, ["router", "site"], Schema(ROUTER_FIELDS))
    for row in limit_rows(rows, MAX_DEVICE_COUNT):
        device_rows[row.get_text("router")].append(row)
    return dict(device_rows)


def select_router_sites(
    path: Path, device_rows: Mapping[str, list[Row]], node_names: Collection[str]
) -> dict[str, str]:
    """Return each router's site. Only the rows of the topology's ``node_names`` must be valid."""
    router_sites, spellings, omitted_count = dict[str, str](), dict[str, str](), 0
    for name, (row, *other_rows) in device_rows.items():
        if name not in node_names and (other_rows or not name or not row.get_text("site")):
            omitted_count += 1 + len(other_rows)
            continue
        if other_rows:
            raise other_rows[0].build_error("router", "a name that no earlier row has")
        site = parse_name(row, "site", row.get_text("site"))
        router_sites[parse_name(row, "router", name)] = site
        record_spelling(spellings, row, "site", site)
    log_count(path, omitted_count, "rows without a site or a unique name are left out")
    if names := [name for name in router_sites if name not in node_names]:
        message = "%s: no link ends at %s; remove the rows of those that are no routers"
        logger.warning(message, path, format_names(names))
    return router_sites
