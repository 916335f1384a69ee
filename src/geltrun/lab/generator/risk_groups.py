"""Shared-risk groups for a generated topology."""

from dataclasses import replace

import numpy as np

from geltrun.model.topology import Topology

DIRECTIONS = "n", "ne", "e", "se", "s", "sw", "w", "nw"
MAX_BUNDLES_PER_CONDUIT = 3


def add_risk_groups(topology: Topology) -> Topology:
    """Put the largest bundles that leave a site in one compass direction into one conduit.

    A conduit holds at most half of its site's bundles, as diverse entrances would ensure.
    """
    groups, capacity_gbps = {}, topology.compute_arc_capacity()
    for site, site_name in enumerate(topology.site_names):
        arcs = topology.find_outgoing_arcs(site)
        arcs = arcs[np.argsort(-capacity_gbps[arcs], kind="stable")]
        head = topology.arc_head[arcs]
        east = (topology.longitude[head] - topology.longitude[site] + 180) % 360 - 180
        east *= np.cos(np.radians(topology.latitude[site]))
        turns = np.arctan2(east, topology.latitude[head] - topology.latitude[site]) / (2 * np.pi)
        sector = np.round(turns * len(DIRECTIONS)) % len(DIRECTIONS)
        for index, direction in enumerate(DIRECTIONS):
            bundles = arcs[sector == index][: min(MAX_BUNDLES_PER_CONDUIT, len(arcs) // 2)] // 2
            if len(bundles) > 1:
                links = np.flatnonzero(np.isin(topology.link_bundle, bundles))
                groups[f"{site_name}-{direction}"] = tuple(links.tolist())
    return replace(topology, risk_groups=dict(sorted(groups.items()))) if groups else topology
