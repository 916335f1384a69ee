"""Makes a replayer's clock follow its routers, as a controller's does."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress

import grpc

from geltrun.clock import node_clock
from geltrun.model.clock import MAX_MESSAGE_DELAY_S, PeerClocks
from geltrun.model.node import NodeId, Role
from geltrun.node.context import NodeContext
from geltrun.protocols.rpc.clients import RouterClient

POLL_INTERVAL_S = 5.0
MAX_POLLED_ROUTERS = 5

logger = logging.getLogger(__name__)


async def correct_clock(context: NodeContext, routers: Sequence[int]) -> None:
    """Return after stepping the node clock, once most routers at ``routers`` have another time."""
    async with AsyncExitStack() as stack:
        channels = (context.open_channel(NodeId(Role.ROUTER, router)) for router in routers)
        clients = [RouterClient(await stack.enter_async_context(each)) for each in channels]
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            clocks = PeerClocks(context.settings.clock_error_s)
            peers = range(min(len(clients), MAX_POLLED_ROUTERS))
            await asyncio.gather(*(_sample_clock(clients[peer], clocks, peer) for peer in peers))
            if abs(step_s := clocks.compute_correction()) > clocks.tolerance_s:
                node_clock.correct_offset(step_s)
                logger.warning("corrected the clock by %+.3f s", step_s)
                return
            clients.append(clients.pop(0))


async def _sample_clock(client: RouterClient, clocks: PeerClocks, peer: int) -> None:
    sent_at_s = node_clock.read_boot_clock()
    with suppress(grpc.aio.AioRpcError):
        offset_s = await client.get_time(MAX_MESSAGE_DELAY_S) - node_clock.read_time()
        clocks.record_response(peer, offset_s, node_clock.read_boot_clock() - sent_at_s)
