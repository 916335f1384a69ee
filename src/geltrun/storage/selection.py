"""Which of a cluster directory's deployments each node runs.

The routers' intent records decide the selection. Each node's file only caches it for its next
start. A node without a file starts on the cluster's first deployment.
"""

import re
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import Literal

from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.migration import Selection, check_compatible
from geltrun.model.node import NodeId, Role
from geltrun.storage.deployment import (
    MANIFEST_NAME,
    PART_SUFFIX,
    list_node_files,
    read_manifest,
    read_network,
    read_router_config,
)
from geltrun.storage.files import stage_files
from geltrun.storage.run_directory import RunDirectory, read_json, write_json


@dataclass(frozen=True)
class _SelectionFile:
    selection: Selection
    format_version: Literal[1] = 1


class DeploymentCatalog:
    def __init__(self, first_deployment_directory: Path) -> None:
        self._first_directory = first_deployment_directory
        self._directory = RunDirectory(first_deployment_directory.parent).migration_directory

    @cached_property
    def _first_id(self) -> str:
        return read_manifest(self._first_directory).deployment_id

    def get_directory(self, deployment_id: str) -> Path:
        if deployment_id == self._first_id:
            return self._first_directory
        if not re.fullmatch("[0-9a-f]{16}", deployment_id):
            raise InputError(f"deployment ID {deployment_id[:40]!r} is not 16 hexadecimal digits")
        return self._directory / deployment_id

    def read_selection(self, node: NodeId) -> Selection:
        path = self._directory / f"{node}.json"
        if not path.exists():
            return Selection(self._first_id)
        return read_json(path, _SelectionFile).selection

    def read_active_network(self) -> Network:
        """Return the network that was in force at the last command in this directory."""
        selection = self.read_selection(NodeId(Role.ROUTER, 0))
        return read_network(self.get_directory(selection.active_id))

    def write_selection(self, node: NodeId, selection: Selection) -> None:
        """The selection is durable on return."""
        if selection != self.read_selection(node):
            with stage_files(self._directory) as staging_directory:
                write_json(_SelectionFile(selection), staging_directory / f"{node}.json")

    def store_file(self, node: NodeId, deployment_id: str, name: str, content: bytes) -> str:
        """Store the file if it is the first that ``node`` lacks. Return the next name, or ""."""
        directory = self.get_directory(deployment_id)
        if name and name == _find_missing_file(directory, node):
            with stage_files(directory) as staging_directory:
                (staging_directory / name).write_bytes(content)
        return _find_missing_file(directory, node)

    def list_directories(self) -> list[Path]:
        """Return the first deployment's directory, then each one that a migration has added."""
        manifest_paths = sorted(self._directory.glob(f"*/{MANIFEST_NAME}"))
        return [self._first_directory, *(path.parent for path in manifest_paths)]

    def read_router_config(self, site: int, selection: Selection) -> RouterConfig:
        config = read_router_config(self.get_directory(selection.active_id), site)
        if not selection.other_id:
            return config
        other_directory = self.get_directory(selection.other_id)
        if site >= read_manifest(other_directory).site_count:
            return config
        other = read_router_config(other_directory, site)
        check_compatible(config.network, other.network)
        return replace(config, other=other, is_prepared=selection.is_prepared)


def _find_missing_file(directory: Path, node: NodeId) -> str:
    names = [MANIFEST_NAME, f"network{PART_SUFFIX}"]
    if all((directory / name).exists() for name in names):
        names = list_node_files(read_network(directory), node)
    return next((name for name in names if not (directory / name).exists()), "")
