"""The shares at which the routers' protocol settles, for offline use."""

from collections.abc import Iterable, Iterator

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.shares import ClassPriority
from geltrun.model.traffic import Demands
from geltrun.te.shares.allocation import ShareAllocator
from geltrun.te.shares.bidder import SliceBidder
from geltrun.te.shares.division import divide_arcs
from geltrun.te.shares.jobs import BidderConfig, BidJob, NetworkTraffic, select_class_rows

STATE_DURATION_S = 300.0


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
    traffic = _build_traffic(network, demands, capacity_gbps, constraints, held_share)
    bid = ShareAllocator(network, provisioned_share, priority).solve_network(traffic).bid
    return divide_arcs(bid[:-1], bid[-1], provisioned_share, held_share)


def replay_relays(
    network: Network,
    provisioned_share: FloatArray,
    states: Iterable[tuple[Demands, FloatArray]],
    constraints: PathConstraints,
    held_share: FloatArray | None,
    priority: ClassPriority,
) -> Iterator[FloatArray]:
    """Yield ``share[slice, arc]`` after each state, which has the traffic and the live capacity.

    A relay publishes a bid only for a gain, so the shares depend on the earlier states.
    """
    allocator = ShareAllocator(network, provisioned_share, priority)
    configs = [BidderConfig(0, network, i, provisioned_share) for i in range(network.slice_count)]
    bidders = [SliceBidder(config, allocator) for config in configs]
    share, bids = provisioned_share, dict[int, FloatArray]()
    for count, (demands, capacity_gbps) in enumerate(states):
        traffic = _build_traffic(network, demands, capacity_gbps, constraints, held_share)
        for is_requested in False, True:
            results = [
                bidder.compute_bid(
                    BidJob(bidder.config, count * STATE_DURATION_S, traffic, own, is_requested)
                )
                for bidder, own in zip(bidders, share, strict=True)
            ]
            bids |= {i: each.bid for i, each in enumerate(results) if each.bid is not None}
            if not any(result.is_request for result in results):
                break
        bid = np.stack(list(bids.values()), axis=1)
        share = divide_arcs(bid[:-1], bid[-1], provisioned_share, held_share, previous_share=share)
        yield share


def _build_traffic(
    network: Network,
    demands: Demands,
    capacity_gbps: FloatArray,
    constraints: PathConstraints | None,
    held_share: FloatArray | None = None,
) -> NetworkTraffic:
    site_count, router_count = network.topology.site_count, network.topology.router_count
    rate_gbps = demands.to_dense(site_count, router_count).reshape(router_count, -1, site_count)
    rate_gbps = select_class_rows(rate_gbps.swapaxes(0, 1), network)
    is_pooled = np.ones(network.slice_count, bool)
    constraints = constraints or network.build_path_constraints()
    return NetworkTraffic(rate_gbps, capacity_gbps, constraints, is_pooled, held_share)
