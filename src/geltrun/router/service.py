"""The router process: its gRPC services, and who may call each."""

import asyncio
import math
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, suppress

import grpc

from geltrun.clock import node_clock
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import InputError
from geltrun.model.events import LinkStatusChanged, MigrationStepApplied
from geltrun.model.link_state import select_own_links
from geltrun.model.migration import LoadedDeployments
from geltrun.model.node import NodeId, Role
from geltrun.node.context import Call, NodeContext
from geltrun.node.monitoring.router_metrics import collect_router_samples
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.gnmi.service import GnmiService
from geltrun.protocols.rpc.clients import CONTEXT_METADATA_KEY, get_causal_context
from geltrun.protocols.rpc.control_messages import (
    decode_request,
    encode_reply,
    encode_state,
    encode_status,
)
from geltrun.protocols.rpc.deployment_files import DeploymentFileService, fetch_deployment
from geltrun.protocols.rpc.forwarding_messages import (
    decode_link_state,
    encode_link_state,
)
from geltrun.protocols.rpc.generated import (
    control_pb2,
    control_pb2_grpc,
    forwarding_pb2,
    forwarding_pb2_grpc,
    operations_pb2_grpc,
)
from geltrun.protocols.rpc.share_streams import ShareSender, ShareService
from geltrun.protocols.rpc.streams import authorize_sender, consume_stream
from geltrun.protocols.rpc.unix_streams import build_forwarding_client, serve_unix_streams
from geltrun.router.adjacency import Adjacency
from geltrun.router.data_plane import BuildDataPlane
from geltrun.router.liveness import HELLO_INTERVAL_S, LOCAL_HELLO_INTERVAL_S, MAX_LOCAL_HELLO_ARCS
from geltrun.router.migration import build_forwarding_config
from geltrun.router.operations_service import OperationsService, read_usable_config
from geltrun.router.runtime import RouterRuntime
from geltrun.router.sequencer import QueueFullError
from geltrun.storage.log_checkpoint import LoggedState
from geltrun.storage.selection import DeploymentCatalog
from geltrun.storage.store import SqliteStore

# ruff: noqa: N802 (gRPC dictates the method names)

# For this long after its start, a router that is still synchronizing holds a read of its state.
STATE_HOLD_S = 1.5


def _record_initial_state(state: LoggedState, config: RouterConfig) -> None:
    """A starting router logs no event for its deployments, nor for the links that are up."""
    other_id = config.other.deployment_id if config.other else ""
    state.record_event(MigrationStepApplied(0.0, config.deployment_id, other_id))
    topology = config.network.topology
    for link in select_own_links(topology, config.site, range(topology.link_count)):
        state.record_event(LinkStatusChanged(0.0, link, is_up=True))


async def serve_router(
    context: NodeContext, build_data_plane: BuildDataPlane, locked_at_monotonic_s: float = math.inf
) -> None:
    """Run the router until the task is cancelled."""
    catalog = DeploymentCatalog(context.deployment_directory)
    config = catalog.read_router_config(context.node.index, catalog.read_selection(context.node))

    incomplete_selections: asyncio.Queue[LoadedDeployments] = asyncio.Queue(1)

    def load_config(selection: LoadedDeployments) -> RouterConfig:
        try:
            next_config = read_usable_config(context, selection)
        except InputError:
            with suppress(asyncio.QueueFull):  # The core retries, and so repeats the request.
                incomplete_selections.put_nowait(selection)
            raise
        with suppress(OSError):  # The store has the selection too, and reports a full disk.
            catalog.write_selection(context.node, selection)
        return next_config

    _record_initial_state(context.event_log.state, build_forwarding_config(config))
    store = SqliteStore(context.store_path)
    data_plane = build_data_plane(context, build_forwarding_config(config))
    share_sender = ShareSender(context)
    runtime = RouterRuntime(
        config,
        context.settings,
        store,
        context.event_log,
        data_plane,
        load_config,
        share_sender.send_message,
        locked_at_monotonic_s,
    )
    context.sample_sources.append(
        lambda: collect_router_samples(data_plane.config, runtime.get_state())
    )
    forwarding = ForwardingService(context, runtime)
    shares = ShareService(context, lambda: data_plane.config.network, runtime.receive_share_message)

    def add_services(server: grpc.aio.Server) -> None:
        control_pb2_grpc.add_RouterServicer_to_server(
            ControlService(context, config, runtime), server
        )
        forwarding_pb2_grpc.add_ForwardingServicer_to_server(forwarding, server)
        operations_pb2_grpc.add_RouterOperationsServicer_to_server(
            OperationsService(context, runtime), server
        )
        GnmiService(context, lambda: data_plane.config, runtime.get_state).add_to_server(server)
        DeploymentFileService(context).add_to_server(server)
        shares.add_to_server(server)

    async with (
        context.serve(add_services),
        AsyncExitStack() as stack,
        share_sender.tasks,
        asyncio.TaskGroup() as tasks,
    ):
        if context.unix_peers:
            address = context.connector.inventory.get_entry(context.node).address
            await stack.enter_async_context(serve_unix_streams(address, forwarding, shares))
        tasks.create_task(runtime.run_forever())
        tasks.create_task(_fetch_deployments(context, incomplete_selections))
        tasks.create_task(context.event_log.log_heartbeats(context.settings))
        running: dict[Adjacency, asyncio.Task[None]] = {}
        while True:
            await runtime.adjacencies_changed.wait()
            runtime.adjacencies_changed.clear()
            for adjacency in running.keys() - runtime.adjacencies.values():
                running.pop(adjacency).cancel()
            context = context.reload_inventory()
            for neighbour, adjacency in runtime.adjacencies.items():
                if adjacency not in running:
                    connection = _run_adjacency(context, runtime, neighbour, adjacency)
                    running[adjacency] = tasks.create_task(connection)


async def _fetch_deployments(
    context: NodeContext, selections: asyncio.Queue[LoadedDeployments]
) -> None:
    while True:
        selection = await selections.get()
        for deployment_id in filter(None, [selection.active_id, selection.other_id]):
            await fetch_deployment(context, deployment_id)


async def _run_adjacency(
    context: NodeContext, runtime: RouterRuntime, neighbour: int, adjacency: Adjacency
) -> None:
    node = NodeId(Role.ROUTER, neighbour)
    if context.is_remote(node):
        adjacency.liveness.hello_interval_s = HELLO_INTERVAL_S
    elif runtime.topology.arc_count <= MAX_LOCAL_HELLO_ARCS:
        adjacency.liveness.hello_interval_s = LOCAL_HELLO_INTERVAL_S
    async with context.open_channel(node) as channel, asyncio.TaskGroup() as tasks:
        client = build_forwarding_client(context, node, channel)
        tasks.create_task(adjacency.run_streams(client))
        tasks.create_task(runtime.data_plane.run_adjacency(neighbour, client))


class ControlService:
    """Service ``Router`` of ``control.proto``."""

    def __init__(self, context: NodeContext, config: RouterConfig, runtime: RouterRuntime) -> None:
        self._context = context
        self._runtime = runtime
        self._controller = NodeId(Role.CONTROLLER, config.slice_index)
        self._slice_sites = config.network.find_slice_sites(config.slice_index)
        self._readers = (self._controller, OBSERVER, OPERATOR)
        self._hold_state_until_s = asyncio.get_running_loop().time() + STATE_HOLD_S

    async def SendRequest(
        self, message: control_pb2.RouterRequest, call: Call
    ) -> control_pb2.RouterReply:
        await self._context.authorize(call, [self._controller])
        data_plane, token = self._runtime.data_plane, get_causal_context(call.invocation_metadata())
        data_plane.merge_causal_context(token, self._slice_sites)
        try:
            reply = encode_reply(await self._runtime.process_request(decode_request(message)))
        except InputError as error:
            await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))
        except QueueFullError as error:
            await call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, str(error))
        token = data_plane.get_causal_context([self._context.node.index])
        call.set_trailing_metadata(((CONTEXT_METADATA_KEY, token),))
        return reply

    async def WatchStatus(
        self, _: control_pb2.WatchStatusRequest, call: Call
    ) -> AsyncIterator[control_pb2.RouterStatus]:
        await self._context.authorize(call, self._readers)
        await self._runtime.wait_until_synchronized()
        async for status in self._runtime.watch_status():
            yield encode_status(status)

    async def GetState(self, _: control_pb2.GetStateRequest, call: Call) -> control_pb2.RouterState:
        await self._context.authorize(call, self._readers)
        with suppress(TimeoutError):
            async with asyncio.timeout_at(self._hold_state_until_s):
                await self._runtime.wait_until_synchronized()
        return encode_state(self._runtime.get_state())


class ForwardingService:
    """Service ``Forwarding`` of ``forwarding.proto``. A data plane may serve two methods."""

    def __init__(self, context: NodeContext, runtime: RouterRuntime) -> None:
        self._context = context
        self._runtime = runtime
        self.StreamFlows = getattr(runtime.data_plane, "StreamFlows", _refuse_call)
        self.StreamConditions = getattr(runtime.data_plane, "StreamConditions", _refuse_call)

    @property
    def _neighbours(self) -> list[NodeId]:
        return [NodeId(Role.ROUTER, site) for site in self._runtime.adjacencies]

    async def StreamLinkState(
        self, messages: AsyncIterator[forwarding_pb2.LinkStateUpdate], call: Call
    ) -> forwarding_pb2.StreamSummary:
        def handle_update(message: forwarding_pb2.LinkStateUpdate) -> None:
            liveness.record_message(node_clock.read_time(), message.is_overloaded)
            self._runtime.receive_link_state(sender.index, decode_link_state(message))

        sender = await authorize_sender(self._context, call, self._neighbours)
        liveness = self._runtime.adjacencies[sender.index].liveness
        liveness.count_streams(inbound_change=1)
        try:
            return await consume_stream(messages, sender, handle_update)
        finally:
            liveness.count_streams(inbound_change=-1)

    async def ExchangeLinkState(
        self, message: forwarding_pb2.LinkStateUpdate, call: Call
    ) -> forwarding_pb2.LinkStateUpdate:
        sender = await authorize_sender(self._context, call, self._neighbours)
        try:
            update = decode_link_state(message)
        except InputError as error:
            await call.abort(grpc.StatusCode.INVALID_ARGUMENT, str(error))
        await self._runtime.adjacencies[sender.index].has_signal.wait()
        return encode_link_state(self._runtime.respond_to_synchronization(sender.index, update))


async def _refuse_call(_: object, call: Call) -> None:
    await call.abort(grpc.StatusCode.UNIMPLEMENTED, "this router's data plane is not emulated")
