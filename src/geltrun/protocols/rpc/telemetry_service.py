"""Service ``Telemetry`` of ``telemetry.proto``, for any source of traffic."""

from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass

import grpc

from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.model.traffic import Telemetry
from geltrun.node.context import Call, NodeContext
from geltrun.protocols.rpc.generated import operations_pb2_grpc, telemetry_pb2, telemetry_pb2_grpc
from geltrun.protocols.rpc.telemetry_messages import encode_telemetry

# ruff: noqa: N802 (gRPC dictates the method names)

MAX_CYCLES_PER_READ = 64


@dataclass(frozen=True)
class TelemetryService:
    context: NodeContext
    read_samples: Callable[[int, int, float, str], Awaitable[Sequence[Telemetry]]]
    get_error: Callable[[], str | None] = lambda: None

    def add_to_server(self, server: grpc.aio.Server) -> None:
        telemetry_pb2_grpc.add_TelemetryServicer_to_server(self, server)
        operations_pb2_grpc.add_ControllerOperationsServicer_to_server(self, server)

    async def Read(
        self, request: telemetry_pb2.ReadRequest, call: Call
    ) -> AsyncIterator[telemetry_pb2.TelemetrySample]:
        caller = await self.context.authorize(
            call, [NodeId(Role.CONTROLLER, self.context.node.index)]
        )
        if not 0 <= request.last_cycle - request.first_cycle < MAX_CYCLES_PER_READ:
            raise InputError(
                f"first_cycle {request.first_cycle} and last_cycle {request.last_cycle} "
                f"must span 1 to {MAX_CYCLES_PER_READ} cycles"
            )
        interval_s = self.context.settings.interval_s
        if not 0 <= request.offset_s < interval_s:
            raise InputError(f"offset_s is {request.offset_s}; expected 0 to below {interval_s:g}")
        cycles = request.first_cycle, request.last_cycle
        for sample in await self.read_samples(*cycles, request.offset_s, caller):
            yield encode_telemetry(sample)

    async def GetFreeze(self, _: object, call: Call) -> None:
        """An observer probes a replayer with this call, and takes UNIMPLEMENTED as healthy."""
        error = self.get_error()
        code = grpc.StatusCode.FAILED_PRECONDITION if error else grpc.StatusCode.UNIMPLEMENTED
        await call.abort(code, error or "a replayer has no freeze")

    GetFrozenPlans = ProbeRouters = GetFreeze
