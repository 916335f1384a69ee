"""Runs a router's control plane and data plane on the real clock and disk."""

import asyncio
import logging
import math
import operator
import secrets
import time
from collections.abc import AsyncGenerator, Mapping
from contextlib import suppress
from dataclasses import replace

import numpy as np

from geltrun.lab.dataplane.forwarder import Forwarder
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.events import MigrationStepApplied, NeighbourLost, RecordSaved, TimerDelayed
from geltrun.model.flows import FlowUpdate, SiteConditions
from geltrun.model.messages import (
    Advertisement,
    Drain,
    LinkStateUpdate,
    RouterReply,
    RouterRequest,
    RouterState,
    RouterStatus,
)
from geltrun.model.migration import OperationalState, get_topology_size
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import ClusterSettings
from geltrun.router.adjacency import Adjacency
from geltrun.router.core import Router
from geltrun.router.liveness import HOLD_TIME_S
from geltrun.router.migration import build_forwarding_config
from geltrun.router.synchronization import CONFIRMATION_TIMEOUT_S
from geltrun.router.throttle import AdvertisementThrottle, collect_down_links, find_partial_failures
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.store import Store, StoreError

MAX_QUEUED_REQUESTS = 16
MAX_SCHEDULED_CONDITIONS = 8
# The interval at which adjacencies are polled. It also bounds the delay of a timer after the wall
# clock steps forward, since sleeps are on the monotonic clock.
MAX_SLEEP_S = 0.5
# A stall longer than the hold time is a pause, unless the thread ran for this fraction of it: a
# router that is only short of CPU time still reads its advertisements.
MIN_CPU_FRACTION = 0.002

_get_watched_fields = operator.attrgetter("kind", "advertisements", "deployment_id")
logger = logging.getLogger(__name__)


class RouterRuntime:
    """Every method runs on the event loop; only disk writes leave it."""

    def __init__(
        self, config: RouterConfig, settings: ClusterSettings, store: Store, log: EventLogWriter
    ) -> None:
        now_s = time.time()
        forwarding_config = build_forwarding_config(config)
        self._topology = topology = forwarding_config.network.topology
        self._topology_changed = asyncio.Event()
        self._request_lock = asyncio.Lock()
        self._clock_error_s = settings.clock_error_s
        self._clock_read_at_s, self._cpu_s = math.inf, time.thread_time()
        self._clock_offset_s = time.time() - time.monotonic()
        self._store = store
        self._log = log
        is_first_start = settings.is_before_epoch(now_s)
        self._core = Router(
            config, settings, store.load(), log.append, now_s, secrets.randbits(63), is_first_start
        )
        self._synchronizer = self._core.synchronizer
        self._is_synchronized = asyncio.Event()
        self._is_confirmed = asyncio.Event()
        self.forwarder = Forwarder(forwarding_config, settings, log.append, now_s)
        self.adjacencies = {
            neighbour: Adjacency(topology, neighbour, self._synchronizer, self._receive_answer)
            for neighbour in self._synchronizer.bundles
        }
        self._own_down_links: frozenset[int] = frozenset()
        self._unused_links: frozenset[int] = frozenset()  # also those that await an exchange
        self._requests: asyncio.Queue[tuple[RouterRequest | Drain, asyncio.Future[RouterReply]]] = (
            asyncio.Queue(MAX_QUEUED_REQUESTS)
        )
        self._scheduled_conditions: dict[float, SiteConditions] = {}  # by effective_at_s
        self._conditions = SiteConditions(-math.inf, np.zeros(topology.site_count), ())
        self._status = self._core.get_status()
        self._status_changed = asyncio.Event()
        self._throttle = AdvertisementThrottle(topology)
        self._epoch_s = settings.epoch_s
        self._polled_at_s = time.monotonic()
        self._wake_at_s = -math.inf
        self._deadline_moved = asyncio.Event()

    async def run_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_timers())
            tasks.create_task(self._process_requests())

    def submit_request(
        self, request: RouterRequest | Drain, flow_generations: Mapping[int, int]
    ) -> asyncio.Future[RouterReply]:
        """Raise ``asyncio.QueueFull`` past the bound. Cancelling the reply interrupts no write."""
        reply: asyncio.Future[RouterReply] = asyncio.get_running_loop().create_future()
        self._requests.put_nowait((request, reply))
        self.forwarder.receive_acknowledged_generations(flow_generations)
        return reply

    def set_config(self, config: RouterConfig) -> None:
        """Apply a migration step. One that changes the topology needs a new runtime."""
        now_s, forwarding_config = self._read_clock(), build_forwarding_config(config)
        self._log.append(MigrationStepApplied(now_s, config.deployment_id))
        topology = forwarding_config.network.topology
        if get_topology_size(topology) != get_topology_size(self._topology):
            self._topology_changed.set()
            return
        self._core.set_config(config, now_s)
        self.forwarder.set_policer_share(forwarding_config.policer_share, now_s)
        self._publish_changes(now_s)

    async def wait_until_replaceable(self) -> None:
        """Return once the topology has changed and this runtime has stopped using the store."""
        await self._topology_changed.wait()
        await self._request_lock.acquire()

    def inherit_link_state(self, previous: "RouterRuntime") -> None:
        """Let the replaced runtime answer for the neighbours, since new ones may not exist yet."""
        if previous._synchronizer.is_synchronized:
            for neighbour in self.adjacencies:
                sequence = previous._synchronizer.witnessed_sequences.get(neighbour, 1)
                answer = LinkStateUpdate(previous._status.advertisements, sequence)
                self._receive_answer(neighbour, answer)

    async def wait_until_synchronized(self) -> None:
        await self._is_synchronized.wait()

    def get_operational_state(self) -> OperationalState:
        return self._core.get_operational_state()

    def schedule_conditions(self, conditions: SiteConditions) -> None:
        # After a reconnection the replayer repeats itself.
        if conditions.effective_at_s <= self._conditions.effective_at_s:
            return
        scheduled = self._scheduled_conditions
        scheduled[conditions.effective_at_s] = conditions
        self._reschedule_timers()
        if len(scheduled) > MAX_SCHEDULED_CONDITIONS:
            last = scheduled.pop(max(scheduled))
            raise InputError(
                f"{MAX_SCHEDULED_CONDITIONS} conditions are scheduled before "
                f"effective_at_s {last.effective_at_s}"
            )

    def receive_link_state(self, neighbour: int, update: LinkStateUpdate) -> None:
        self._synchronizer.record_sequences(neighbour, update)
        self._send_link_state()
        if update.advertisements:
            self._throttle.add_advertisements(update.advertisements, self._status.advertisements)
            self._merge_due_advertisements(self._read_clock())
            self._reschedule_timers()

    def answer_exchange(self, neighbour: int, update: LinkStateUpdate) -> LinkStateUpdate:
        """Repair first, unthrottled: after the answer the neighbour accepts this router's flows."""
        now_s = self._read_clock()
        self._synchronizer.record_sequences(neighbour, update)
        self._core.receive_advertisements(update.advertisements, now_s)
        self._publish_changes(now_s)
        return self._synchronizer.build_update(neighbour)

    def receive_flows(self, neighbour: int, update: FlowUpdate) -> None:
        self.forwarder.receive_update(neighbour, update, self._read_clock())
        self._reschedule_timers()

    def withdraw_flows(self, neighbour: int) -> None:
        self.forwarder.withdraw_flows(neighbour, self._read_clock())
        self._reschedule_timers()

    async def watch_status(self) -> AsyncGenerator[RouterStatus]:
        """Yield the status at each change, with only the advertisements that are new."""
        sent: set[Advertisement] = set()
        while True:
            status, status_changed = self._status, self._status_changed
            unsent = tuple(each for each in status.advertisements if each not in sent)
            sent = set(status.advertisements)
            yield replace(status, advertisements=unsent, clock_s=self._read_clock())
            await status_changed.wait()

    def get_state(self) -> RouterState:
        now_s = self._read_clock()
        forwarder = self.forwarder
        return RouterState(
            status=replace(self._status, clock_s=now_s),
            policies=self._core.policies,
            allowance=self._core.allowance,
            time_s=now_s,
            offered_gbps=self._conditions.offered_gbps,
            offered_byte_count=forwarder.offered.read_counts(now_s),
            admitted_byte_count=forwarder.admitted.read_counts(now_s),
            outgoing_arc=forwarder.outgoing_arc,
            capacity_gbps=forwarder.reading.capacity_gbps,
            slice_load_gbps=forwarder.reading.slice_load_gbps,
            policer_drop_gbps=forwarder.reading.policer_drop_gbps,
            sent_byte_count=forwarder.transmitted.read_counts(now_s),
            dropped_byte_count=forwarder.dropped.read_counts(now_s),
            delivered_gbps=forwarder.reading.delivered_gbps,
        )

    async def _process_requests(self) -> None:
        await self.wait_until_synchronized()
        while True:
            request, future = await self._requests.get()
            if not future.cancelled():
                async with self._request_lock:
                    reply = await self._execute_request(request)
                await self._wait_for_witness()
                if not future.cancelled():
                    future.set_result(reply)

    async def _wait_for_witness(self) -> None:
        if self._synchronizer.awaits_confirmation:
            self._is_confirmed.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(CONFIRMATION_TIMEOUT_S):
                    await self._is_confirmed.wait()

    async def _execute_request(self, request: RouterRequest | Drain) -> RouterReply:
        outcome = self._core.begin_request(request, self._read_clock())
        self._publish_changes(self._read_clock())
        if isinstance(outcome, RouterReply):
            return outcome
        is_durable = True
        try:
            await asyncio.to_thread(self._store.save, outcome.record)
            self._log.append(RecordSaved(self._read_clock()))
        except StoreError as error:
            logger.error("%s", error)
            is_durable = False
        reply = self._core.finish_request(outcome, is_durable, self._read_clock())
        self._publish_changes(self._read_clock())
        # The record of an acknowledged plan must survive a power loss too, to be verified.
        await asyncio.to_thread(self._log.sync)
        return reply

    async def _run_timers(self) -> None:
        while True:
            now_s = self._read_clock()
            for effective_at_s in sorted(self._scheduled_conditions):
                if effective_at_s <= now_s:
                    self._apply_conditions(self._scheduled_conditions.pop(effective_at_s), now_s)
            self._poll_neighbours(now_s)
            self._update_own_links(now_s)
            self._merge_due_advertisements(now_s)
            self._core.advance(now_s)
            self._publish_changes(now_s)
            for neighbour, update in self.forwarder.advance(now_s).items():
                self.adjacencies[neighbour].send_flows(update)
            self._wake_at_s = min(self._get_next_deadline(), now_s + MAX_SLEEP_S)
            self._deadline_moved.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(min(self._wake_at_s - self._read_clock(), MAX_SLEEP_S)):
                    await self._deadline_moved.wait()
            due_at_s, woken_at_s = max(self._wake_at_s, now_s), self._read_clock()
            if woken_at_s > due_at_s + self._clock_error_s:
                self._log.append(TimerDelayed(woken_at_s, due_at_s))

    def _read_clock(self) -> float:
        """Return the wall clock, after reporting any step of it to the core."""
        before_s, now_s, after_s = time.monotonic(), time.time(), time.monotonic()
        step_s = now_s - before_s - self._clock_offset_s
        if abs(step_s) > self._clock_error_s + (after_s - before_s):
            logger.error("the clock stepped by %+.3f s", step_s)
            self._clock_offset_s += step_s
            self._core.record_clock_step(step_s)
        stall_s, self._clock_read_at_s = after_s - self._clock_read_at_s, after_s
        previous_cpu_s, self._cpu_s = self._cpu_s, time.thread_time()
        has_run = self._cpu_s - previous_cpu_s > MIN_CPU_FRACTION * stall_s
        if stall_s > HOLD_TIME_S and not has_run and now_s > self._epoch_s:
            self._core.record_pause(now_s)
            self._deadline_moved.set()
        return now_s

    def _get_next_deadline(self) -> float:
        return min(
            self._core.get_next_deadline(),
            self.forwarder.get_next_deadline(),
            self._throttle.get_next_deadline(),
            *self._scheduled_conditions,
        )

    def _reschedule_timers(self) -> None:
        if self._get_next_deadline() < self._wake_at_s:
            self._deadline_moved.set()

    def _apply_conditions(self, conditions: SiteConditions, now_s: float) -> None:
        self._conditions = conditions
        self._core.set_offered(conditions.offered_gbps, now_s)
        for adjacency in self.adjacencies.values():
            adjacency.set_signal(not adjacency.links.issubset(conditions.down_links))

    def _poll_neighbours(self, now_s: float) -> None:
        previous_s, self._polled_at_s = self._polled_at_s, time.monotonic()
        if now_s < self._epoch_s:
            return
        for neighbour, adjacency in self.adjacencies.items():
            if (liveness := adjacency.liveness).is_alive:
                liveness.advance(min(self._polled_at_s - previous_s, MAX_SLEEP_S), now_s)
                if not liveness.is_alive:
                    self._log.append(NeighbourLost(now_s, neighbour, liveness.heard_at_s))

    def _update_own_links(self, now_s: float) -> None:
        expired = (each.links for each in self.adjacencies.values() if not each.liveness.is_alive)
        down_links = frozenset(self._conditions.down_links).union(*expired)
        if down_links != self._own_down_links:
            self._own_down_links = down_links
            self._core.set_down_links(down_links, now_s)

    def _receive_answer(self, neighbour: int, answer: LinkStateUpdate) -> None:
        now_s = self._read_clock()
        if self._core.receive_answer(neighbour, answer, now_s):
            logger.error("erasing the store: router-%d has witnessed a later write", neighbour)
            with suppress(StoreError):
                self._store.save(b"")
        self._publish_changes(now_s)

    def _merge_due_advertisements(self, now_s: float) -> None:
        if batch := self._throttle.take_batch(now_s):
            self._core.receive_advertisements(batch, now_s)
            self._publish_changes(now_s)

    def _send_link_state(self) -> None:
        synchronizer = self._synchronizer
        for neighbour, advertisements in synchronizer.take_updates().items():
            self.adjacencies[neighbour].send_advertisements(advertisements)
        for neighbour in synchronizer.list_awaited_neighbours():
            self.adjacencies[neighbour].request_exchange()
        if not synchronizer.awaits_confirmation:
            self._is_confirmed.set()
        if synchronizer.is_synchronized:
            self._is_synchronized.set()

    def _publish_changes(self, now_s: float) -> None:
        """Pass the core's state on to the neighbours, data plane, watchers and timers."""
        self._send_link_state()
        if self._synchronizer.down_links != self._unused_links:
            self._unused_links = self._synchronizer.down_links
            self.forwarder.set_down_links(self._unused_links, now_s)
        previous, status = self._status, self._core.get_status()
        self._status = status
        # A bridge fits the safe allowance as well, so only a plan's flows expire.
        is_leased = status.kind is ForwardingKind.PLAN
        expires_at_s = min(status.bridge_at_s, status.safe_at_s) if is_leased else math.inf
        offered_gbps = self._conditions.offered_gbps
        self.forwarder.set_ingress(self._core.policies, offered_gbps, expires_at_s, now_s)
        if _get_watched_fields(status) != _get_watched_fields(previous):
            down_links = collect_down_links(status.advertisements)
            failed_links = find_partial_failures(self._topology, down_links)
            failed_links -= collect_down_links(previous.advertisements)
            self.forwarder.expedite_repair(failed_links, now_s)
            self._status_changed.set()
            self._status_changed = asyncio.Event()
        self._reschedule_timers()
