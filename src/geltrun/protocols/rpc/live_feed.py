"""The services of a replayer whose traffic is live."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence

import grpc

from geltrun.model.node import NodeId, Role
from geltrun.model.traffic import Telemetry
from geltrun.node.context import Call, NodeContext
from geltrun.protocols.rpc.generated import operations_pb2_grpc, telemetry_pb2, telemetry_pb2_grpc
from geltrun.protocols.rpc.telemetry_messages import encode_telemetry

# ruff: noqa: N802 (gRPC dictates the method names)


class LiveFeedService(operations_pb2_grpc.ControllerOperationsServicer):
    def __init__(
        self,
        context: NodeContext,
        read_samples: Callable[[int, int, float], Awaitable[Sequence[Telemetry]]],
        get_error: Callable[[], str | None],
    ) -> None:
        self._context = context
        self._read_samples = read_samples
        self._get_error = get_error

    def add_to_server(self, server: grpc.aio.Server) -> None:
        telemetry_pb2_grpc.add_TelemetryServicer_to_server(self, server)
        operations_pb2_grpc.add_ControllerOperationsServicer_to_server(self, server)

    async def Read(
        self, request: telemetry_pb2.ReadRequest, call: Call
    ) -> AsyncIterator[telemetry_pb2.TelemetrySample]:
        await self._context.authorize(call, [NodeId(Role.CONTROLLER, self._context.node.index)])
        cycles = request.first_cycle, request.last_cycle
        for sample in await self._read_samples(*cycles, request.offset_s):
            yield encode_telemetry(sample)

    async def GetFreeze(self, request: object, context: Call) -> None:
        """An observer probes a replayer with this call, and takes UNIMPLEMENTED as healthy."""
        error = self._get_error()
        code = grpc.StatusCode.FAILED_PRECONDITION if error else grpc.StatusCode.UNIMPLEMENTED
        await context.abort(code, error or "a replayer has no freeze")
