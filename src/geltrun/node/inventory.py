"""Where each node of a cluster listens and keeps its data."""

import ipaddress
from dataclasses import dataclass
from pathlib import Path

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.storage.run_directory import read_json


@dataclass(frozen=True)
class InventoryEntry:
    host: str
    port: int
    data_directory: str  # absolute, or relative to the cluster directory
    metrics_port: int | None = None

    @property
    def address(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    @property
    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"


@dataclass(frozen=True)
class Inventory:
    entries: dict[str, InventoryEntry]  # by node name

    def get_entry(self, node: NodeId) -> InventoryEntry:
        if str(node) not in self.entries:
            raise InputError(f"node {node} is not in the inventory")
        return self.entries[str(node)]

    def find_host_nodes(self, host: str) -> list[NodeId]:
        names = [name for name, entry in self.entries.items() if entry.host == host.lower()]
        if not names:
            raise InputError(f"host {host!r} has no node in the inventory")
        return [NodeId.from_name(name) for name in names]


def list_nodes(network: Network) -> list[NodeId]:
    counts = {
        Role.CONTROLLER: network.slice_count,
        Role.REPLAYER: network.slice_count,
        Role.ROUTER: network.topology.site_count,
    }
    return [NodeId(role, index) for role, count in counts.items() for index in range(count)]


def get_node_slice(network: Network, node: NodeId) -> int:
    return int(network.site_slice[node.index]) if node.role is Role.ROUTER else node.index


def read_inventory(path: Path) -> Inventory:
    return read_json(path, Inventory)
