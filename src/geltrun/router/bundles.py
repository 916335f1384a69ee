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
    members = _find_bundle_members(topology)
    links = members.keys() & down_links
    return {link for link in links if not links.issuperset(members[link])}


@lru_cache(maxsize=4)
def _find_bundle_members(topology: Topology) -> dict[int, list[int]]:
    """Return the members of each link's bundle, if that has several."""
    links = np.flatnonzero(topology.bundle_link_count[topology.link_bundle] > 1)
    by_bundle: dict[int, list[int]] = {}
    for link, bundle in zip(links.tolist(), topology.link_bundle[links].tolist(), strict=True):
        by_bundle.setdefault(bundle, []).append(link)
    return {link: members for members in by_bundle.values() for link in members}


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
