"""A routing without a solve: a router's safe allowance, with the forecast's candidate paths.

The headend fits it to its traffic. It must be ready before numba has loaded, so it uses no kernel.
See journal/late-first-start.md.
"""

from itertools import pairwise

import numpy as np
from msgspec import UNSET

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, ClassArray, TrafficClass
from geltrun.model.deployment import ControllerConfig, Network
from geltrun.model.limits import PREFERRED_PATHS_PER_POLICY
from geltrun.model.link_state import LinkState
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable, Routing
from geltrun.model.topology import Topology

UNSEEN_RATE_GBPS = 0.001  # the initial rate limit of a pair that the forecast lacks


def build_interim_routing(config: ControllerConfig, router: int, drains: LinkState) -> Routing:
    """A pair without a usable candidate, as after a change of circuits, gets a shortest path."""
    model, topology = config.planning_model, config.network.topology
    allowance = config.safe_allowances[router]
    constraints = config.network.build_path_constraints(drains.drained_sites)
    is_live = topology.compute_arc_capacity(drains.drained_links) > 0
    is_live &= constraints.find_transit_routers(topology, router)[topology.arc_tail]
    is_live &= constraints.find_egress_routers(topology)[topology.arc_head]
    is_usable = is_live & (allowance.to_dense(topology.arc_count) > 0)

    pairs = np.flatnonzero(model.forecast.source == router)
    targets, candidates = model.forecast.target[pairs], model.paths.select_demands(pairs)
    candidates = candidates.select_paths(~constraints.find_violating_paths(topology, candidates))
    site_paths: dict[int, list[list[int]]] = {target: [] for target in targets.tolist()}
    for index, (start, end) in enumerate(pairwise(candidates.path_offset)):
        site_paths[targets[candidates.path_demand[index]]].append(
            candidates.arc[start:end].tolist()
        )
    depth, hop_weight = config.network.max_segment_depth, np.ones(topology.arc_count)
    for is_allowed in is_usable, is_live:
        shortest = ShortestPaths(topology, router, hop_weight, is_allowed, depth)
        for target, path in shortest.list_site_paths().items():
            if not any(is_allowed[each].all() for each in site_paths.setdefault(target, [])):
                site_paths[target].insert(0, path)

    endpoint = np.array(sorted(site_paths), np.int32)
    fraction: FloatArray = np.ones((1, len(pairs)))
    traffic_class: ClassArray = NO_CLASSES
    if model.class_fraction is not UNSET:
        fraction = model.class_fraction[:, pairs]
        traffic_class = np.tile(np.arange(CLASS_COUNT, dtype=np.int8), len(endpoint))
    rate_gbps = np.full((topology.site_count, len(fraction)), UNSEEN_RATE_GBPS)
    rate_gbps[targets] = (model.forecast.rate_gbps[pairs] * fraction).T
    limit_gbps, endpoint = rate_gbps[endpoint].ravel(), endpoint.repeat(len(fraction))
    policy_paths = [site_paths[each] for each in endpoint.tolist()]
    is_interactive: BoolArray = np.zeros(len(endpoint), bool)
    if model.class_fraction is not UNSET:
        is_interactive[TrafficClass.INTERACTIVE :: CLASS_COUNT] = True
        fastest_paths = ShortestPaths(
            topology, router, topology.arc_latency_ms, is_usable, depth
        ).list_site_paths()
        for index in np.flatnonzero(is_interactive).tolist():
            if fastest := fastest_paths.get(int(endpoint[index])):
                policy_paths[index] = [fastest, *(p for p in policy_paths[index] if p != fastest)]
    paths = PathSet.from_lists([each[:PREFERRED_PATHS_PER_POLICY] for each in policy_paths])
    is_bounded = _find_bounded_paths(config.network, paths, is_usable)
    weight = (is_bounded | ~is_interactive[paths.path_demand]).astype(np.uint32)
    return Routing(PolicyTable(endpoint, limit_gbps, paths, weight, traffic_class), allowance)


def _find_bounded_paths(network: Network, paths: PathSet, is_usable: BoolArray) -> BoolArray:
    """Select the usable paths within the latency bound; all paths of a policy without any."""
    is_usable_path = paths.compute_path_minimum(is_usable.astype(np.float64)) > 0
    latency_ms = paths.sum_along_paths(network.topology.arc_latency_ms)
    latency_ms = np.where(is_usable_path, latency_ms, np.inf)
    lowest_ms = np.full(paths.demand_count, np.inf)
    np.minimum.at(lowest_ms, paths.path_demand, latency_ms)
    return latency_ms <= network.compute_latency_bound(lowest_ms)[paths.path_demand]


class ShortestPaths:
    """The paths of least ``arc_weight`` from ``router``, over allowed arcs, within a hop limit."""

    def __init__(
        self,
        topology: Topology,
        router: int,
        arc_weight: FloatArray,
        is_allowed: BoolArray,
        max_hop_count: int,
    ) -> None:
        self._topology, arcs = topology, np.flatnonzero(is_allowed)
        tail, head, weight = topology.arc_tail[arcs], topology.arc_head[arcs], arc_weight[arcs]
        self._distance = np.where(np.arange(topology.router_count) == router, 0.0, np.inf)
        self._hop_count = np.zeros(topology.router_count, int)
        self._last_arcs: list[IntArray] = []  # [hop count - 1][router], where that round improved
        for hop_count in range(1, max_hop_count + 1):  # Each round of Bellman-Ford adds one hop.
            via = self._distance.take(tail) + weight
            improving = np.flatnonzero(via < self._distance.take(head))
            if not len(improving):
                break
            np.minimum.at(self._distance, head[improving], via[improving])
            best = improving[via[improving] == self._distance[head[improving]]]
            self._last_arcs.append(np.full(topology.router_count, topology.arc_count))
            np.minimum.at(self._last_arcs[-1], head[best], arcs[best])
            self._hop_count[head[best]] = hop_count

    def get_path(self, router: int) -> list[int] | None:
        """Return None if ``router`` is unreachable."""
        if self._distance[router] == np.inf:
            return None
        path: list[int] = []
        for last_arc in reversed(self._last_arcs[: self._hop_count[router]]):
            path.append(int(last_arc[self._topology.arc_tail[path[-1]] if path else router]))
        return path[::-1]

    def list_site_paths(self) -> dict[int, list[int]]:
        """Return, by other site, the path to its nearest router."""
        order = np.lexsort((self._hop_count, self._distance))
        sites, first = np.unique(self._topology.router_site[order], return_index=True)
        paths = zip(sites.tolist(), map(self.get_path, order[first]), strict=True)
        return {site: path for site, path in paths if path}
