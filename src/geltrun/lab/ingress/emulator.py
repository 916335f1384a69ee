"""Moves a site's traffic among its routers, as the networks that attach to them would.

A router is out of service while the scenario has it down or without a live path to another site,
and while it is drained. One that reports itself unready is avoided only if a sibling is ready,
and one that has stopped only if a sibling runs.

An emulator hears the routers of its own slices. For the others it assumes that each is ready
whenever the scenario allows it, which changes no site's total.
"""

from bisect import bisect_right
from collections.abc import Collection

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.events import EventSink, IngressChanged
from geltrun.model.ingress import (
    MOVE_DELAY_S,
    IngressState,
    IngressTimeline,
    find_routers_in_service,
    prefer_routers,
)
from geltrun.model.scenario import ROUTER_CRASHES, FaultKind, Scenario
from geltrun.model.settings import TIME_TOLERANCE_S, ClusterSettings
from geltrun.model.topology import Topology

# On the node clock, so that a router learns of a move before it is due even in a short cycle.
MIN_MOVE_DELAY_S = 0.05

_OUTAGES = ROUTER_CRASHES | {FaultKind.ROUTER_PAUSE}


class IngressEmulator:
    """Call ``update`` at each of ``list_change_times``, and after each ``report_state``."""

    def __init__(
        self,
        scenario: Scenario,
        settings: ClusterSettings,
        own_routers: Collection[int],
        log: EventSink,
        first_router_count: int | None = None,
    ) -> None:
        """An own router from ``first_router_count`` on takes traffic once it reports ready."""
        self._scenario, self._settings, self._log = scenario, settings, log
        self._topology = topology = scenario.topology
        self.has_moves = scenario.has_ingress_moves
        self.delay_s = max(MOVE_DELAY_S * settings.cycle_s / settings.interval_s, MIN_MOVE_DELAY_S)
        self.timeline = IngressTimeline(topology)
        self._own_routers = np.array(sorted(own_routers), np.intp)
        shape = 3, topology.router_count
        self._is_drained, self._is_unready, self._is_stopped = np.zeros(shape, bool)
        added_routers = self._own_routers[self._own_routers >= (first_router_count or np.inf)]
        self._is_unready[added_routers] = True
        self._logged_state: tuple[bool, ...] | None = None
        self._change_times_s, self._is_available = [], [self.timeline.get_state(0.0)]
        self.timeline.record_move(-np.inf, added_routers, np.zeros(len(added_routers), bool))
        other_routers = np.setdiff1d(np.arange(topology.router_count), self._own_routers)
        for cycle, offset_s in self._list_fault_times() if self.has_moves else ():
            self._change_times_s.append(time_s := settings.get_time(cycle, offset_s))
            self._is_available.append(is_in_service := self._find_available(cycle, offset_s))
            is_in_service = is_in_service.copy()
            is_in_service[self._list_targets({FaultKind.ROUTER_DRAIN}, cycle, offset_s)] = False
            move_at_s = settings.get_offset(0, time_s + self.delay_s)
            self.timeline.record_move(move_at_s, other_routers, is_in_service[other_routers])

    def list_change_times(self) -> list[float]:
        """Return when, on the node clock, a fault of the scenario starts or ends."""
        return self._change_times_s

    def set_circuits(self, topology: Topology) -> None:
        """``topology`` has the same routers. The scenario must have no faults."""
        self._is_available[0] = IngressTimeline(topology).get_state(0.0)

    def report_state(self, router: int, state: IngressState | None) -> None:
        """A ``state`` of None is for a router that has stopped, and so cannot end its drain."""
        if state is not None:
            self._is_drained[router] = state is IngressState.DRAINED
        self._is_unready[router] = state is not IngressState.READY
        self._is_stopped[router] = state is None

    def restore_move(self, event: IngressChanged) -> None:
        """Take a move that an earlier process has logged, in the order of the log."""
        move_at_s = self._settings.get_offset(0, event.moves_at_s)
        is_known = np.isin(event.routers, self._own_routers)  # Going back removes a router.
        routers, state = (np.array(each)[is_known] for each in (event.routers, event.is_in_service))
        self.timeline.record_move(move_at_s, routers, state)

    def update(self, now_s: float) -> list[int]:
        """Return the own routers whose part of the traffic changes at ``now_s + delay_s``."""
        topology, routers = self._topology, self._own_routers
        index = bisect_right(self._change_times_s, now_s + TIME_TOLERANCE_S)
        is_in_service = self._is_available[index] & ~self._is_drained
        for is_avoided in self._is_stopped, self._is_unready:
            is_in_service = prefer_routers(topology, is_in_service, ~is_avoided)
        is_in_service = is_in_service[routers]
        if (state := tuple(is_in_service.tolist())) == self._logged_state or not state:
            return []
        self._logged_state = state
        self._log(IngressChanged(now_s, now_s + self.delay_s, tuple(routers.tolist()), state))
        move_at_s = self._settings.get_offset(0, now_s + self.delay_s)
        previous = self.timeline.get_fractions(move_at_s)
        self.timeline.record_move(move_at_s, routers, is_in_service)
        return np.flatnonzero(self.timeline.get_fractions(move_at_s) != previous).tolist()

    def _list_fault_times(self) -> list[tuple[int, float]]:
        kinds = {*_OUTAGES, FaultKind.ROUTER_DRAIN, FaultKind.LINK_DOWN}
        faults = [fault for fault in self._scenario.faults if fault.kind in kinds]
        times = {(f.start_cycle, f.offset_s) for f in faults}
        times.update((int(f.end[0]), f.end[1]) for f in faults if np.isfinite(f.end[0]))
        return sorted(times)

    def _list_targets(self, kinds: Collection[FaultKind], cycle: int, offset_s: float) -> list[int]:
        faults = self._scenario.faults
        return [f.target for f in faults if f.kind in kinds and f.is_active(cycle, offset_s)]

    def _find_available(self, cycle: int, offset_s: float) -> BoolArray:
        """Without routers.csv a site's only router keeps its traffic, and loses it if it fails."""
        if not (topology := self._topology).has_routers:
            return np.ones(topology.router_count, bool)
        down_links = self._scenario.find_failed_links(cycle, offset_s)
        for router in self._list_targets(_OUTAGES, cycle, offset_s):
            down_links += topology.find_router_links(router)
        return find_routers_in_service(topology, down_links)
