"""Where each node of a cluster listens and keeps its data."""

import difflib
import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_CONTROLLERS_PER_SLICE
from geltrun.model.node import NodeId, Role
from geltrun.storage.run_directory import read_json


@dataclass(frozen=True)
class InventoryEntry:
    host: str
    port: int
    data_directory: str  # absolute, or relative to the cluster directory
    metrics_port: int | None = None

    def __post_init__(self) -> None:
        object.__setattr__(self, "host", self.host.lower())  # Operators edit the file too.

    @property
    def address(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"

    @property
    def is_loopback(self) -> bool:
        return is_loopback_host(self.host)


@dataclass(frozen=True)
class Inventory:
    entries: dict[str, InventoryEntry]  # by node name

    def get_entry(self, node: NodeId) -> InventoryEntry:
        if str(node) not in self.entries:
            raise InputError(f"node {node} is not in the inventory")
        return self.entries[str(node)]

    def check_routers(self, routers: Iterable[int]) -> None:
        """Raise ``InputError`` unless the router of each site has an entry."""
        for router in routers:
            self.get_entry(NodeId(Role.ROUTER, router))

    def check_loopback(self) -> None:
        """Raise ``InputError`` if tokens to some node would leave the machine in plain text."""
        for name, entry in self.entries.items():
            if not entry.is_loopback:
                raise InputError(
                    f"{entry.address} of {name} is beyond loopback and the cluster has no"
                    " certificates; run `geltrun certify`, or start every node with --insecure"
                )

    def find_host_nodes(self, host: str) -> list[NodeId]:
        names = [name for name, entry in self.entries.items() if entry.host == host.lower()]
        if not names:
            hosts = sorted({entry.host for entry in self.entries.values()})
            example = next(iter(difflib.get_close_matches(host.lower(), hosts, 1, 0)), "HOST")
            raise InputError(
                f"host {host!r} has no node in the inventory; pass this machine's name in it,"
                f" such as --host {example}"
            )
        return [NodeId.from_name(name) for name in names]

    def list_controllers(self, slice_index: int) -> list[NodeId]:
        nodes = (
            NodeId(Role.CONTROLLER, slice_index, each) for each in range(MAX_CONTROLLERS_PER_SLICE)
        )
        return [node for node in nodes if str(node) in self.entries]

    def list_nodes(self, network: Network) -> list[NodeId]:
        """Return the nodes that ``network`` needs, and its optional nodes that have an entry."""
        nodes = list_nodes(network, MAX_CONTROLLERS_PER_SLICE)
        return [
            node
            for node in nodes
            if str(node) in self.entries or not (node.instance or node.role is Role.REPLAYER)
        ]


@lru_cache(maxsize=4096)
def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def list_nodes(network: Network, controllers_per_slice: int = 1) -> list[NodeId]:
    counts = {
        Role.CONTROLLER: network.slice_count,
        Role.REPLAYER: network.slice_count,
        Role.ROUTER: network.topology.router_count,
    }
    return [
        NodeId(role, index, instance)
        for role, count in counts.items()
        for index in range(count)
        for instance in range(controllers_per_slice if role is Role.CONTROLLER else 1)
    ]


def get_node_slice(network: Network, node: NodeId) -> int:
    return int(network.router_slice[node.index]) if node.role is Role.ROUTER else node.index


def read_inventory(path: Path, is_shared: bool = False) -> Inventory:
    return read_json(path, Inventory, is_shared)
