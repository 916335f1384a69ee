"""The replayer process: one slice's true traffic, link signals and telemetry feed."""

import asyncio
import time
from collections.abc import AsyncGenerator, AsyncIterator
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import partial
from typing import Any

import grpc
import numpy as np

from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.model.flows import SiteConditions
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import ROUTER_CRASHES, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.node.context import NodeContext
from geltrun.protocols.rpc.generated import telemetry_pb2, telemetry_pb2_grpc
from geltrun.protocols.rpc.streams import ForwardingClient
from geltrun.protocols.rpc.telemetry_messages import encode_telemetry
from geltrun.storage.deployment import read_network

MAX_CYCLES_PER_READ = 64


async def serve_replayer(context: NodeContext, scenario: Scenario) -> None:
    """Run the replayer until the task is cancelled."""
    network = read_network(context.deployment_directory)
    feed = TelemetryFeed(scenario, network.site_slice, context.node.index)
    # The feed is not thread-safe, and a cancelled call leaves its read running.
    with ThreadPoolExecutor(max_workers=1) as executor:
        service = TelemetryService(context, feed, executor)
        add_service = partial(telemetry_pb2_grpc.add_TelemetryServicer_to_server, service)
        async with context.serve(add_service), asyncio.TaskGroup() as tasks:
            for site in network.find_slice_sites(context.node.index):
                tasks.create_task(_stream_conditions(context, scenario, site))


class TelemetryService:
    """Service ``Telemetry`` of ``telemetry.proto``."""

    def __init__(self, context: NodeContext, feed: TelemetryFeed, executor: Executor) -> None:
        self._context = context
        self._feed = feed
        self._executor = executor

    async def Read(  # noqa: N802 (gRPC dictates the method name)
        self, request: telemetry_pb2.ReadRequest, call: grpc.aio.ServicerContext[Any, Any]
    ) -> AsyncIterator[telemetry_pb2.TelemetrySample]:
        await self._context.authorize(call, [NodeId(Role.CONTROLLER, self._context.node.index)])
        if not 0 <= request.last_cycle - request.first_cycle < MAX_CYCLES_PER_READ:
            await call.abort(
                grpc.StatusCode.INVALID_ARGUMENT,
                f"first_cycle {request.first_cycle} and last_cycle {request.last_cycle} "
                f"must span 1 to {MAX_CYCLES_PER_READ} cycles",
            )
        # The last sample is prepared before its cycle starts, which keeps it off the cycle's
        # critical path, but no earlier than the cycle before.
        settings = self._context.settings
        await _sleep_until(settings.get_cycle_start(request.last_cycle) - settings.cycle_s / 2)
        samples = await asyncio.get_running_loop().run_in_executor(
            self._executor, self._feed.read, request.first_cycle, request.last_cycle
        )
        await _sleep_until(settings.get_cycle_start(request.last_cycle))
        for sample in samples:
            yield encode_telemetry(sample)


def build_conditions(
    scenario: Scenario, settings: ClusterSettings, site: int, cycle: int
) -> SiteConditions:
    """A link has no signal while it is down, or while the router at its other end stays down."""
    source, target = scenario.topology.link_source, scenario.topology.link_target
    is_down = np.zeros(len(source), np.bool_)
    is_down[scenario.find_failed_links(cycle)] = True
    for fault in scenario.faults:
        is_in_outage = fault.start_cycle <= cycle < (fault.end_cycle or fault.start_cycle)
        if is_in_outage and fault.kind in ROUTER_CRASHES and fault.target != site:
            is_down |= (source == fault.target) | (target == fault.target)
    own_down_links = np.flatnonzero(is_down & ((source == site) | (target == site)))
    return SiteConditions(
        settings.get_cycle_start(cycle),
        scenario.get_offered_rates(site, cycle),
        tuple(own_down_links.tolist()),
    )


async def _stream_conditions(context: NodeContext, scenario: Scenario, site: int) -> None:
    settings = context.settings

    async def generate_conditions() -> AsyncGenerator[SiteConditions]:
        """Yield the current cycle's conditions, then each later cycle's half a cycle ahead."""
        cycle = settings.get_cycle(time.time())
        while True:
            yield build_conditions(scenario, settings, site, cycle)
            await _sleep_until(settings.get_cycle_start(cycle) + settings.cycle_s / 2)
            cycle = max(cycle + 1, settings.get_cycle(time.time()))

    async with context.open_channel(NodeId(Role.ROUTER, site)) as channel:
        await ForwardingClient(channel, context.node).stream_conditions(generate_conditions)


async def _sleep_until(time_s: float) -> None:
    # The loop covers a wall clock that is adjusted during the sleep.
    while (remaining_s := time_s - time.time()) > 0:
        await asyncio.sleep(min(remaining_s, 1.0))
