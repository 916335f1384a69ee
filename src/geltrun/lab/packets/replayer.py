"""The replayer of a packet network: it sends its slice's traffic, and serves no counters."""

import asyncio
import math
import os
from contextlib import ExitStack, closing
from typing import NoReturn

from geltrun.clock import node_clock
from geltrun.drivers.ovs.switch import ANNOUNCEMENT_INTERVAL_S
from geltrun.lab.ingress.emulator import IngressEmulator
from geltrun.lab.packets.layout import Layout
from geltrun.lab.packets.network import route_host_traffic
from geltrun.lab.packets.sender import BATCH_INTERVAL_S, PacketSender
from geltrun.lab.packets.system import schedule_packet_process
from geltrun.model.errors import InputError
from geltrun.model.scenario import Scenario
from geltrun.node.context import NodeContext
from geltrun.protocols.rpc.telemetry_service import TelemetryService
from geltrun.storage.deployment import read_network

ANNOUNCEMENT_TIMEOUT_S = 3 * ANNOUNCEMENT_INTERVAL_S
INGRESS_INTERVAL_S = 0.05


async def serve_packet_replayer(context: NodeContext, scenario: Scenario, layout: Layout) -> None:
    """Run until the task is cancelled. Before cycle 0 it sends the first row's traffic."""
    schedule_packet_process(os.getpid())
    routers = read_network(context.deployment_directory).find_slice_routers(context.node.index)
    ingress = IngressEmulator(scenario, context.settings, routers, context.event_log.append)
    with ExitStack() as stack:
        senders = {
            router: stack.enter_context(closing(PacketSender(layout, scenario.topology, router)))
            for router in routers
        }
        service = TelemetryService(context, _refuse_read)
        async with context.serve(service.add_to_server), asyncio.TaskGroup() as tasks:
            if ingress.has_moves:
                tasks.create_task(_follow_announcements(ingress, senders, layout, context))
            await _send_traffic(context, scenario, ingress, senders)


async def _refuse_read(*_: object) -> NoReturn:
    raise InputError("the replayer of a packet network has no counters; read the routers' by gNMI")


async def _send_traffic(
    context: NodeContext,
    scenario: Scenario,
    ingress: IngressEmulator,
    senders: dict[int, PacketSender],
) -> None:
    row, fraction = -1, None
    sent_at_s = node_clock.read_time()
    while True:
        await asyncio.sleep(BATCH_INTERVAL_S - node_clock.read_time() % BATCH_INTERVAL_S)
        previous_s, sent_at_s = sent_at_s, node_clock.read_time()
        scenario_s = context.settings.to_scenario_seconds(sent_at_s)
        previous_row, row = row, scenario.get_row(0, scenario_s)
        previous_fraction, fraction = fraction, ingress.timeline.get_fractions(scenario_s)
        for router, sender in senders.items():
            if row != previous_row or fraction is not previous_fraction:
                site_gbps = scenario.select_site_rates(sender.site, scenario.traffic.rate_gbps[row])
                sender.set_rates(site_gbps * fraction[router])
            sender.send_packets(sent_at_s - previous_s)


async def _follow_announcements(
    ingress: IngressEmulator, senders: dict[int, PacketSender], layout: Layout, context: NodeContext
) -> None:
    """Move traffic among a site's routers, also that of the programs in its namespace."""
    heard_at_s, host_routers = dict.fromkeys(senders, -math.inf), dict[int, int]()
    while True:
        now_s = node_clock.read_time()
        for router, sender in senders.items():
            if state := sender.receive_announcement():
                heard_at_s[router] = now_s
            if state or now_s > heard_at_s[router] + ANNOUNCEMENT_TIMEOUT_S:
                ingress.report_state(router, state)
        ingress.update(now_s)
        is_in_service = ingress.timeline.get_state(context.settings.to_scenario_seconds(now_s))
        for router, sender in senders.items():
            current = host_routers.setdefault(sender.site, router)
            if is_in_service[router] and not is_in_service[current]:
                host_routers[sender.site] = router
                await asyncio.to_thread(route_host_traffic, layout, sender.site, router)
        await asyncio.sleep(INGRESS_INTERVAL_S)
