"""The traffic that was offered to a site, from the scenario or from single logs."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import cached_property, lru_cache

import numpy as np

from geltrun.model import events
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.ingress import IngressTimeline
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import Demands
from geltrun.ops.formats.scenario import read_scenario
from geltrun.ops.history.clock_steps import ClockCorrections
from geltrun.ops.history.ingress import MEASURED_MOVE_DELAY_S, read_ingress_timeline
from geltrun.ops.history.reading import read_corrected_events
from geltrun.ops.inspection.missing_traffic import (
    add_missing_traffic,
    find_incomplete_sites,
    sum_offered_rates,
)
from geltrun.ops.inspection.snapshot import Snapshot
from geltrun.storage.run_directory import RunDirectory

CACHED_MATRIX_COUNT = 512  # a link's history reads each slice's traffic at each of its samples
_PERIODIC_TYPES = events.Heartbeat, events.OfferedRatesChanged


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

    def complete_snapshot(
        self, snapshot: Snapshot, polled_gbps: Mapping[int, FloatArray] | None = None
    ) -> Snapshot:
        """Return the result of ``add_missing_traffic``.

        ``polled_gbps`` has the sites' last polled totals. They replace those that drivers logged.
        """
        is_replayed = self._find_replayed_routers(snapshot)
        snapshot = snapshot if snapshot.is_live else _add_withdrawn_routers(snapshot, is_replayed)
        is_in_service, site_gbps = snapshot.is_in_service.copy(), dict(polled_gbps or {})
        is_certain = is_in_service & (is_replayed | snapshot.is_live)
        for site in find_incomplete_sites(snapshot, is_certain):
            routers = snapshot.topology.find_site_routers(site)
            is_withheld = not is_replayed[routers].any()
            if is_withheld or self._is_emulated(routers, snapshot.time_s):
                site_gbps[site] = self._find_site_rates(site, snapshot)
                # Traffic that a stopped replayer has not moved still enters at its last routers.
                slices = snapshot.network.router_slice[routers].tolist()
                is_stopped = any(NodeId(Role.REPLAYER, e) in snapshot.node_errors for e in slices)
                if self.scenario and (is_stopped or not snapshot.is_live):
                    is_in_service[routers] = is_replayed[routers]
            elif site not in site_gbps and (terms := self._read_last_rates(routers, snapshot)):
                site_gbps[site] = sum_offered_rates(terms, snapshot.topology.site_count)
        return add_missing_traffic(snapshot, site_gbps, is_in_service)

    def find_rates(self, router: int, snapshot: Snapshot) -> FloatArray:
        """Return the rates of a router without a driver."""
        if self.scenario:
            rate_gbps = _select_row(self.scenario, snapshot)
            return self.select_router_rates(router, rate_gbps, snapshot.time_s)
        rate_gbps = self._read_polled_rates(router, snapshot)
        return rate_gbps * (router not in snapshot.withheld_routers)

    def _read_polled_rates(self, router: int, snapshot: Snapshot) -> FloatArray:
        network = snapshot.network
        replayer = NodeId(Role.REPLAYER, int(network.router_slice[router]))
        demands = self.read_demands(replayer, snapshot.time_s)
        if demands is None:
            return np.zeros(network.topology.site_count)
        own_demands = demands.select_pairs(demands.source == router)
        return own_demands.to_offered_rates(network.topology.site_count)

    def select_router_rates(self, router: int, rate_gbps: FloatArray, time_s: float) -> FloatArray:
        """Return the part of the scenario's ``rate_gbps[pair]`` that enters at ``router``."""
        assert self.scenario
        topology = self._ingress.topology
        if router >= topology.router_count:  # A migration has added its site.
            return self.scenario.select_site_rates(router, rate_gbps)
        site_gbps = self.scenario.select_site_rates(int(topology.router_site[router]), rate_gbps)
        return site_gbps * float(self._ingress.get_fractions(time_s)[router])

    def _find_site_rates(self, site: int, snapshot: Snapshot) -> FloatArray:
        if self.scenario:
            return self.scenario.select_site_rates(site, _select_row(self.scenario, snapshot))
        topology = snapshot.topology
        routers = topology.find_site_routers(site)
        rates_gbps = [self._read_polled_rates(each, snapshot) for each in routers]
        return sum_offered_rates(rates_gbps, topology.site_count)

    def _find_replayed_routers(self, snapshot: Snapshot) -> BoolArray:
        """Return whether the replayers' logs have each router in service."""
        is_replayed = np.ones(snapshot.topology.router_count, bool)
        if self.scenario:
            state = self._ingress.get_state(snapshot.time_s)[: len(is_replayed)]
            is_replayed[: len(state)] = state
        return is_replayed

    def _is_emulated(self, routers: list[int], time_s: float) -> bool:
        """Only a router's log shows whether it has a driver."""
        nodes = self._list_logged_nodes(routers)
        return bool(nodes) and not any(self._find_reading(node, time_s) for node in nodes)

    def _read_last_rates(self, routers: list[int], snapshot: Snapshot) -> list[FloatArray]:
        """Return what the drivers of ``routers`` measured when the last unreachable one ran."""
        nodes, silent_routers = self._list_logged_nodes(routers), snapshot.unreachable_sites
        heard_at_s = {
            node: event.time_s
            for node in nodes
            if node.index in silent_routers
            and (event := self._read_last_event(node, snapshot.time_s, *_PERIODIC_TYPES))
        }
        if len(nodes) < len(routers) or not heard_at_s:
            return []
        time_s = max(heard_at_s.values())
        readings = {node: each for node in nodes if (each := self._find_reading(node, time_s))}
        read_at_s = max((each.time_s for each in readings.values()), default=time_s)
        return [
            reading.offered_gbps.astype(np.float64)
            for node, reading in readings.items()
            if heard_at_s.get(node, time_s) + MEASURED_MOVE_DELAY_S >= read_at_s
        ]

    def _list_logged_nodes(self, routers: list[int]) -> list[NodeId]:
        nodes = (NodeId(Role.ROUTER, router) for router in routers)
        return [node for node in nodes if self._directory.get_event_log_path(node).exists()]

    def _find_reading(self, node: NodeId, time_s: float) -> events.OfferedRatesChanged | None:
        event_types = events.OfferedRatesChanged, events.ConditionsApplied
        event = self._read_last_event(node, time_s, *event_types)
        return event if isinstance(event, events.OfferedRatesChanged) else None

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


def _add_withdrawn_routers(snapshot: Snapshot, is_replayed: BoolArray) -> Snapshot:
    """Logs before format 5 lack the kind of a drain. A site's drain would keep its traffic."""
    topology, state = snapshot.topology, snapshot.link_state
    is_withheld = ~topology.find_sites_with(is_replayed)[topology.router_site]
    routers = state.drained_sites.intersection(
        np.flatnonzero(is_withheld & snapshot.is_in_service).tolist()
    )
    if not routers:
        return snapshot
    state = replace(state, withdrawn_routers=state.withdrawn_routers | routers)
    return replace(snapshot, link_state=state)


def _select_row(scenario: Scenario, snapshot: Snapshot) -> FloatArray:
    offset_s = snapshot.settings.get_offset(snapshot.cycle, snapshot.time_s)
    return np.asarray(scenario.traffic.rate_gbps[scenario.get_row(snapshot.cycle, offset_s)])
