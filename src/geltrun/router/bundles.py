"""A router's bundles, and which of their members it can rely on. No I/O."""

from collections import Counter
from collections.abc import Collection, Iterable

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
    links = [link for link in set(down_links) if 0 <= link < topology.link_count]
    bundles = list(map(topology.link_bundle.item, links))
    down_counts, get_size = Counter(bundles), topology.bundle_link_count.item
    return {link for link, b in zip(links, bundles, strict=True) if down_counts[b] < get_size(b)}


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
