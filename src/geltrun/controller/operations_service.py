"""Service ``ControllerOperations`` of ``operations.proto``."""

import logging
import time
from collections.abc import Callable

import grpc

from geltrun.controller.core import Controller
from geltrun.model.software import SOFTWARE_VERSION
from geltrun.node.context import Call, NodeContext
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.generated import operations_pb2, operations_pb2_grpc
from geltrun.storage.store import StoreError

# ruff: noqa: N802 (gRPC dictates the method names)

logger = logging.getLogger(__name__)


class OperationsService:
    """The server listens before the core exists; ``attach_core`` must follow with no await."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context

    def add_to_server(self, server: grpc.aio.Server) -> None:
        operations_pb2_grpc.add_ControllerOperationsServicer_to_server(self, server)

    def attach_core(self, core: Controller, notify_input: Callable[[], None]) -> None:
        self._core = core
        self._notify_input = notify_input

    async def GetFreeze(
        self, _: operations_pb2.GetFreezeRequest, call: Call
    ) -> operations_pb2.Freeze:
        await self._context.authorize(call, [OBSERVER, OPERATOR])
        return operations_pb2.Freeze(
            is_frozen=self._core.is_frozen, software_version=SOFTWARE_VERSION
        )

    async def SetFreeze(self, message: operations_pb2.Freeze, call: Call) -> operations_pb2.Freeze:
        await self._context.authorize(call, [OPERATOR])
        self._notify_input()
        try:
            self._core.set_frozen(message.is_frozen, time.time())
        except StoreError as error:
            await call.abort(grpc.StatusCode.INTERNAL, str(error))
        logger.info("set is_frozen to %s", message.is_frozen)
        return message
