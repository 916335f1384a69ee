"""A router's relation to one neighbour: whether it is alive, and what it has yet to be sent."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterable
from contextlib import suppress

from geltrun.model.flows import FlowUpdate
from geltrun.model.messages import LinkAdvertisement
from geltrun.protocol.streams import ForwardingClient
from geltrun.router.liveness import HELLO_INTERVAL_S, Liveness


class Adjacency:
    """Holds at most one flow update and one advertisement per origin: the latest.

    No sender waits, so a slow or paused neighbour delays nobody else and takes bounded memory.
    """

    def __init__(
        self,
        links: Iterable[int],
        get_database: Callable[[], Iterable[LinkAdvertisement]],
    ) -> None:
        self.links = frozenset(links)
        self.liveness = Liveness()
        self._get_database = get_database
        self._has_signal = True
        self._unsent_advertisements: dict[int, LinkAdvertisement] = {}
        self._advertisements_changed = asyncio.Event()
        self._flow_update: FlowUpdate | None = None
        self._flows_changed = asyncio.Event()

    async def run_streams(self, client: ForwardingClient) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(client.stream_link_state(self._generate_advertisements))
            tasks.create_task(client.stream_flows(self._generate_flow_updates))

    def send_flows(self, update: FlowUpdate) -> None:
        self._flow_update = update
        self._flows_changed.set()

    def send_advertisements(self, advertisements: Iterable[LinkAdvertisement]) -> None:
        if self._has_signal:
            for advertisement in advertisements:
                self._unsent_advertisements[advertisement.origin] = advertisement
            self._advertisements_changed.set()

    def set_signal(self, has_signal: bool) -> None:
        """Link state crosses a bundle only while one of its members is up."""
        had_signal, self._has_signal = self._has_signal, has_signal
        if has_signal and not had_signal:
            self.send_advertisements(self._get_database())

    async def _generate_advertisements(self) -> AsyncGenerator[Iterable[LinkAdvertisement]]:
        """Yield the database, then its changes. An empty update after the first is a hello."""
        # An empty database is sent too: a restarted neighbour waits for it to use full capacity.
        self.send_advertisements(self._get_database())
        self.liveness.count_streams(outbound_change=1)
        try:
            await self._advertisements_changed.wait()
            hello_interval_s = HELLO_INTERVAL_S if self.liveness.has_hellos else None
            while True:
                self._advertisements_changed.clear()
                advertisements, self._unsent_advertisements = self._unsent_advertisements, {}
                yield advertisements.values()
                with suppress(TimeoutError):
                    async with asyncio.timeout(hello_interval_s):
                        await self._advertisements_changed.wait()
        finally:
            self.liveness.count_streams(outbound_change=-1)

    async def _generate_flow_updates(self) -> AsyncGenerator[FlowUpdate]:
        while True:
            self._flows_changed.clear()
            if self._flow_update is not None:
                yield self._flow_update
            await self._flows_changed.wait()
