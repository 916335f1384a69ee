"""What the share protocol derives from a router's deployments and link state."""

import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.link_state import LinkState
from geltrun.model.migration import LoadedDeployments
from geltrun.model.topology import Topology
from geltrun.router import migration
from geltrun.router.liveness import MAX_HOLD_TIME_S
from geltrun.router.shares.timing import FLOODING_BOUND_S
from geltrun.te.latency import compute_sample_latency

# A relay's memory grows with its members, the other relays and its neighbours, which count twice
# for their flows. A router that would exceed this count is a relay only after all others.
MAX_RELAY_PEER_COUNT = 96
# A router that reaches this fraction of all sites acknowledges for the others. They reach at most
# half, also of a migration's other topology, and so know that it may have.
MIN_PROXY_REACH = 0.6


@dataclass(frozen=True, eq=False)
class ShareConfig:
    """Outside a migration, all three shares are the provisioned ones."""

    network: Network
    site: int
    slice_index: int
    own_share: FloatArray  # [arc], what this headend uses without a grant
    min_share: FloatArray  # [slice, arc], the least that any headend uses without a grant
    max_share: FloatArray  # likewise, the most
    # [site], a positive hash of the deployments whose shares that owner must assume.
    deployment_hash: IntArray
    keeps_shares: bool = False  # it is in a migration that changes no provisioned share

    @classmethod
    def from_config(
        cls, config: RouterConfig, selections: Sequence[LoadedDeployments]
    ) -> "ShareConfig":
        network = migration.build_forwarding_config(config).network
        arc_count = network.topology.arc_count
        own_share = resize_with_zeros(migration.compute_usable_share(config), arc_count)
        min_share = max_share = config.slice_share
        if config.other:
            shares = [resize_with_zeros(c.slice_share, arc_count) for c in (config, config.other)]
            max_share = np.maximum(*shares)
            is_common = shares[0].any(axis=0) & shares[1].any(axis=0)
            min_share = np.where(is_common, np.minimum(*shares), max_share)
        ids = {index: {each.active_id, each.other_id} for index, each in enumerate(selections)}
        ids[config.slice_index] = own_ids = {c.deployment_id for c in (config, config.other) if c}
        names = ("".join(sorted(ids.get(index, own_ids))) for index in range(network.slice_count))
        hashes = np.array([1 + zlib.crc32(each.encode()) for each in names])[network.site_slice]
        keeps_shares = config.other is not None and np.array_equal(min_share, max_share)
        return cls(
            network,
            config.site,
            config.slice_index,
            own_share,
            min_share,
            max_share,
            hashes,
            keeps_shares,
        )


@dataclass(frozen=True, eq=False)
class NetworkView:
    capacity_gbps: FloatArray  # [arc], without failed and drained links
    drained_sites: frozenset[int]
    is_drained: BoolArray  # [arc], wholly or by a site at one end
    is_reachable: BoolArray  # [site]
    relays: dict[int, int]  # by slice, its most central reachable site
    # [site], from when a router is certain to discard its grants before its traffic returns.
    isolated_at_s: FloatArray

    @cached_property
    def is_foreign(self) -> BoolArray:
        """[site], the owners to which a relay may be acknowledging for this router."""
        return ~self.is_reachable & bool(self.is_reachable.mean() <= 0.5)


def build_view(
    config: ShareConfig, link_state: LinkState, down_at_s: Mapping[int, float]
) -> NetworkView:
    """``down_at_s`` is when this router heard of the failure of each link that is down."""
    network, topology = config.network, config.network.topology
    capacity_gbps, is_drained, component = _evaluate_links(topology, link_state)
    is_reachable = component == component[config.site]
    sites = sort_relay_candidates(network)[::-1]
    sites = sites[is_reachable[sites]]
    relays = dict(zip(network.site_slice[sites].tolist(), sites.tolist(), strict=True))
    isolated_at_s = np.full(topology.site_count, np.inf)
    if MIN_PROXY_REACH <= is_reachable.mean() < 1:
        isolated_at_s = _compute_isolation_times(topology, is_reachable, down_at_s)
    drained_sites = link_state.drained_sites
    return NetworkView(
        capacity_gbps, drained_sites, is_drained, is_reachable, relays, isolated_at_s
    )


def _compute_isolation_times(
    topology: Topology, is_reachable: BoolArray, down_at_s: Mapping[int, float]
) -> FloatArray:
    """A single router reads of its isolation in the database of the first neighbour to return.

    The inner routers of a larger region must have detected it, which takes a hold time.
    """
    is_inner = ~is_reachable[topology.arc_tail] & ~is_reachable[topology.arc_head]
    region = _find_components(topology, is_inner)
    cut_at_s = np.full(topology.site_count, -np.inf)
    for ends in topology.link_source, topology.link_target:
        np.maximum.at(cut_at_s, region[ends[list(down_at_s)]], list(down_at_s.values()))
    delay_s = 2 * FLOODING_BOUND_S + MAX_HOLD_TIME_S * (np.bincount(region)[region] > 1)
    return np.where(is_reachable, np.inf, cut_at_s[region] + delay_s)


@lru_cache(maxsize=1)
def sort_relay_candidates(network: Network) -> IntArray:
    """Prefer central sites, since a round of pricing takes the longest delay between relays."""
    topology, site_slice = network.topology, network.site_slice
    squared_latency = np.nan_to_num(compute_sample_latency(topology) ** 2, posinf=0.0).sum(axis=0)
    degree = np.bincount(topology.arc_tail, minlength=topology.site_count)
    peer_count = np.bincount(site_slice)[site_slice] + network.slice_count + 2 * degree
    sites: IntArray = np.lexsort((squared_latency, peer_count > MAX_RELAY_PEER_COUNT))
    return sites


@lru_cache(maxsize=4)
def _evaluate_links(
    topology: Topology, link_state: LinkState
) -> tuple[FloatArray, BoolArray, IntArray]:
    is_live = topology.compute_arc_capacity(link_state.down_links) > 0
    capacity_gbps = topology.compute_arc_capacity(link_state.down_links | link_state.drained_links)
    is_drained = is_live & (capacity_gbps == 0)
    for site in link_state.drained_sites:
        is_drained |= (topology.arc_tail == site) | (topology.arc_head == site)
    is_adjacent = is_live.reshape(-1, 2).any(axis=1).repeat(2)
    return capacity_gbps, is_drained, _find_components(topology, is_adjacent)


def _find_components(topology: Topology, is_adjacent: BoolArray) -> IntArray:
    tail, head = topology.arc_tail[is_adjacent], topology.arc_head[is_adjacent]
    component = np.arange(topology.site_count)
    while (component[tail] != component[head]).any():
        np.minimum.at(component, head, component[tail])
        component = component[component]
    return component
