"""Service ``ControllerOperations`` of ``operations.proto``."""

import grpc

from geltrun.controller.core import Controller
from geltrun.model.software import SOFTWARE_VERSION
from geltrun.node.context import Call, NodeContext
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.deployment_files import DeploymentFileService
from geltrun.protocols.rpc.generated import operations_pb2, operations_pb2_grpc

# ruff: noqa: N802 (gRPC dictates the method names)


class OperationsService:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self.core: Controller | None = None  # replaced at each migration

    def add_to_server(self, server: grpc.aio.Server) -> None:
        operations_pb2_grpc.add_ControllerOperationsServicer_to_server(self, server)
        DeploymentFileService(self._context).add_to_server(server)

    async def GetFreeze(
        self, _: operations_pb2.GetFreezeRequest, call: Call
    ) -> operations_pb2.Freeze:
        await self._context.authorize(call, [OBSERVER, OPERATOR])
        assert self.core, "the core is built before the first await"
        return operations_pb2.Freeze(
            is_frozen=self.core.is_frozen,
            software_version=SOFTWARE_VERSION,
            deployment_id=self.core.config.deployment_id,
            is_standby=self.core.is_standby,
        )
