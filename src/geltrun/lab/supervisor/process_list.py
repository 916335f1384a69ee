"""``processes.json``, which lists the running nodes of a directory's supervisors."""

import fcntl
import logging
import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from functools import cache
from pathlib import Path

import psutil

from geltrun.lab.supervisor.processes import SUPERVISOR_LOCK_NAME, find_node_lock, list_open_paths
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import Inventory, get_node_slice
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory, read_json, write_volatile_json
from geltrun.storage.selection import DeploymentCatalog

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _ProcessRow:
    role: str
    node: str
    name: str
    slice: int | None
    pid: int
    address: str
    data_directory: str = ""  # as in the inventory; absent up to version 0.4.0


class ProcessList:
    def __init__(self, directory: RunDirectory, inventory: Inventory) -> None:
        self._path = directory.process_list_path
        self._inventory = inventory
        self._catalog = DeploymentCatalog(directory.deployment_directory)
        self._read_network = cache(read_network)

    def write_processes(self, process_ids: Mapping[NodeId, int]) -> None:
        """Keep the rows of other supervisors' running nodes.

        A failure is only logged, because it must not stop the nodes.
        """
        processes = [
            {
                "role": node.role,
                "node": str(node),
                **self._describe_node(node),
                "pid": process_id,
                "address": self._inventory.get_entry(node).address,
                "data_directory": self._inventory.get_entry(node).data_directory,
            }
            for node, process_id in process_ids.items()
        ]
        try:
            with _lock_directory(self._path.parent):
                names, own_ids = set(map(str, process_ids)), set(process_ids.values())
                processes += [
                    asdict(row)
                    for row in self._read_rows()
                    if row.node not in names and row.pid not in own_ids and find_node_lock(row.pid)
                ]
                write_volatile_json(processes, self._path)
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error)

    def stop_moved_orphans(self) -> None:
        """Kill each node without a supervisor whose address or data_directory is outdated.

        This does not access the node's disk, whose failure may be the reason for the move.
        """
        supervisor_locks = _list_supervisor_locks()
        for row in self._read_rows():
            entry = self._inventory.entries.get(row.node)
            is_current = (
                entry
                and row.address == entry.address
                and row.data_directory in ("", entry.data_directory)
            )
            if is_current or not (lock := find_node_lock(row.pid)):
                continue
            if lock.with_name(SUPERVISOR_LOCK_NAME) in supervisor_locks:
                continue
            if _has_own_port(row):
                logger.warning("stopping %s, whose inventory entry has changed", row.node)
                with suppress(psutil.Error):
                    psutil.Process(row.pid).kill()

    def find_supervised_nodes(self) -> set[str]:
        """Return the running nodes that have a supervisor. This accesses no node's disk."""
        supervisor_locks = _list_supervisor_locks()
        return {
            row.node
            for row in self._read_rows()
            if (lock := find_node_lock(row.pid))
            and lock.with_name(SUPERVISOR_LOCK_NAME) in supervisor_locks
            and (entry := self._inventory.entries.get(row.node))
            and row.data_directory in ("", entry.data_directory)
            and _has_own_port(row)
        }

    def _read_rows(self) -> list[_ProcessRow]:
        with suppress(InputError, OSError):
            return read_json(self._path, list[_ProcessRow])
        return []

    def _describe_node(self, node: NodeId) -> dict[str, object]:
        if node.role is not Role.ROUTER:
            return {"name": str(node), "slice": node.index}
        with suppress(InputError, OSError):
            selection = self._catalog.read_selection(node)
            for deployment_id in filter(None, (selection.active_id, selection.other_id)):
                network = self._read_network(self._catalog.get_directory(deployment_id))
                if node.index < network.topology.router_count:
                    name = network.topology.router_names[node.index]
                    return {"name": name, "slice": get_node_slice(network, node)}
        return {"name": str(node), "slice": None}  # This machine lacks the router's deployment.


def _has_own_port(row: _ProcessRow) -> bool:
    """After a reboot, a node of another cluster can have the same process ID."""
    with suppress(psutil.Error):
        sockets = psutil.Process(row.pid).net_connections("tcp")
        return any(row.address.endswith(f":{each.laddr[1]}") for each in sockets if each.laddr)
    return False


def _list_supervisor_locks() -> set[Path]:
    paths = (path for pid in psutil.pids() for path in list_open_paths(pid))
    return {path for path in paths if path.name == SUPERVISOR_LOCK_NAME}


@contextmanager
def _lock_directory(path: Path) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        with suppress(OSError):  # NFS locks no directory.
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
