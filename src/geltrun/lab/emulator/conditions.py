"""What a scenario imposes on router processes: traffic, link signals and traffic readings."""

import itertools

import numpy as np

from geltrun.lab.emulator.readings import RouterReadings
from geltrun.model.flows import SiteConditions, TrafficReading
from geltrun.model.scenario import ROUTER_CRASHES, SHARE_FAULTS, Scenario
from geltrun.model.settings import ClusterSettings


class ConditionSchedule:
    """Builds one cycle at a time for all of ``sites``, because they share each reading's draws."""

    def __init__(
        self, scenario: Scenario, settings: ClusterSettings, sites: list[int], slice_index: int
    ) -> None:
        self._scenario = scenario
        self._settings = settings
        self._sites, self._slice_index = sites, slice_index
        self._readings = RouterReadings(scenario)
        self._cycle: int | None = None
        self._conditions: list[dict[int, SiteConditions]] = []  # each change's, by site

    def list_conditions(self, site: int, cycle: int) -> list[SiteConditions]:
        """Return the conditions from each row, and each start or end of a fault, in ``cycle``."""
        if cycle != self._cycle:
            scenario = self._scenario
            offsets_s = {*scenario.list_row_offsets(), scenario.cycle_s}
            offsets_s.update(
                offset_s
                for fault in scenario.faults
                for change_cycle, offset_s in ((fault.start_cycle, fault.offset_s), fault.end)
                if change_cycle == cycle
            )
            intervals = itertools.pairwise(sorted(offsets_s))
            self._conditions = [self._build_conditions(cycle, *each) for each in intervals]
            self._cycle = cycle
        return [by_site[site] for by_site in self._conditions]

    def _build_conditions(
        self, cycle: int, start_s: float, end_s: float
    ) -> dict[int, SiteConditions]:
        source, cycle_start_s = self._readings, cycle * self._scenario.cycle_s
        first, last = (source.get_index(cycle_start_s + each) for each in (start_s, end_s))
        readings: dict[int, list[TrafficReading]] = {site: [] for site in self._sites}
        for index, site in itertools.product(range(first, last + 1), self._sites):
            arrives_at_s = self._settings.get_time(0, source.get_arrival_time(index))
            readings[site].append(TrafficReading(arrives_at_s, source.read_site(site, index)))
        short_readings: dict[int, list[TrafficReading]] = {site: [] for site in self._sites}
        for time_s, rate_gbps in source.list_short_readings(
            cycle_start_s + start_s, cycle_start_s + end_s
        ):
            for site, site_readings in short_readings.items():
                site_gbps = self._scenario.select_site_rates(site, rate_gbps)
                site_readings.append(TrafficReading(self._settings.get_time(0, time_s), site_gbps))
        share_faults = tuple(
            fault.kind
            for fault in self._scenario.faults
            if fault.kind in SHARE_FAULTS
            and fault.target == self._slice_index
            and fault.is_active(cycle, start_s)
        )
        return {
            site: SiteConditions(
                self._settings.get_time(cycle, start_s),
                self._scenario.get_offered_rates(site, cycle, start_s),
                self._find_down_links(site, cycle, start_s),
                tuple(readings[site]),
                share_faults,
                tuple(short_readings[site]),
            )
            for site in self._sites
        }

    def _find_down_links(self, site: int, cycle: int, offset_s: float) -> tuple[int, ...]:
        """A link has no signal while it is down, or while the router at its other end is."""
        scenario = self._scenario
        source, target = scenario.topology.link_source, scenario.topology.link_target
        is_down = np.zeros(len(source), np.bool_)
        is_down[scenario.find_failed_links(cycle, offset_s)] = True
        for fault in scenario.faults:
            is_other_router = fault.kind in ROUTER_CRASHES and fault.target != site
            if is_other_router and fault.is_active(cycle, offset_s):
                is_down |= (source == fault.target) | (target == fault.target)
        return tuple(np.flatnonzero(is_down & ((source == site) | (target == site))).tolist())
