"""The traffic that was offered to a site, from the scenario or from single logs."""

from collections.abc import Callable
from functools import cached_property, lru_cache

import numpy as np

from geltrun.model import events
from geltrun.model.arrays import FloatArray
from geltrun.model.ingress import IngressTimeline
from geltrun.model.node import NodeId, Role
from geltrun.model.traffic import Demands
from geltrun.ops.formats.scenario import read_scenario
from geltrun.ops.history.clock_steps import ClockCorrections
from geltrun.ops.history.ingress import read_ingress_timeline
from geltrun.ops.history.reading import read_corrected_events
from geltrun.ops.inspection.snapshot import Snapshot, omit_self_demand
from geltrun.storage.run_directory import RunDirectory

CACHED_MATRIX_COUNT = 512  # a link's history reads each slice's traffic at each of its samples


class OfferedTraffic:
    def __init__(
        self,
        directory: RunDirectory,
        get_corrections: Callable[[NodeId], ClockCorrections] = lambda _: {},
    ) -> None:
        self._directory = directory
        self._get_corrections = get_corrections
        self.scenario = None if directory.is_shadow else read_scenario(directory.scenario_directory)
        self.read_demands = lru_cache(CACHED_MATRIX_COUNT)(self._read_last_demands)

    def find_unreachable_traffic(self, snapshot: Snapshot) -> dict[int, float]:
        """Return the Gbps offered to each site whose router ``snapshot`` lacks.

        A router without a log is omitted, because only its log shows whether it has a driver.
        """
        traffic_gbps = {}
        for site in snapshot.unreachable_sites:
            router = NodeId(Role.ROUTER, site)
            if self._directory.get_event_log_path(router).exists():
                event_types = events.OfferedRatesChanged, events.ConditionsApplied
                event = self._read_last_event(router, snapshot.time_s, *event_types)
                if isinstance(event, events.OfferedRatesChanged):
                    offered_gbps: FloatArray = event.offered_gbps.astype(np.float64)
                else:
                    offered_gbps = self.find_rates(site, snapshot)
                traffic_gbps[site] = float(
                    omit_self_demand(offered_gbps, snapshot.topology, site).sum()
                )
        return traffic_gbps

    def find_rates(self, site: int, snapshot: Snapshot) -> FloatArray:
        """Return the rates of a router without a driver."""
        if self.scenario:
            offset_s = snapshot.settings.get_offset(snapshot.cycle, snapshot.time_s)
            row = self.scenario.get_row(snapshot.cycle, offset_s)
            return self.select_router_rates(
                site, self.scenario.traffic.rate_gbps[row], snapshot.time_s
            )
        network = snapshot.network
        replayer = NodeId(Role.REPLAYER, int(network.router_slice[site]))
        demands = self.read_demands(replayer, snapshot.time_s)
        if demands is None:
            return np.zeros(network.topology.site_count)
        own_demands = demands.select_pairs(demands.source == site)
        return own_demands.to_offered_rates(network.topology.site_count)

    def select_router_rates(self, router: int, rate_gbps: FloatArray, time_s: float) -> FloatArray:
        """Return the part of the scenario's ``rate_gbps[pair]`` that enters at ``router``."""
        assert self.scenario
        topology = self._ingress.topology
        if router >= topology.router_count:  # A migration has added its site.
            return self.scenario.select_site_rates(router, rate_gbps)
        site_gbps = self.scenario.select_site_rates(int(topology.router_site[router]), rate_gbps)
        return site_gbps * float(self._ingress.get_fractions(time_s)[router])

    @cached_property
    def _ingress(self) -> IngressTimeline:
        assert self.scenario
        return read_ingress_timeline(self._directory, self.scenario)

    def _read_last_demands(self, node: NodeId, time_s: float) -> Demands | None:
        event = self._read_last_event(node, time_s, events.DemandEstimated, events.TrafficPolled)
        if isinstance(event, events.DemandEstimated | events.TrafficPolled):
            return event.demands
        return None

    def _read_last_event(
        self, node: NodeId, time_s: float, *event_types: type[events.Event]
    ) -> events.Event | None:
        path, last_event = self._directory.get_event_log_path(node), None
        for event in read_corrected_events(path, event_types, time_s, self._get_corrections(node)):
            if event.time_s > time_s:
                break
            if isinstance(event, event_types):
                last_event = event
        return last_event
