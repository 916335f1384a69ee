"""A replayer's side of ``IngressEmulator``: it watches its routers, and wakes their streams."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from geltrun.clock import node_clock
from geltrun.lab.emulator.ingress import IngressEmulator
from geltrun.model.events import IngressChanged
from geltrun.model.ingress import IngressState
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.node.context import NodeContext
from geltrun.node.timer import sleep_until
from geltrun.protocols.rpc.ingress_stream import HOLD_TIME_S, watch_ingress_state
from geltrun.storage.event_log import read_events


class AnnouncementWatcher:
    def __init__(self, context: NodeContext, scenario: Scenario, routers: Sequence[int]) -> None:
        self._context, self._routers = context, routers
        self.emulator = IngressEmulator(
            scenario, context.settings, routers, context.event_log.append
        )
        # By router, set when its part of the traffic is about to change.
        self.move_events = defaultdict[int, asyncio.Event](asyncio.Event)
        self._is_outdated = asyncio.Event()
        self._states: dict[int, IngressState | None] = {}
        # The counters are sums over all earlier moves, so a restart must not forget any.
        path = context.cluster_directory.get_event_log_path(context.node)
        for event in read_events(path, [IngressChanged]) if self.emulator.has_moves else ():
            if isinstance(event, IngressChanged):
                self.emulator.restore_move(event)

    async def run(self) -> None:
        if not self.emulator.has_moves:
            return
        async with asyncio.TaskGroup() as tasks:
            for router in self._routers:
                tasks.create_task(self._watch_router(router))
            tasks.create_task(self._follow_scenario())
            # A restarted replayer would otherwise move traffic back to a drained router.
            with suppress(TimeoutError):
                async with asyncio.timeout(2 * HOLD_TIME_S):
                    while len(self._states) < len(self._routers):
                        await self._is_outdated.wait()
                        self._is_outdated.clear()
            while True:
                for router in self.emulator.update(node_clock.read_time()):
                    self.move_events[router].set()
                await self._is_outdated.wait()
                self._is_outdated.clear()

    async def _follow_scenario(self) -> None:
        for time_s in self.emulator.list_change_times():
            await sleep_until(time_s)
            self._is_outdated.set()

    async def _watch_router(self, router: int) -> None:
        async with self._context.open_channel(NodeId(Role.ROUTER, router)) as channel:
            await watch_ingress_state(channel, partial(self._report_state, router))

    def _report_state(self, router: int, state: IngressState | None) -> None:
        if router not in self._states or state is not self._states[router]:
            self._states[router] = state
            self.emulator.report_state(router, state)
            self._is_outdated.set()
