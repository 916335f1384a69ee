"""A controller's channels to its routers.

A channel to a stopped router backs off between its attempts to connect, and so does TCP. Link state
shows the router's return much sooner, and a new channel then connects at once.
"""

from collections.abc import Callable, Iterable, Set

import grpc

from geltrun.model.messages import RouterReply, RouterRequest, is_status_poll
from geltrun.node.frames.channel import Channel
from geltrun.protocols.rpc.clients import RouterClient


class RouterChannels:
    def __init__(self, routers: Iterable[int], open_channel: Callable[[int], Channel]) -> None:
        """The channels of ``open_channel`` must share no connection, and so no backoff."""
        self._open_channel = open_channel
        self._channels = {router: open_channel(router) for router in routers}
        self.clients = {router: RouterClient(channel) for router, channel in self._channels.items()}
        self._disconnected_routers: Set[int] = set()
        self._silent_routers: set[int] = set()  # without a status since they were disconnected
        self._open_requests: dict[int, set[RouterRequest]] = {each: set() for each in self.clients}

    def open_request(self, request: RouterRequest, disconnected_routers: Set[int]) -> bool:
        """Return False if it would only add load to an open call, which TCP already retries.

        Each poll that awaits a router's return would then take a handshake and a whole status.
        """
        requests = self._open_requests[request.headend]
        is_queued = is_status_poll(request) and request.headend in disconnected_routers
        if request in requests or (is_queued and any(map(is_status_poll, requests))):
            return False
        requests.add(request)
        return True

    def close_request(self, request: RouterRequest) -> None:
        self._open_requests[request.headend].remove(request)

    async def send_request(self, request: RouterRequest, timeout_s: float) -> RouterReply:
        """Repeat a call that ``replace_channel`` has cancelled. The core would wait 2 s or more."""
        while True:
            client = self.clients[request.headend]
            try:
                return await client.send_request(request, timeout_s)
            except grpc.aio.AioRpcError:
                if client is self.clients[request.headend]:
                    raise

    def record_status(self, router: int) -> None:
        self._silent_routers.discard(router)

    def take_returned_routers(self, disconnected_routers: Set[int]) -> set[int]:
        """Return the routers that have live links again, but have not been heard from."""
        returned_routers = self._silent_routers - disconnected_routers
        self._silent_routers -= returned_routers
        self._silent_routers |= disconnected_routers - self._disconnected_routers
        self._disconnected_routers = disconnected_routers
        return returned_routers

    async def replace_channel(self, router: int) -> None:
        """This cancels the calls on the previous channel."""
        previous, self._channels[router] = self._channels[router], self._open_channel(router)
        self.clients[router] = RouterClient(self._channels[router])
        await previous.close(None)

    async def aclose(self) -> None:
        for channel in self._channels.values():
            await channel.close(None)
