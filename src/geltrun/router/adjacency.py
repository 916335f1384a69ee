"""A router's relation to one neighbour: whether it is alive, and what it has yet to be sent."""

import asyncio
import math
from collections.abc import AsyncGenerator, Callable, Iterable

from geltrun.model.flows import FlowUpdate
from geltrun.model.messages import LinkAdvertisement
from geltrun.protocol.streams import ForwardingClient

# The links to a neighbour count as down once it has had no link-state stream to this router for
# this long. A process restart is faster, and so causes no rerouting.
HOLD_TIME_S = 3.0
# The same after this router's own start, when all of its neighbours connect at once.
INITIAL_HOLD_TIME_S = 30.0


class Adjacency:
    """Holds at most one flow update and one advertisement per origin: the latest.

    No sender waits, so a slow or paused neighbour delays nobody else and takes bounded memory.
    """

    def __init__(
        self,
        links: Iterable[int],
        get_database: Callable[[], Iterable[LinkAdvertisement]],
        start_s: float,
    ) -> None:
        self.links = frozenset(links)
        self.expires_at_s = start_s + INITIAL_HOLD_TIME_S
        self._inbound_stream_count = 0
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

    def count_inbound_stream(self, is_open: bool, now_s: float) -> None:
        self._inbound_stream_count += 1 if is_open else -1
        self.expires_at_s = math.inf if self._inbound_stream_count else now_s + HOLD_TIME_S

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
        # An empty database is sent too: a restarted neighbour waits for it to use full capacity.
        self.send_advertisements(self._get_database())
        while True:
            await self._advertisements_changed.wait()
            self._advertisements_changed.clear()
            advertisements, self._unsent_advertisements = self._unsent_advertisements, {}
            yield advertisements.values()

    async def _generate_flow_updates(self) -> AsyncGenerator[FlowUpdate]:
        while True:
            self._flows_changed.clear()
            if self._flow_update is not None:
                yield self._flow_update
            await self._flows_changed.wait()
