"""Spread the links of a generated topology over several routers per site.

A site gets routers in proportion to its links. Each bundle is divided between different routers at
both ends, so that a router's failure leaves the two sites adjacent. A site's routers form a full
mesh, whose links can fill the long-haul capacity of either end.
"""

import itertools
import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from geltrun.lab.generator.network import CURRENT_SPEED_GBPS
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.model.topology import Routers, Topology

MAX_ROUTERS_PER_SITE = 16
MAX_MEMBERS_PER_ROUTER = 4  # of one bundle between two sites
MESH_LATENCY_MS = 0.01


def add_routers(topology: Topology, router_count: int) -> Topology:
    """Return ``topology`` on ``router_count`` routers. Its links keep their indexes.

    A site's only router has the site's name.
    """
    site_router_count = _allocate_routers(topology, router_count)
    names = tuple(
        f"{name}-r{number + 1}" if count > 1 else name
        for name, count in zip(topology.site_names, site_router_count, strict=True)
        for number in range(count)
    )
    router_site = np.arange(topology.site_count, dtype=np.int32).repeat(site_router_count)
    site_routers = np.split(np.arange(router_count), site_router_count.cumsum()[:-1])
    ends, attached_gbps = _attach_links(topology, site_routers)
    pairs = [pair for routers in site_routers for pair in itertools.combinations(routers, 2)]
    mesh_ends = np.array(pairs, np.int32).reshape(-1, 2)
    member_count = np.ceil(attached_gbps[mesh_ends].max(axis=1) / CURRENT_SPEED_GBPS).clip(1)
    return replace(
        topology,
        link_source=np.append(ends[:, 0], mesh_ends[:, 0]),
        link_target=np.append(ends[:, 1], mesh_ends[:, 1]),
        link_capacity_gbps=np.append(
            topology.link_capacity_gbps, member_count * CURRENT_SPEED_GBPS
        ),
        link_latency_ms=np.append(topology.link_latency_ms, [MESH_LATENCY_MS] * len(pairs)),
        routers=Routers(names, router_site),
    )


def _allocate_routers(topology: Topology, router_count: int) -> IntArray:
    """Give each site two routers if there are enough, and the others to the busiest sites."""
    site_count = topology.site_count
    if not site_count <= router_count <= MAX_ROUTERS_PER_SITE * site_count:
        raise InputError(
            f"the router count is {router_count}; expected {site_count} to "
            f"{MAX_ROUTERS_PER_SITE * site_count}, which is 1 to {MAX_ROUTERS_PER_SITE} per site"
        )
    link_count = np.bincount(np.append(topology.link_source, topology.link_target))
    count = np.ones(site_count, np.int64)
    for _ in range(router_count - site_count):
        max_count = 2 if count.min() == 1 else MAX_ROUTERS_PER_SITE
        count[np.argmax(link_count / count * (count < max_count))] += 1
    return count


def _attach_links(
    topology: Topology, site_routers: Sequence[IntArray]
) -> tuple[IntArray, FloatArray]:
    """Return the router of each [link, end], and each router's long-haul capacity."""
    ends = np.column_stack([topology.link_source, topology.link_target])
    attached_gbps = np.zeros(sum(map(len, site_routers)))
    for bundle in np.argsort(-topology.compute_arc_capacity()[::2], kind="stable"):
        links = np.flatnonzero(topology.link_bundle == bundle)
        part_count = min(len(links), max(2, math.ceil(len(links) / MAX_MEMBERS_PER_ROUTER)))
        for end, site in enumerate(ends[links[0]].tolist()):
            routers = site_routers[site]
            routers = routers[np.argsort(attached_gbps[routers], kind="stable")]
            for part, router in zip(np.array_split(links, part_count), itertools.cycle(routers)):
                ends[part, end] = router
                attached_gbps[router] += topology.link_capacity_gbps[part].sum()
    return ends, attached_gbps
