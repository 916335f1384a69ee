"""Applies a scenario's faults to the links of a packet network."""

import asyncio
import logging
from itertools import chain, groupby
from operator import attrgetter

from geltrun.lab.emulator.fault_schedule import list_fault_changes
from geltrun.lab.packets.network import PacketNetwork
from geltrun.model.errors import RunError
from geltrun.model.scenario import ROUTER_CRASHES, FaultKind, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.node.timer import sleep_until

logger = logging.getLogger(__name__)


async def inject_link_faults(
    network: PacketNetwork, scenario: Scenario, settings: ClusterSettings
) -> None:
    """A router that restarts at once keeps its links, so only its agent restarts."""
    faults = [f for f in scenario.faults if f.kind in {FaultKind.LINK_DOWN, *ROUTER_CRASHES}]
    active: dict[tuple[FaultKind, int], list[int]] = {}  # the links of each fault in force
    for time_s, changes in groupby(list_fault_changes(faults, settings), attrgetter("time_s")):
        for change in changes:
            kind, target = key = change.fault.kind, change.fault.target
            is_link = kind is FaultKind.LINK_DOWN
            links = [target] if is_link else scenario.topology.find_router_links(target)
            active[key] = links if change.is_active else []
        await sleep_until(time_s)
        try:
            await asyncio.to_thread(network.set_failed_links, list(chain(*active.values())))
        except RunError as error:
            logger.error("cannot apply this link fault or any later one: %s", error)
            raise
