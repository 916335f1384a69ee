"""The replayer process: one slice's true traffic, link signals and telemetry feed."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace

from geltrun.clock import node_clock
from geltrun.lab.emulator.conditions import ConditionSchedule
from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.lab.emulator.network_follower import NetworkFollower
from geltrun.lab.emulator.router_time import correct_clock
from geltrun.lab.ingress.announcements import AnnouncementWatcher, MoveLog
from geltrun.model.deployment import Network
from geltrun.model.flows import SiteConditions
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import Telemetry
from geltrun.node.context import NodeContext
from geltrun.node.timer import sleep_until
from geltrun.protocols.rpc.streams import ForwardingClient
from geltrun.protocols.rpc.telemetry_service import TelemetryService
from geltrun.storage.deployment import read_network

# Conditions are sent up to half a cycle ahead. A router of 0.5.0 holds only two more.
MAX_PENDING_CONDITIONS = 6


async def serve_replayer(context: NodeContext, scenario: Scenario) -> None:
    """Run the replayer until the task is cancelled.

    It starts over after a migration that adds a router, and after a correction of its clock.
    """
    first_network = read_network(context.deployment_directory)
    follower, move_log = NetworkFollower(context, first_network), MoveLog(context)
    while True:
        network, current = follower.network, scenario
        if network is not first_network:
            current = replace(scenario, topology=network.topology)
        async with asyncio.TaskGroup() as tasks:
            arguments = current, network, first_network.topology.router_count, move_log
            task = tasks.create_task(_serve_network(context.reload_inventory(), *arguments))
            routers = network.find_slice_routers(context.node.index)
            change = tasks.create_task(follower.wait_for_change())
            correction = tasks.create_task(correct_clock(context.reload_inventory(), routers))
            await asyncio.wait([change, correction], return_when=asyncio.FIRST_COMPLETED)
            if correction.done():
                move_log.cancel_moves(correction.result())
            for each in task, change, correction:
                each.cancel()


async def _serve_network(
    context: NodeContext,
    scenario: Scenario,
    network: Network,
    first_router_count: int,
    move_log: MoveLog,
) -> None:
    async def read_samples(
        first_cycle: int, cycle: int, offset_s: float, reader: str
    ) -> list[Telemetry]:
        settings = context.settings
        # The last sample is prepared early, which keeps it off the cycle's critical path.
        lead_s = watcher.emulator.delay_s if scenario.has_ingress_moves else settings.cycle_s / 2
        await sleep_until(settings.get_time(cycle, offset_s) - lead_s)
        loop = asyncio.get_running_loop()
        samples = await loop.run_in_executor(
            executor, feed.read, first_cycle, cycle, offset_s, reader
        )
        await sleep_until(settings.get_time(cycle, offset_s))
        return samples

    index = context.node.index
    routers = network.find_slice_routers(index)
    watcher = AnnouncementWatcher(context, scenario, routers, first_router_count, move_log)
    timeline, read_interval_s = watcher.emulator.timeline, context.settings.read_interval_s
    schedule = ConditionSchedule(scenario, context.settings, routers, index, timeline)
    feed = TelemetryFeed(scenario, network.router_slice, index, read_interval_s, timeline)
    # The feed is not thread-safe, and a cancelled call leaves its read running.
    with ThreadPoolExecutor(1) as executor:
        service = TelemetryService(context, read_samples)
        async with context.serve(service.add_to_server), asyncio.TaskGroup() as tasks:
            tasks.create_task(watcher.run())
            for router in routers:
                has_moved = watcher.move_events[router]
                tasks.create_task(_stream_conditions(context, schedule, router, has_moved))
            await asyncio.Future()


async def _stream_conditions(
    context: NodeContext, schedule: ConditionSchedule, router: int, has_moved: asyncio.Event
) -> None:
    settings = context.settings

    async def wait_for_move(until_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(until_s - node_clock.read_time()):
                await has_moved.wait()
        return has_moved.is_set()

    async def generate_conditions() -> AsyncGenerator[SiteConditions]:
        """Yield the current conditions, then each later one ahead of its time.

        A move outdates those that were sent ahead, and the router replaces them with their repeats.
        """
        has_moved.set()
        while True:
            if has_moved.is_set():
                has_moved.clear()
                sent_times_s = deque([0.0], MAX_PENDING_CONDITIONS)
                cycle = settings.get_cycle(node_clock.read_time())
            changes = schedule.list_conditions(router, cycle)
            past_count = sum(each.effective_at_s <= node_clock.read_time() for each in changes)
            for conditions in changes[max(past_count - 1, 0) :]:
                send_at_s = conditions.effective_at_s - settings.cycle_s / 2
                if await wait_for_move(max(send_at_s, sent_times_s[0])):
                    break
                sent_times_s.append(conditions.effective_at_s)
                yield conditions
            await wait_for_move(settings.get_cycle_start(cycle) + settings.cycle_s / 2)
            cycle = max(cycle + 1, settings.get_cycle(node_clock.read_time()))

    async with context.open_channel(NodeId(Role.ROUTER, router)) as channel:
        await ForwardingClient(channel, context.node).stream_conditions(generate_conditions)
