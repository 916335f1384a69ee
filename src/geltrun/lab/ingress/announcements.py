"""A replayer's side of ``IngressEmulator``: it watches its routers, and wakes their streams."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

import msgspec

from geltrun.clock import node_clock
from geltrun.lab.ingress.emulator import IngressEmulator
from geltrun.model.events import Event, IngressChanged, select_valid_moves
from geltrun.model.ingress import IngressReport, IngressState
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.node.context import NodeContext
from geltrun.node.timer import sleep_until
from geltrun.protocols.rpc.ingress_stream import watch_ingress_state
from geltrun.storage.event_log import read_events

FIRST_REPORT_TIMEOUT_S = 2.0


class MoveLog:
    """The moves in a replayer's event log. It outlasts a watcher, whose moves it can cancel."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._own_moves: list[IngressChanged] = []  # since the last correction of the clock
        self._cancelled_moves_s: tuple[float, ...] = ()  # that the next move will name

    def append_move(self, event: Event) -> None:
        assert isinstance(event, IngressChanged), "an IngressEmulator logs only moves"
        event = msgspec.structs.replace(event, cancelled_moves_s=self._cancelled_moves_s)
        self._context.event_log.append(event)
        self._own_moves.append(event)
        self._cancelled_moves_s = ()

    def cancel_moves(self, confirmed_at_s: float) -> None:
        """Cancel this process's moves since ``confirmed_at_s``, when its clock was last right."""
        moves, self._own_moves = self._own_moves, []
        self._cancelled_moves_s += tuple(e.moves_at_s for e in moves if e.time_s > confirmed_at_s)

    def read_moves(self) -> list[IngressChanged]:
        path = self._context.cluster_directory.get_event_log_path(self._context.node)
        moves = select_valid_moves(read_events(path, [IngressChanged]))
        return [move for move in moves if move.moves_at_s not in self._cancelled_moves_s]


class AnnouncementWatcher:
    def __init__(
        self,
        context: NodeContext,
        scenario: Scenario,
        routers: Sequence[int],
        first_router_count: int | None = None,
        move_log: MoveLog | None = None,
    ) -> None:
        self._context, self._routers = context, routers
        move_log = move_log or MoveLog(context)
        self.emulator = IngressEmulator(
            scenario, context.settings, routers, move_log.append_move, first_router_count
        )
        # By router, set when its part of the traffic is about to change.
        self.move_events = defaultdict[int, asyncio.Event](asyncio.Event)
        self._is_outdated = asyncio.Event()
        self._reports: dict[int, IngressReport] = {}
        # The counters are sums over all earlier moves, so a restart must not forget any.
        for event in move_log.read_moves() if self.emulator.has_moves else ():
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
                async with asyncio.timeout(FIRST_REPORT_TIMEOUT_S):
                    while len(self._reports) < len(self._routers):
                        await self._is_outdated.wait()
                        self._is_outdated.clear()
            while True:
                self._apply_reports()
                for router in self.emulator.update(node_clock.read_time()):
                    self.move_events[router].set()
                await self._is_outdated.wait()
                self._is_outdated.clear()

    def set_circuits(self, topology: Topology) -> None:
        self.emulator.set_circuits(topology)
        self._is_outdated.set()

    async def _follow_scenario(self) -> None:
        for time_s in self.emulator.list_change_times():
            await sleep_until(time_s)
            self._is_outdated.set()

    async def _watch_router(self, router: int) -> None:
        async with self._context.open_channel(NodeId(Role.ROUTER, router)) as channel:
            await watch_ingress_state(channel, partial(self._receive_report, router))

    def _receive_report(self, router: int, report: IngressReport) -> None:
        if report != self._reports.get(router):
            self._reports[router] = report
            self._is_outdated.set()

    def _apply_reports(self) -> None:
        """A paused router's last report may say that it is ready, so its siblings overrule it."""
        ready_reports = (e for e in self._reports.values() if e.state is IngressState.READY)
        lost_routers = {router for report in ready_reports for router in report.lost_siblings}
        for router, report in self._reports.items():
            self.emulator.report_state(router, report.state)
        for router in lost_routers.intersection(self._routers):
            self.emulator.report_state(router, None)
