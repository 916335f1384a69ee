"""The most hops in a segment list of a deployment."""

import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.policy import OperatorPolicy
from geltrun.model.topology import Topology
from geltrun.solver.paths import compute_router_distances
from geltrun.te.connectivity import count_hops, list_all_pairs

MIN_SEGMENT_DEPTH = 12


def select_segment_depth(
    topology: Topology,
    policy: OperatorPolicy,
    has_classes: bool,
    max_segment_depth: int | None = None,
) -> int:
    """Check ``max_segment_depth``, or return a default that suffices after any one failure.

    Twice the diameter suffices when a bundle fails. A router, a site or a group can need more.
    """
    constraints = PathConstraints(exclusions=policy.exclusions)
    pairs = list_all_pairs(topology, has_classes and constraints.separates_classes(topology))

    def find_longest_pair(down_links: list[int]) -> tuple[int, int]:
        """Return its hop count and its index."""
        hop_count = np.nan_to_num(count_hops(topology, pairs, constraints, down_links), posinf=0)
        return int(hop_count.max()), int(hop_count.argmax())

    diameter, pair = find_longest_pair([])
    if max_segment_depth is None:
        depth = max(2 * diameter, MIN_SEGMENT_DEPTH)
        failures = _list_shared_failures(topology) if depth < topology.router_count - 1 else []
        failures = [e for e in failures if _bound_hop_count(topology, constraints, e) > depth]
        return max([depth, *(find_longest_pair(links)[0] for links in failures)])
    if max_segment_depth < diameter:
        source, target = pairs.source[pair], pairs.target[pair]
        raise InputError(
            f"max_segment_depth is {max_segment_depth}; expected at least {diameter}, the hops "
            f"from {topology.router_names[source]!r} to {topology.site_names[target]!r}"
        )
    return max_segment_depth


def _bound_hop_count(
    topology: Topology, constraints: PathConstraints, down_links: list[int]
) -> float:
    """Return an upper bound on every pair's least hop count, from searches of a single router.

    A pair either has a walk over that router, or stays among those that lack a path to or from it.
    """
    is_live, bound = topology.compute_arc_capacity(down_links) > 0, 0.0
    root = np.array([np.bincount(topology.arc_tail[is_live], minlength=1).argmax()])
    for is_excluded in constraints.compute_excluded_arcs(topology).is_excluded:
        weight = np.where(is_live & ~is_excluded, 1.0, np.inf)
        weights = weight, weight[np.arange(topology.arc_count) ^ 1]
        hop_count = np.vstack([compute_router_distances(topology, e, root) for e in weights])
        walk_count = np.nan_to_num(hop_count, posinf=0).max(axis=1).sum()
        bound = max(bound, walk_count, np.isinf(hop_count).sum(axis=1).max())
    return bound


def _list_shared_failures(topology: Topology) -> list[list[int]]:
    """Return the links of each router, site and shared-risk group."""
    routers = range(topology.router_count if topology.has_routers else 0)
    return [
        *map(topology.find_router_links, routers),
        *map(topology.find_site_links, range(topology.site_count)),
        *map(list, topology.group_links.values()),
    ]
