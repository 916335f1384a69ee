"""What the share protocol derives from link state."""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.deployment import Network
from geltrun.model.link_state import LinkState
from geltrun.te.latency import compute_sample_latency

# The routers of each slice that may be its relay: the most central reachable ones, since a round
# takes the longest delay between two relays.
RELAY_CANDIDATE_COUNT = 2
# A relay's memory grows with its members, the other relays and its neighbours, which count twice
# for their flows. A router that would exceed this count is a candidate only after all others.
MAX_RELAY_PEER_COUNT = 96


@dataclass(frozen=True, eq=False)
class NetworkView:
    network: Network
    capacity_gbps: FloatArray  # [arc], without failed and drained links
    drained_sites: frozenset[int]
    is_drained: BoolArray  # [arc], wholly or by a site at one end
    component: IntArray  # [site], equal for sites that live links connect

    def find_reachable_sites(self, site: int) -> BoolArray:
        is_reachable: BoolArray = self.component == self.component[site]
        return is_reachable

    def find_relay_candidates(self, site: int, slice_index: int) -> list[int]:
        is_candidate = self.find_reachable_sites(site) & (self.network.site_slice == slice_index)
        sites = _sort_candidates(self.network)
        return [int(each) for each in sites[is_candidate[sites]][:RELAY_CANDIDATE_COUNT]]


@lru_cache(maxsize=1)
def _sort_candidates(network: Network) -> IntArray:
    topology, site_slice = network.topology, network.site_slice
    squared_latency = np.nan_to_num(compute_sample_latency(topology) ** 2, posinf=0.0).sum(axis=0)
    degree = np.bincount(topology.arc_tail, minlength=topology.site_count)
    peer_count = np.bincount(site_slice)[site_slice] + network.slice_count + 2 * degree
    sites: IntArray = np.lexsort((squared_latency, peer_count > MAX_RELAY_PEER_COUNT))
    return sites


@lru_cache(maxsize=4)
def build_view(network: Network, link_state: LinkState) -> NetworkView:
    topology = network.topology
    is_live = topology.compute_arc_capacity(link_state.down_links) > 0
    capacity_gbps = topology.compute_arc_capacity(link_state.down_links | link_state.drained_links)
    is_drained = is_live & (capacity_gbps == 0)
    for site in link_state.drained_sites:
        is_drained |= (topology.arc_tail == site) | (topology.arc_head == site)
    is_adjacent = is_live.reshape(-1, 2).any(axis=1).repeat(2)
    tail, head = topology.arc_tail[is_adjacent], topology.arc_head[is_adjacent]
    component = np.arange(topology.site_count)
    while (component[tail] != component[head]).any():
        np.minimum.at(component, head, component[tail])
        component = component[component]
    return NetworkView(network, capacity_gbps, link_state.drained_sites, is_drained, component)
