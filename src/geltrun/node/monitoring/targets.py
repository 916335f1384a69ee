"""The file from which Prometheus discovers the nodes (``file_sd_configs``)."""

from dataclasses import replace

from geltrun.model.node import Role
from geltrun.node.inventory import get_node_slice, read_inventory
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory, write_json


def write_targets(directory: RunDirectory) -> None:
    """List each node that has a ``metrics_port`` in the inventory of ``directory``."""
    network = read_network(directory.deployment_directory)
    inventory = read_inventory(directory.inventory_path)
    groups = []
    for node in inventory.list_nodes(network):
        entry = inventory.get_entry(node)
        if entry.metrics_port is None:
            continue
        labels = {"node": str(node), "role": node.role, "slice": str(get_node_slice(network, node))}
        if node.role is Role.ROUTER:
            labels["site"] = network.topology.router_names[node.index]
        address = replace(entry, port=entry.metrics_port).address
        groups.append({"targets": [address], "labels": labels})
    write_json(groups, directory.metrics_targets_path)
