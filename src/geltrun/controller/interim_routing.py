"""A routing without a solve: a router's safe allowance, with the forecast's candidate paths.

The headend fits it to its traffic. It must be ready before numba has loaded, so it uses no kernel.
See journal/late-first-start.md.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise

import numpy as np
from msgspec import UNSET

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, TrafficClass
from geltrun.model.deployment import ControllerConfig, Network
from geltrun.model.limits import PREFERRED_PATHS_PER_POLICY
from geltrun.model.link_state import LinkState
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable, Routing
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, expand_classes

UNSEEN_RATE_GBPS = 0.001  # the initial rate limit of a pair that the forecast lacks


def build_interim_routing(config: ControllerConfig, router: int, drains: LinkState) -> Routing:
    """A pair without a usable candidate, as after a change of circuits, gets a shortest path."""
    model, network, topology = config.planning_model, config.network, config.network.topology
    allowance, constraints = config.safe_allowances[router], network.build_path_constraints(drains)
    is_live = topology.compute_arc_capacity(drains.drained_links) > 0
    is_live &= constraints.find_transit_routers(topology, router)[topology.arc_tail]
    is_live &= constraints.find_egress_routers(topology)[topology.arc_head]
    is_usable = is_live & (allowance.to_dense(topology.arc_count) > 0)

    pairs = np.flatnonzero(model.forecast.source == router)
    targets, candidates = model.forecast.target[pairs], model.paths.select_demands(pairs)
    is_violating = replace(constraints, exclusions=()).find_violating_paths(topology, candidates)
    candidates = candidates.select_paths(~is_violating)
    fraction = (
        np.ones((1, len(pairs)))
        if model.class_fraction is UNSET
        else model.class_fraction[:, pairs]
    )
    rate_gbps = np.full((topology.site_count, len(fraction)), UNSEEN_RATE_GBPS)
    rate_gbps[targets] = (model.forecast.rate_gbps[pairs] * fraction).T

    policies = list_policy_pairs(topology, router, model.class_fraction is not UNSET)
    is_interactive = policies.pair_class == TrafficClass.INTERACTIVE
    policy_paths: dict[int, list[list[int]]] = {}
    for members, is_excluded in constraints.group_by_exclusions(
        topology, policies.source, policies.target, policies.traffic_class
    ):
        permitted = candidates.select_paths(candidates.sum_along_paths(1.0 * is_excluded) == 0)
        masks = is_usable & ~is_excluded, is_live & ~is_excluded
        site_paths = _complete_candidates(network, router, targets, permitted, masks)
        fastest_paths = {}
        if is_interactive[members].any():
            latency_ms, depth = topology.arc_max_latency_ms, network.max_segment_depth
            fastest_paths = ShortestPaths(
                topology, router, latency_ms, masks[0], depth
            ).list_site_paths()
        for index, target in zip(members.tolist(), policies.target[members].tolist(), strict=True):
            if target in site_paths:
                first = (
                    [fastest_paths[target]]
                    if is_interactive[index] and target in fastest_paths
                    else []
                )
                policy_paths[index] = first + [
                    path for path in site_paths[target] if path not in first
                ]
    kept = np.array(sorted(policy_paths), np.intp)
    paths = PathSet.from_lists([policy_paths[index][:PREFERRED_PATHS_PER_POLICY] for index in kept])
    policies = policies.select_pairs(kept)
    is_bounded = _find_bounded_paths(network, policies, paths, is_usable)
    weight = (is_bounded | ~is_interactive[kept][paths.path_demand]).astype(np.uint32)
    table = PolicyTable(
        policies.target, rate_gbps.take(kept), paths, weight, policies.traffic_class
    )
    return Routing(table, allowance)


def list_policy_pairs(topology: Topology, router: int, has_classes: bool) -> Demands:
    """Return a demand from ``router`` for each site and class, in the order of a policy table."""
    count = topology.site_count
    pairs = Demands(np.full(count, router), np.arange(count, dtype=np.int32), np.zeros(count))
    return expand_classes(pairs, np.ones((CLASS_COUNT, count))) if has_classes else pairs


def _complete_candidates(
    network: Network,
    router: int,
    targets: IntArray,
    candidates: PathSet,
    masks: Sequence[BoolArray],
) -> dict[int, list[list[int]]]:
    """Return paths by site: the ``candidates``, and one inside each mask of arcs that has none."""
    topology, depth = network.topology, network.max_segment_depth
    site_paths: dict[int, list[list[int]]] = {target: [] for target in targets.tolist()}
    for index, (start, end) in enumerate(pairwise(candidates.path_offset)):
        site_paths[targets[candidates.path_demand[index]]].append(
            candidates.arc[start:end].tolist()
        )
    for is_allowed in masks:
        shortest = ShortestPaths(topology, router, np.ones(topology.arc_count), is_allowed, depth)
        for target, path in shortest.list_site_paths().items():
            if not any(is_allowed[each].all() for each in site_paths.setdefault(target, [])):
                site_paths[target].insert(0, path)
    return site_paths


def _find_bounded_paths(
    network: Network, pairs: Demands, paths: PathSet, is_usable: BoolArray
) -> BoolArray:
    """Select the usable paths within the latency bound; all paths of a policy without any."""
    is_usable_path = paths.compute_path_minimum(is_usable.astype(np.float64)) > 0
    latency_ms = paths.sum_along_paths(network.topology.arc_max_latency_ms)
    latency_ms = np.where(is_usable_path, latency_ms, np.inf)
    lowest_ms = paths.compute_demand_minimum(latency_ms)
    bound_ms = network.compute_latency_bound(lowest_ms, pairs.source, pairs.target)
    return latency_ms <= bound_ms[paths.path_demand]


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
        self.distance = np.where(np.arange(topology.router_count) == router, 0.0, np.inf)
        self._hop_count = np.zeros(topology.router_count, int)
        self._last_arcs: list[IntArray] = []  # [hop count - 1][router], where that round improved
        for hop_count in range(1, max_hop_count + 1):  # Each round of Bellman-Ford adds one hop.
            via = self.distance.take(tail) + weight
            improving = np.flatnonzero(via < self.distance.take(head))
            if not len(improving):
                break
            np.minimum.at(self.distance, head[improving], via[improving])
            best = improving[via[improving] == self.distance[head[improving]]]
            self._last_arcs.append(np.full(topology.router_count, topology.arc_count))
            np.minimum.at(self._last_arcs[-1], head[best], arcs[best])
            self._hop_count[head[best]] = hop_count

    def trace_paths(self, routers: IntArray) -> IntArray:
        """Return ``arc[index in routers, hop]``, padded with -1. An unreachable one has no hop."""
        arc, head = np.full((len(routers), len(self._last_arcs)), -1), routers.copy()
        hop_count = self._hop_count[routers]
        for hop, last_arc in reversed(list(enumerate(self._last_arcs))):
            rows = np.flatnonzero(hop_count > hop)
            arc[rows, hop] = arcs = last_arc[head[rows]]
            head[rows] = self._topology.arc_tail[arcs]
        return arc

    def list_site_paths(self) -> dict[int, list[int]]:
        """Return, by other site, the path to its nearest router."""
        order = np.lexsort((self._hop_count, self.distance))
        sites, first = np.unique(self._topology.router_site[order], return_index=True)
        paths = zip(sites.tolist(), self.trace_paths(order[first]), strict=True)
        return {site: path for site, arcs in paths if (path := arcs[arcs >= 0].tolist())}
