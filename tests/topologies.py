"""Small topologies for tests."""

import numpy as np

from geltrun.model.topology import Topology


def build_topology(links, site_count=None):
    """Each link is (source, target, capacity_gbps, latency_ms)."""
    source, target, capacity_gbps, latency_ms = zip(*links, strict=True)
    site_count = site_count or max(source + target) + 1
    return Topology(
        tuple(f"s{site}" for site in range(site_count)),
        np.full(site_count, np.nan),
        np.full(site_count, np.nan),
        np.array(source, np.int32),
        np.array(target, np.int32),
        np.array(capacity_gbps, float),
        np.array(latency_ms, float),
    )
