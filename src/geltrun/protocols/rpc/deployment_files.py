"""Both ends of service ``DeploymentFiles`` of ``operations.proto``."""

import asyncio
from pathlib import Path

import grpc

from geltrun.model.errors import InputError
from geltrun.node.context import Call, NodeContext
from geltrun.node.transport import OPERATOR
from geltrun.protocols.rpc.generated import operations_pb2, operations_pb2_grpc
from geltrun.storage.files import read_file
from geltrun.storage.selection import DeploymentCatalog

# ruff: noqa: N802 (gRPC dictates the method names)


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
        except InputError as error:
            await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))
        except OSError as error:
            await call.abort(grpc.StatusCode.INTERNAL, f"cannot store {message.name}: {error}")
        return operations_pb2.MissingFile(name=name)


async def send_deployment(
    channel: grpc.aio.Channel, deployment_id: str, directory: Path, timeout_s: float
) -> None:
    """Send the files of ``directory`` that the node on ``channel`` needs and lacks."""
    stub = operations_pb2_grpc.DeploymentFilesStub(channel)
    request = operations_pb2.DeploymentFile(deployment_id=deployment_id)
    while name := (await stub.StoreFile(request, timeout=timeout_s)).name:
        request.name, request.content = name, read_file(directory / Path(name).name)
