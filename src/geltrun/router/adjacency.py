"""A router's streams with one neighbour: whether it is alive, and what it has yet to be sent.

Each stream starts with the whole database and is ordered. So a synchronization (see
``synchronization``) only marks a point in both streams: an update with a ``request_id``, and one
that echoes it as ``response_id``. A neighbour of version 0.5.0 needs a call with the database.

The streams need not cross the bundle, so they can outlast it. An end without a signal sends only
hellos that say so, and the other end then takes the bundle down too.
"""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import AsyncGenerator, Callable, Iterable
from operator import attrgetter

import grpc

from geltrun.clock import node_clock
from geltrun.model.errors import InputError
from geltrun.model.messages import Advertisement, LinkStateUpdate
from geltrun.node.peer_process import PeerProcess
from geltrun.node.timer import wait_for_event
from geltrun.protocols.rpc.streams import SYNCHRONIZATION_TIMEOUT_S, ForwardingClient
from geltrun.router.liveness import Liveness
from geltrun.router.synchronization import Synchronizer

SYNCHRONIZATION_INTERVAL_S = 0.1
# An unsynchronized neighbour is asked again this rarely, unless an update shows its new state.
UNSYNCHRONIZED_INTERVAL_S = 1.0

_get_sender_state = attrgetter(
    "record_sequence", "witnessed_sequence", "lost_sequence", "is_clock_provisional"
)

logger = logging.getLogger(__name__)


class HelloTimer:
    """One router's hellos share a timer, and those of one machine share their wake-ups."""

    def __init__(self) -> None:
        self._events: dict[float, list[asyncio.Event]] = {}  # by time on the monotonic clock

    def schedule_event(self, event: asyncio.Event, interval_s: float) -> list[asyncio.Event]:
        """Set ``event`` within ``interval_s``, unless the caller removes it from the result."""
        if interval_s == math.inf:
            return [event]
        now_s = time.monotonic()
        due_s = (now_s // (interval_s / 2) + 2) * (interval_s / 2)
        if (events := self._events.get(due_s)) is None:
            events = self._events[due_s] = []
            asyncio.get_running_loop().call_later(due_s - now_s, self._set_events, due_s)
        events.append(event)
        return events

    def _set_events(self, due_s: float) -> None:
        for event in self._events.pop(due_s):
            event.set()


class Adjacency:
    """Holds at most one advertisement per key: the latest.

    No sender waits, so a slow or paused neighbour delays nobody else and takes bounded memory.
    """

    def __init__(
        self,
        neighbour: int,
        synchronizer: Synchronizer,
        hello_timer: HelloTimer,
        receive_response: Callable[[int, LinkStateUpdate, float], None],
        record_connection: Callable[[], None],
    ) -> None:
        """``receive_response`` takes the time at which the request was sent, on the boot clock."""
        self.liveness = Liveness()
        self.process = PeerProcess()
        self.has_signal = asyncio.Event()
        self.has_signal.set()
        self.has_remote_signal = True  # by the neighbour's last update
        self.neighbour = neighbour
        self._synchronizer = synchronizer
        self._hello_timer = hello_timer
        self._receive_response = receive_response
        self._record_connection = record_connection
        self._needs_synchronization = asyncio.Event()
        self._unsent_advertisements: dict[object, Advertisement] = {}
        self._is_update_due = asyncio.Event()
        self._inbound_stream: object = None  # of the last update since the database was sent
        self._responds_in_stream = True  # by the neighbour's last update
        self._is_neighbour_synchronized = asyncio.Event()  # likewise
        self.is_update_repeated = False  # the last one had no news, apart from advertisements
        self._neighbour_state: object = None  # by its last update
        self._response_id = self._unsent_request_id = self._unsent_response_id = 0
        self._open_request = 0, -math.inf  # its ID, and when it was sent
        self._is_request_closed = asyncio.Event()

    @property
    def links(self) -> frozenset[int]:
        return self._synchronizer.bundles[self.neighbour]

    @property
    def is_up(self) -> bool:
        """Whether the neighbour is alive and has a signal at its end."""
        return self.liveness.is_alive and self.has_remote_signal

    async def run_streams(self, client: ForwardingClient) -> None:
        client.record_process_id = self.process.set_process_id
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(client.stream_link_state(self._generate_updates))
            tasks.create_task(self._run_synchronizations(client))

    def set_needs_synchronization(self, is_needed: bool) -> None:
        (self._needs_synchronization.set if is_needed else self._needs_synchronization.clear)()

    def send_advertisements(self, advertisements: Iterable[Advertisement] = ()) -> None:
        if self.has_signal.is_set():
            for advertisement in advertisements:
                self._unsent_advertisements[advertisement.key] = advertisement
            self._is_update_due.set()

    def send_response(self, request_id: int) -> None:
        self._response_id = self._unsent_response_id = request_id
        self.send_advertisements()

    def record_update(self, update: LinkStateUpdate, stream: object) -> bool:
        """Return whether ``update`` is the response to the open request."""
        if stream is not self._inbound_stream:
            if self._inbound_stream:  # A restarted neighbour lacks what it has sent itself.
                self._send_database()
            self._inbound_stream = stream
            self._record_connection()
        self._responds_in_stream = update.responds_in_stream
        previous, self._neighbour_state = self._neighbour_state, _get_sender_state(update)
        self.is_update_repeated = update.is_synchronized and previous == self._neighbour_state
        event = self._is_neighbour_synchronized
        (event.set if update.is_synchronized else event.clear)()
        request_id, sent_at_s = self._open_request
        if not update.responds_in_stream:
            self._is_request_closed.set()
        elif request_id and update.response_id == request_id:
            self._is_request_closed.set()
            if node_clock.read_boot_clock() < sent_at_s + SYNCHRONIZATION_TIMEOUT_S:
                self._receive_response(self.neighbour, update, sent_at_s)
                return True
        return False

    def set_signal(self, has_signal: bool) -> None:
        """Link state crosses a bundle only while one of its members is up."""
        if has_signal == self.has_signal.is_set():
            return
        (self.has_signal.set if has_signal else self.has_signal.clear)()
        self._is_update_due.set()
        if has_signal:
            self._send_database()
            self._repeat_markers()

    def _send_database(self) -> None:
        self._synchronizer.flooder.reset_backlog(self.neighbour)
        self.send_advertisements()

    def _repeat_markers(self) -> None:
        """The open request and the last response may have been lost with a stream."""
        self._unsent_request_id = self._unsent_request_id or self._open_request[0]
        self._unsent_response_id = self._response_id

    async def _run_synchronizations(self, client: ForwardingClient) -> None:
        while True:
            await self._needs_synchronization.wait()
            await (self._send_request() if self._responds_in_stream else self._call_peer(client))
            is_synchronized = self._is_neighbour_synchronized
            if is_synchronized.is_set() or self._synchronizer.awaits_clock(self.neighbour):
                await asyncio.sleep(SYNCHRONIZATION_INTERVAL_S)
            else:
                await wait_for_event(is_synchronized, UNSYNCHRONIZED_INTERVAL_S)

    async def _send_request(self) -> None:
        self._unsent_request_id = secrets.randbelow(2**63) + 1
        self._is_request_closed.clear()
        self.send_advertisements()
        await wait_for_event(self._is_request_closed, SYNCHRONIZATION_TIMEOUT_S)
        self._open_request, self._unsent_request_id = (0, -math.inf), 0

    async def _call_peer(self, client: ForwardingClient) -> None:
        update = self._synchronizer.build_update(self.neighbour, node_clock.read_time())
        sent_at_s = node_clock.read_boot_clock()
        try:
            response = await client.synchronize_database(update)
        except (grpc.aio.AioRpcError, InputError) as error:
            logger.debug("the synchronization with router-%d failed: %s", self.neighbour, error)
        else:
            self._receive_response(self.neighbour, response, sent_at_s)

    async def _generate_updates(self) -> AsyncGenerator[LinkStateUpdate]:
        """Yield the database, then its changes. An update without any is a hello."""
        self._unsent_advertisements, self._inbound_stream = {}, None
        self._send_database()
        self._repeat_markers()
        self.liveness.count_streams(outbound_change=1)
        self._record_connection()
        try:
            while True:
                self._is_update_due.clear()
                hello_interval_s = self.liveness.get_hello_interval()
                yield self._build_update()
                events = self._hello_timer.schedule_event(self._is_update_due, hello_interval_s)
                await self._is_update_due.wait()
                events.remove(self._is_update_due)
        finally:
            self.liveness.count_streams(outbound_change=-1)

    def _build_update(self) -> LinkStateUpdate:
        synchronizer, advertisements = self._synchronizer, {}
        request_id = response_id = 0
        if self.has_signal.is_set():
            response_id, self._unsent_response_id = self._unsent_response_id, 0
            if self._unsent_request_id:  # A repeated request has a new ID, for its round trip.
                request_id, self._unsent_request_id = self._unsent_request_id + 1, 0
                self._open_request = request_id, node_clock.read_boot_clock()
            backlog = synchronizer.flooder.take_backlog(
                self.neighbour, bool(request_id or response_id)
            )
            advertisements = self._unsent_advertisements | {each.key: each for each in backlog}
            self._unsent_advertisements = {}
        now_s = node_clock.read_time()
        update = synchronizer.build_update(self.neighbour, now_s, advertisements.values())
        update.is_overloaded = self.liveness.is_overloaded
        update.request_id, update.response_id = request_id, response_id
        update.responds_in_stream, update.is_signal_lost = True, not self.has_signal.is_set()
        return update
