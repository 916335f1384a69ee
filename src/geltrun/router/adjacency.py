"""A router's relation to one neighbour: whether it is alive, and what it has yet to be sent."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Callable, Iterable
from contextlib import suppress
from dataclasses import replace

import grpc

from geltrun.clock import node_clock
from geltrun.model.errors import InputError
from geltrun.model.messages import Advertisement, LinkStateUpdate
from geltrun.protocols.rpc.streams import ForwardingClient
from geltrun.router.liveness import Liveness
from geltrun.router.synchronization import Synchronizer

SYNCHRONIZATION_INTERVAL_S = 0.1

logger = logging.getLogger(__name__)


class Adjacency:
    """Holds at most one advertisement per origin: the latest.

    No sender waits, so a slow or paused neighbour delays nobody else and takes bounded memory.
    """

    def __init__(
        self,
        neighbour: int,
        synchronizer: Synchronizer,
        receive_response: Callable[[int, LinkStateUpdate, float], None],
    ) -> None:
        self.liveness = Liveness()
        self.has_signal = asyncio.Event()
        self.has_signal.set()
        self.neighbour = neighbour
        self._synchronizer = synchronizer
        self._receive_response = receive_response
        self._needs_synchronization = asyncio.Event()
        self._unsent_advertisements: dict[object, Advertisement] = {}
        self._advertisements_changed = asyncio.Event()

    @property
    def links(self) -> frozenset[int]:
        return self._synchronizer.bundles[self.neighbour]

    async def run_streams(self, client: ForwardingClient) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(client.stream_link_state(self._generate_advertisements))
            tasks.create_task(self._run_synchronizations(client))

    def request_synchronization(self) -> None:
        self._needs_synchronization.set()

    def send_advertisements(self, advertisements: Iterable[Advertisement]) -> None:
        if self.has_signal.is_set():
            for advertisement in advertisements:
                self._unsent_advertisements[advertisement.key] = advertisement
            self._advertisements_changed.set()

    def set_signal(self, has_signal: bool) -> None:
        """Link state crosses a bundle only while one of its members is up."""
        if not has_signal:
            self.has_signal.clear()
        elif not self.has_signal.is_set():
            self.has_signal.set()
            self._send_database()

    def _send_database(self) -> None:
        self.send_advertisements(self._synchronizer.database.advertisements.values())

    async def _run_synchronizations(self, client: ForwardingClient) -> None:
        while True:
            await self._needs_synchronization.wait()
            update = self._synchronizer.build_update(self.neighbour, node_clock.read_time())
            sent_at_s = node_clock.read_boot_clock()
            try:
                response = await client.synchronize_database(update)
            except (grpc.aio.AioRpcError, InputError) as error:
                logger.debug("the synchronization with router-%d failed: %s", self.neighbour, error)
            else:
                self._needs_synchronization.clear()
                round_trip_s = node_clock.read_boot_clock() - sent_at_s
                self._receive_response(self.neighbour, response, round_trip_s)
            await asyncio.sleep(SYNCHRONIZATION_INTERVAL_S)

    async def _generate_advertisements(self) -> AsyncGenerator[LinkStateUpdate]:
        """Yield the database, then its changes. An update without any is a hello."""
        self._send_database()
        self.liveness.count_streams(outbound_change=1)
        try:
            await self._advertisements_changed.wait()
            while True:
                self._advertisements_changed.clear()
                advertisements, self._unsent_advertisements = self._unsent_advertisements, {}
                update = self._synchronizer.build_update(
                    self.neighbour, node_clock.read_time(), advertisements.values()
                )
                hello_interval_s = self.liveness.get_hello_interval()
                yield replace(update, is_overloaded=self.liveness.is_overloaded)
                with suppress(TimeoutError):
                    async with asyncio.timeout(hello_interval_s):
                        await self._advertisements_changed.wait()
        finally:
            self.liveness.count_streams(outbound_change=-1)
