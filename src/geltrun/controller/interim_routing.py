"""A routing without a solve: a router's safe allowance, with the forecast's candidate paths.

The headend fits it to its traffic. It must be ready before numba has loaded, so it uses no kernel.
See journal/late-first-start.md.
"""

from itertools import pairwise

import networkx as nx
import numpy as np
from msgspec import UNSET

from geltrun.model.arrays import BoolArray, FloatArray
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
    for is_allowed in is_usable, is_live:
        for target, path in _find_shortest_paths(config.network, router, is_allowed).items():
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
        fastest_paths = find_fastest_paths(
            topology, router, is_usable, config.network.max_segment_depth
        )
        fastest_paths = _select_site_paths(topology, fastest_paths, topology.arc_latency_ms)
        for index in np.flatnonzero(is_interactive).tolist():
            if fastest := fastest_paths.get(int(endpoint[index])):
                policy_paths[index] = [fastest, *(p for p in policy_paths[index] if p != fastest)]
    paths = PathSet.from_lists([each[:PREFERRED_PATHS_PER_POLICY] for each in policy_paths])
    is_bounded = _find_bounded_paths(config.network, paths, is_usable)
    weight = (is_bounded | ~is_interactive[paths.path_demand]).astype(np.uint32)
    return Routing(PolicyTable(endpoint, limit_gbps, paths, weight, traffic_class), allowance)


def _select_site_paths(
    topology: Topology, router_paths: dict[int, list[int]], arc_weight: FloatArray
) -> dict[int, list[int]]:
    """Return, by site, the path of least weight among ``router_paths``, up to its first router."""
    site_paths: dict[int, list[int]] = {}
    for router, path in sorted(router_paths.items(), key=lambda item: -arc_weight[item[1]].sum()):
        site = int(topology.router_site[router])
        is_inside = topology.router_site[topology.arc_tail[path]] == site
        site_paths[site] = path[: is_inside.argmax()] if is_inside.any() else path
    return {site: path for site, path in site_paths.items() if path}


def _find_bounded_paths(network: Network, paths: PathSet, is_usable: BoolArray) -> BoolArray:
    """Select the usable paths within the latency bound; all paths of a policy without any."""
    is_usable_path = paths.compute_path_minimum(is_usable.astype(np.float64)) > 0
    latency_ms = paths.sum_along_paths(network.topology.arc_latency_ms)
    latency_ms = np.where(is_usable_path, latency_ms, np.inf)
    lowest_ms = np.full(paths.demand_count, np.inf)
    np.minimum.at(lowest_ms, paths.path_demand, latency_ms)
    return latency_ms <= network.compute_latency_bound(lowest_ms)[paths.path_demand]


def find_fastest_paths(
    topology: Topology, router: int, is_allowed: BoolArray, max_hop_count: int
) -> dict[int, list[int]]:
    """Return, by router, the arcs of a path of the lowest latency within ``max_hop_count``."""
    arcs = np.flatnonzero(is_allowed)
    tail, head = topology.arc_tail[arcs], topology.arc_head[arcs]
    latency_ms = np.where(np.arange(topology.router_count) == router, 0.0, np.inf)
    paths: dict[int, list[int]] = {router: []}
    for _ in range(max_hop_count):  # Each round of Bellman-Ford adds one hop.
        via_ms = latency_ms[tail] + topology.arc_latency_ms[arcs]
        improving = np.flatnonzero(via_ms < latency_ms[head])
        improving = improving[np.argsort(-via_ms[improving])].tolist()
        paths |= {int(head[i]): [*paths[tail[i]], int(arcs[i])] for i in improving}
        np.minimum.at(latency_ms, head, via_ms)
    return paths


def _find_shortest_paths(
    network: Network, router: int, is_allowed: BoolArray
) -> dict[int, list[int]]:
    """Return, by site, the arcs of a path with the fewest hops, if it fits the segment depth."""
    topology = network.topology
    graph: nx.DiGraph[int] = nx.DiGraph()
    graph.add_node(router)
    for arc in np.flatnonzero(is_allowed).tolist():
        graph.add_edge(int(topology.arc_tail[arc]), int(topology.arc_head[arc]), arc=arc)
    paths = nx.single_source_shortest_path(graph, router, network.max_segment_depth)
    router_paths = {
        target: [graph.edges[hop]["arc"] for hop in pairwise(routers)]
        for target, routers in paths.items()
    }
    return _select_site_paths(topology, router_paths, np.ones(topology.arc_count))
