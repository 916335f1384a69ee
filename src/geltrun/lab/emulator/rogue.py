"""A controller with a bug, for testing isolation.

It reserves nothing, gives each router up to the whole of its slice's share, and detours traffic
over the busiest arcs. Every plan is well-formed, so only the links' slice policers can stop it.
"""

import copy
from dataclasses import replace
from itertools import pairwise

import networkx as nx
import numpy as np

from geltrun.controller.core import Controller
from geltrun.controller.scheduler import PlanningScheduler
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig
from geltrun.model.events import EventSink
from geltrun.model.link_state import LinkState
from geltrun.model.node import Instance
from geltrun.model.paths import PathSet
from geltrun.model.plan import WEIGHT_TOTAL, Allowance, PolicyTable, Routing
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.traffic import DemandEstimate
from geltrun.te.planner import Planner, SliceRouting

BUSY_ARC_COUNT = 8
CREEP_PER_CYCLE = 0.1


class RogueController(Controller):
    def __init__(
        self,
        config: ControllerConfig,
        settings: ClusterSettings,
        log: EventSink,
        now_s: float,
        instance: Instance,
        is_creeping: bool = False,
    ) -> None:
        planner = _RoguePlanner(config, settings.mode, CREEP_PER_CYCLE if is_creeping else 1.0)
        unchecked_config = replace(config, share=np.full_like(config.share, np.inf))
        super().__init__(unchecked_config, settings, log, now_s, instance, planner)
        # Only the reservations are unchecked. The scheduler scales capacities by the true share.
        self._scheduler = PlanningScheduler(config, settings, planner)


class _RoguePlanner:
    """Distorts the real planner's result by an intensity that rises from 0 to 1."""

    def __init__(self, config: ControllerConfig, mode: Mode, intensity_step: float) -> None:
        self._config = config
        self._planner = Planner(config, mode)
        self._intensity_step = intensity_step
        self._intensity = 0.0

    def compute_routings(
        self,
        estimate: DemandEstimate,
        capacity_gbps: FloatArray,
        available_share: FloatArray,
        routers: list[int],
        link_state: LinkState,
    ) -> SliceRouting:
        share = self._config.share
        self._intensity = min(self._intensity + self._intensity_step, 1.0)
        self._planner = copy.copy(self._planner)
        solution = self._planner.compute_routings(estimate, capacity_gbps, share, routers)
        detours = _DetourFinder(self._config, capacity_gbps)
        routings = {}
        for router, routing in solution.routings.items():
            fraction = routing.allowance.to_dense(len(share)) + self._intensity * share
            routings[router] = Routing(
                self._distort_policies(router, routing.policies, detours),
                Allowance.from_dense(np.minimum(fraction, share)),
            )
        return SliceRouting(routings, solution.diagnostics)

    def _distort_policies(
        self, router: int, policies: PolicyTable, detours: "_DetourFinder"
    ) -> PolicyTable:
        paths = policies.paths
        arc_lists = [paths.arc[start:end].tolist() for start, end in pairwise(paths.path_offset)]
        policy_paths = []
        weights: list[float] = []
        for policy, (start, end) in enumerate(pairwise(paths.demand_offset)):
            policy_paths.append(arc_lists[start:end])
            detour = detours.find_detour(router, int(policies.endpoint[policy]))
            if detour is None:
                weights.extend(policies.weight[start:end])
            else:
                policy_paths[-1].append(detour)
                weights.extend(policies.weight[start:end] * (1 - self._intensity))
                weights.append(WEIGHT_TOTAL * self._intensity)
        return PolicyTable(
            policies.endpoint,
            policies.rate_limit_gbps * (1 + self._intensity),
            PathSet.from_lists(policy_paths),
            np.array(weights).astype(np.uint32),
            policies.traffic_class,
        )


class _DetourFinder:
    """Builds paths through the arcs that the forecast's first candidate paths load most."""

    def __init__(self, config: ControllerConfig, capacity_gbps: FloatArray) -> None:
        topology, paths = config.network.topology, config.planning_model.paths
        is_first = np.diff(paths.path_demand, prepend=-1) > 0
        flow_gbps = config.planning_model.forecast.rate_gbps[paths.path_demand] * is_first
        load_gbps = paths.compute_arc_load(flow_gbps, topology.arc_count)
        live_arcs = np.flatnonzero(capacity_gbps > 0)
        live_arcs = live_arcs[np.argsort(-load_gbps[live_arcs] / capacity_gbps[live_arcs])]
        self._max_depth, self._topology = config.network.max_segment_depth, topology
        self._arcs = {
            (int(topology.arc_tail[arc]), int(topology.arc_head[arc])): int(arc)
            for arc in live_arcs
        }
        graph = nx.from_edgelist(self._arcs, nx.DiGraph)
        # For each busy arc, the router sequences from every router to its tail, and from its head.
        self._trees = [
            (
                nx.single_target_shortest_path(graph, tail),
                nx.single_source_shortest_path(graph, head),
            )
            for tail, head in list(self._arcs)[:BUSY_ARC_COUNT]
        ]

    def find_detour(self, headend: int, endpoint: int) -> list[int] | None:
        """A valid path has no loop, and only its last router is in the site ``endpoint``."""
        egress_routers = set(self._topology.find_site_routers(endpoint))
        for to_tail, from_head in self._trees:
            tails = [from_head[each] for each in sorted(egress_routers) if each in from_head]
            if headend in to_tail and tails:
                routers = to_tail[headend] + min(tails, key=len)
                is_simple = len(set(routers)) == len(routers) <= self._max_depth + 1
                if is_simple and egress_routers.isdisjoint(routers[:-1]):
                    return [self._arcs[ends] for ends in pairwise(routers)]
        return None
