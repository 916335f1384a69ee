"""The inventory file that an operator writes: one row per node."""

import ipaddress
import posixpath
import re
from pathlib import Path, PurePosixPath

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_PORT
from geltrun.model.node import NodeId, Role, strip_instance
from geltrun.node.inventory import Inventory, InventoryEntry
from geltrun.ops.formats.table import Row, read_table

# Of the cluster directory, whose contents commands copy, replace or read whole.
RESERVED_DIRECTORY_NAMES = "deployment", "migration", "logs"


def read_inventory_csv(path: Path, nodes: list[NodeId], needs_replayers: bool = True) -> Inventory:
    """Each of ``nodes`` must have one row, with an address and a data directory of its own.

    A slice may have further controllers. Without ``needs_replayers``, all replayers may be absent.
    """
    required_names = dict.fromkeys(map(str, nodes))
    entries: dict[str, InventoryEntry] = {}
    owners: dict[tuple[str, object], tuple[str, str]] = {}
    for row in read_table(path, ["node", "host", "port", "data_directory"]):
        name = row.get_text("node").lower()
        if name in entries or strip_instance(name) not in required_names:
            raise row.build_error("node", "a node of the deployment that has no earlier row")
        port = row.parse_integer("port", 1, MAX_PORT)
        has_metrics = bool(row.get_text("metrics_port"))
        metrics_port = row.parse_integer("metrics_port", 1, MAX_PORT) if has_metrics else None
        if not row.get_text("data_directory") or "\0" in row.get_text("data_directory"):
            raise row.build_error("data_directory", "a path")
        data_directory = str(PurePosixPath(row.get_text("data_directory")))
        normalized_directory = posixpath.normpath(data_directory)
        if (first_name := normalized_directory.partition("/")[0]) in RESERVED_DIRECTORY_NAMES:
            raise row.build_error("data_directory", f"a path outside the cluster's {first_name}/")
        entry = InventoryEntry(_parse_host(row), port, data_directory, metrics_port)
        values = {
            "port": port,
            "metrics_port": metrics_port,
            "data_directory": normalized_directory,
        }
        for column, value in values.items():
            owner = owners.setdefault((entry.host, value), (name, column))
            if value is not None and owner != (name, column):
                expected = f"a value that {owner[0]} does not use on {entry.host}"
                raise row.build_error(column, expected)
        entries[name] = entry
    replayer_names = {str(node) for node in nodes if node.role is Role.REPLAYER}
    if not needs_replayers and replayer_names.isdisjoint(entries):
        nodes = [node for node in nodes if node.role is not Role.REPLAYER]
    if missing_names := [name for name in map(str, nodes) if name not in entries]:
        raise InputError(
            f"{path} has no row for {len(missing_names)} of the {len(nodes)} nodes,"
            f" the first being {missing_names[0]}"
        )
    return Inventory(entries)


def _parse_host(row: Row) -> str:
    host = row.get_text("host").lower()
    if re.fullmatch(r"0\.0\.0\.0|[0:]*:[0:]*", host):
        raise row.build_error("host", "an address at which other machines reach the node")
    # getaddrinfo reads such a name as an IPv4 address, with octal, hexadecimal or missing parts.
    if re.fullmatch(r"([\w-]+\.)*(0x[0-9a-f]*|[0-9]+)\.?", host):
        try:
            ipaddress.IPv4Address(host)
        except ValueError:
            expected = "four numbers from 0 to 255 without leading zeros, or a host name"
            raise row.build_error("host", expected) from None
    elif len(host) > 253 or not re.fullmatch(r"([\w-]{1,63}\.)*[\w-]{1,63}\.?", host):
        try:
            ipaddress.IPv6Address(host)
        except ValueError:
            raise row.build_error("host", "a host name or an IP address, without a port") from None
    return host
