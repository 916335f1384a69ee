"""Both ends of service ``DeploymentFiles`` of ``operations.proto``."""

import asyncio
import logging
from pathlib import Path

import grpc
import msgspec

from geltrun.model.errors import InputError
from geltrun.node.context import Call, NodeContext
from geltrun.node.inventory import Inventory, get_node_slice
from geltrun.node.transport import OPERATOR
from geltrun.protocols.rpc.generated import operations_pb2, operations_pb2_grpc
from geltrun.storage.deployment import read_network
from geltrun.storage.files import read_file
from geltrun.storage.run_directory import write_json
from geltrun.storage.selection import DeploymentCatalog, list_mirrors

# ruff: noqa: N802 (gRPC dictates the method names)

INVENTORY_NAME = "inventory.json"
MIRROR_TIMEOUT_S = 1.0  # for its first reply
FILE_TIMEOUT_S = 30.0

logger = logging.getLogger(__name__)


class DeploymentFileService:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._catalog = DeploymentCatalog(context.deployment_directory)

    def add_to_server(self, server: grpc.aio.Server) -> None:
        operations_pb2_grpc.add_DeploymentFilesServicer_to_server(self, server)

    async def StoreFile(
        self, message: operations_pb2.DeploymentFile, call: Call
    ) -> operations_pb2.MissingFile:
        await self._context.authorize(call, [OPERATOR])
        arguments = self._context.node, message.deployment_id, message.name, message.content
        try:
            name = await asyncio.to_thread(self._catalog.store_file, *arguments)
        except OSError as error:
            await call.abort(grpc.StatusCode.INTERNAL, f"cannot store {message.name}: {error}")
        return operations_pb2.MissingFile(name=name)

    async def ReadFile(
        self, message: operations_pb2.DeploymentFile, call: Call
    ) -> operations_pb2.DeploymentFile:
        inventory = self._context.reload_inventory().connector.inventory
        await self._context.authorize(call, inventory.entries)
        if message.name == INVENTORY_NAME:
            return operations_pb2.DeploymentFile(content=msgspec.json.encode(inventory))
        try:
            arguments = message.deployment_id, message.name
            content = await asyncio.to_thread(self._catalog.read_file, *arguments)
        except InputError as error:
            await call.abort(grpc.StatusCode.NOT_FOUND, str(error))
        return operations_pb2.DeploymentFile(content=content)


async def fetch_deployment(context: NodeContext, deployment_id: str) -> None:
    """Copy what this node lacks of a migration's deployment from the first mirror that has it."""
    catalog, node = DeploymentCatalog(context.deployment_directory), context.node
    network = read_network(catalog.get_directory(catalog.read_selection(node).active_id))
    for mirror in list_mirrors(network, get_node_slice(network, node)):
        try:
            if mirror != node:
                async with context.open_channel(mirror) as channel:
                    await _fetch_files(context, channel, deployment_id)
                return
        except (grpc.aio.AioRpcError, msgspec.DecodeError, InputError, OSError) as error:
            logger.debug("cannot fetch deployment %s from %s: %s", deployment_id, mirror, error)


async def _fetch_files(context: NodeContext, channel: grpc.aio.Channel, deployment_id: str) -> None:
    async def fetch_file(name: str, timeout_s: float) -> bytes:
        request = operations_pb2.DeploymentFile(deployment_id=deployment_id, name=name)
        stub = operations_pb2_grpc.DeploymentFilesStub(channel)
        return bytes((await stub.ReadFile(request, timeout=timeout_s)).content)

    content = await fetch_file(INVENTORY_NAME, MIRROR_TIMEOUT_S)
    known_entries = context.reload_inventory().connector.inventory.entries
    entries = msgspec.json.decode(content, type=Inventory).entries | known_entries
    if entries != known_entries:
        write_json(Inventory(entries), context.cluster_directory.inventory_path)
    store_file, name = DeploymentCatalog(context.deployment_directory).store_file, ""
    while name := await asyncio.to_thread(store_file, context.node, deployment_id, name, content):
        content = await fetch_file(name, FILE_TIMEOUT_S)


async def send_deployment(
    channel: grpc.aio.Channel, deployment_id: str, directory: Path, timeout_s: float
) -> None:
    """Send the files of ``directory`` that the node on ``channel`` needs and lacks."""
    stub = operations_pb2_grpc.DeploymentFilesStub(channel)
    request = operations_pb2.DeploymentFile(deployment_id=deployment_id)
    while name := (await stub.StoreFile(request, timeout=timeout_s)).name:
        request.name, request.content = name, read_file(directory / Path(name).name)
