"""What a scenario imposes on router processes: traffic, link signals and traffic readings."""

import itertools
from dataclasses import replace
from functools import lru_cache

import numpy as np

from geltrun.lab.emulator.readings import RouterReadings
from geltrun.model.flows import SiteConditions, TrafficReading
from geltrun.model.ingress import IngressTimeline
from geltrun.model.scenario import ROUTER_CRASHES, SHARE_FAULTS, Scenario
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import SHORT_READING_S

CACHED_CYCLE_COUNT = 3


class ConditionSchedule:
    """Builds one cycle at a time for all of ``routers``, since they share each reading's draws."""

    def __init__(
        self,
        scenario: Scenario,
        settings: ClusterSettings,
        routers: list[int],
        slice_index: int,
        timeline: IngressTimeline | None = None,
    ) -> None:
        self._scenario = scenario
        self._settings = settings
        self._routers, self._slice_index = routers, slice_index
        self._timeline = timeline or IngressTimeline(scenario.topology)
        self._readings = RouterReadings(scenario, self._timeline)
        # A stream that starts needs the current cycle while the others are at the next ones.
        self._list_changes = lru_cache(CACHED_CYCLE_COUNT)(self._build_changes)

    def list_conditions(self, router: int, cycle: int) -> list[SiteConditions]:
        """Return the conditions from each row, move, and start or end of a fault in ``cycle``."""
        whole = [by_router[router] for by_router in self._list_changes(cycle)]
        if not self._scenario.has_ingress_moves:
            return whole
        ends_s = [
            *(each.effective_at_s for each in whole[1:]),
            self._settings.get_time(cycle + 1, 0),
        ]
        return [
            part
            for conditions, end_s in zip(whole, ends_s, strict=True)
            for part in self._apply_moves(router, conditions, end_s)
        ]

    def _build_changes(self, cycle: int) -> list[dict[int, SiteConditions]]:
        """Return each change's conditions, by router."""
        scenario = self._scenario
        offsets_s = {*scenario.list_row_offsets(), scenario.cycle_s}
        offsets_s.update(
            offset_s
            for fault in scenario.faults
            for change_cycle, offset_s in ((fault.start_cycle, fault.offset_s), fault.end)
            if change_cycle == cycle
        )
        intervals = itertools.pairwise(sorted(offsets_s))
        return [self._build_conditions(cycle, *each) for each in intervals]

    def _apply_moves(
        self, router: int, whole: SiteConditions, end_s: float
    ) -> list[SiteConditions]:
        """``whole`` lasts until ``end_s``, and has the traffic of the router's whole site."""

        def scale_reading(reading: TrafficReading, duration_s: float) -> TrafficReading:
            arrival_s = settings.get_offset(0, reading.arrives_at_s)
            fraction = self._readings.compute_fraction(router, arrival_s, duration_s)
            return TrafficReading(reading.arrives_at_s, reading.rate_gbps * fraction)

        settings, timeline = self._settings, self._timeline
        start_s = settings.get_offset(0, whole.effective_at_s)
        fractions = [(whole.effective_at_s, timeline.get_fractions(start_s)[router])]
        for time_s in timeline.list_move_times(start_s, settings.get_offset(0, end_s)):
            if (fraction := timeline.get_fractions(time_s)[router]) != fractions[-1][1]:
                fractions.append((settings.get_time(0, time_s), fraction))
        readings = tuple(scale_reading(each, self._readings.interval_s) for each in whole.readings)
        short_readings = [scale_reading(each, SHORT_READING_S) for each in whole.short_readings]
        return [
            replace(
                whole,
                effective_at_s=at_s,
                offered_gbps=whole.offered_gbps * fraction,
                readings=readings,
                short_readings=tuple(each for each in short_readings if each.arrives_at_s >= at_s),
            )
            for at_s, fraction in fractions
        ]

    def _build_conditions(
        self, cycle: int, start_s: float, end_s: float
    ) -> dict[int, SiteConditions]:
        source, cycle_start_s = self._readings, cycle * self._scenario.cycle_s
        first, last = (source.get_index(cycle_start_s + each) for each in (start_s, end_s))
        readings: dict[int, list[TrafficReading]] = {router: [] for router in self._routers}
        for index, router in itertools.product(range(first, last + 1), self._routers):
            arrives_at_s = self._settings.get_time(0, source.get_arrival_time(index))
            site_gbps = source.select_pairs(router, source.read_pairs(index))
            readings[router].append(TrafficReading(arrives_at_s, site_gbps))
        short_readings: dict[int, list[TrafficReading]] = {router: [] for router in self._routers}
        for time_s, rate_gbps in source.list_short_readings(
            cycle_start_s + start_s, cycle_start_s + end_s
        ):
            for router, router_readings in short_readings.items():
                site_gbps = source.select_pairs(router, rate_gbps)
                router_readings.append(
                    TrafficReading(self._settings.get_time(0, time_s), site_gbps)
                )
        share_faults = tuple(
            fault.kind
            for fault in self._scenario.faults
            if fault.kind in SHARE_FAULTS
            and fault.target == self._slice_index
            and fault.is_active(cycle, start_s)
        )
        router_site = self._scenario.topology.router_site
        return {
            router: SiteConditions(
                self._settings.get_time(cycle, start_s),
                self._scenario.get_offered_rates(router_site[router], cycle, start_s),
                self._find_down_links(router, cycle, start_s),
                tuple(readings[router]),
                share_faults,
                tuple(short_readings[router]),
            )
            for router in self._routers
        }

    def _find_down_links(self, router: int, cycle: int, offset_s: float) -> tuple[int, ...]:
        """A link has no signal while it is down, or while the router at its other end is."""
        scenario = self._scenario
        source, target = scenario.topology.link_source, scenario.topology.link_target
        is_down = np.zeros(len(source), np.bool_)
        is_down[scenario.find_failed_links(cycle, offset_s)] = True
        for fault in scenario.faults:
            is_other_router = fault.kind in ROUTER_CRASHES and fault.target != router
            if is_other_router and fault.is_active(cycle, offset_s):
                is_down |= (source == fault.target) | (target == fault.target)
        return tuple(np.flatnonzero(is_down & ((source == router) | (target == router))).tolist())
