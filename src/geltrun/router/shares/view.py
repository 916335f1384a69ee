"""What the share protocol derives from a router's deployments and link state."""

import operator
import zlib
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, resize_with_zeros
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.link_state import LinkState
from geltrun.model.migration import LoadedDeployments
from geltrun.model.shares import Cut
from geltrun.model.topology import Topology
from geltrun.router import migration
from geltrun.te.latency import compute_sample_latency

# A relay's memory grows with its members, the other relays and its neighbours, which count twice
# for their flows. A router that would exceed this count is a relay only after all others.
MAX_RELAY_PEER_COUNT = 96


@dataclass(frozen=True, eq=False)
class ShareConfig:
    """Outside a migration, all of its shares are the provisioned ones."""

    network: Network
    router: int
    slice_index: int
    own_share: FloatArray  # [arc], what this headend uses without a grant
    min_share: FloatArray  # [slice, arc], the least that any headend uses without a grant
    max_share: FloatArray  # likewise, the most
    deployment_share: FloatArray  # [deployment, slice, arc]; the first bounds all headends now
    # [router], a positive hash of the deployments whose shares that owner must assume.
    deployment_hash: IntArray
    keeps_shares: bool = False  # it is in a migration that changes no provisioned share
    active_topology: Topology | None = None  # in a migration, that of this slice's new plans
    other_topology: Topology | None = None  # likewise, that of the other deployment

    @classmethod
    def from_config(
        cls, config: RouterConfig, selections: Sequence[LoadedDeployments]
    ) -> "ShareConfig":
        network = migration.build_forwarding_config(config).network
        arc_count = network.topology.arc_count
        own_share = resize_with_zeros(migration.compute_usable_share(config), arc_count)
        deployment_share = migration.stack_deployment_shares(config)
        min_share = max_share = config.slice_share
        if config.other:
            min_share, max_share = deployment_share.min(axis=0), deployment_share.max(axis=0)
        ids = {index: {each.active_id, each.other_id} for index, each in enumerate(selections)}
        # An added router's arcs have shares only in the deployment that it has loaded.
        other_id = config.other.deployment_id if config.other else config.unloaded_id
        ids[config.slice_index] = own_ids = {config.deployment_id, other_id}
        names = ("".join(sorted(ids.get(index, own_ids))) for index in range(network.slice_count))
        hashes = np.array([1 + zlib.crc32(each.encode()) for each in names])[network.router_slice]
        keeps_shares = config.other is not None and np.array_equal(min_share, max_share)
        return cls(
            network,
            config.router,
            config.slice_index,
            own_share,
            min_share,
            max_share,
            deployment_share,
            hashes,
            keeps_shares,
            config.network.topology if config.other else None,
            config.other.network.topology if config.other else None,
        )


@dataclass(frozen=True, eq=False)
class NetworkView:
    capacity_gbps: FloatArray  # [arc], without failed and drained links
    link_state: LinkState
    is_drained: BoolArray  # [arc], wholly, by a router at one end, or by a migration
    is_reachable: BoolArray  # [router]
    ranking: IntArray  # the reachable routers, by preference as a relay
    relays: dict[int, int]  # by slice, its first router of those
    is_isolated: BoolArray  # [router], outside ``cut`` once that is confirmed
    active_gbps: FloatArray  # [arc], the capacity that this slice's active deployment has
    cut: Cut | None = None  # the newest intact one; see ``cuts``

    @property
    def has_majority(self) -> bool:
        return 2 * len(self.ranking) > len(self.is_reachable)

    @property
    def needs_cut(self) -> bool:
        """Whether routers are unreachable, and their slices can therefore acknowledge nothing."""
        return not (self.cut or self.is_reachable.all())

    def has_same_links(self, other: "NetworkView", network: Network) -> bool:
        """Only those of reachable routers count. A migration changes capacities too."""
        is_reachable = self.is_reachable.take(network.topology.arc_tail)
        is_changed = self.capacity_gbps != other.capacity_gbps
        is_changed |= self.active_gbps != other.active_gbps
        constraints = (network.build_path_constraints(each.link_state) for each in (self, other))
        return not (is_changed & is_reachable).any() and operator.eq(*constraints)

    def has_same_routers(self, other: "NetworkView") -> bool:
        return self.is_reachable.tobytes() == other.is_reachable.tobytes()

    def find_isolated_slices(self, router_slice: IntArray) -> BoolArray:
        """Return for each slice whether all of its routers are isolated."""
        is_isolated: BoolArray = np.bincount(router_slice, ~self.is_isolated) == 0
        return is_isolated


def build_view(
    config: ShareConfig, link_state: LinkState, new_routers: Collection[int] = ()
) -> NetworkView:
    """``new_routers`` have restarted recently, and are relays only if their slice has no other."""
    network, topology = config.network, config.network.topology
    capacity_gbps, is_drained, component = _evaluate_links(topology, link_state)
    is_reachable = component == component[config.router]
    ranking, relays = _rank_relays(network, is_reachable.tobytes(), tuple(new_routers))
    is_isolated = np.zeros(len(is_reachable), bool)
    active_gbps = capacity_gbps
    if active := config.active_topology:
        links = [
            e for e in link_state.down_links | link_state.drained_links if e < active.link_count
        ]
        active_gbps = resize_with_zeros(active.compute_arc_capacity(links), len(capacity_gbps))
    for each in filter(None, [config.active_topology, config.other_topology]):
        # Like a drained arc, a reduced one keeps its traffic until its detour has plans.
        arc_gbps = resize_with_zeros(each.compute_arc_capacity(), len(capacity_gbps))
        is_drained = is_drained | (arc_gbps < capacity_gbps)
    return NetworkView(
        capacity_gbps,
        link_state,
        is_drained,
        is_reachable,
        ranking,
        relays,
        is_isolated,
        active_gbps,
    )


@lru_cache(maxsize=1)
def sort_relay_candidates(network: Network) -> IntArray:
    """Prefer central routers, since an exchange of bids takes the longest delay between relays."""
    topology, router_slice = network.topology, network.router_slice
    squared_latency = np.nan_to_num(compute_sample_latency(topology) ** 2, posinf=0.0).sum(axis=0)
    degree = np.bincount(topology.arc_tail, minlength=topology.router_count)
    peer_count = np.bincount(router_slice)[router_slice] + network.slice_count + 2 * degree
    routers: IntArray = np.lexsort((squared_latency, peer_count > MAX_RELAY_PEER_COUNT))
    return routers


@lru_cache(maxsize=2)
def _rank_relays(
    network: Network, is_reachable: bytes, new_routers: tuple[int, ...]
) -> tuple[IntArray, dict[int, int]]:
    """Return ``NetworkView.ranking`` and ``relays``. The caller must not modify them."""
    ranking = sort_relay_candidates(network)
    ranking = ranking[np.frombuffer(is_reachable, bool).take(ranking)]
    if new_routers:
        is_new = np.bincount(new_routers, minlength=len(is_reachable)).take(ranking) > 0
        ranking = np.concatenate([ranking[~is_new], ranking[is_new]])
    routers = ranking[::-1]
    return ranking, dict(zip(network.router_slice[routers].tolist(), routers.tolist(), strict=True))


@lru_cache(maxsize=4)
def _evaluate_links(
    topology: Topology, link_state: LinkState
) -> tuple[FloatArray, BoolArray, IntArray]:
    capacity_gbps = topology.compute_arc_capacity(link_state.down_links)
    is_live = capacity_gbps > 0
    if links := link_state.drained_links:
        capacity_gbps = topology.compute_arc_capacity(link_state.down_links | links)
    is_drained = is_live & (capacity_gbps == 0)
    for router in link_state.drained_sites:
        is_drained |= (topology.arc_tail == router) | (topology.arc_head == router)
    is_adjacent = (is_live[::2] | is_live[1::2]).repeat(2)
    return capacity_gbps, is_drained, topology.find_components(is_adjacent)
