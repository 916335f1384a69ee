"""The operator's addresses, SIDs and colors in a cluster directory."""

import logging
from collections.abc import Iterable
from dataclasses import dataclass
from ipaddress import IPv4Address
from typing import Literal

import msgspec
import numpy as np

from geltrun.model.arrays import IntArray
from geltrun.model.codec import decode_value, encode_value
from geltrun.model.errors import InputError
from geltrun.model.segments import NO_LABEL, Identifiers, derive_identifiers
from geltrun.model.topology import Topology
from geltrun.storage.deployment import read_network
from geltrun.storage.files import read_file, replace_file
from geltrun.storage.run_directory import RunDirectory

logger = logging.getLogger(__name__)


@dataclass(frozen=True, eq=False)
class IdentifierTables:
    addresses: tuple[str, ...]  # [router]
    colors: tuple[int, ...]  # [class]
    adjacency_sids: IntArray  # rows of (tail, head, label); the bundle may not exist yet
    binding_sids: IntArray  # rows of (headend, endpoint, class, label)
    router_addresses: tuple[str, ...] = ()  # [router]; empty without routers.csv, as in version 1
    format_version: Literal[1, 2] = 2


def write_identifiers(directory: RunDirectory, tables: IdentifierTables | None) -> None:
    """With None, the nodes derive their identifiers."""
    if tables is None:
        directory.identifier_path.unlink(missing_ok=True)
    else:
        replace_file(directory.identifier_path, encode_value(tables))


def read_identifiers(
    directory: RunDirectory, topology: Topology, headends: Iterable[int] = ()
) -> Identifiers:
    """Return the identifiers for ``topology``, with the binding SIDs of ``headends``."""
    if not directory.identifier_path.exists():
        return derive_identifiers(topology, _read_first_topology(directory, topology))
    try:
        tables = decode_value(read_file(directory.identifier_path), IdentifierTables)
    except (msgspec.DecodeError, ValueError, TypeError) as error:
        raise InputError(f"{directory.identifier_path} is damaged: {error}") from error
    labels = {(tail, head): label for tail, head, label in tables.adjacency_sids.tolist()}
    arcs = zip(topology.arc_tail.tolist(), topology.arc_head.tolist(), strict=True)
    rows = tables.binding_sids[np.isin(tables.binding_sids[:, 0], list(headends))].tolist()
    return Identifiers(
        tables.colors,
        tuple(map(IPv4Address, tables.addresses)),
        np.array([labels.get(arc, NO_LABEL) for arc in arcs], np.int64),
        {(headend, endpoint, each): label for headend, endpoint, each, label in rows},
        tuple(map(IPv4Address, tables.router_addresses)) or None,
    )


def _read_first_topology(directory: RunDirectory, default: Topology) -> Topology:
    """A node that runs a later deployment keeps running if the first one's files are damaged."""
    try:
        return read_network(directory.deployment_directory).topology
    except InputError as error:
        logger.error("the derived BGP identifiers may differ from the first ones: %s", error)
        return default
