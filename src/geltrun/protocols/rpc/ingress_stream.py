"""The client of ``Forwarding.WatchIngress``."""

import asyncio
from collections.abc import Callable

import grpc

from geltrun.model.ingress import IngressReport, IngressState
from geltrun.node.frames.channel import NodeChannel
from geltrun.protocols.rpc.generated import forwarding_pb2, forwarding_pb2_grpc
from geltrun.protocols.rpc.streams import REOPEN_DELAY_S

UNIMPLEMENTED_RETRY_DELAY_S = 5.0


async def watch_ingress_state(
    channel: NodeChannel, receive_report: Callable[[IngressReport], None]
) -> None:
    """Pass on each announcement until cancelled, and an empty report when the stream ends."""
    stub = forwarding_pb2_grpc.ForwardingStub(channel)
    while True:
        state = None
        try:
            async for message in stub.WatchIngress(forwarding_pb2.WatchIngressRequest()):
                lost_siblings = frozenset(message.lost_siblings)
                receive_report(IngressReport(IngressState(message.state), lost_siblings))
        except grpc.aio.AioRpcError as error:
            # A router with a driver, or of version 0.5.0, announces nothing.
            if error.code() is grpc.StatusCode.UNIMPLEMENTED:
                state = IngressState.READY
        receive_report(IngressReport(state))
        await asyncio.sleep(UNIMPLEMENTED_RETRY_DELAY_S if state else REOPEN_DELAY_S)
