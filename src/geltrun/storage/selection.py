"""Which of a cluster directory's deployments each node runs.

The routers' intent records decide the selection. Each node's file only caches it for its next
start. A node without a usable file starts on the cluster's first deployment, and catches up.
The last step's record also has a copy here, in case every router's store is lost.

A node holds only its own parts of a deployment. The first routers of each slice are *mirrors*: they
hold every part, for the nodes that were down during a migration or restored from before it.
"""

import hashlib
import logging
import re
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import Literal, TypeVar

from geltrun.model.deployment import Deployment, Network, RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.intent import IntentRecord
from geltrun.model.migration import LoadedDeployments, check_compatible
from geltrun.model.node import NodeId, Role
from geltrun.storage.deployment import (
    MANIFEST_NAME,
    PART_SUFFIX,
    Manifest,
    list_node_files,
    read_manifest,
    read_network,
    read_router_config,
    write_deployment,
)
from geltrun.storage.files import read_file, stage_files
from geltrun.storage.run_directory import RunDirectory, read_json, write_json

MIRRORS_PER_SLICE = 2
STEP_NAME = "last-step.json"

Config = TypeVar("Config")

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class _SelectionFile:
    selection: LoadedDeployments
    format_version: Literal[1] = 1
    first_deployment_id: str = ""  # of the cluster that wrote it; empty up to release 0.4.0


@dataclass(frozen=True)
class _StepFile:
    cluster_id: str
    record: IntentRecord
    format_version: Literal[1] = 1


class DeploymentCatalog:
    def __init__(self, first_deployment_directory: Path) -> None:
        self._first_directory = first_deployment_directory
        self._directory = RunDirectory(first_deployment_directory.parent).migration_directory

    @cached_property
    def _first_manifest(self) -> Manifest:
        return read_manifest(self._first_directory)

    @property
    def _first_id(self) -> str:
        return self._first_manifest.deployment_id

    def get_directory(self, deployment_id: str) -> Path:
        if deployment_id == self._first_id:
            return self._first_directory
        if not re.fullmatch("[0-9a-f]{16}", deployment_id):
            raise InputError(f"deployment ID {deployment_id[:40]!r} is not 16 hexadecimal digits")
        return self._directory / deployment_id

    def add_target(self, deployment: Deployment) -> None:
        """Store a migration's target. It counts as unused until ``record_commit``."""
        if not (directory := self.get_directory(deployment.deployment_id)).exists():
            with stage_files(self._directory) as staging_directory:
                (staging_directory / self._get_unused_marker(deployment.deployment_id).name).touch()
            write_deployment(deployment, directory)

    def record_commit(self, deployment_id: str) -> None:
        self._get_unused_marker(deployment_id).unlink(missing_ok=True)

    def was_committed(self, deployment_id: str) -> bool:
        is_unused = self._get_unused_marker(deployment_id).exists()
        return self.get_directory(deployment_id).exists() and not is_unused

    def _get_unused_marker(self, deployment_id: str) -> Path:
        return self._directory / f"{deployment_id}.unused"

    def is_added_router(self, node: NodeId) -> bool:
        """Return whether the cluster's first deployment lacks ``node``."""
        return node.role is Role.ROUTER and node.index >= self._first_manifest.get_router_count()

    def read_selection(self, node: NodeId) -> LoadedDeployments:
        path = self._directory / f"{node}.json"
        try:
            cached = read_json(path, _SelectionFile) if path.exists() else None
            if cached and cached.first_deployment_id in ("", self._first_id):
                return cached.selection
        except InputError as error:
            logger.warning("ignoring a cached selection: %s", error)
        return LoadedDeployments(self._first_id)

    def read_start_config(
        self, node: NodeId, read_config: Callable[[LoadedDeployments], Config]
    ) -> Config:
        """Read the cached selection, or the first deployment if that raises ``InputError``."""
        selection, first = self.read_selection(node), LoadedDeployments(self._first_id)
        try:
            return read_config(selection)
        except InputError as error:
            if selection == first or self.is_added_router(node):
                raise
            logger.warning("starting on the first deployment: %s", error)
            return read_config(first)

    def find_active_directory(self) -> Path:
        """Return that of the deployment in force at the last command in this directory."""
        return self.get_directory(self.read_selection(NodeId(Role.ROUTER, 0)).active_id)

    def read_active_network(self) -> Network:
        return read_network(self.find_active_directory())

    def write_selection(self, node: NodeId, selection: LoadedDeployments) -> None:
        """The selection is durable on return."""
        if selection != self.read_selection(node):
            with stage_files(self._directory) as staging_directory:
                content = _SelectionFile(selection, first_deployment_id=self._first_id)
                write_json(content, staging_directory / f"{node}.json")

    def write_step(self, cluster_id: str, record: IntentRecord) -> None:
        """Keep the later one of ``record`` and the present copy. It is durable on return."""
        if (previous := self._read_step(cluster_id)) is None or previous < record:
            with stage_files(self._directory) as staging_directory:
                write_json(_StepFile(cluster_id, record), staging_directory / STEP_NAME)

    def read_mirrored_step(self, cluster_id: str, node: NodeId) -> IntentRecord | None:
        """Return the copy only to a mirror with all files, since every other node will ask one."""
        if (record := self._read_step(cluster_id)) is None:
            return None
        deployment_ids = {name for each in record.selections for name in each.deployment_ids}
        for directory in map(self.get_directory, deployment_ids - {self._first_id}):
            if _find_missing_file(directory, node, ""):
                return None
        return record if node in list_mirrors(read_network(self._first_directory)) else None

    def _read_step(self, cluster_id: str) -> IntentRecord | None:
        path = self._directory / STEP_NAME
        try:
            content = read_json(path, _StepFile) if path.exists() else None
        except InputError as error:
            logger.warning("ignoring the copy of the last migration step: %s", error)
            return None
        return content.record if content and content.cluster_id == cluster_id else None

    def store_file(self, node: NodeId, deployment_id: str, name: str, content: bytes) -> str:
        """Store the file if it is absent or damaged. Return the next one for ``node``, or ""."""
        directory = self.get_directory(deployment_id)
        if name and _is_missing(directory, name):
            if (
                name != MANIFEST_NAME
                and read_manifest(directory).file_sha256.get(name)
                != hashlib.sha256(content).hexdigest()
            ):
                raise InputError(
                    f"{name} does not match its checksum in deployment {deployment_id}"
                )
            with stage_files(directory) as staging_directory:
                (staging_directory / name).write_bytes(content)
                if name == MANIFEST_NAME:
                    _check_manifest(staging_directory, deployment_id)
        return _find_missing_file(directory, node, name)

    def find_damaged_first_file(self, node: NodeId) -> str:
        """Return a file of the first deployment that ``node`` needs and lacks, or ""."""
        directory = self._first_directory
        for name in MANIFEST_NAME, f"network{PART_SUFFIX}":
            if _is_missing(directory, name):
                return name
        names = [] if self.is_added_router(node) else list_node_files(read_network(directory), node)
        return next((name for name in names if _is_missing(directory, name)), "")

    def find_damaged_planning_input(self) -> str:
        """Like ``find_damaged_first_file``, for the files that determine a router's own."""
        shares = (f"share-{index}" for index in range(self._first_manifest.slice_count))
        names = (part + PART_SUFFIX for part in (*shares, "planning-model"))
        return next((name for name in names if _is_missing(self._first_directory, name)), "")

    def restore_first_file(self, name: str, content: bytes) -> None:
        """Raise ``InputError`` unless ``content`` is valid. Leave an intact file as it is."""
        directory = self._first_directory
        if not _is_missing(directory, name):
            return
        with stage_files(directory) as staging_directory:
            (staging_directory / name).write_bytes(content)
            if name == MANIFEST_NAME:
                _check_manifest(staging_directory, read_manifest(staging_directory).deployment_id)
            elif not _has_checksum(
                staging_directory / name, self._first_manifest.file_sha256[name]
            ):
                raise InputError(f"{name} does not match its checksum in the first deployment")

    def find_damaged_controller_file(self, router: int) -> str:
        """Like ``find_damaged_first_file``, for the file with the router's safe allowance."""
        name = f"controller-{read_network(self._first_directory).router_slice[router]}{PART_SUFFIX}"
        return name if _is_missing(self._first_directory, name) else ""

    def write_substitute(self, router: int, content: bytes) -> None:
        """Store what the router uses while its file of the first deployment is damaged."""
        with stage_files(self._directory) as staging_directory:
            path = staging_directory / self._get_substitute_path(router).name
            path.write_bytes(hashlib.sha256(content).digest() + content)

    def read_substitute(self, router: int) -> bytes:
        """Return nothing if it is absent or damaged, or if the original is intact."""
        path = self._get_substitute_path(router)
        if not (
            path.exists() and _is_missing(self._first_directory, f"router-{router}{PART_SUFFIX}")
        ):
            return b""
        stored, size = read_file(path), hashlib.sha256().digest_size
        return stored[size:] if hashlib.sha256(stored[size:]).digest() == stored[:size] else b""

    def _get_substitute_path(self, router: int) -> Path:
        return self._directory / f"{self._first_id}.router-{router}.substitute"

    def read_file(self, deployment_id: str, name: str) -> bytes:
        """An empty ``deployment_id`` stands for the first deployment."""
        directory = self.get_directory(deployment_id or self._first_id)
        if name != MANIFEST_NAME and name not in read_manifest(directory).file_sha256:
            raise InputError(f"deployment {deployment_id} has no file {name[:40]!r}")
        return read_file(directory / name)

    def list_directories(self) -> list[Path]:
        """Return the first deployment's directory, then each one that a migration has added."""
        manifest_paths = sorted(self._directory.glob(f"*/{MANIFEST_NAME}"))
        return [self._first_directory, *(path.parent for path in manifest_paths)]

    def read_router_config(self, router: int, selection: LoadedDeployments) -> RouterConfig:
        def read_config(deployment_id: str) -> RouterConfig:
            substitute = self.read_substitute(router) if deployment_id == self._first_id else b""
            return read_router_config(self.get_directory(deployment_id), router, substitute)

        config = read_config(selection.active_id)
        config = replace(config, first_deployment_id=self._first_id)
        if not selection.other_id:
            return config
        other_directory = self.get_directory(selection.other_id)
        if router >= read_manifest(other_directory).get_router_count():
            return replace(config, unloaded_id=selection.other_id)
        other = read_config(selection.other_id)
        check_compatible(config.network, other.network)
        return replace(config, other=other, is_prepared=selection.is_prepared)


def list_mirrors(network: Network, first_slice: int = 0) -> list[NodeId]:
    """Return the mirrors of every slice, starting with those of ``first_slice``."""
    slices = sorted(range(network.slice_count), key=lambda index: index < first_slice)
    routers = (network.find_slice_routers(index)[:MIRRORS_PER_SLICE] for index in slices)
    return [NodeId(Role.ROUTER, router) for slice_routers in routers for router in slice_routers]


def _check_manifest(directory: Path, deployment_id: str) -> None:
    manifest = read_manifest(directory)
    if manifest.deployment_id != deployment_id or any("/" in name for name in manifest.file_sha256):
        raise InputError(f"{MANIFEST_NAME} is not that of deployment {deployment_id}")


def _is_missing(directory: Path, name: str) -> bool:
    """Return whether ``name`` is a file of the deployment that is absent or damaged."""
    try:
        expected = read_manifest(directory).file_sha256.get(name)
    except InputError:
        return name == MANIFEST_NAME
    return expected is not None and not _has_checksum(directory / name, expected)


def _has_checksum(path: Path, sha256: str) -> bool:
    try:
        return hashlib.sha256(read_file(path)).hexdigest() == sha256
    except InputError:  # It is absent or unreadable.
        return False


def _find_missing_file(directory: Path, node: NodeId, previous_name: str) -> str:
    """Continue after ``previous_name``, so that a transfer reads each file only once."""
    for name in MANIFEST_NAME, f"network{PART_SUFFIX}":
        if _is_missing(directory, name):
            return name
    network, checksums = read_network(directory), read_manifest(directory).file_sha256
    names = [name for name in list_node_files(network, node) if name in checksums]
    if node in list_mirrors(network):
        names = list(dict.fromkeys([*names, *checksums]))
    if previous_name in names:
        names = names[names.index(previous_name) :]
    return next(
        (name for name in names if not _has_checksum(directory / name, checksums[name])), ""
    )
