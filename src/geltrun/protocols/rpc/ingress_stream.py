"""The client of ``Forwarding.WatchIngress``."""

import asyncio
from collections.abc import Callable

import grpc

from geltrun.model.ingress import IngressState
from geltrun.node.frames.channel import NodeChannel
from geltrun.protocols.rpc.generated import forwarding_pb2, forwarding_pb2_grpc
from geltrun.protocols.rpc.streams import REOPEN_DELAY_S

HOLD_TIME_S = 1.0  # a router that is silent for this long is paused or cut off


async def watch_ingress_state(
    channel: NodeChannel, report_state: Callable[[IngressState | None], None]
) -> None:
    """Report each announcement until cancelled, and None when the router stops sending them."""
    stub, loop = forwarding_pb2_grpc.ForwardingStub(channel), asyncio.get_running_loop()
    while True:
        timer, state = loop.call_later(HOLD_TIME_S, report_state, None), None
        try:
            async for message in stub.WatchIngress(forwarding_pb2.WatchIngressRequest()):
                timer.cancel()
                timer = loop.call_later(HOLD_TIME_S, report_state, None)
                report_state(IngressState(message.state))
        except grpc.aio.AioRpcError as error:
            # A router with a driver, or of version 0.5.0, announces nothing.
            if error.code() is grpc.StatusCode.UNIMPLEMENTED:
                state = IngressState.READY
        finally:
            timer.cancel()
        report_state(state)
        await asyncio.sleep(HOLD_TIME_S if state else REOPEN_DELAY_S)
