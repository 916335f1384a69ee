"""A controller's channels to its routers.

A channel to a stopped router backs off between its attempts to connect, and so does TCP. Link state
shows the router's return much sooner, and a new channel then connects at once.
"""

from collections.abc import Callable, Iterable, Set

from geltrun.node.frames.channel import Channel
from geltrun.protocols.rpc.clients import RouterClient


class RouterChannels:
    def __init__(self, sites: Iterable[int], open_channel: Callable[[int], Channel]) -> None:
        """The channels of ``open_channel`` must share no connection, and so no backoff."""
        self._open_channel = open_channel
        self._channels = {site: open_channel(site) for site in sites}
        self.clients = {site: RouterClient(channel) for site, channel in self._channels.items()}
        self._disconnected_sites: Set[int] = set()
        self._silent_sites: set[int] = set()  # without a status since they were disconnected

    def record_status(self, site: int) -> None:
        self._silent_sites.discard(site)

    def take_returned_sites(self, disconnected_sites: Set[int]) -> set[int]:
        """Return the sites that have live links again, but have not been heard from."""
        returned_sites = self._silent_sites - disconnected_sites
        self._silent_sites -= returned_sites
        self._silent_sites |= disconnected_sites - self._disconnected_sites
        self._disconnected_sites = disconnected_sites
        return returned_sites

    async def replace_channel(self, site: int) -> None:
        """This cancels the calls on the previous channel."""
        previous, self._channels[site] = self._channels[site], self._open_channel(site)
        self.clients[site] = RouterClient(self._channels[site])
        await previous.close(None)

    async def aclose(self) -> None:
        for channel in self._channels.values():
            await channel.close(None)
