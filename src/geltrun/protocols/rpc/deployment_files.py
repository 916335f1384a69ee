"""Both ends of service ``DeploymentFiles`` of ``operations.proto``."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, cast

import grpc
import msgspec

from geltrun.model.deployment import Deployment
from geltrun.model.errors import InputError
from geltrun.model.intent import DEPLOYMENT_KEY, IntentRecord, select_latest
from geltrun.model.node import NodeId
from geltrun.node.context import Call, NodeContext
from geltrun.node.frames.channel import Channel
from geltrun.node.inventory import Inventory, get_node_slice, read_inventory
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.generated import operations_pb2, operations_pb2_grpc
from geltrun.protocols.rpc.operations_messages import decode_operational_state
from geltrun.storage.deployment import MANIFEST_NAME, read_deployment, read_manifest, read_network
from geltrun.storage.files import read_file
from geltrun.storage.selection import DeploymentCatalog, list_mirrors

# ruff: noqa: N802 (gRPC dictates the method names)

INVENTORY_NAME = "inventory.json"
ACTIVE_ID_NAME = "active-id"  # no file: the reply names the deployment that the node runs
MIRROR_TIMEOUT_S = 1.0  # for its first reply
FILE_TIMEOUT_S = 30.0
FETCH_INTERVAL_S = 1.0  # while no mirror has what a node lacks
MAX_OPEN_READS = 2  # per caller; each holds a file in memory until its response is sent

logger = logging.getLogger(__name__)


class DeploymentFileService:
    def __init__(
        self, context: NodeContext, on_addresses_stored: Callable[[], None] = lambda: None
    ) -> None:
        self._on_addresses_stored = on_addresses_stored
        self._context = context
        self._catalog = DeploymentCatalog(context.deployment_directory)
        self._read_slots = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(MAX_OPEN_READS)
        )

    def add_to_server(self, server: grpc.aio.Server) -> None:
        operations_pb2_grpc.add_DeploymentFilesServicer_to_server(self, server)

    async def StoreFile(
        self, message: operations_pb2.DeploymentFile, call: Call
    ) -> operations_pb2.MissingFile:
        await self._context.authorize(call, [OPERATOR])
        arguments = self._context.node, message.deployment_id, message.name, message.content
        try:
            if message.content and message.name in ("", INVENTORY_NAME):
                await _store_addresses(self._context, message.content, bool(message.name))
                self._on_addresses_stored()
            name = await asyncio.to_thread(self._catalog.store_file, *arguments)
        except OSError as error:
            await call.abort(grpc.StatusCode.INTERNAL, f"cannot store {message.name}: {error}")
        return operations_pb2.MissingFile(name=name)

    async def ReadFile(
        self, message: operations_pb2.DeploymentFile, call: Call
    ) -> operations_pb2.DeploymentFile:
        await (slots := self._read_slots[await self._context.identify_caller(call)]).acquire()
        call.add_done_callback(cast(Any, lambda _: slots.release()))
        inventory = (await asyncio.to_thread(self._context.reload_inventory)).connector.inventory
        await self._context.authorize(call, [OBSERVER, OPERATOR, *inventory.entries])
        if message.name == INVENTORY_NAME:
            return operations_pb2.DeploymentFile(content=msgspec.json.encode(inventory))
        if message.name == ACTIVE_ID_NAME:
            selection = await asyncio.to_thread(self._catalog.read_selection, self._context.node)
            return operations_pb2.DeploymentFile(deployment_id=selection.active_id)
        try:
            arguments = message.deployment_id, message.name
            content = await asyncio.to_thread(self._catalog.read_file, *arguments)
        except InputError as error:
            await call.abort(grpc.StatusCode.NOT_FOUND, str(error))
        return operations_pb2.DeploymentFile(content=content)


async def fetch_active_id(context: NodeContext, mirror: NodeId) -> str:
    """Return the ID of the deployment that ``mirror`` runs, or raise ``InputError``."""
    request = operations_pb2.DeploymentFile(name=ACTIVE_ID_NAME)
    try:
        async with context.open_channel(mirror) as channel:
            stub = operations_pb2_grpc.DeploymentFilesStub(channel)
            return str((await stub.ReadFile(request, timeout=MIRROR_TIMEOUT_S)).deployment_id)
    except grpc.aio.AioRpcError as error:
        raise InputError(f"{mirror} names no deployment: {error.details()}") from error


async def fetch_step(context: NodeContext, mirror: NodeId) -> IntentRecord | None:
    """Return the record of the last migration step, if ``mirror`` responds with one."""
    request = operations_pb2.GetOperationalStateRequest()
    try:
        async with context.open_channel(mirror) as channel:
            stub = operations_pb2_grpc.RouterOperationsStub(channel)
            reply = await stub.GetOperationalState(request, timeout=MIRROR_TIMEOUT_S)
        return select_latest(decode_operational_state(reply).records).get(DEPLOYMENT_KEY)
    except (grpc.aio.AioRpcError, InputError) as error:
        logger.debug("cannot fetch the last migration step from %s: %s", mirror, error)
        return None


async def fetch_deployment(context: NodeContext, deployment_id: str) -> None:
    """Copy what this node lacks of a migration's deployment from the first mirror that has it."""
    catalog, node = DeploymentCatalog(context.deployment_directory), context.node
    network = read_network(context.deployment_directory)
    with suppress(InputError):  # An added router can be a mirror too.
        network = read_network(catalog.get_directory(catalog.read_selection(node).active_id))
    first_slice = 0 if catalog.is_added_router(node) else get_node_slice(network, node)
    context = context.reload_inventory()
    for mirror in list_mirrors(network, first_slice):
        try:
            if mirror != node:
                async with context.open_channel(mirror) as channel:
                    await _fetch_files(context, channel, deployment_id)
                return
        except (grpc.aio.AioRpcError, InputError, OSError) as error:
            logger.debug("cannot fetch deployment %s from %s: %s", deployment_id, mirror, error)


async def fetch_file(channel: Channel, deployment_id: str, name: str, timeout_s: float) -> bytes:
    request = operations_pb2.DeploymentFile(deployment_id=deployment_id, name=name)
    stub = operations_pb2_grpc.DeploymentFilesStub(channel)
    return bytes((await stub.ReadFile(request, timeout=timeout_s)).content)


async def download_deployment(channel: Channel, deployment_id: str) -> tuple[Deployment, Inventory]:
    """Read a whole deployment and the inventory from a mirror."""
    read_remote_file = partial(fetch_file, channel, deployment_id, timeout_s=FILE_TIMEOUT_S)
    with TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        for name in INVENTORY_NAME, MANIFEST_NAME:
            (directory / name).write_bytes(await read_remote_file(name))
        for name in read_manifest(directory).file_sha256:
            (directory / Path(name).name).write_bytes(await read_remote_file(name))
        return read_deployment(directory), read_inventory(directory / INVENTORY_NAME)


async def _fetch_files(context: NodeContext, channel: Channel, deployment_id: str) -> None:
    content = await fetch_file(channel, deployment_id, INVENTORY_NAME, MIRROR_TIMEOUT_S)
    await _store_addresses(context, content, replaces_entries=False)
    catalog = DeploymentCatalog(context.deployment_directory)
    store_file, name = catalog.store_file, ""
    while name := await asyncio.to_thread(store_file, context.node, deployment_id, name, content):
        content = await fetch_file(channel, deployment_id, name, FILE_TIMEOUT_S)
    # The mirror may have been restored too, so the next one is asked if an address is missing.
    router_count = read_manifest(catalog.get_directory(deployment_id)).get_router_count()
    context.reload_inventory().connector.inventory.check_routers(range(router_count))


async def _store_addresses(context: NodeContext, content: bytes, replaces_entries: bool) -> None:
    try:
        inventory = msgspec.json.decode(content, type=Inventory)
    except msgspec.DecodeError as error:
        raise InputError(f"{INVENTORY_NAME} is malformed: {error}") from error
    await asyncio.to_thread(context.store_addresses, inventory, replaces_entries)


async def send_deployment(
    channel: Channel,
    deployment_id: str,
    directory: Path,
    timeout_s: float,
    added_routers: Inventory | None = None,
    known_routers: Inventory | None = None,
) -> None:
    """Send ``added_routers``, and what the node lacks of ``known_routers`` and ``directory``."""
    stub = operations_pb2_grpc.DeploymentFilesStub(channel)
    request = operations_pb2.DeploymentFile(deployment_id=deployment_id)
    if added_routers:  # These replace the node's entries.
        request.name, request.content = INVENTORY_NAME, msgspec.json.encode(added_routers)
        await stub.StoreFile(request, timeout=timeout_s)
    request.name, request.content = "", msgspec.json.encode(known_routers) if known_routers else b""
    while name := (await stub.StoreFile(request, timeout=timeout_s)).name:
        request.name, request.content = name, read_file(directory / Path(name).name)
