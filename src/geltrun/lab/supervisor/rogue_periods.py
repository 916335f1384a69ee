"""A controller process that is rogue during some cycles."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from geltrun.clock import node_clock
from geltrun.controller.core import BuildController, Controller
from geltrun.controller.service import serve_controller
from geltrun.lab.emulator.fault_schedule import list_fault_changes
from geltrun.lab.emulator.rogue import RogueController
from geltrun.model.scenario import Fault
from geltrun.node.context import NodeContext


async def serve_rogue_periods(context: NodeContext, faults: Sequence[Fault]) -> None:
    """Restart the service, with the other core, whenever one of ``faults`` starts or ends."""
    build_controller: BuildController = Controller
    for change in list_fault_changes(faults, context.settings):
        if change.time_s > node_clock.read_time():
            with suppress(TimeoutError):
                async with asyncio.timeout(change.time_s - node_clock.read_time()):
                    await serve_controller(context, build_controller)
        build_rogue = partial(RogueController, is_creeping=change.fault.is_creeping)
        build_controller = build_rogue if change.is_active else Controller
    await serve_controller(context, build_controller)
