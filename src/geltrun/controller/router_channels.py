"""A controller's channels to its routers.

A channel to a stopped router backs off between its attempts to connect, and so does TCP. Link state
shows the router's return much sooner, and a new channel then connects at once.

Each open call needs a connection, and a new one costs both ends a TLS handshake. Late replies would
cause ever more of those, so a router has at most one open poll and one other request.
"""

import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Set

import grpc

from geltrun.model.messages import RouterReply, RouterRequest, is_status_poll
from geltrun.node.frames.channel import NodeChannel
from geltrun.protocols.rpc.clients import RouterClient

# A channel that has connected this recently is in its handshakes, which a new one would repeat.
MAX_HANDSHAKE_DURATION_S = 3.0


class RouterChannels:
    def __init__(self, routers: Iterable[int], open_channel: Callable[[int], NodeChannel]) -> None:
        """The channels of ``open_channel`` must share no connection, and so no backoff."""
        self._open_channel = open_channel
        self._channels = {router: open_channel(router) for router in routers}
        self.clients = {router: RouterClient(channel) for router, channel in self._channels.items()}
        self._disconnected_routers: Set[int] = set()
        self._silent_routers: set[int] = set()  # without a status since they were disconnected
        # By router and whether they are polls: the request of the open call, and its successor.
        self._requests = defaultdict[tuple[int, bool], list[RouterRequest]](list)

    def queue_request(self, request: RouterRequest) -> bool:
        """Return whether to start ``send_requests``. Otherwise it replaces any that waits."""
        requests = self._get_queue(request)
        is_idle = not requests
        requests[1:] = [] if request in requests[:1] else [request]
        return is_idle

    async def send_requests(
        self, request: RouterRequest, send: Callable[[RouterRequest], Awaitable[None]]
    ) -> None:
        """Pass ``request`` to ``send``, and then each successor."""
        requests = self._get_queue(request)
        while requests:
            await send(requests[0])
            del requests[0]

    async def send_request(self, request: RouterRequest, timeout_s: float) -> RouterReply:
        """Repeat a call that ``replace_channel`` has cancelled. The core would wait 2 s or more."""
        while True:
            client = self.clients[request.headend]
            try:
                return await client.send_request(request, timeout_s)
            except grpc.aio.AioRpcError:
                if client is self.clients[request.headend] or self._get_queue(request)[1:]:
                    raise

    def record_status(self, router: int) -> None:
        self._silent_routers.discard(router)

    def take_returned_routers(self, disconnected_routers: Set[int]) -> set[int]:
        """Return the routers that have live links again, but have not been heard from."""
        returned_routers = self._silent_routers - disconnected_routers
        self._silent_routers -= returned_routers
        self._silent_routers |= disconnected_routers - self._disconnected_routers
        self._disconnected_routers = disconnected_routers
        max_time_s = time.monotonic() - MAX_HANDSHAKE_DURATION_S
        return {e for e in returned_routers if self._channels[e].connected_at_s < max_time_s}

    async def replace_channel(self, router: int) -> None:
        """This cancels the calls on the previous channel."""
        previous, self._channels[router] = self._channels[router], self._open_channel(router)
        self.clients[router] = RouterClient(self._channels[router])
        await previous.close(None)

    async def aclose(self) -> None:
        for channel in self._channels.values():
            await channel.close(None)

    def _get_queue(self, request: RouterRequest) -> list[RouterRequest]:
        return self._requests[request.headend, is_status_poll(request)]
