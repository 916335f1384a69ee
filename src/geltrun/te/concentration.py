"""Shrink a whole-network problem whose result is only the load of each arc.

A site's routers send near copies of the same traffic. So one of them can stand for all in a small
pair, and they take such pairs in turn. Each router keeps about its total, and each pair of sites
keeps its own. See journal/room-for-siblings.md.
"""

import numpy as np

from geltrun.model.arrays import FloatArray, build_offsets, sum_by_index
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.topology import Topology

# No part of a pair exceeds a router's traffic over this count, unless all routers have a part.
MIN_PART_COUNT = 16


def concentrate_rates(
    topology: Topology,
    capacity_gbps: FloatArray,
    rate_gbps: FloatArray,
    present_row_count: int | None = None,
) -> FloatArray:
    """Return ``rate_gbps[row, router, site]`` on fewer pairs. All rows move alike.

    A router without traffic, or without an arc that has ``capacity_gbps``, keeps its rates. Only
    the first ``present_row_count`` rows are traffic; the others are reserves for earlier peaks.
    """
    if topology.router_count == topology.site_count:
        return rate_gbps
    is_sending = rate_gbps[:present_row_count].any(axis=(0, 2))
    is_sending &= sum_by_index(topology.arc_tail, capacity_gbps, topology.router_count) > 0
    senders = np.flatnonzero(is_sending)
    site = topology.router_site[senders]
    offset = build_offsets(np.bincount(site))
    result, targets = rate_gbps.copy(), np.arange(topology.site_count)
    for routers in filter(len, np.split(senders[np.argsort(site, kind="stable")], offset[1:])):
        row_gbps, count = rate_gbps[:, routers].sum(axis=1, keepdims=True), len(routers)
        part_gbps = row_gbps.sum() / (count * MIN_PART_COUNT) + EPSILON_GBPS
        part_count = np.ceil(row_gbps.sum(axis=0) / part_gbps).clip(1, count)
        turn = (np.arange(count)[:, None] + targets) % count
        result[:, routers] = row_gbps * ((turn < part_count) / part_count)
    return result
