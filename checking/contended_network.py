"""A small network in which every router competes for the same arcs, and an adversarial planner.

Slice 0 has the edge sites, and slice 1 the two hubs. Each edge site has a bundle to each hub, and
reaches a hub directly or through the other one. So all of them share the bundle between the hubs.
"""

import random
from functools import cache

import numpy as np

from geltrun.controller.core import Controller
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig, Deployment, Network, PlanningModel
from geltrun.model.events import EventSink
from geltrun.model.link_state import LinkState
from geltrun.model.node import Instance
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, PolicyTable, Routing
from geltrun.model.scenario import Scenario, TelemetryModel, TelemetrySettings
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.model.traffic import DemandEstimate, TrafficSeries
from geltrun.te.planner import SliceRouting

EDGE_SLICE, HUB_SLICE = 0, 1
HUB_COUNT = 2  # routers 0 and 1; arc 0 leads from hub 0 to hub 1, and arc 1 back
_SLICE_SHARES = (0.9, 0.1)
_SATURATING_GBPS = 1000.0


@cache
def build_contended_network(
    edge_count: int, is_saturated: bool, has_chain: bool = False
) -> tuple[Scenario, Deployment]:
    """Without ``is_saturated`` no traffic is offered, which spares the headends their refits.

    ``has_chain`` links each edge site to the next, which adds neighbours but no paths.
    """
    topology = _build_topology(edge_count, has_chain)
    site_count, arc_count = topology.site_count, topology.arc_count
    pairs = [(site, hub) for site in range(site_count) for hub in range(HUB_COUNT) if site != hub]
    source, target = np.array(pairs, np.int32).T.copy()
    rate_gbps = np.full((64, len(pairs)), _SATURATING_GBPS * is_saturated)
    traffic = TrafficSeries(source, target, rate_gbps, start_time_s=0.0, interval_s=300.0)
    telemetry = TelemetrySettings(TelemetryModel.OWN_HIGH)

    router_slice = np.array([HUB_SLICE] * HUB_COUNT + [EDGE_SLICE] * edge_count, np.int32)
    network = Network(topology, len(_SLICE_SHARES), router_slice, 4, site_count)
    share = np.outer(_SLICE_SHARES, np.ones(arc_count))
    safe_fraction = 0.999 * share / np.bincount(router_slice)[:, None]
    safe_routings = tuple(
        _build_routing(site, safe_fraction[index], topology.compute_arc_capacity())
        for site, index in enumerate(router_slice)
    )
    paths = PathSet.from_lists([_list_paths(site, hub) for site, hub in pairs])
    model = PlanningModel(
        traffic.get_demands(0), np.ones(len(pairs)), paths, np.ones(arc_count, bool)
    )
    return (
        Scenario(topology, traffic, traffic, network.slice_count, telemetry=telemetry),
        Deployment("contended", network, share, model, safe_routings),
    )


class AdversarialPlanner:
    """Allots the whole share of the hub arcs, and moves as much of it as it can in every cycle."""

    def __init__(self, instance_nonce: int) -> None:
        self._instance_nonce = instance_nonce

    def compute_routings(
        self,
        estimate: DemandEstimate,
        capacity_gbps: FloatArray,
        available_share: FloatArray,
        routers: list[int],
        link_state: LinkState,
    ) -> SliceRouting:
        rotation = estimate.cycle + self._instance_nonce
        generator = random.Random(rotation)
        weights = [generator.random() ** 3 for _ in routers]
        routings = {}
        for index, site in enumerate(routers):
            fraction = available_share / len(routers)
            fraction[0] = available_share[0] * (index == rotation % len(routers))
            fraction[1] = available_share[1] * weights[index] / sum(weights)
            routings[site] = _build_routing(site, fraction, capacity_gbps)
        return SliceRouting(routings, {})


def build_adversarial_controller(
    config: ControllerConfig,
    settings: ClusterSettings,
    log: EventSink,
    now_s: float,
    instance: Instance,
) -> Controller:
    planner = AdversarialPlanner(instance.nonce)
    return Controller(config, settings, log, now_s, instance, planner)


def _build_topology(edge_count: int, has_chain: bool) -> Topology:
    site_count = HUB_COUNT + edge_count
    links = [(0, 1, 30.0), (0, 1, 70.0)]
    for site in range(HUB_COUNT, site_count):
        links += [(site, hub, _SATURATING_GBPS) for hub in range(HUB_COUNT)]
    if has_chain:
        links += [(site, site + 1, _SATURATING_GBPS) for site in range(HUB_COUNT, site_count - 1)]
    source, target, capacity_gbps = np.array(links).T
    return Topology(
        site_names=tuple(f"site-{site}" for site in range(site_count)),
        latitude=np.full(site_count, np.nan),
        longitude=np.full(site_count, np.nan),
        link_source=source.astype(np.int32),
        link_target=target.astype(np.int32),
        link_capacity_gbps=capacity_gbps.copy(),
        link_latency_ms=5.0 + 3.0 * np.arange(len(links)),
    )


def _list_paths(site: int, hub: int) -> list[list[int]]:
    other_hub = hub_arc = 1 - hub
    if site == other_hub:
        return [[hub_arc]]
    first_arc = 2 + 4 * (site - HUB_COUNT)
    return [[first_arc + 2 * other_hub, hub_arc], [first_arc + 2 * hub]]


@cache
def _build_site_paths(site: int) -> PathSet:
    return PathSet.from_lists([_list_paths(site, hub) for hub in range(HUB_COUNT) if hub != site])


def _build_routing(site: int, fraction: FloatArray, capacity_gbps: FloatArray) -> Routing:
    """Return limits that use all of ``fraction[arc]``. A router's paths have no arc in common."""
    paths = _build_site_paths(site)
    endpoint = np.array([hub for hub in range(HUB_COUNT) if hub != site], np.int32)
    flow_gbps = 0.999 * paths.compute_path_minimum(fraction * capacity_gbps)
    policies = PolicyTable.from_flows(endpoint, paths, flow_gbps)
    return Routing(policies, Allowance.from_dense(fraction))
