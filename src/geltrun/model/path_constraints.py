"""What a path must satisfy besides using live arcs. Every path search takes one such value.

No path transits a drained router, and none ends at one unless it can reach no other router of its
target site. If all routers of a site are drained, they still relay the traffic that enters there.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from geltrun.model.arrays import BoolArray, IntArray
from geltrun.model.paths import PathSet
from geltrun.model.topology import Topology

NOT_DRAINED = -1


@dataclass(frozen=True)
class PathConstraints:
    max_hops: int | None = None  # None: no limit
    drained_routers: frozenset[int] = frozenset()

    def get_max_hops(self, topology: Topology) -> int:
        return topology.router_count if self.max_hops is None else int(self.max_hops)

    def compute_drain_groups(self, topology: Topology) -> IntArray:
        """Return ``group[router]``. A drained router relays only for sources of its own group.

        The group of a wholly drained site is its index, and that of another drained router is
        ``site_count`` plus the router's index.
        """
        return _compute_drain_groups(topology, self.drained_routers)

    def find_egress_routers(self, topology: Topology) -> BoolArray:
        """Return the routers at which a path should end."""
        return self.compute_drain_groups(topology) < topology.site_count

    def find_transit_routers(self, topology: Topology, source: int) -> BoolArray:
        """Return the routers that a path from ``source`` may leave."""
        group = self.compute_drain_groups(topology)
        is_transit: BoolArray = (group == NOT_DRAINED) | (group == group[source])
        return is_transit

    def list_avoided_routers(self, topology: Topology, source: int) -> frozenset[int]:
        """Return the routers that a path from ``source`` may not leave."""
        if not (self.drained_routers and topology.has_routers):
            return self.drained_routers - {source}
        return frozenset(np.flatnonzero(~self.find_transit_routers(topology, source)).tolist())

    def list_used_routers(self, topology: Topology, source: int, paths: PathSet) -> frozenset[int]:
        """Return the routers whose drain is not complete while ``source`` has ``paths``."""
        group = self.compute_drain_groups(topology)
        tails = topology.arc_tail[paths.arc]
        tails = tails[(group[tails] == NOT_DRAINED) | (group[tails] != group[source])]
        ends = topology.arc_head[paths.arc[paths.path_offset[1:] - 1]]
        ends = ends[~self.find_egress_routers(topology)[ends]] if topology.has_routers else ends[:0]
        return frozenset([*tails.tolist(), *ends.tolist()]) - {source}

    def find_drained_transits(self, topology: Topology, paths: PathSet) -> BoolArray:
        """Return the paths that transit a drained router."""
        is_violating = np.zeros(paths.path_count, bool)
        if self.drained_routers:
            hop_group = self.compute_drain_groups(topology).take(topology.arc_tail).take(paths.arc)
            hops = np.flatnonzero(hop_group != NOT_DRAINED)
            path = paths.hop_path[hops]
            is_violating[path[hop_group[hops] != hop_group[paths.path_offset[path]]]] = True
        return is_violating

    def find_violating_paths(self, topology: Topology, paths: PathSet) -> BoolArray:
        """Also select the paths that end at a drained router as a last resort."""
        is_violating = np.diff(paths.path_offset) > self.get_max_hops(topology)
        if self.drained_routers:
            last_router = topology.arc_head.take(paths.arc.take(paths.path_offset[1:] - 1))
            is_violating |= ~self.find_egress_routers(topology).take(last_router)
            is_violating |= self.find_drained_transits(topology, paths)
        return is_violating


NO_CONSTRAINTS = PathConstraints()


@lru_cache(maxsize=4)
def _compute_drain_groups(topology: Topology, drained_routers: frozenset[int]) -> IntArray:
    routers, site = np.arange(topology.router_count), topology.router_site
    is_drained = np.isin(routers, list(drained_routers))
    group = np.where(
        topology.find_sites_with(~is_drained)[site], topology.site_count + routers, site
    )
    return np.where(is_drained, group, NOT_DRAINED).astype(np.int32)
