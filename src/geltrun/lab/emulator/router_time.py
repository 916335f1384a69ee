"""Makes a replayer's clock follow its routers, as a controller's does."""

import asyncio
import logging
import math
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


async def correct_clock(context: NodeContext, routers: Sequence[int]) -> float:
    """Step the node clock once most of ``routers`` have another time.

    Return when they last agreed with it, on the clock before the step; -inf if they never did.
    """
    confirmed_at_s = -math.inf
    async with AsyncExitStack() as stack:
        channels = (context.open_channel(NodeId(Role.ROUTER, router)) for router in routers)
        clients = [RouterClient(await stack.enter_async_context(each)) for each in channels]
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            clocks = PeerClocks(context.settings.clock_error_s)
            peers = range(min(len(clients), MAX_POLLED_ROUTERS))
            polls = (_sample_clock(clients[peer], clocks, peer) for peer in peers)
            agreeing_count = sum(await asyncio.gather(*polls))
            if abs(step_s := clocks.compute_correction()) > clocks.tolerance_s:
                node_clock.correct_offset(step_s)
                logger.warning("corrected the clock by %+.3f s", step_s)
                return confirmed_at_s
            if 2 * agreeing_count > len(peers):
                confirmed_at_s = node_clock.read_time()
            clients.append(clients.pop(0))


async def _sample_clock(client: RouterClient, clocks: PeerClocks, peer: int) -> bool:
    """Return whether the router has responded with this node's time."""
    sent_at_s = node_clock.read_boot_clock()
    with suppress(grpc.aio.AioRpcError):
        offset_s = await client.get_time(MAX_MESSAGE_DELAY_S) - node_clock.read_time()
        round_trip_s = node_clock.read_boot_clock() - sent_at_s
        return clocks.record_response(peer, offset_s, round_trip_s) and clocks.agrees_with(peer)
    return False
