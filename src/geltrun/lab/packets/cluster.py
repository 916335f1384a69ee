"""A whole cluster whose routers program switches, for a fixed number of cycles."""

import asyncio
import logging
from collections.abc import Callable

from geltrun.lab.packets.faults import inject_link_faults
from geltrun.lab.packets.layout import LINK_NAME
from geltrun.lab.packets.network import PacketNetwork, create_network
from geltrun.lab.packets.roles import load_packet_role
from geltrun.lab.supervisor.local_run import run_local_cluster
from geltrun.model.errors import RunError
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.storage.run_directory import RunDirectory

# A router needs up to 1 s to measure the next row's traffic, whatever the length of a cycle.
MIN_DEFAULT_CYCLE_S = 10.0
SWITCH_POLL_INTERVAL_S = 0.5

logger = logging.getLogger(__name__)


def run_packet_cluster(
    directory: RunDirectory,
    scenario: Scenario,
    kbps_per_gbps: float,
    on_cycle_end: Callable[[int], None],
) -> None:
    """As ``run_local_cluster``. The nodes use this machine's loopback, not the packet network."""

    async def run_cluster(network: PacketNetwork) -> None:
        async def inject_faults() -> None:
            await inject_link_faults(network, scenario, await settings)

        settings = asyncio.Future[ClusterSettings]()
        tasks = [
            asyncio.create_task(each) for each in (inject_faults(), _restart_switches(network))
        ]
        instance_count = scenario.controllers_per_slice
        await run_local_cluster(
            directory, on_cycle_end, instance_count, load_packet_role, settings.set_result
        )
        for task in tasks:
            if task.done() and (error := task.exception()):
                raise RunError(f"the packet network failed: {error}") from error

    with create_network(scenario.topology, kbps_per_gbps, directory.root / LINK_NAME) as network:
        asyncio.run(run_cluster(network))


async def _restart_switches(network: PacketNetwork) -> None:
    while True:
        await asyncio.sleep(SWITCH_POLL_INTERVAL_S)
        for router in network.list_stopped_switches():
            logger.warning("router-%d: its switch ended; restarting it", router)
            try:
                await asyncio.to_thread(network.restart_switch, router)
            except (RunError, OSError) as error:
                logger.error("%s", error)
