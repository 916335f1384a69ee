"""Shortest-path routing as an IGP does it, with latency as the metric.

Each router divides the traffic to a target equally over its next hops of least cost (ECMP). There
is no rate limit: a link drops its excess, lowest class first. A target is a site, whose routers
share an anycast address. A *state* is ``router * site_count + target``, and a *hop* is an arc that
is a next hop of one state.
"""

from collections.abc import Collection

import numpy as np

from geltrun.lab.evaluation.forwarding import settle_unpoliced_traffic
from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.path_constraints import NOT_DRAINED, PathConstraints
from geltrun.model.topology import Topology
from geltrun.solver.paths import compute_distances

METRIC_UNITS_PER_MS = 1000  # Whole numbers make equal costs compare equal.
# Above the cost of any other path, so a drained site carries transit traffic only as a last resort.
DRAINED_SITE_METRIC = 2.0**36
DRAINED_SITE_LATENCY_MS = 2.0**26  # likewise


class ShortestPathRouting:
    def __init__(
        self,
        topology: Topology,
        unused_links: Collection[int],
        drained_sites: Collection[int],
        withdrawn_routers: Collection[int] = (),
    ) -> None:
        site_count, tail, head = topology.site_count, topology.arc_tail, topology.arc_head
        self.capacity_gbps = topology.compute_arc_capacity(unused_links)
        self.latency_ms = topology.compute_arc_latency(unused_links)
        latency_ms = np.where(self.capacity_gbps > 0, self.latency_ms, np.inf)
        metric = np.maximum(np.round(latency_ms * METRIC_UNITS_PER_MS), 1.0)
        # A drained router is the last resort both for transit and as the end of a path.
        drains = PathConstraints(None, frozenset(drained_sites), (), frozenset(withdrawn_routers))
        group = drains.compute_drain_groups(topology)
        is_drained = (group[head] != NOT_DRAINED) & (group[head] != group[tail])
        metric += DRAINED_SITE_METRIC * is_drained
        source, target = np.indices((topology.router_count, site_count)).reshape(2, -1)
        path_ms, cost = (  # [source, target]
            compute_distances(topology, weight, source, target).reshape(-1, site_count)
            for weight in (latency_ms + DRAINED_SITE_LATENCY_MS * is_drained, metric)
        )
        # Of the paths that this routing takes; 0 without one.
        self.lowest_latency_ms = np.nan_to_num(path_ms, posinf=0.0) % DRAINED_SITE_LATENCY_MS
        is_hop = (metric[:, None] + cost[head] == cost[tail]) & np.isfinite(cost[tail])
        self._hop_arc, hop_target = np.nonzero(is_hop)
        self._hop_state = tail[self._hop_arc] * site_count + hop_target
        self._next_state = head[self._hop_arc] * site_count + hop_target
        self._final_state = np.arange(topology.router_count) * site_count + topology.router_site
        self._hop_split = 1 / np.bincount(self._hop_state)[self._hop_state]

    def route_traffic(self, offered_gbps: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the delivered Gbps by class, and the Gbps that arrive at each arc.

        ``offered_gbps`` is [class, source router, target site].
        """

        def forward_classes(pass_fraction: FloatArray, arriving_gbps: FloatArray) -> None:
            arrays = offered_gbps, pass_fraction, arriving_gbps
            delivered_gbps[:] = list(map(self.forward_matrix, *arrays))

        delivered_gbps = np.zeros(len(offered_gbps))
        load_gbps = settle_unpoliced_traffic(forward_classes, self.capacity_gbps, len(offered_gbps))
        return delivered_gbps, load_gbps.sum(axis=0)

    def forward_matrix(
        self, offered_gbps: FloatArray, pass_fraction: FloatArray, arriving_gbps: FloatArray
    ) -> float:
        """Add one class to ``arriving_gbps[arc]``, and return its delivered Gbps."""
        state_gbps, delivered_gbps = offered_gbps.ravel(), 0.0
        while (hop_gbps := state_gbps[self._hop_state] * self._hop_split).any():
            arriving_gbps += sum_by_index(self._hop_arc, hop_gbps, len(arriving_gbps))
            passed_gbps = hop_gbps * pass_fraction[self._hop_arc]
            state_gbps = sum_by_index(self._next_state, passed_gbps, len(state_gbps))
            delivered_gbps += float(state_gbps[self._final_state].sum())
        return delivered_gbps
