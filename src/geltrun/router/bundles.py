"""A router's bundles, and which of their members it can rely on. No I/O."""

from collections.abc import Collection, Iterable
from functools import lru_cache

import numpy as np

from geltrun.model.topology import Topology


def find_bundles(topology: Topology, router: int) -> dict[int, frozenset[int]]:
    """Return the links to each neighbour, nearest first."""
    arcs = sorted(topology.find_outgoing_arcs(router), key=topology.arc_latency_ms.__getitem__)
    return {
        int(topology.arc_head[arc]): frozenset(
            np.flatnonzero(topology.link_bundle == arc // 2).tolist()
        )
        for arc in arcs
    }


def find_partial_failures(topology: Topology, down_links: Iterable[int]) -> set[int]:
    """Return the ``down_links`` whose bundle has other members, which their load can overload."""
    if not (members := _find_shared_links(topology).intersection(down_links)):
        return set()
    bundles = topology.link_bundle.take(links := np.fromiter(members, np.intp, len(members)))
    is_partial = np.bincount(bundles).take(bundles) < topology.bundle_link_count.take(bundles)
    return set(links[is_partial].tolist())


@lru_cache(maxsize=4)
def _find_shared_links(topology: Topology) -> frozenset[int]:
    """Return the members of the bundles that have several."""
    return frozenset(np.flatnonzero(topology.bundle_link_count[topology.link_bundle] > 1).tolist())


def find_unverified_links(
    topology: Topology, bundles: Iterable[frozenset[int]], drained_links: Collection[int]
) -> tuple[list[int], list[int]]:
    """Return the members to advertise as down and as unverified, if no end knows their signal.

    A bundle keeps its smallest undrained member, or the smallest one of each direction.
    """
    down_links: list[int] = []
    unverified_links: list[int] = []
    for members in bundles:
        capacity_gbps = topology.compute_link_capacity()
        keys = [
            (link in drained_links, gbps, capacity_gbps[link].sum(), link, arc)
            for link in members
            for arc, gbps in zip(topology.link_arcs[link], capacity_gbps[link], strict=True)
            if gbps > 0
        ]
        kept_links = {*{arc: link for *_, link, arc in sorted(keys, reverse=True)}.values()}
        down_links += {link for *_, link, _ in keys} - kept_links
        unverified_links += kept_links if len(kept_links) > 1 else ()
    return down_links, unverified_links
