"""Searches of the live arcs."""

from collections.abc import Collection

import numpy as np

from geltrun.model.arrays import BoolArray, IntArray, resize_with_zeros
from geltrun.model.topology import Topology


def find_tree_arcs(topology: Topology, root: int, is_usable: BoolArray) -> IntArray:
    """Return the arc by which the tree enters each router; -1 at ``root`` and outside the tree."""
    arcs = np.flatnonzero(is_usable)
    tail, head = topology.arc_tail[arcs], topology.arc_head[arcs]
    is_reached, tree_arc = (
        np.arange(topology.router_count) == root,
        np.full(topology.router_count, -1),
    )
    while (is_leaving := is_reached[tail] & ~is_reached[head]).any():
        np.maximum.at(tree_arc, head[is_leaving], arcs[is_leaving])
        is_reached[head[is_leaving]] = True
    return tree_arc


class UpstreamRouters:
    """Which routers can send to one router."""

    def __init__(self, router: int) -> None:
        self._router = router
        self._was_upstream: BoolArray = np.ones(0, bool)  # a router beyond its end was too

    def find_new_cuts(self, topology: Topology, down_links: Collection[int]) -> frozenset[int]:
        """Return the routers that are cut off, and were not at the last call."""
        capacity_gbps = topology.compute_arc_capacity(topology.select_known_links(down_links))
        is_reverse_live = (capacity_gbps > 0).reshape(-1, 2)[:, ::-1].ravel()
        is_upstream = topology.find_reachable_routers([self._router], is_reverse_live)
        was_cut = resize_with_zeros(~self._was_upstream, topology.router_count)
        self._was_upstream = is_upstream
        return frozenset(np.flatnonzero(~(is_upstream | was_cut)).tolist())
