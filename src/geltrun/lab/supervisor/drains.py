"""The scenario's ``router_drain`` events, which a supervisor issues as an operator would."""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import aclosing

from geltrun.clock import node_clock
from geltrun.lab.emulator.fault_schedule import FaultChange
from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord, IntentWrite
from geltrun.ops.operations.client import OperatorClient, create_version
from geltrun.ops.operations.commands import Command, Round, States
from geltrun.storage.run_directory import RunDirectory

WRITE_TIMEOUT_S = 30.0

logger = logging.getLogger(__name__)


async def inject_drains(directory: RunDirectory, changes: Sequence[FaultChange]) -> None:
    """Write each change at its time. A router that does not respond delays no later one."""

    async def write_change(change: FaultChange) -> None:
        router = change.fault.target
        key = IntentKey(IntentKind.ROUTER_DRAIN, router)
        neighbours = topology.arc_head[topology.find_outgoing_arcs(router)].tolist()
        record = IntentRecord(key, create_version(), change.is_active)
        try:
            await client.run_command(_write_record([router, *neighbours], record))
        except (InputError, RunError) as error:
            logger.error("cannot change the drain of router-%d: %s", router, error)

    client = await asyncio.to_thread(OperatorClient, directory, WRITE_TIMEOUT_S)
    topology = (await asyncio.to_thread(client.catalog.read_active_network)).topology
    async with aclosing(client), asyncio.TaskGroup() as tasks:
        for change in changes:
            await asyncio.sleep(change.time_s - node_clock.read_time())
            tasks.create_task(write_change(change))


def _write_record(routers: Sequence[int], record: IntentRecord) -> Command[None]:
    """One router that takes the record floods it to all others."""

    def find_pending_routers(states: States) -> Sequence[int]:
        return () if states else routers

    if not (yield Round(dict.fromkeys(routers, IntentWrite((record,))), find_pending_routers)):
        raise RunError("neither it nor a neighbour responds")
