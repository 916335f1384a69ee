"""The shares at which the routers' protocol settles for constant traffic, for offline use."""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.shares import ClassPriority
from geltrun.model.traffic import Demands
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.jobs import NetworkTraffic, select_class_rows


def compute_settled_shares(
    network: Network,
    provisioned_share: FloatArray,
    demands: Demands,
    capacity_gbps: FloatArray,
    constraints: PathConstraints | None = None,
    held_share: FloatArray | None = None,
    priority: ClassPriority = ClassPriority.NETWORK,
) -> FloatArray:
    """Return ``share[slice, arc]``. A frozen slice keeps its row of ``held_share``."""
    site_count, router_count = network.topology.site_count, network.topology.router_count
    rate_gbps = demands.to_dense(site_count, router_count).reshape(router_count, -1, site_count)
    rate_gbps = select_class_rows(rate_gbps.swapaxes(0, 1), network)
    is_pooled = np.ones(network.slice_count, bool)
    constraints = constraints or network.build_path_constraints()
    traffic = NetworkTraffic(rate_gbps, capacity_gbps, constraints, is_pooled)
    allocator = ShareAllocator(network, provisioned_share, priority)
    traffic = traffic.scale_capacity(allocator.compute_ceiling(traffic))
    bid = allocator.compute_bids(allocator.allocate_flows(traffic), traffic)
    return divide_arcs(bid[:-1], bid[-1], provisioned_share, held_share)
