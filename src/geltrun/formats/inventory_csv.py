"""The inventory file that an operator writes: one row per node."""

from pathlib import Path, PurePosixPath

from geltrun.cluster.inventory import Inventory, InventoryEntry
from geltrun.formats.table import read_table
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId

MAX_PORT = 65535


def read_inventory_csv(path: Path, nodes: list[NodeId]) -> Inventory:
    """Each of ``nodes`` must have one row, with an address and a data directory of its own."""
    missing_names = dict.fromkeys(map(str, nodes))
    entries: dict[str, InventoryEntry] = {}
    owners: dict[tuple[str, str, object], str] = {}
    for row in read_table(path, ["node", "host", "port", "data_directory"]):
        name = row.get_text("node").lower()
        if name not in missing_names:
            raise row.build_error("node", "a node of the deployment that has no earlier row")
        del missing_names[name]
        port = row.parse_number("port", 1, MAX_PORT)
        if not port.is_integer():
            raise row.build_error("port", "an integer")
        data_directory = str(PurePosixPath(row.get_text("data_directory")))
        entry = InventoryEntry(row.get_text("host").lower(), int(port), data_directory)
        for column, value in (("port", entry.port), ("data_directory", data_directory)):
            owner = owners.setdefault((entry.host, column, value), name)
            if owner != name:
                raise row.build_error(column, f"a value that {owner} does not use on {entry.host}")
        entries[name] = entry
    if missing_names:
        raise InputError(
            f"{path} has no row for {len(missing_names)} of the {len(nodes)} nodes,"
            f" the first being {next(iter(missing_names))}"
        )
    return Inventory(entries)
