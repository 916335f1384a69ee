"""A deployment on disk: a JSON manifest, and parts as zstd-compressed MessagePack.

A node reads only the files that ``list_node_files`` returns, and checks each against the SHA-256
in the manifest, so a damaged file or a file of another deployment is refused.
"""

import hashlib
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import TypeVar

import numpy as np
import zstandard
from msgspec import UNSET, UnsetType

from geltrun.model.arrays import FloatArray
from geltrun.model.codec import decode_value, encode_value
from geltrun.model.deployment import (
    ControllerConfig,
    Deployment,
    Network,
    PlanningModel,
    RouterConfig,
)
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import Allowance, Routing
from geltrun.storage.files import read_file, sync_path
from geltrun.storage.run_directory import read_json, write_json

# Version 2 adds traffic classes, and version 3 several routers per site, tags and the operator's
# policy. A deployment is written as the lowest version that can hold it.
FORMAT_VERSION = 3
MANIFEST_NAME = "manifest.json"
PART_SUFFIX = ".msgpack.zst"

Part = TypeVar("Part")


@dataclass(frozen=True)
class ManifestHeader:
    format_version: int


@dataclass(frozen=True)
class Manifest(ManifestHeader):
    deployment_id: str
    site_count: int
    link_count: int
    slice_count: int
    file_sha256: dict[str, str]
    base_deployment_id: str | UnsetType = UNSET  # that of ``provision --from``
    router_count: int | UnsetType = UNSET  # set only if the topology has ``routers``

    def get_router_count(self) -> int:
        return self.router_count or self.site_count


@dataclass(frozen=True, eq=False)
class _RouterPart:
    policer_share: FloatArray
    safe_routing: Routing
    sibling_fractions: dict[int, FloatArray] | UnsetType = UNSET  # set only if it has siblings


def write_deployment(deployment: Deployment, directory: Path, base_id: str = "") -> None:
    """Create ``directory``, or replace the deployment in it. No reader sees a partial one."""
    check_replaceable(directory)
    directory = directory.resolve()
    directory.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=f".{directory.name}.", dir=directory.parent) as name:
        staging_directory = Path(name, "new")
        staging_directory.mkdir()
        _write_files(deployment, staging_directory, base_id)
        if directory.exists():
            directory.rename(Path(name, "previous"))
        staging_directory.rename(directory)
        sync_path(directory.parent)


def check_replaceable(directory: Path) -> None:
    """Raise ``InputError`` unless ``directory`` is absent, empty or holds only a deployment."""
    if not directory.exists():
        return
    if not directory.is_dir():
        raise InputError(f"{directory} is not a directory")
    foreign_names = {path.name for path in directory.iterdir()}
    if MANIFEST_NAME in foreign_names:
        foreign_names -= {MANIFEST_NAME, *read_manifest(directory).file_sha256}
    if foreign_names:
        raise InputError(
            f"{directory} holds {min(foreign_names)!r}, which is not part of a deployment; "
            "expected a new or empty directory"
        )


def read_manifest(directory: Path) -> Manifest:
    path = directory / MANIFEST_NAME
    format_version = read_json(path, ManifestHeader, is_shared=True).format_version
    if not 1 <= format_version <= FORMAT_VERSION:
        raise InputError(
            f"{path} has format_version {format_version}, expected 1 to {FORMAT_VERSION}; "
            "provision into a new directory"
        )
    return read_json(path, Manifest, is_shared=True)


def read_network(directory: Path) -> Network:
    return _PartReader(directory).read_network()


def read_router_config(directory: Path, router: int, substitute: bytes = b"") -> RouterConfig:
    """``substitute``, from ``encode_router_file``, replaces the router's own file."""
    reader = _PartReader(directory)
    if substitute:
        router_part = decode_value(zstandard.decompress(substitute), _RouterPart)
    else:
        router_part = reader.read_part(f"router-{router}", _RouterPart)
    network = reader.read_network()
    return RouterConfig(
        reader.manifest.deployment_id,
        network,
        router,
        np.array([reader.read_part(f"share-{i}", FloatArray) for i in range(network.slice_count)]),
        router_part.policer_share,
        router_part.safe_routing,
        sibling_fractions=router_part.sibling_fractions or {},
    )


def read_controller_config(directory: Path, slice_index: int) -> ControllerConfig:
    reader = _PartReader(directory)
    safe_allowances = reader.read_part(f"controller-{slice_index}", dict[int, Allowance])
    return ControllerConfig(
        reader.manifest.deployment_id,
        reader.read_part("network", Network),
        slice_index,
        reader.read_part(f"share-{slice_index}", FloatArray),
        reader.read_part("planning-model", PlanningModel),
        safe_allowances,
    )


def read_deployment(directory: Path) -> Deployment:
    reader, inputs = _PartReader(directory), read_planning_inputs(directory)
    routers = range(inputs[0].topology.router_count)
    routings = tuple(
        reader.read_part(f"router-{router}", _RouterPart).safe_routing for router in routers
    )
    return Deployment(reader.manifest.deployment_id, *inputs, routings)


def read_planning_inputs(directory: Path) -> tuple[Network, FloatArray, PlanningModel]:
    """Return the network, ``share[slice, arc]`` and the model, which determine the safe plans."""
    reader = _PartReader(directory)
    network = reader.read_part("network", Network)
    shares = [reader.read_part(f"share-{i}", FloatArray) for i in range(network.slice_count)]
    return network, np.stack(shares), reader.read_part("planning-model", PlanningModel)


def list_node_files(network: Network, node: NodeId) -> list[str]:
    """Return the names of the files that ``node``'s machine needs."""
    parts = ["network"]
    if node.role is Role.ROUTER:
        parts += [str(node), *(f"share-{index}" for index in range(network.slice_count))]
    elif node.role is Role.CONTROLLER:
        parts += [f"controller-{node.index}", f"share-{node.index}", "planning-model"]
    return [MANIFEST_NAME, *(part + PART_SUFFIX for part in parts)]


class _PartReader:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.manifest = read_manifest(directory)

    def read_part(self, part_name: str, part_type: type[Part]) -> Part:
        return decode_value(zstandard.decompress(self._read_content(part_name)), part_type)

    def read_network(self) -> Network:
        """Files of equal content give one object, whose derived arrays are then computed once."""
        return _decode_network(self._read_content("network"))

    def _read_content(self, part_name: str) -> bytes:
        path = self.directory / (part_name + PART_SUFFIX)
        if path.name not in self.manifest.file_sha256:
            raise InputError(
                f"the deployment in {self.directory} has no {part_name}; it has "
                f"{self.manifest.site_count} sites and {self.manifest.slice_count} slices"
            )
        content = read_file(path)
        if hashlib.sha256(content).hexdigest() != self.manifest.file_sha256[path.name]:
            raise InputError(
                f"{path} does not match its checksum in {MANIFEST_NAME}: "
                "it is damaged or belongs to another deployment"
            )
        return content


@lru_cache(maxsize=2)
def _decode_network(content: bytes) -> Network:
    return decode_value(zstandard.decompress(content), Network)


def _split_into_parts(deployment: Deployment) -> Iterator[tuple[str, object]]:
    yield "network", deployment.network
    yield "planning-model", deployment.planning_model
    for index, share in enumerate(deployment.share):
        yield f"share-{index}", share
        yield f"controller-{index}", deployment.build_controller_config(index).safe_allowances
    for router in range(deployment.network.topology.router_count):
        yield f"router-{router}", _build_router_part(deployment, router)


def _build_router_part(deployment: Deployment, router: int) -> _RouterPart:
    config = deployment.build_router_config(router)
    return _RouterPart(config.policer_share, config.safe_routing, config.sibling_fractions or UNSET)


def encode_router_file(deployment: Deployment, router: int) -> bytes:
    return _encode_part(_build_router_part(deployment, router))


def _encode_part(part: object) -> bytes:
    return zstandard.compress(encode_value(part))


def _select_format_version(network: Network) -> int:
    topology, has_rules = network.topology, network.operator_policy or network.max_paths_per_policy
    if topology.has_routers or topology.link_tags or topology.site_tags or has_rules:
        return 3
    return 2 if network.has_classes or network.topology.reverse_capacity_gbps else 1


def _write_files(deployment: Deployment, directory: Path, base_id: str) -> None:
    file_sha256 = {}
    for part_name, part in _split_into_parts(deployment):
        content = _encode_part(part)
        (directory / (part_name + PART_SUFFIX)).write_bytes(content)
        file_sha256[part_name + PART_SUFFIX] = hashlib.sha256(content).hexdigest()
    network = deployment.network
    manifest = Manifest(
        _select_format_version(network),
        deployment.deployment_id,
        network.topology.site_count,
        network.topology.link_count,
        network.slice_count,
        file_sha256,
        base_id or UNSET,
        network.topology.router_count if network.topology.has_routers else UNSET,
    )
    write_json(manifest, directory / MANIFEST_NAME)
    for path in [*directory.iterdir(), directory]:
        sync_path(path)
