"""The router process: its gRPC methods, and who may call each."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import Any

import grpc

from geltrun.clock import node_clock
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.events import StoreOpened
from geltrun.model.intent import (
    BALLOT_KEY,
    DEPLOYMENT_KEY,
    IntentRecord,
    IntentWrite,
    select_latest,
)
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.model.write_marker import WriteMarker
from geltrun.node.context import Call, NodeContext
from geltrun.node.metrics import Sample
from geltrun.node.monitoring.router_metrics import collect_router_samples
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.gnmi.service import GnmiService
from geltrun.protocols.rpc.addresses import wait_for_new_address
from geltrun.protocols.rpc.control_messages import (
    compute_max_plan_bytes,
    encode_state,
    encode_status,
)
from geltrun.protocols.rpc.deployment_files import (
    FETCH_INTERVAL_S,
    DeploymentFileService,
    fetch_deployment,
    fetch_step,
)
from geltrun.protocols.rpc.forwarding_messages import decode_link_state, encode_link_state
from geltrun.protocols.rpc.generated import (
    control_pb2,
    control_pb2_grpc,
    forwarding_pb2,
    forwarding_pb2_grpc,
    operations_pb2,
    operations_pb2_grpc,
)
from geltrun.protocols.rpc.operations_messages import decode_intent_write, encode_operational_state
from geltrun.protocols.rpc.request_deltas import ServerState
from geltrun.protocols.rpc.share_streams import ShareTransport
from geltrun.protocols.rpc.streams import ForwardingClient, StreamReceiver
from geltrun.router.adjacency import Adjacency
from geltrun.router.driver import BuildDriver
from geltrun.router.driver_readings import log_driver_readings
from geltrun.router.liveness import HELLO_INTERVAL_S, compute_local_hello_interval
from geltrun.router.migration import build_forwarding_config
from geltrun.router.runtime import RouterRuntime
from geltrun.router.sequencer import QueueFullError
from geltrun.router.state_reader import StateReader, check_offered_rates
from geltrun.storage.marker_files import find_birth_time
from geltrun.storage.selection import DeploymentCatalog, list_mirrors
from geltrun.storage.store import BOOT_ID_PATH, SqliteStore

# ruff: noqa: N802 (gRPC dictates the method names)

# For this long after its start, a router that is still synchronizing holds a read of its state.
STATE_HOLD_S = 1.5
# A neighbour that starts opens its own streams, and the router then reconnects without this delay.
MAX_REOPEN_DELAY_S = 1.0


class RouterService:
    """The services ``Router``, ``RouterOperations`` and ``Forwarding``."""

    def __init__(
        self, context: NodeContext, locked_at_monotonic_s: float, build_data_plane: BuildDriver
    ) -> None:
        self._context = context
        self._cluster_id = context.connector.authenticator.cluster_id
        self._catalog = catalog = DeploymentCatalog(context.deployment_directory)
        config = catalog.read_start_config(context.node, partial(read_usable_config, context))
        self._controller = NodeId(Role.CONTROLLER, config.slice_index)
        self._incomplete_selections: asyncio.Queue[LoadedDeployments] = asyncio.Queue(1)
        self._selection_changed = asyncio.Event()
        self._request_state = ServerState()
        self._config_changed = asyncio.Event()
        self._stream_opened = defaultdict[int, asyncio.Event](asyncio.Event)  # by neighbour
        context.event_log.state.record_config(build_forwarding_config(config))
        self._data_plane = build_data_plane(context, build_forwarding_config(config))
        self._data_plane.limits.check_config(config)
        self._shares = self._build_share_transport()
        self._runtime: RouterRuntime = RouterRuntime(
            config,
            context.settings,
            store := SqliteStore(context.store_path),
            context.event_log,
            self._data_plane,
            self._load_config,
            self._shares.send_message,
            locked_at_monotonic_s,
            context.solver_server_path,
        )
        self._states = StateReader(
            self._runtime.get_state,
            self._runtime.get_control_state,
            self._data_plane.is_emulated,
            self._data_plane.measures_deliveries,
        )
        context.event_log.append(_describe_store(store))
        self._shares.receive_message = self._runtime.receive_share_message
        self._hold_state_until_s = asyncio.get_running_loop().time() + STATE_HOLD_S
        self.StreamLinkState = StreamReceiver(
            context,
            forwarding_pb2.LinkStateUpdate,
            self._list_neighbours,
            self._open_link_state,
            carries_deltas=True,
        )

    async def run_forever(self) -> None:
        context, runtime = self._context, self._runtime
        context.sample_sources.append(self._collect_samples)
        async with (
            context.serve(
                self._add_to_server, lambda: compute_max_plan_bytes(runtime.config.network)
            ),
            self._shares.tasks,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(runtime.run_forever())
            tasks.create_task(self._fetch_deployments())
            tasks.create_task(self._follow_addresses())
            tasks.create_task(self._fetch_steps())
            tasks.create_task(self._restore_step())
            tasks.create_task(self._cache_selections())
            tasks.create_task(context.event_log.log_heartbeats(context.settings))
            if not self._data_plane.is_emulated:
                read = self._states.read_measurements
                tasks.create_task(log_driver_readings(read, context.event_log.append))
            running: dict[tuple[Adjacency, str], asyncio.Task[None]] = {}  # with the address
            while await runtime.adjacencies_changed.wait():
                runtime.adjacencies_changed.clear()
                self._config_changed.set()
                self._context = self._context.reload_inventory()
                get_entry = self._context.connector.inventory.get_entry
                expected = {
                    (adjacency, get_entry(NodeId(Role.ROUTER, router)).address)
                    for router, adjacency in runtime.adjacencies.items()
                    if not runtime.is_withdrawn
                }
                for key in running.keys() - expected:
                    running.pop(key).cancel()
                for key in expected - running.keys():
                    running[key] = tasks.create_task(self._connect_neighbour(key[0]))

    async def SendRequest(
        self, message: control_pb2.RouterRequest, call: Call
    ) -> control_pb2.RouterReply:
        await self._context.authorize(call, [self._controller])
        try:
            request = self._request_state.decode_request(message)
            reply = await self._runtime.process_request(request)
            return self._request_state.encode_reply(request, reply, message.cursor)
        except QueueFullError as error:
            await call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, str(error))

    async def WatchStatus(self, _: object, call: Call) -> AsyncIterator[control_pb2.RouterStatus]:
        await self._context.authorize(call, [self._controller, OBSERVER, OPERATOR])
        await self._runtime.is_synchronized.wait()
        async for status in self._runtime.watch_status():
            yield encode_status(status)

    async def GetState(
        self, request: control_pb2.GetStateRequest, call: Call
    ) -> control_pb2.RouterState:
        await self._context.authorize(call, [self._controller, OBSERVER, OPERATOR])
        with suppress(TimeoutError):
            async with asyncio.timeout_at(self._hold_state_until_s):
                await self._runtime.is_synchronized.wait()
        if request.allows_unmeasured:
            state = self._states.read_available_state(needs_rates=True)
        else:
            state = check_offered_rates(self._states.read_state())
        return encode_state(replace(state, expired_routing=self._runtime.find_expired_routing()))

    async def GetTime(self, _: object, call: Call) -> control_pb2.RouterTime:
        await self._context.authorize(call, [NodeId(Role.REPLAYER, self._controller.index)])
        await self._runtime.is_synchronized.wait()
        return control_pb2.RouterTime(clock_s=node_clock.read_time())

    async def GetOperationalState(self, _: object, call: Call) -> operations_pb2.OperationalState:
        routers = (
            NodeId(Role.ROUTER, router) for router in range(self._runtime.topology.router_count)
        )
        await self._context.authorize(call, [OBSERVER, OPERATOR, *routers])
        return encode_operational_state(await self._runtime.confirm_operational_state())

    async def WriteIntent(
        self, message: operations_pb2.IntentWrite, call: Call
    ) -> operations_pb2.OperationalState:
        await self._context.authorize(call, [OPERATOR])
        write = decode_intent_write(message)
        if write.required_deployment_id:
            active_id = self._runtime.get_operational_state().selection.active_id
            selection = LoadedDeployments(active_id, write.required_deployment_id)
            self._read_config(selection)
        self._runtime.receive_intent(write)
        return encode_operational_state(await self._runtime.confirm_operational_state())

    async def ExchangeLinkState(
        self, message: forwarding_pb2.LinkStateUpdate, call: Call
    ) -> forwarding_pb2.LinkStateUpdate:
        sender = await self.StreamLinkState.authorize_sender(call)
        update = decode_link_state(message)
        await self._runtime.adjacencies[sender.index].has_signal.wait()
        response = await self._runtime.respond_to_synchronization(sender.index, update)
        return encode_link_state(response)

    async def _refuse_stream(self, _: AsyncIterator[Any], call: Call) -> object:
        await call.abort(grpc.StatusCode.UNIMPLEMENTED, "this router's data plane is not emulated")

    StreamFlows: Any = _refuse_stream
    StreamConditions: Any = _refuse_stream

    async def WatchIngress(self, request: Any, call: Call) -> AsyncIterator[Any]:
        yield await self._refuse_stream(request, call)

    def _add_to_server(self, server: grpc.aio.Server) -> None:
        control_pb2_grpc.add_RouterServicer_to_server(self, server)
        forwarding_pb2_grpc.add_ForwardingServicer_to_server(self, server)
        operations_pb2_grpc.add_RouterOperationsServicer_to_server(self, server)
        read_state = self._states.read_available_state
        gnmi = GnmiService(self._context, lambda: self._runtime.config, read_state)
        files = DeploymentFileService(self._context, self._runtime.adjacencies_changed.set)
        for service in gnmi, files, self._shares:
            service.add_to_server(server)

    def _collect_samples(self) -> Iterator[Sample]:
        """The lease's alerts must also fire while the device cannot be read."""
        config, state = self._runtime.config, self._states.read_available_state()
        return collect_router_samples(config, state, not state.data_plane_error)

    def _build_share_transport(self) -> ShareTransport:
        return ShareTransport(self._context, lambda: self._runtime.config.network)

    def _list_neighbours(self) -> list[NodeId]:
        return [NodeId(Role.ROUTER, router) for router in self._runtime.adjacencies]

    @contextmanager
    def _open_link_state(
        self, neighbour: int
    ) -> Iterator[Callable[[forwarding_pb2.LinkStateUpdate], None]]:
        def handle_update(message: forwarding_pb2.LinkStateUpdate) -> None:
            update = decode_link_state(message)
            liveness.record_message(
                node_clock.read_time(), message.is_overloaded, message.responds_in_stream
            )
            self._runtime.receive_link_state(neighbour, update, handle_update)

        liveness = self._runtime.adjacencies[neighbour].liveness
        liveness.count_streams(inbound_change=1)
        self._stream_opened[neighbour].set()
        try:
            yield handle_update
        finally:
            liveness.count_streams(inbound_change=-1)

    async def _connect_neighbour(self, adjacency: Adjacency) -> None:
        context, node = self._context, NodeId(Role.ROUTER, adjacency.neighbour)
        liveness, topology = adjacency.liveness, self._runtime.topology
        if context.is_remote(node):
            is_to_neighbour = topology.arc_head == adjacency.neighbour
            arc = is_to_neighbour & (topology.arc_tail == context.node.index)
            liveness.round_trip_s = 2 * float(topology.arc_latency_ms[arc].max(initial=0.0)) / 1000
            liveness.hello_interval_s = HELLO_INTERVAL_S
        else:
            liveness.hello_interval_s = compute_local_hello_interval(topology.arc_count)
        stream_opened = self._stream_opened[adjacency.neighbour]
        async with context.open_channel(node) as channel, asyncio.TaskGroup() as tasks:
            client = ForwardingClient(channel, context.node)
            client.max_reopen_delay_s = MAX_REOPEN_DELAY_S
            tasks.create_task(self._run_streams(adjacency, client))
            stream_opened.clear()
            while await stream_opened.wait():
                stream_opened.clear()
                client.reopen_streams()

    async def _run_streams(self, adjacency: Adjacency, client: ForwardingClient) -> None:
        await adjacency.run_streams(client)

    def _read_config(self, selection: LoadedDeployments) -> RouterConfig:
        config = read_usable_config(self._context, selection)
        self._data_plane.limits.check_config(config)
        return config

    def _load_config(self, selection: LoadedDeployments) -> RouterConfig:
        try:
            config = self._read_config(selection)
        except InputError:
            with suppress(asyncio.QueueFull):  # The core retries, and so repeats the request.
                self._incomplete_selections.put_nowait(selection)
            raise
        # A router that going back has removed can be added again to another slice.
        self._controller = NodeId(Role.CONTROLLER, config.slice_index)
        self._selection_changed.set()
        return config

    async def _cache_selections(self) -> None:
        while await self._selection_changed.wait():
            self._selection_changed.clear()
            arguments = self._context.node, self._runtime.get_operational_state().selection
            with suppress(OSError):  # The store has the selection too, and reports a full disk.
                await asyncio.to_thread(self._catalog.write_selection, *arguments)
                advertisements = self._runtime.get_control_state().status.advertisements
                records = select_latest(e for e in advertisements if isinstance(e, IntentRecord))
                if record := records.get(DEPLOYMENT_KEY):
                    await asyncio.to_thread(self._catalog.write_step, self._cluster_id, record)

    async def _restore_step(self) -> None:
        """Flood the copy of the last step, which any later step supersedes."""
        with suppress(InputError):  # The copy, or the first deployment, is damaged.
            if record := self._catalog.read_mirrored_step(self._cluster_id, self._context.node):
                saved_records = self._runtime.get_operational_state().records
                if DEPLOYMENT_KEY not in select_latest(saved_records):
                    self._receive_step(record)

    def _receive_step(self, record: IntentRecord) -> None:
        nonce = self._runtime.get_operational_state().boot_nonce
        for each in IntentRecord(BALLOT_KEY, record.version._replace(step=0)), record:
            self._runtime.receive_intent(IntentWrite((each,), nonce))

    async def _fetch_deployments(self) -> None:
        while True:
            for deployment_id in (await self._incomplete_selections.get()).deployment_ids:
                await fetch_deployment(self._context, deployment_id)

    async def _fetch_steps(self) -> None:
        """A router without live links may have missed the migration that replaced its bundles."""
        for attempt in itertools.count():
            await self._runtime.is_isolated.wait()
            await asyncio.sleep(FETCH_INTERVAL_S)
            if not self._runtime.is_isolated.is_set():
                continue
            mirrors = list_mirrors(self._runtime.config.network)
            if record := await fetch_step(self._context, mirrors[attempt % len(mirrors)]):
                self._receive_step(record)

    async def _follow_addresses(self) -> None:
        """Only the addresses of the routers that a migration has added can be missing or wrong."""
        while not self._catalog.is_added_router(self._get_last_router()):
            await self._config_changed.wait()
            self._config_changed.clear()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._fetch_addresses())
            tasks.create_task(self._correct_addresses())

    def _get_last_router(self) -> NodeId:
        return NodeId(Role.ROUTER, self._runtime.topology.router_count - 1)

    async def _fetch_addresses(self) -> None:
        """Only share messages need the address of a router that is no neighbour."""
        while True:
            await asyncio.sleep(FETCH_INTERVAL_S)
            if str(self._get_last_router()) not in self._context.connector.inventory.entries:
                await fetch_deployment(self._context, self._runtime.config.deployment_id)
                self._context = self._context.reload_inventory()

    async def _correct_addresses(self) -> None:
        while True:
            context = self._context.reload_inventory()
            await wait_for_new_address(context, lambda: self._runtime.config.network)
            self._runtime.adjacencies_changed.set()


def read_usable_config(context: NodeContext, selection: LoadedDeployments) -> RouterConfig:
    """Raise ``InputError`` if this machine lacks a file, or the address of a neighbour."""
    catalog = DeploymentCatalog(context.deployment_directory)
    config = catalog.read_router_config(context.node.index, selection)
    inventory = context.reload_inventory().connector.inventory
    topology = build_forwarding_config(config).network.topology
    inventory.check_routers(topology.arc_head[topology.find_outgoing_arcs(config.router)].tolist())
    return config


def _describe_store(store: SqliteStore) -> StoreOpened:
    corrupt_paths = store.path.parent.glob(f"{store.path.name}.corrupt-*")
    return StoreOpened(
        node_clock.read_time(),
        BOOT_ID_PATH.read_text().strip(),
        store.marker is not WriteMarker.INVALID,
        max((path.name for path in corrupt_paths), default=""),
        find_birth_time(store.path),
        store.read_write_age(),
        store.has_copied_marker(),
    )
