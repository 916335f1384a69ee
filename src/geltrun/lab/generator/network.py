"""Build a topology for a traffic matrix, as a capacity planner would.

A ring and a spanning tree make the graph 2-connected. Express bundles then join the pairs that
save the most transit traffic. Each bundle gets members for its load under a multipath routing.
"""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import csgraph, csr_array

from geltrun.lab.generator.sites import Sites
from geltrun.lab.generator.traffic import LOCALITY_MS
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands

CURRENT_SPEED_GBPS = 400.0
LEGACY_SPEEDS_GBPS = (100.0, 200.0)
EQUIPMENT_LATENCY_MS = 0.1
EXPRESS_ROUND_COUNT = 12
ROUTING_SAMPLE_COUNT = 6
HOP_COST_MS = 40.0
METRIC_SIGMA = 0.15  # of the log-normal factor on each arc's metric in a routing sample


@dataclass(frozen=True)
class NetworkShape:
    site_count: int
    bundle_count: int
    link_count: int
    mean_utilization: float  # planned; exceeded if link_count links cannot provide it
    distance_exponent: float = 0.5  # a higher value keeps express bundles shorter


def generate_topology(
    rng: np.random.Generator, sites: Sites, matrix: Demands, shape: NetworkShape
) -> Topology:
    """``matrix`` holds the peak rates to build for."""
    latency_ms = sites.latency_ms + EQUIPMENT_LATENCY_MS
    is_adjacent = _select_bundles(latency_ms, matrix, shape)
    load_gbps = np.zeros_like(latency_ms)
    for _ in range(ROUTING_SAMPLE_COUNT):
        metric = (latency_ms + HOP_COST_MS) * rng.lognormal(0, METRIC_SIGMA, latency_ms.shape)
        load_gbps += compute_shortest_path_load(metric * is_adjacent, matrix) / ROUTING_SAMPLE_COUNT

    source, target = np.array(np.nonzero(np.triu(is_adjacent)), np.int32)
    required_gbps = np.maximum(load_gbps[source, target], load_gbps[target, source])
    required_gbps *= load_gbps.sum() / shape.mean_utilization / (2 * required_gbps.sum())
    speed_gbps = _select_speeds(rng, required_gbps, shape.link_count)
    member_count = _allocate_members(required_gbps / speed_gbps, shape.link_count)
    bundle = np.repeat(np.arange(len(source)), member_count)
    return Topology(
        sites.names,
        sites.latitude,
        sites.longitude,
        source[bundle],
        target[bundle],
        speed_gbps[bundle],
        latency_ms[source, target].round(2)[bundle],
    )


def compute_shortest_path_load(metric: FloatArray, demands: Demands) -> FloatArray:
    """Return ``load_gbps[tail, head]``. ``metric[tail, head]`` is 0 where there is no arc."""
    _, predecessor = csgraph.dijkstra(csr_array(metric), return_predecessors=True)
    load_gbps = np.zeros_like(metric)
    source, head, rate_gbps = demands.source, demands.target, demands.rate_gbps
    while len(source):
        tail = predecessor[source, head]
        has_hop = tail >= 0
        source, rate_gbps = source[has_hop], rate_gbps[has_hop]
        np.add.at(load_gbps, (tail[has_hop], head[has_hop]), rate_gbps)
        head = tail[has_hop]
    return load_gbps


def _select_bundles(latency_ms: FloatArray, matrix: Demands, shape: NetworkShape) -> BoolArray:
    """Return the symmetric ``is_adjacent[site, site]``."""
    tree = csgraph.minimum_spanning_tree(latency_ms)
    ring = csgraph.depth_first_order(tree, 0, directed=False, return_predecessors=False)
    is_adjacent: BoolArray = tree.toarray() > 0
    is_adjacent[ring, np.roll(ring, 1)] = True
    is_adjacent |= is_adjacent.T

    pair_gbps = np.zeros_like(latency_ms)
    pair_gbps[matrix.source, matrix.target] = matrix.rate_gbps
    pair_gbps += pair_gbps.T
    # Without the discount for site size, small sites would get no express bundle.
    site_discount = pair_gbps.sum(axis=1) ** -0.4
    benefit = pair_gbps * np.outer(site_discount, site_discount)
    benefit /= (latency_ms + LOCALITY_MS) ** shape.distance_exponent
    for remaining_rounds in range(EXPRESS_ROUND_COUNT, 0, -1):
        hop_count = csgraph.dijkstra(csr_array(is_adjacent), unweighted=True)
        added_count = (shape.bundle_count - is_adjacent.sum() // 2) // remaining_rounds
        score = np.triu(benefit * (hop_count - 1), 1)
        is_adjacent.flat[np.argpartition(-score, added_count, axis=None)[:added_count]] = True
        is_adjacent |= is_adjacent.T
    return is_adjacent


def _select_speeds(
    rng: np.random.Generator, required_gbps: FloatArray, link_count: int
) -> FloatArray:
    """Give random bundles a legacy speed until the required capacity takes ``link_count`` links."""
    legacy_gbps = rng.choice(LEGACY_SPEEDS_GBPS, len(required_gbps))
    min_member_count = required_gbps / CURRENT_SPEED_GBPS
    order = rng.permutation(len(required_gbps))
    added_count = np.cumsum((required_gbps / legacy_gbps - min_member_count)[order])
    is_legacy = added_count[np.argsort(order)] <= link_count - min_member_count.sum()
    return np.where(is_legacy, legacy_gbps, CURRENT_SPEED_GBPS)


def _allocate_members(required_member_count: FloatArray, link_count: int) -> IntArray:
    """Give each bundle one link, and each further link to the bundle with the busiest members."""
    member_count = np.ones(len(required_member_count), np.int64)
    for _ in range(link_count - len(member_count)):
        member_count[np.argmax(required_member_count / member_count)] += 1
    return member_count
