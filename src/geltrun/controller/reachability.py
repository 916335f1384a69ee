"""What a slice's routers can reach. The event loop calls this, so it uses no kernel."""

from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import BoolArray
from geltrun.model.deployment import Network
from geltrun.model.topology import Topology


def find_reachable_pairs(
    topology: Topology,
    routers: Sequence[int],
    is_live: BoolArray,
    is_excluded: BoolArray | bool = False,
) -> BoolArray:
    """Return ``is_reachable[index in routers, router]``. Both masks are by arc.

    Exclusions are symmetric between the routers to which they apply.
    """
    is_symmetric, is_usable = np.array_equal(is_live[::2], is_live[1::2]), is_live > is_excluded
    rows: list[BoolArray] = []
    for router in routers:
        row = next((row for row in rows if row[router]), None) if is_symmetric else None
        rows.append(topology.find_reachable_routers([router], is_usable) if row is None else row)
    return np.array(rows, bool).reshape(len(routers), topology.router_count)


def find_permitted_demands(
    network: Network, routers: Sequence[int], down_links: frozenset[int]
) -> BoolArray:
    """Return ``[index in routers, class, site]``: whether a live path obeys the exclusions."""
    topology = network.topology
    excluded = network.get_operator_policy().compute_excluded_arcs(topology)
    group = excluded.group[:, topology.router_site[routers]].swapaxes(0, 1)
    is_live, is_permitted = topology.compute_arc_capacity(down_links) > 0, group < 0
    for index in np.unique(group).tolist():
        rows = np.flatnonzero((group == index).any(axis=(1, 2)))
        sources, is_excluded = [routers[row] for row in rows.tolist()], excluded.is_excluded[index]
        is_reachable = find_reachable_pairs(topology, sources, is_live, is_excluded)
        is_router_reachable = np.array([topology.find_sites_with(row) for row in is_reachable])
        is_permitted[rows] |= (group[rows] == index) & is_router_reachable[:, None]
    return is_permitted
