"""Breadth-first trees of the live arcs."""

from collections.abc import Collection

import numpy as np

from geltrun.model.arrays import BoolArray, IntArray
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
    """Which routers can send to one router. It searches again only if its tree is affected."""

    def __init__(self, router: int) -> None:
        self._router = router
        self._topology: Topology | None = None
        self._tree_links: frozenset[int] = frozenset()  # those that were up at the last search
        self._disconnected_routers: frozenset[int] = frozenset()

    def find_new_cuts(self, topology: Topology, down_links: Collection[int]) -> frozenset[int]:
        """Return the routers that are cut off, and were not at the last call."""
        previous = self._disconnected_routers
        if topology is self._topology and not previous and self._tree_links.isdisjoint(down_links):
            return frozenset()
        links = [link for link in down_links if 0 <= link < topology.link_count]
        is_reverse_live = (topology.compute_arc_capacity(links) > 0).reshape(-1, 2)[:, ::-1].ravel()
        tree_arc = find_tree_arcs(topology, self._router, is_reverse_live)
        is_tree_link = np.isin(topology.link_bundle, tree_arc // 2)
        self._topology = topology
        self._tree_links = frozenset(np.flatnonzero(is_tree_link).tolist()).difference(links)
        self._disconnected_routers = frozenset(np.flatnonzero(tree_arc < 0).tolist()) - {
            self._router
        }
        return self._disconnected_routers - previous
