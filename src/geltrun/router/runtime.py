"""Runs a router's control plane on the real clock and disk, and programs its device."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import AsyncGenerator, Callable, Collection
from dataclasses import replace
from functools import partial

from geltrun.clock import node_clock
from geltrun.model.arrays import FloatArray
from geltrun.model.clock import MAX_UPDATE_ERROR_S
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import Measurements, build_idle_measurements, build_router_state
from geltrun.model.errors import InputError
from geltrun.model.events import NeighbourLost, QuarantineChanged, TimerDelayed
from geltrun.model.flows import TrafficReading
from geltrun.model.intent import IntentWrite, OperationalState
from geltrun.model.link_state import select_changed_entries, select_own_links
from geltrun.model.messages import (
    Advertisement,
    Generation,
    LinkStateUpdate,
    RouterReply,
    RouterRequest,
    RouterState,
    RouterStatus,
    is_status_poll,
)
from geltrun.model.plan import ForwardingKind, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMessage
from geltrun.model.topology import Topology
from geltrun.node.cpu_contention import CpuContention
from geltrun.node.timer import DeadlineTimer
from geltrun.router.adjacency import Adjacency, HelloTimer
from geltrun.router.core import Router
from geltrun.router.data_plane import DataPlane
from geltrun.router.driver import Driver
from geltrun.router.driver_adapter import DriverAdapter
from geltrun.router.intent import LoadConfig, refuse_migration
from geltrun.router.liveness import OVERLOADED_HELLO_INTERVAL_S
from geltrun.router.overload import OverloadDetector
from geltrun.router.pauses import MAX_READING_INTERVAL_S
from geltrun.router.sequencer import Sequencer
from geltrun.router.shares.solver_process import SolverProcess
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.saved_shares import REFRESH_INTERVAL_S, SavedSharesFile
from geltrun.storage.store import SqliteStore, StoreError
from geltrun.storage.worker_thread import WorkerThread
from geltrun.te.shares.jobs import BidResult

logger = logging.getLogger(__name__)


class RouterRuntime:
    """Every method runs on the event loop; only disk writes and a relay's solves leave it."""

    def __init__(
        self,
        config: RouterConfig,
        settings: ClusterSettings,
        store: SqliteStore,
        log: EventLogWriter,
        data_plane: Driver,
        load_config: LoadConfig = refuse_migration,
        send_share_message: Callable[[int, ShareMessage], None] = lambda *_: None,
        locked_at_monotonic_s: float = math.inf,
        solver_server_path: str = "",
    ) -> None:
        """No other process of this router has run since ``locked_at_monotonic_s``.

        If that was before cycle 0, a slow start is a first start and then a pause, not a restart.
        """
        now_s = node_clock.read_time()
        self._clock_error_s = settings.clock_error_s
        self._store = store
        self._log = log
        uptime_s = max(time.monotonic() - locked_at_monotonic_s, 0.0)
        is_first_start = settings.is_before_epoch(now_s - uptime_s)
        self._core = Router(
            config,
            settings,
            store.load(),
            log.append,
            now_s,
            secrets.randbits(63),
            is_first_start,
            load_config,
            store.marker,
            data_plane.limits,
        )
        if is_first_start and now_s > settings.epoch_s:
            self._core.record_pause(now_s)
        self._core.synchronizer.set_signal_unknown(not self._core.is_first_start)
        self._driver: DataPlane | DriverAdapter = (
            data_plane
            if isinstance(data_plane, DataPlane)
            else DriverAdapter(data_plane, self, self._finish_apply, self._record_state_loss)
        )
        has_gate = self._driver is not data_plane
        self._shares_file = SavedSharesFile(
            f"{settings.epoch_s} {config.router} {store.path.resolve()}"
        )
        saved_shares = self._shares_file.take_shares() if has_gate else None
        self._sequencer = Sequencer(self._core, node_clock, True, has_gate, saved_shares)
        self.is_withdrawn = False  # see ``device_gate``
        self._solver = SolverProcess(
            settings.class_priority,
            self._sequencer.get_relay_rank,
            self._receive_bid,
            solver_server_path,
        )
        self._overload, self._cpu_contention = OverloadDetector(), CpuContention()
        self._send_share_message = send_share_message
        self._synchronizer = self._core.synchronizer
        self.is_synchronized = asyncio.Event()
        self.is_isolated = asyncio.Event()  # it is starting, or has no live link with a signal
        self.data_plane = data_plane
        self._adjacencies: dict[int, Adjacency] = {}
        self._hello_timer = HelloTimer()
        self._bundles: object = None  # the synchronizer's, for which those were built
        self.adjacencies_changed = asyncio.Event()
        self._awaited_neighbours: list[int] = []  # as the adjacencies were last told
        self._own_down_links: frozenset[int] = frozenset()
        self._unsaved_records: asyncio.Queue[bytes] = asyncio.Queue(1)
        self._is_log_synced = asyncio.Event()
        self._is_log_synced.set()
        self._signalless_links: frozenset[int] = frozenset()
        self._status: RouterStatus | None = None
        self._is_empty = self._core.get_status().kind is ForwardingKind.EMPTY
        log.append(QuarantineChanged(now_s, self._is_empty))
        self._status_changed = asyncio.Event()
        self._flooder = self._synchronizer.flooder
        # Synchronizations that await the timer task, by neighbour:
        self._request_ids: dict[int, int] = {}
        self._responses: dict[int, tuple[LinkStateUpdate, float]] = {}  # with the request's time
        self._flooding_timer = DeadlineTimer()
        self._epoch_s = settings.epoch_s
        self._clock_offset_s = node_clock.read_time() - node_clock.read_boot_clock()
        self._polled_at_s = time.monotonic()
        self._timer = DeadlineTimer()
        self._failure: Exception | None = None  # the timer task raises it
        self._follow_config()

    @property
    def adjacencies(self) -> dict[int, Adjacency]:
        """By neighbour. Any call of the core can apply a migration step that changes them."""
        self._follow_bundles()
        return self._adjacencies

    @property
    def topology(self) -> Topology:
        return self._synchronizer.database.topology

    async def run_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._run_timers())
            tasks.create_task(self._run_flooding())
            tasks.create_task(self._save_records())
            tasks.create_task(self._solver.run_forever())
            driver = self._driver
            tasks.create_task(
                driver.run(self) if isinstance(driver, DataPlane) else driver.run_forever()
            )
            tasks.create_task(self._expire_first_report())
            if self._sequencer.gate:
                tasks.create_task(self._refresh_saved_shares())

    async def process_request(self, request: RouterRequest) -> RouterReply:
        """Raise ``QueueFullError`` past the bound. Cancelling the call interrupts no write."""
        replies: asyncio.Queue[RouterReply] = asyncio.Queue(1)
        self._sequencer.submit_request(request, replies.put_nowait)
        try:
            self._publish_changes(self._read_clock())
            reply = await replies.get()
        finally:
            self._sequencer.cancel_request(replies.put_nowait)
        # The event of an acknowledged plan must survive a power loss too, to be verified.
        if not is_status_poll(request):
            await self._is_log_synced.wait()
        if self._failure:  # The plan may not be in force.
            raise self._failure
        return reply

    def receive_intent(self, write: IntentWrite) -> None:
        now_s = self._read_clock()
        self._core.receive_intent(write, now_s)
        self._publish_changes(now_s)

    def get_operational_state(self) -> OperationalState:
        return self._core.get_operational_state()

    async def confirm_operational_state(self) -> OperationalState:
        """Return it once the device has it, since a command proceeds on the strength of it."""
        state = self._core.get_operational_state()
        await self._wait_for_device(partial(self._sequencer.call_when_applied, object()))
        return state

    def set_conditions(self, offered_gbps: FloatArray, failed_links: Collection[int]) -> None:
        now_s = self._read_clock()
        self._core.set_offered(offered_gbps, now_s)
        # A driver learns of a link's removal only with its next state.
        self._signalless_links = frozenset(
            select_own_links(self.topology, self.config.router, failed_links)
        )
        for adjacency in self.adjacencies.values():
            adjacency.set_signal(not adjacency.links.issubset(failed_links))
        self._update_own_links(now_s)
        self._confirm_signal()
        self._publish_changes(now_s)

    def receive_reading(self, reading_gbps: FloatArray) -> None:
        self._sequencer.receive_reading(reading_gbps, node_clock.read_time())
        self._timer.limit_deadline(self._sequencer.get_share_deadline())

    def receive_short_reading(self, reading: TrafficReading) -> None:
        self._sequencer.receive_short_reading(reading, node_clock.read_time())
        self._timer.limit_deadline(self._sequencer.get_share_deadline())
        if self._sequencer.steps.report:
            self._publish_changes(self._read_clock())

    def receive_share_message(self, message: ShareMessage) -> None:
        """The timer task acts on it, so that messages which arrive together cost one refit."""
        self._sequencer.receive_share_message(message)
        self._timer.limit_deadline(self._sequencer.get_share_deadline())

    def receive_link_state(self, neighbour: int, update: LinkStateUpdate, stream: object) -> None:
        """The timer task merges and responds, so updates that arrive together cost one repair."""
        if not (adjacency := self.adjacencies.get(neighbour)):
            raise InputError(f"router-{neighbour} is no longer a neighbour")
        synchronizer = self._synchronizer
        if adjacency.has_remote_signal == update.is_signal_lost:
            adjacency.has_remote_signal = not update.is_signal_lost
            self._wake_timer()
        if update.is_signal_lost:
            return
        is_response = adjacency.record_update(update, stream)
        if update.advertisements or neighbour in self._flooder.unheard_neighbours:
            synchronizer.receive_advertisements(neighbour, update, node_clock.read_time())
            self._timer.limit_deadline(self._flooder.get_merge_deadline())
            self._flooding_timer.limit_deadline(self._flooder.get_send_deadline())
        if update.request_id:
            synchronizer.record_update(neighbour, update, node_clock.read_time())
            self._request_ids[neighbour] = update.request_id
            self._wake_timer()
        elif not is_response:
            synchronizer.record_update(neighbour, update, now_s := node_clock.read_time())
            if synchronizer.witnesses.can_release_reply(synchronizer.up_neighbours):
                self._publish_changes(self._read_clock())
                return
            # No reply waits for it, so the next poll publishes any other consequence.
            self._sequencer.needs_advance |= (
                not adjacency.is_update_repeated
                or update.clock_s > now_s + MAX_UPDATE_ERROR_S  # That is logged.
                or neighbour in synchronizer.list_awaited_neighbours()
            )
            if synchronizer.is_advance_due:
                self._wake_timer()
            if update.needs_confirmation:
                self._send_link_state()

    async def respond_to_synchronization(
        self, neighbour: int, update: LinkStateUpdate
    ) -> LinkStateUpdate:
        """Answer the call of version 0.5.0. Repair first: the neighbour then accepts its flows."""
        now_s = self._read_clock()
        self._synchronizer.record_update(neighbour, update, now_s)
        self._synchronizer.receive_advertisements(neighbour, update, now_s)
        self._core.receive_advertisements(self._flooder.take_batch(now_s, is_forced=True), now_s)
        self._publish_changes(now_s)
        await self._wait_for_device(partial(self._sequencer.release_response, neighbour))
        return self._synchronizer.build_update(neighbour, self._read_clock())

    async def watch_status(self) -> AsyncGenerator[RouterStatus]:
        """Yield the status at each change, with only the advertisements that are new.

        A generation that the router has discarded is replaced by one with ID 0.
        """
        sent: tuple[Advertisement, ...] = ()
        while True:
            status, status_changed = self._status, self._status_changed
            if status:
                unsent = _select_unsent_entries(status.advertisements, sent)
                sent = status.advertisements
                yield replace(status, advertisements=unsent, clock_s=self._read_clock())
            await status_changed.wait()

    def find_expired_routing(self) -> Routing | None:
        return self._core.find_expired_routing()

    def get_control_state(self) -> RouterState:
        """Return the state without reading the device. Its rates and counters are 0."""
        return self._build_state(False)

    def get_state(self) -> RouterState:
        return self._build_state(True)

    def _build_state(self, is_measured: bool) -> RouterState:
        now_s, core, driver, gate = (
            self._read_clock(),
            self._core,
            self._driver,
            self._sequencer.gate,
        )
        if isinstance(driver, DataPlane) and driver.policies is not core.policies:
            self._publish_changes(now_s)  # The reading caused a refit.
        status = replace(core.get_status(), clock_s=now_s)
        if isinstance(driver, DataPlane) and is_measured:
            state = driver.read_state(status, core.allowance, now_s)
        else:
            policies = core.policies
            if gate:
                policies = gate.get_installed_policies(now_s)
            measurements: Measurements = (
                driver.get_measurements(self.config, now_s)
                if isinstance(driver, DriverAdapter) and is_measured
                else build_idle_measurements(self.config, self._synchronizer.blocked_links)
            )
            state = build_router_state(
                self.config, status, policies, core.allowance, measurements, now_s
            )
        share = core.shares.policer_share
        return replace(
            state,
            policer_share=share if share.shape == self.config.policer_share.shape else None,
            ungranted_arc_count=core.shares.ungranted_arc_count,
            device_lag_s=gate.compute_lag(now_s) if gate else 0.0,
            device_error=gate.error if gate else "",
        )

    async def _expire_first_report(self) -> None:
        await asyncio.sleep(self.data_plane.first_report_timeout_s)
        self._confirm_signal()  # A driver may report only changes.

    async def _refresh_saved_shares(self) -> None:
        while True:
            self._shares_file.write_shares(self._sequencer.saved_shares)
            await asyncio.sleep(REFRESH_INTERVAL_S)

    def _confirm_signal(self) -> None:
        if self._synchronizer.is_signal_unknown:
            self._synchronizer.set_signal_unknown(False)
            self._core.set_down_links(self._own_down_links, now_s := self._read_clock())
            self._publish_changes(now_s)

    async def _save_records(self) -> None:
        worker = WorkerThread("store")
        while True:
            record, is_durable = await self._unsaved_records.get(), True
            try:
                await worker.run(partial(self._store.save, record))
            except StoreError as error:
                logger.error("%s", error)
                is_durable = False
            self._is_log_synced.clear()
            needs_sync = self._sequencer.finish_write(is_durable, self._read_clock())
            self._publish_changes(self._read_clock())
            if needs_sync:
                await worker.run(self._log.sync)
            self._is_log_synced.set()

    async def _run_timers(self) -> None:
        woken_at_s = poll_at_s = math.inf
        while True:
            now_s = self._sequencer.poll_clock(cpu_s := time.thread_time())
            probe_delay_s = self._overload.record_wakeup(time.monotonic(), cpu_s)
            self._sequencer.is_overloaded = self._overload.is_overloaded
            self._flooder.overload_ratio = self._overload.overload_ratio
            if not 0 < poll_at_s - now_s <= MAX_READING_INTERVAL_S:
                poll_at_s = now_s + min(self._poll_neighbours(now_s), probe_delay_s)
            deadline_s = self._timer.deadline_s
            if self._is_idle(now_s):
                if isinstance(self._driver, DataPlane):
                    self._driver.repeat_state(now_s)
                now_s = node_clock.read_time()
            else:
                now_s, deadline_s = await self._run_due_work(), self._get_next_deadline()
            self._log_delay(woken_at_s, now_s)  # The process can also be paused while it runs.
            await self._timer.wait_until(deadline_s, poll_at_s)
            due_at_s = max(min(deadline_s, poll_at_s), now_s)
            self._log_delay(due_at_s, woken_at_s := node_clock.read_time())

    def _is_idle(self, now_s: float) -> bool:
        """Return whether ``Sequencer.advance`` would have no effect, as at most polls."""
        return (
            now_s < self._timer.deadline_s
            and not self._sequencer.needs_advance
            and self._synchronizer.is_synchronized
            and not self.is_isolated.is_set()  # The next step clears it after a start.
            and self._find_own_down_links() == self._own_down_links
        )

    async def _run_due_work(self) -> float:
        """Return the last reading of the clock."""
        self._update_own_links(now_s := self._read_clock())
        if self._sequencer.get_share_deadline() <= now_s < self._get_merge_deadline():
            self._publish_changes(now_s, defers_shares=False)
        elif (now_s := self._merge_link_state(now_s)) >= self._sequencer.get_share_deadline():
            await asyncio.sleep(0)  # Hellos, link state and replies are sent first.
            self._publish_changes(now_s := self._read_clock(), defers_shares=False)
        return now_s

    async def _run_flooding(self) -> None:
        while True:
            await self._flooding_timer.wait_until(self._flooder.get_send_deadline())
            self._send_link_state()

    def _merge_link_state(self, now_s: float) -> float:
        """Repair before responding: the neighbour then accepts this router's flows.

        Return the time, since a response can correct the clock.
        """
        if batch := self._flooder.take_batch(now_s, bool(self._request_ids or self._responses)):
            self._core.receive_advertisements(batch, now_s)
        if self._synchronizer.is_starting:
            self._synchronizer.set_cpu_slowdown(self._cpu_contention.read_slowdown())
        while self._responses:
            neighbour, (response, sent_at_s) = self._responses.popitem()
            now_s, round_trip_s = self._read_clock(), node_clock.read_boot_clock() - sent_at_s
            self._core.receive_response(neighbour, response, round_trip_s, now_s)
        self._publish_changes(now_s)
        for neighbour in self._request_ids.keys() & self.adjacencies.keys():
            send = partial(self.adjacencies[neighbour].send_response, self._request_ids[neighbour])
            self._sequencer.release_response(neighbour, send)
        self._request_ids.clear()
        if batch:
            self._flooder.record_merge_end(node_clock.read_time())
        return now_s

    def _log_delay(self, due_at_s: float, now_s: float) -> None:
        """A correction of the node clock since the last call is no delay."""
        offset_s = node_clock.read_time() - node_clock.read_boot_clock()
        step_s, self._clock_offset_s = offset_s - self._clock_offset_s, offset_s
        if step_s > self._clock_error_s:  # A smaller one is slewing, or the time between the reads.
            due_at_s += step_s
        if now_s > due_at_s + self._clock_error_s:
            self._log.append(TimerDelayed(now_s, due_at_s))

    def _follow_config(self) -> None:
        """Apply a migration step in place: no stream to a remaining neighbour is interrupted."""
        self.config = self._core.forwarding_config
        self._follow_bundles()
        self.adjacencies_changed.set()

    def _follow_bundles(self) -> None:
        if self._bundles is self._synchronizer.bundles:
            return
        self._bundles = self._synchronizer.bundles
        self._adjacencies = {
            neighbour: self._adjacencies.get(neighbour)
            or Adjacency(
                neighbour,
                self._synchronizer,
                self._hello_timer,
                self._receive_response,
                self._wake_timer,
            )
            for neighbour in self._synchronizer.bundles
        }
        self._signalless_links &= set(range(self.topology.link_count))

    def _read_clock(self) -> float:
        return self._sequencer.observe_clock(time.thread_time())

    def _get_next_deadline(self) -> float:
        return min(self._sequencer.get_next_deadline(), self._get_merge_deadline())

    def _get_merge_deadline(self) -> float:
        is_awaited = self._request_ids or self._responses
        return -math.inf if is_awaited else self._flooder.get_merge_deadline()

    def _poll_neighbours(self, now_s: float) -> float:
        """Return the time until the next poll."""
        interval_s = self._get_poll_interval()
        previous_s, self._polled_at_s = self._polled_at_s, time.monotonic()
        for neighbour, adjacency in self.adjacencies.items():
            liveness = adjacency.liveness
            liveness.is_overloaded = self._overload.is_overloaded
            if now_s < self._epoch_s:
                continue
            was_alive = liveness.is_alive
            liveness.record_stop(adjacency.process.read_stop(), now_s)
            if liveness.is_alive:
                liveness.advance(min(self._polled_at_s - previous_s, interval_s), now_s)
            if was_alive and not liveness.is_alive:
                self._log.append(NeighbourLost(now_s, neighbour, liveness.heard_at_s))
        self._sequencer.has_overloaded_neighbour = any(
            each.liveness.is_neighbour_overloaded and each.liveness.is_alive
            for each in self.adjacencies.values()
        )
        self._synchronizer.probes.exempt_neighbours = frozenset(
            neighbour
            for neighbour, each in self.adjacencies.items()
            if each.liveness.get_hello_interval() >= OVERLOADED_HELLO_INTERVAL_S
        )
        return self._get_poll_interval()

    def _get_poll_interval(self) -> float:
        intervals_s = (each.liveness.get_poll_interval() for each in self.adjacencies.values())
        return min([MAX_READING_INTERVAL_S, *intervals_s])

    def _find_own_down_links(self) -> frozenset[int]:
        expired = [each.links for each in self.adjacencies.values() if not each.is_up]
        return self._signalless_links.union(*expired)

    def _update_own_links(self, now_s: float) -> None:
        if (down_links := self._find_own_down_links()) != self._own_down_links:
            self._own_down_links = down_links
            self._core.set_down_links(down_links, now_s)
        has_link = any(not each.links <= down_links for each in self.adjacencies.values())
        is_isolated = not (has_link and self.is_synchronized.is_set())
        (self.is_isolated.set if is_isolated else self.is_isolated.clear)()

    def _receive_response(
        self, neighbour: int, response: LinkStateUpdate, sent_at_s: float
    ) -> None:
        self._responses[neighbour] = response, sent_at_s
        self._wake_timer()

    async def _wait_for_device(self, hold_action: Callable[[Callable[[], None]], None]) -> None:
        hold_action((is_applied := asyncio.Event()).set)
        if not is_applied.is_set():
            self._publish_changes(self._read_clock())
            await is_applied.wait()

    def _finish_apply(self, error: str) -> None:
        assert self._sequencer.gate, "a DriverAdapter has one"
        self._sequencer.gate.finish_apply(error, now_s := self._read_clock())
        self._publish_changes(now_s)

    def _record_state_loss(self) -> None:
        assert self._sequencer.gate, "a DriverAdapter has one"
        self._sequencer.gate.record_state_loss(now_s := self._read_clock())
        self._publish_changes(now_s)

    def _wake_timer(self) -> None:
        self._timer.limit_deadline(-math.inf)

    def _receive_bid(self, result: BidResult | None) -> None:
        self._sequencer.receive_bid(result, self._read_clock())
        self._timer.limit_deadline(self._sequencer.get_share_deadline())

    def _send_link_state(self) -> None:
        synchronizer = self._synchronizer
        for neighbour, advertisements in synchronizer.take_updates(node_clock.read_time()).items():
            self.adjacencies[neighbour].send_advertisements(advertisements)
        self._flooding_timer.limit_deadline(self._flooder.get_send_deadline())
        awaited_neighbours = synchronizer.list_awaited_neighbours()
        if awaited_neighbours or self._awaited_neighbours:
            self._awaited_neighbours = awaited_neighbours
            for neighbour, adjacency in self.adjacencies.items():
                adjacency.set_needs_synchronization(neighbour in awaited_neighbours)
        if synchronizer.is_synchronized:
            self.is_synchronized.set()

    def _publish_changes(self, now_s: float, defers_shares: bool = True) -> None:
        """An error loses output, so it must end the process."""
        if self._failure:
            raise self._failure
        try:
            self._publish_output(now_s, defers_shares)
        except Exception as error:  # The caller may be a call's handler, which would survive it.
            self._failure = error
            self._timer.limit_deadline(-math.inf)
            raise

    def _publish_output(self, now_s: float, defers_shares: bool) -> None:
        """Pass the core's output on to the store, neighbours, data plane, watchers and timers."""
        output = self._sequencer.advance(now_s, defers_shares)
        if self._sequencer.saved_shares != self._shares_file.shares:
            self._shares_file.write_shares(self._sequencer.saved_shares)
        if self.config is not self._core.forwarding_config:
            self._follow_config()
        if output.record is not None:
            self._unsaved_records.put_nowait(output.record)
        self._send_link_state()
        if isinstance(self._driver, DataPlane):
            self._driver.set_state(self._sequencer.get_desired_state(), now_s)
        elif output.state:
            self._driver.states.put_nowait(output.state)
        if (gate := self._sequencer.gate) and gate.is_withdrawn != self.is_withdrawn:
            self.is_withdrawn = gate.is_withdrawn
            if self.is_withdrawn:
                logger.error("leaving the network until the device has the current link state")
            self.adjacencies_changed.set()
        for receiver, message in output.envelopes:
            self._send_share_message(receiver, message)
        if output.bid_job:
            self._solver.submit_job(output.bid_job)
        if output.status:
            self._follow_status(output.status, now_s)
        if output.pushes_status:
            self._status_changed.set()
            self._status_changed = asyncio.Event()
        # A later deadline spares a wake-up, as once the witnesses have confirmed a write.
        if -math.inf < self._timer.deadline_s != (deadline_s := self._get_next_deadline()):
            self._timer.set_deadline(deadline_s)

    def _follow_status(self, status: RouterStatus, now_s: float) -> None:
        self._status = status
        if (is_empty := status.kind is ForwardingKind.EMPTY) != self._is_empty:
            self._is_empty = is_empty
            self._log.append(QuarantineChanged(now_s, is_empty))


def _select_unsent_entries(
    entries: tuple[Advertisement, ...], sent: tuple[Advertisement, ...]
) -> tuple[Advertisement, ...]:
    replaced = (e for e in select_changed_entries(sent, entries) if isinstance(e, Generation))
    unsent: dict[object, Advertisement] = {e.key: Generation(e.slice_index) for e in replaced}
    return tuple((unsent | {e.key: e for e in select_changed_entries(entries, sent)}).values())
