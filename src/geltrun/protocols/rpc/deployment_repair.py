"""Replaces a starting node's damaged files of the first deployment with other nodes' copies.

That deployment has no mirrors, because each machine needs only its own parts. Any node may hold a
copy, so all are asked. A router's own file is recomputed if none has it. If the result differs
from the original, as after an upgrade, the router starts on a substitute.
"""

import asyncio
import logging
import os
import random
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

import grpc

from geltrun.model.errors import InputError, RunError
from geltrun.model.node import NodeId, Role
from geltrun.node.entry import NodeOptions
from geltrun.node.transport import Connector
from geltrun.protocols.rpc.generated import operations_pb2, operations_pb2_grpc
from geltrun.storage.deployment import MANIFEST_NAME, PART_SUFFIX, read_manifest
from geltrun.storage.selection import DeploymentCatalog

# The node may not need the file, if it runs a later deployment.
REPAIR_TIMEOUT_S = 10.0
CALL_TIMEOUT_S = 3.0
CONCURRENT_PEER_COUNT = 16

_PROGRAM_ERRORS = subprocess.CalledProcessError, InputError, OSError

logger = logging.getLogger(__name__)


@contextmanager
def repair_first_deployment(options: NodeOptions) -> Iterator[None]:
    """If a file stays damaged, the block's ``InputError`` becomes a ``RunError``: retries help."""
    catalog = DeploymentCatalog(options.directory.deployment_directory)
    find_name = partial(catalog.find_damaged_first_file, options.node)
    if name := find_name():
        logger.warning("%s of the first deployment is missing or damaged; fetching it", name)
        asyncio.run(_fetch_files(options, catalog, find_name))
        is_own_file = find_name() == f"{options.node}{PART_SUFFIX}"
        if is_own_file and options.node.role is Role.ROUTER:
            _rebuild_router_file(options, catalog)
        name = find_name()
    try:
        yield
    except InputError as error:
        if not name:
            raise
        raise RunError(f"{error}; no responding node has a valid {name}") from error


def _rebuild_router_file(options: NodeOptions, catalog: DeploymentCatalog) -> None:
    directory, name = options.directory.deployment_directory, f"{options.node}{PART_SUFFIX}"
    router, loaded_ids = options.node.index, catalog.read_selection(options.node).deployment_ids
    if read_manifest(directory).deployment_id not in loaded_ids or catalog.read_substitute(router):
        return
    asyncio.run(_fetch_files(options, catalog, catalog.find_damaged_planning_input))
    if catalog.find_damaged_planning_input():
        return
    logger.warning("no responding node has %s; recomputing it", name)
    try:
        catalog.restore_first_file(name, _run_program("geltrun.te.provision.rebuild", options))
        return
    except _PROGRAM_ERRORS as error:
        logger.warning("cannot recompute %s: %s", name, error)
    find_name = partial(catalog.find_damaged_controller_file, router)
    asyncio.run(_fetch_files(options, catalog, find_name))
    try:
        catalog.write_substitute(
            router, _run_program("geltrun.controller.substitute_file", options)
        )
    except _PROGRAM_ERRORS as error:
        cause = f"no responding node has {find_name()}" if find_name() else error
        logger.warning("cannot build a substitute for %s: %s", name, cause)
    else:
        logger.warning("using other safe paths, within the same allowance, until %s returns", name)


def _run_program(module_name: str, options: NodeOptions) -> bytes:
    """Another process computes a router's file, since a router loads no solver."""
    arguments = options.directory.deployment_directory, options.node.index, os.getpid()
    command = [sys.executable, "-P", "-m", module_name, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, check=True).stdout


async def _fetch_files(
    options: NodeOptions, catalog: DeploymentCatalog, find_name: Callable[[], str]
) -> None:
    async def ask_peers() -> None:
        while peers and find_name():
            peer = peers.pop()
            try:
                await _copy_files(options, connector, catalog, peer, find_name)
            except (grpc.aio.AioRpcError, InputError, OSError) as error:
                logger.debug("cannot fetch the first deployment from %s: %s", peer, error)

    connector = options.build_connector()
    nodes = map(NodeId.from_name, options.inventory.entries)
    peers = [node for node in nodes if node != options.node and node.role is not Role.REPLAYER]
    random.shuffle(peers)  # Each start may have time for only some.
    peers.sort(key=lambda node: node.role is options.node.role)
    with suppress(TimeoutError):
        async with asyncio.timeout(REPAIR_TIMEOUT_S):
            await asyncio.gather(*(ask_peers() for _ in range(CONCURRENT_PEER_COUNT)))


async def _copy_files(
    options: NodeOptions,
    connector: Connector,
    catalog: DeploymentCatalog,
    peer: NodeId,
    find_name: Callable[[], str],
) -> None:
    async with connector.open_channel(peer) as channel:
        stub = operations_pb2_grpc.DeploymentFilesStub(channel)
        while name := find_name():
            request = operations_pb2.DeploymentFile(name=name)  # No ID names the first deployment.
            if name != MANIFEST_NAME:
                manifest = read_manifest(options.directory.deployment_directory)
                request.deployment_id = manifest.deployment_id
            elif peer.role is not Role.ROUTER:  # No checksum protects it from a faulty controller.
                return
            reply = await stub.ReadFile(request, timeout=CALL_TIMEOUT_S)
            catalog.restore_first_file(name, reply.content)
