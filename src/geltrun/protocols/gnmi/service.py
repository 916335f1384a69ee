"""A router's read-only gNMI service."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing
from functools import lru_cache, partial

import grpc
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from geltrun.model.deployment import RouterConfig
from geltrun.model.messages import RouterState
from geltrun.model.node import NodeId, Role, strip_instance
from geltrun.node.call_errors import RequestError
from geltrun.node.context import Call, NodeContext
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.gnmi.notifications import ENCODINGS, NotificationBuilder, check_encoding
from geltrun.protocols.gnmi.selection import select_paths
from geltrun.protocols.gnmi.subscription import Subscription
from geltrun.protocols.gnmi.tree import VERSION_BY_MODULE, Column, build_columns
from geltrun.storage.identifiers import read_identifiers

# ruff: noqa: N802 (gRPC dictates the method names)

GNMI_VERSION = "0.8.0"
MAX_REQUEST_BYTES = 64 * 2**10
MAX_GET_LEAF_COUNT = 5000
MAX_SUBSCRIPTION_COUNT = 8


class GnmiService:
    def __init__(
        self,
        context: NodeContext,
        get_config: Callable[[], RouterConfig],
        get_state: Callable[[], RouterState],
    ) -> None:
        self._context = context
        self._get_state = get_state
        self._get_config = get_config
        self._build_columns = lru_cache(maxsize=1)(
            lambda topology: build_columns(
                topology, read_identifiers(context.cluster_directory, topology)
            )
        )
        config = get_config()
        controllers = [
            NodeId(Role.CONTROLLER, index) for index in range(config.network.slice_count)
        ]
        # Every controller estimates the whole traffic matrix, so it reads every router.
        self._readers: list[NodeId | str] = [OBSERVER, OPERATOR, *controllers]
        self._subscription_counts = Counter[str]()
        # One Get at a time per caller bounds memory, and no client waits for another.
        self._get_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._next_get_at_s: dict[str, float] = defaultdict(float)

    @property
    def _columns(self) -> list[Column]:
        return self._build_columns(self._get_config().network.topology)

    def add_to_server(self, server: grpc.aio.Server) -> None:
        gnmi_pb2_grpc.add_gNMIServicer_to_server(self, server)

    async def Capabilities(
        self, _: gnmi_pb2.CapabilityRequest, call: Call
    ) -> gnmi_pb2.CapabilityResponse:
        await self._context.authorize(call, self._readers)
        response = gnmi_pb2.CapabilityResponse(
            supported_encodings=ENCODINGS,
            gNMI_version=GNMI_VERSION,
        )
        for name, version in VERSION_BY_MODULE.items():
            organization = "OpenConfig working group" if name.startswith("openconfig") else name
            response.supported_models.add(name=name, organization=organization, version=version)
        return response

    async def Get(self, request: gnmi_pb2.GetRequest, call: Call) -> gnmi_pb2.GetResponse:
        caller = await self._context.authorize(call, self._readers)
        _check_request(request)
        async with self._get_locks[caller]:
            # A caller gets at most half of the event loop. Another's call needs many iterations.
            await asyncio.sleep(self._next_get_at_s[caller] - time.monotonic())
            start_cpu_s = time.thread_time()
            try:
                return await self._build_get_response(request)
            finally:
                self._next_get_at_s[caller] = time.monotonic() + time.thread_time() - start_cpu_s

    async def Set(self, _: gnmi_pb2.SetRequest, call: Call) -> None:
        detail = "Set is unsupported; only a plan from the slice's controller changes a router"
        await call.abort(grpc.StatusCode.UNIMPLEMENTED, detail)

    async def Subscribe(
        self, messages: AsyncIterator[gnmi_pb2.SubscribeRequest], call: Call
    ) -> None:
        controller = NodeId(Role.CONTROLLER, self._get_config().slice_index)
        caller = strip_instance(
            await self._context.authorize(call, (OBSERVER, OPERATOR, controller))
        )
        # Streams are not paced, and a controller's bug must not delay the router's hellos.
        if caller == str(controller) and self._subscription_counts[caller]:
            detail = f"{controller} already has a subscription; a controller may have one"
            await call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
        if self._subscription_counts.total() >= MAX_SUBSCRIPTION_COUNT:
            detail = f"{MAX_SUBSCRIPTION_COUNT} subscriptions are already open"
            await call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
        self._subscription_counts[caller] += 1
        try:
            requests = aiter(messages)
            # Any other first message has an empty subscription list, which is refused.
            request = await anext(requests, gnmi_pb2.SubscribeRequest())
            _check_request(request)
            subscription = Subscription(
                self._columns,
                partial(self._read_subscribed_state, self._get_config()),
                request.subscribe,
                self._context.settings.gnmi_max_updates,
            )
            async with aclosing(subscription.generate_responses(requests)) as responses:
                async for response in responses:
                    await call.write(response)
        finally:
            self._subscription_counts[caller] -= 1

    def _read_subscribed_state(self, config: RouterConfig) -> RouterState:
        """A subscription's columns are those of ``config``."""
        topologies = config.network.topology, self._get_config().network.topology
        if len({(each.router_count, each.arc_count) for each in topologies}) > 1:
            raise RequestError(grpc.StatusCode.UNAVAILABLE, "the topology changed; subscribe again")
        return self._get_state()

    async def _build_get_response(self, request: gnmi_pb2.GetRequest) -> gnmi_pb2.GetResponse:
        check_encoding(request.encoding)
        paths = request.path or [gnmi_pb2.Path()]
        state, response, leaf_count = self._get_state(), gnmi_pb2.GetResponse(), 0
        for index, selections in enumerate(select_paths(self._columns, request, paths)):
            if not any(selection.column.is_available(state) for selection in selections):
                detail = f"path[{index}] needs the device: {state.data_plane_error}"
                raise RequestError(grpc.StatusCode.UNAVAILABLE, detail)
            builders: dict[float, NotificationBuilder] = {}  # by the time of their values
            # The whole tree is operational state.
            for selection in [] if request.type == gnmi_pb2.GetRequest.CONFIG else selections:
                async for rows in selection.read_batches(state):
                    leaf_count += len(rows)
                    if leaf_count > MAX_GET_LEAF_COUNT:
                        detail = f"the paths have over {MAX_GET_LEAF_COUNT} leaves; use Subscribe"
                        raise RequestError(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
                    for time_s, group in selection.column.group_by_time(state, rows).items():
                        if time_s not in builders:
                            notification = response.notification.add()
                            builders[time_s] = NotificationBuilder(notification, request, time_s)
                        builders[time_s].add_subtrees(selection, group)
            if not builders:
                raise RequestError(grpc.StatusCode.NOT_FOUND, f"path[{index}] has no data")
            for builder in builders.values():
                builder.finish()
        return response


def _check_request(request: gnmi_pb2.GetRequest | gnmi_pb2.SubscribeRequest) -> None:
    if (byte_count := request.ByteSize()) > MAX_REQUEST_BYTES:
        detail = f"the request has {byte_count} bytes; the maximum is {MAX_REQUEST_BYTES}"
        raise RequestError(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
    # Ignoring one can give a wrong result: current values for a History request, for example.
    if request.extension:
        raise RequestError(grpc.StatusCode.UNIMPLEMENTED, "gNMI extensions are unsupported")
