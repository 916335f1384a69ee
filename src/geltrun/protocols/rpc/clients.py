"""Clients that take and return model values.

Every call raises ``grpc.aio.AioRpcError`` if it fails or times out, and ``InputError`` if the
response is malformed.
"""

from collections.abc import AsyncGenerator
from dataclasses import replace
from typing import Any

import grpc

from geltrun.model.errors import InputError
from geltrun.model.messages import (
    Advertisement,
    ControllerState,
    Generation,
    RouterReply,
    RouterRequest,
    RouterState,
    RouterStatus,
)
from geltrun.model.traffic import Telemetry
from geltrun.node.frames.channel import Channel
from geltrun.protocols.rpc.control_messages import decode_state, decode_status
from geltrun.protocols.rpc.generated import (
    control_pb2,
    control_pb2_grpc,
    operations_pb2,
    operations_pb2_grpc,
    telemetry_pb2,
    telemetry_pb2_grpc,
)
from geltrun.protocols.rpc.request_deltas import ClientState
from geltrun.protocols.rpc.telemetry_messages import decode_telemetry


class RouterClient:
    def __init__(self, channel: Channel) -> None:
        self._stub = control_pb2_grpc.RouterStub(channel)
        self._state = ClientState()

    async def send_request(self, request: RouterRequest, timeout_s: float) -> RouterReply:
        """Wait up to ``timeout_s`` for a connection and the reply."""
        state, message = self._state, self._state.encode_request(request)
        try:
            response = await self._stub.SendRequest(message, timeout=timeout_s, wait_for_ready=True)
        except grpc.aio.AioRpcError as error:
            if not (message.base_version and error.code() is grpc.StatusCode.INVALID_ARGUMENT):
                raise
            self._state = ClientState()  # The router lacks the base, so the plan is sent whole.
            return await self.send_request(request, timeout_s)
        reply, self._state = state.decode_reply(request, response)
        return reply

    async def watch_status(self) -> AsyncGenerator[RouterStatus]:
        """Wait for a connection, then yield the status and its changes until it breaks."""
        call = self._stub.WatchStatus(control_pb2.WatchStatusRequest(), wait_for_ready=True)
        advertisements: dict[object, Advertisement] = {}  # A message has only the new ones.
        try:
            async for message in call:
                status = decode_status(message)
                for entry in status.advertisements:
                    advertisements[entry.key] = entry
                    if isinstance(entry, Generation) and not entry.generation_id:
                        del advertisements[entry.key]  # The router has discarded it.
                yield replace(status, advertisements=tuple(advertisements.values()))
        finally:
            await _end_call(call)

    async def get_state(
        self, timeout_s: float = 5.0, allows_unmeasured: bool = False
    ) -> RouterState:
        request = control_pb2.GetStateRequest(allows_unmeasured=allows_unmeasured)
        return decode_state(await self._stub.GetState(request, timeout=timeout_s))

    async def get_time(self, timeout_s: float) -> float:
        request = control_pb2.GetTimeRequest()
        response = await self._stub.GetTime(request, timeout=timeout_s, wait_for_ready=True)
        return float(response.clock_s)


class TelemetryClient:
    def __init__(self, channel: Channel, router_count: int) -> None:
        self._stub = telemetry_pb2_grpc.TelemetryStub(channel)
        self._site_count = router_count

    async def read(
        self, first_cycle: int, last_cycle: int, timeout_s: float, offset_s: float = 0.0
    ) -> list[Telemetry]:
        """Return the inclusive range, oldest first, ``offset_s`` into ``last_cycle``."""
        request = telemetry_pb2.ReadRequest(
            first_cycle=first_cycle, last_cycle=last_cycle, offset_s=offset_s
        )
        call = self._stub.Read(request, timeout=timeout_s, wait_for_ready=True)
        try:
            samples = [decode_telemetry(message, self._site_count) async for message in call]
        finally:
            await _end_call(call)
        # A controller would plan nothing until that cycle.
        if (cycle := max((each.cycle for each in samples), default=last_cycle)) > last_cycle:
            raise InputError(f"a sample has cycle {cycle}; expected at most {last_cycle}")
        return samples


async def fetch_controller_state(
    channel: Channel, timeout_s: float, wait_for_ready: bool = False
) -> ControllerState:
    stub = operations_pb2_grpc.ControllerOperationsStub(channel)
    request = operations_pb2.GetFreezeRequest()
    response = await stub.GetFreeze(request, timeout=timeout_s, wait_for_ready=wait_for_ready)
    return ControllerState(
        response.is_frozen,
        response.software_version,
        response.deployment_id,
        response.is_standby,
        response.election_id,
    )


async def _end_call(call: Any) -> None:
    if isinstance(call, AsyncGenerator):
        await call.aclose()
    else:
        call.cancel()
