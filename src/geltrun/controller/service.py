"""The controller process: connects the core to its feed, its routers, its disk and the clock."""

import asyncio
import logging
import secrets
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, aclosing, suppress
from functools import partial

import grpc
import numpy as np

from geltrun.clock import node_clock
from geltrun.controller.core import BuildController, Controller
from geltrun.controller.estimator import WARM_UP_CYCLES, Estimator
from geltrun.controller.operations_service import OperationsService
from geltrun.controller.pause_detection import log_pauses
from geltrun.controller.planning_job import PlanningJob
from geltrun.controller.read_schedule import Read, ReadSchedule
from geltrun.controller.router_channels import RouterChannels
from geltrun.model.deployment import ControllerConfig
from geltrun.model.errors import InputError
from geltrun.model.events import ControllerIdle, EventSink
from geltrun.model.messages import NONCE_BITS, RouterRequest
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import Instance, NodeId, Role
from geltrun.model.paths import PathSet
from geltrun.model.plan import Plan
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import CounterReads, Telemetry
from geltrun.node.context import NodeContext
from geltrun.protocols.bgp.announcer import Announcer, find_restricted_keys
from geltrun.protocols.gnmi.reader import GnmiReader
from geltrun.protocols.rpc.addresses import wait_for_new_address
from geltrun.protocols.rpc.clients import RouterClient, TelemetryClient
from geltrun.protocols.rpc.deployment_files import FETCH_INTERVAL_S, fetch_deployment
from geltrun.solver.compiled_paths import append_paths
from geltrun.solver.entering_paths import EnteringPathSearch
from geltrun.storage.controller_store import read_stored_freeze
from geltrun.storage.deployment import read_controller_config
from geltrun.storage.identifiers import read_identifiers
from geltrun.storage.selection import DeploymentCatalog
from geltrun.te.installed_routings import InstalledRoutings
from geltrun.te.path_limit import limit_weighted_paths
from geltrun.te.planner import Planner, PlanningError

# The core retries on its own, shorter timers. This deadline only bounds the calls in flight.
REQUEST_TIMEOUT_S = 10.0
TELEMETRY_TIMEOUT_S = 60.0
RETRY_DELAY_S = 0.1
# Deadlines are on the node clock, which unlike the event loop's counts a suspend.
MAX_SLEEP_S = 0.5
# After a long pass the loop only receives for as long, so that a storm leaves time for the solve.
MAX_UNPACED_PASS_S, MAX_PASS_INTERVAL_S = 0.005, 0.05
# The feed holds an early request until the cycle starts, which saves half a round trip.
READ_LEAD_S = 1.0
_CALL_ERRORS = grpc.aio.AioRpcError, InputError

# A solve releases the GIL hundreds of times, and a busy event loop then keeps it for this long.
SWITCH_INTERVAL_S = 2e-5

logger = logging.getLogger(__name__)


class _RestartError(Exception):
    """Ends the tasks of a runtime."""


async def serve_controller(
    context: NodeContext, build_controller: BuildController = Controller
) -> None:
    """Run the controller of ``context.node`` until the task is cancelled."""
    catalog, node = DeploymentCatalog(context.deployment_directory), context.node
    config = catalog.read_start_config(
        node, lambda each: _read_usable_config(context, each.active_id)
    )
    operations = OperationsService(context)
    context.sample_sources.append(operations.collect_samples)
    async with context.serve(operations.add_to_server):
        reader = None
        while True:
            deployment_id, reader = await _serve_deployment(
                context.reload_inventory(), config, build_controller, operations, reader
            )
            try:
                config = _read_usable_config(context, deployment_id)
            except InputError as error:
                logger.error("cannot follow the routers to deployment %s: %s", deployment_id, error)
                await fetch_deployment(context, deployment_id)
                await asyncio.sleep(FETCH_INTERVAL_S)


def _read_usable_config(context: NodeContext, deployment_id: str) -> ControllerConfig:
    """Raise ``InputError`` if this machine lacks a file, or the address of a router to call."""
    directory = DeploymentCatalog(context.deployment_directory).get_directory(deployment_id)
    config = read_controller_config(directory, context.node.index)
    routers = config.network.find_slice_routers(config.slice_index)
    if context.settings.has_gnmi_reads:
        routers = list(range(config.network.topology.router_count))
    context.reload_inventory().connector.inventory.check_routers(routers)
    return config


def _cache_selection(context: NodeContext, deployment_id: str) -> None:
    with suppress(OSError):  # At the next start, the routers name the deployment again.
        catalog = DeploymentCatalog(context.deployment_directory)
        catalog.write_selection(context.node, LoadedDeployments(deployment_id))


async def _serve_deployment(
    context: NodeContext,
    config: ControllerConfig,
    build_controller: BuildController,
    operations: OperationsService,
    reader: GnmiReader | None,
) -> tuple[str, GnmiReader | None]:
    """Serve until the core must be replaced.

    Return the ID of the routers' deployment, and the ``reader`` for the next call.
    """
    instance = Instance(
        nonce=secrets.randbits(63),
        index=context.node.instance,
        count=len(context.connector.inventory.list_controllers(config.slice_index)),
        was_leader=operations.core is not None and not operations.core.is_standby,
        is_new_process=operations.core is None,
        follows_reduction=operations.core is not None and operations.core.is_reduced_by(config),
    )
    log, now_s = context.event_log.append, node_clock.read_time()
    core = build_controller(config, context.settings, log, now_s, instance)
    operations.set_core(core)
    core.receive_stored_intent(read_stored_freeze(context.store_path, config), now_s)
    async with AsyncExitStack() as stack:
        router_indexes = config.network.find_slice_routers(config.slice_index)
        routers = RouterChannels(
            router_indexes, lambda router: context.open_channel(NodeId(Role.ROUTER, router))
        )
        await stack.enter_async_context(aclosing(routers))
        operations.probe_router = lambda router: _probe_router(routers.clients[router])
        router_count = config.network.topology.router_count
        feed: TelemetryClient | GnmiReader
        if context.settings.has_gnmi_reads:
            nodes = [NodeId(Role.ROUTER, router) for router in range(router_count)]
            grpc_channels = map(context.connector.open_channel, nodes)
            channels = [await stack.enter_async_context(each) for each in grpc_channels]
            site_count = config.network.topology.site_count
            feed = reader = GnmiReader(
                channels, context.settings, site_count=site_count, previous=reader
            )
        else:
            feed_channel = context.open_channel(NodeId(Role.REPLAYER, config.slice_index))
            feed = TelemetryClient(await stack.enter_async_context(feed_channel), router_count)
        identifiers = read_identifiers(
            context.cluster_directory, config.network.topology, router_indexes
        )
        announcer = Announcer(
            router_indexes,
            context.settings.compute_lease_bound(node_clock.read_time()),
            identifiers,
            config.network.topology,
            config.slice_index,
            find_restricted_keys(
                config.network, router_indexes if context.settings.gobgp_port else ()
            ),
            has_standbys=instance.count > 1,
        )
        runtime = ControllerRuntime(core, context.settings, routers, feed, log, announcer)
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        for coroutine in (
            context.event_log.log_heartbeats(context.settings),
            log_pauses(log),
            asyncio.to_thread(_cache_selection, context, config.deployment_id),
        ):
            stack.callback(tasks.create_task(coroutine).cancel)
        await runtime.run(partial(wait_for_new_address, context, lambda: config.network))
    return core.find_next_deployment() or config.deployment_id, reader


class ControllerRuntime:
    """Passes each input to the core on the event loop. Only the planning job runs in a thread."""

    def __init__(
        self,
        core: Controller,
        settings: ClusterSettings,
        routers: RouterChannels,
        feed: TelemetryClient | GnmiReader,
        log: EventSink,
        announcer: Announcer,
    ) -> None:
        self._log = log
        self._core = core
        self._settings = settings
        self._routers = routers
        self._feed = feed
        self._announcer = announcer
        self._has_input = asyncio.Event()
        self._last_read_cycle = self._last_plan_cycle = -1

    async def run(self, wait_for_restart: Callable[[], Awaitable[None]] = asyncio.Future) -> None:
        """Run until the routers migrate, the clock is corrected or ``wait_for_restart`` returns."""

        async def raise_restart() -> None:
            await wait_for_restart()
            raise _RestartError

        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(raise_restart())
                await self._run_tasks()
        except* _RestartError:
            logger.info("restarting the core")

    async def _run_tasks(self) -> None:
        was_leader = False
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._read_telemetry())
            tasks.create_task(self._log_idle_cycles())
            if self._settings.gobgp_port:
                tasks.create_task(self._announcer.run_forever(self._settings.gobgp_port))
            watches = {s: tasks.create_task(self._watch_router(s)) for s in self._routers.clients}
            while True:
                self._has_input.clear()
                started_s = time.thread_time()
                for request in self._core.advance(node_clock.read_time()):
                    if self._routers.queue_request(request):
                        tasks.create_task(self._routers.send_requests(request, self._send_request))
                for router in self._routers.take_returned_routers(self._core.disconnected_routers):
                    watches[router].cancel()
                    await self._routers.replace_channel(router)
                    watches[router] = tasks.create_task(self._watch_router(router))
                if self._settings.gobgp_port:
                    database = self._core.get_link_state_database()
                    self._announcer.set_link_state(database.link_state, database.intent)
                    if not self._core.is_standby:
                        self._announcer.record_campaign()
                was_leader |= not self._core.is_standby
                if was_leader and self._core.is_standby:
                    self._announcer.withdraw_all()
                if self._core.find_next_deployment() or self._core.correct_clock(node_clock):
                    raise _RestartError
                if job := self._core.start_planning(node_clock.read_time()):
                    tasks.create_task(self._run_planning_job(job))
                if (pass_s := time.thread_time() - started_s) > MAX_UNPACED_PASS_S:
                    await asyncio.sleep(min(pass_s, MAX_PASS_INTERVAL_S))
                sleep_s = min(self._core.get_next_deadline() - node_clock.read_time(), MAX_SLEEP_S)
                with suppress(TimeoutError):
                    async with asyncio.timeout(sleep_s):
                        await self._has_input.wait()

    async def _read_telemetry(self) -> None:
        samples: list[Telemetry] = []
        schedule, is_catching_up = ReadSchedule(self._settings), False
        await self._read_history(schedule)
        while True:
            read = schedule.get_next_read(node_clock.read_time())
            send_at_s = self._settings.get_time(read.last_cycle, read.offset_s)
            delay_s = send_at_s - (0 if read.offset_s else READ_LEAD_S) - node_clock.read_time()
            if delay_s > 0:
                await asyncio.sleep(min(delay_s, MAX_SLEEP_S))
                continue
            if isinstance(self._feed, GnmiReader):
                self._feed.record_steps(*self._core.list_steps())
            try:
                samples += await self._feed.read(
                    read.first_cycle, read.last_cycle, TELEMETRY_TIMEOUT_S, read.offset_s
                )
            except _CALL_ERRORS as error:
                _log_failure(f"telemetry read of cycle {read.last_cycle}", error)
                await asyncio.sleep(RETRY_DELAY_S)
                continue
            schedule.record_read(read, node_clock.read_time())
            if schedule.is_warming_up:
                continue
            if samples:
                self._last_read_cycle = read.last_cycle
            # After a pause the reply is outdated. Planning from it would waste a rollout.
            is_outdated = self._settings.get_cycle(node_clock.read_time()) > read.last_cycle
            is_catching_up = is_outdated and not is_catching_up
            if not is_catching_up:
                self._core.receive_telemetry(samples, node_clock.read_time())
                self._has_input.set()
                samples = []

    async def _read_history(self, schedule: ReadSchedule) -> None:
        """Warm the estimator up before cycle 0. After a failure, the first read does that."""
        timeout_s = self._settings.epoch_s - READ_LEAD_S - node_clock.read_time()
        if timeout_s > 0 and not self._settings.has_gnmi_reads:
            read = Read(-WARM_UP_CYCLES, -1)
            with suppress(*_CALL_ERRORS):
                timeout_s = min(timeout_s, TELEMETRY_TIMEOUT_S)
                samples = await self._feed.read(read.first_cycle, read.last_cycle, timeout_s)
                self._core.receive_telemetry(samples, node_clock.read_time())
                schedule.record_read(read, node_clock.read_time())

    async def _log_idle_cycles(self) -> None:
        """Without this record, a controller with nothing to send would look paused or killed."""
        settings = self._settings
        probes: set[asyncio.Task[bool]] = set()
        async with asyncio.TaskGroup() as tasks:
            while True:
                now_s = node_clock.read_time()
                cycle = max(settings.get_cycle(now_s + settings.cycle_s * 0.6), 0)
                await asyncio.sleep(settings.get_time(cycle, settings.interval_s / 2) - now_s)
                active_cycle = min(self._last_read_cycle, self._last_plan_cycle)
                is_idle = active_cycle < cycle == settings.get_cycle(node_clock.read_time())
                if not is_idle or self._core.is_standby:
                    probes = set()
                    continue
                # A connection outlives a partition for a while, so only a reply is evidence. One
                # that is too late for a short cycle counts in the next.
                clients = self._routers.clients.values()
                probes |= {tasks.create_task(_probe_router(client)) for client in clients}
                if probes:
                    await asyncio.wait(probes, timeout=settings.cycle_s / 4)
                has_routers = any(probe.done() and probe.result() for probe in probes)
                probes = {probe for probe in probes if not probe.done()}
                has_reads = self._last_read_cycle >= cycle
                self._log(ControllerIdle(node_clock.read_time(), cycle, has_reads, has_routers))

    async def _watch_router(self, router: int) -> None:
        while True:
            try:
                async for status in self._routers.clients[router].watch_status():
                    _check_sender(router, status.router)
                    self._routers.record_status(router)
                    if self._settings.gobgp_port:
                        self._announcer.record_status(status)
                    self._core.receive_status(status, node_clock.read_time())
                    self._has_input.set()
            except _CALL_ERRORS as error:
                _log_failure(f"status stream of router-{router}", error)
                if _is_connection_error(error):
                    self._core.record_disconnection(router, node_clock.read_time())
                    self._has_input.set()
            await asyncio.sleep(RETRY_DELAY_S)

    async def _send_request(self, request: RouterRequest) -> None:
        if isinstance(request, Plan):
            self._last_plan_cycle = self._settings.get_cycle(node_clock.read_time())
        try:
            reply = await self._routers.send_request(request, REQUEST_TIMEOUT_S)
            _check_sender(request.headend, reply.status.router)
            self._core.receive_reply(reply, node_clock.read_time())
            self._has_input.set()
            if self._core.is_standby:
                self._announcer.record_standby_status(reply.status)
            if isinstance(request, Plan) and not reply.refusal and self._settings.gobgp_port:
                self._announcer.record_acknowledged(request, request.election_id >> NONCE_BITS)
        except _CALL_ERRORS as error:
            _log_failure(f"request to router-{request.headend}", error)

    async def _run_planning_job(self, job: PlanningJob) -> None:
        sys.setswitchinterval(SWITCH_INTERVAL_S)
        result = await asyncio.to_thread(job.run)
        self._core.finish_planning(result, node_clock.read_time())
        self._has_input.set()


def load_kernels(config: ControllerConfig, settings: ClusterSettings) -> None:
    """Plan the forecast and discard the result, so that cycle 0 does not wait for numba."""
    pairs, network = config.planning_model.forecast, config.network
    estimator = Estimator(config, settings.interval_s)
    counters = np.zeros(len(pairs.source), np.uint64), np.zeros(len(pairs.source))
    estimator.update(CounterReads(0, pairs.source, pairs.target, *counters, pairs.traffic_class))
    with suppress(PlanningError):
        result = Planner(config, settings.mode).compute_routings(
            estimator.compute_estimate(0),
            network.topology.compute_arc_capacity(),
            config.share,
            network.find_slice_routers(config.slice_index),
        )
        # Only later plans predict the headends' flows, and a first one may add no path.
        installed = InstalledRoutings(result.routings, len(config.share))
        rate_gbps = np.zeros(installed.paths.demand_count)
        installed.predict_loss(rate_gbps, installed.compute_budget(config.share))
        append_paths(installed.paths, installed.paths)
    if max_count := network.max_paths_per_policy:  # The forecast may have needed no packing.
        paths = PathSet.from_lists([[[arc] for arc in range(max_count + 1)]])
        limit_weighted_paths(paths, np.ones((1, max_count + 1)), np.ones(max_count + 1), max_count)
    topology = network.topology  # Only a plan for an outage has backup policies.
    masks = np.zeros(topology.arc_count, bool), np.zeros(topology.site_count, bool)
    EnteringPathSearch(topology, topology.arc_latency_ms, 1, 1).find_paths(0, *masks)


def _check_sender(router: int, reported_router: int) -> None:
    if reported_router != router:
        raise InputError(f"the address of router-{router} responded as router-{reported_router}")


async def _probe_router(router: RouterClient) -> bool:
    [outcome] = await asyncio.gather(router.get_state(REQUEST_TIMEOUT_S), return_exceptions=True)
    return _is_router_reply(outcome)


def _is_router_reply(outcome: object) -> bool:
    """``UNKNOWN`` is an exception in the router's handler, as when its device cannot be read."""
    if isinstance(outcome, grpc.aio.AioRpcError):
        return outcome.code() is grpc.StatusCode.UNKNOWN
    return not isinstance(outcome, BaseException)


def _is_connection_error(error: Exception) -> bool:
    return isinstance(error, grpc.aio.AioRpcError) and error.code() is grpc.StatusCode.UNAVAILABLE


def _log_failure(operation: str, error: Exception) -> None:
    reason = error.details() if isinstance(error, grpc.aio.AioRpcError) else error
    logger.warning("%s failed: %s", operation, reason)
