"""Partition the sites into slices.

Slice ``k`` is grown from the ``k``-th heaviest site, which never leaves it. Single sites then move
between slices while that lowers

    BALANCE_PENALTY * mean(max(slice weight / ideal weight - 1, 0)^2) - affinity inside slices,

where a weight is sourced traffic and all affinities sum to 1. Slices stay connected unless that
leaves one above ``MAX_IMBALANCE`` times the ideal weight, as on a star.
"""

import networkx as nx
import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology

BALANCE_PENALTY = 50.0
MAX_IMBALANCE = 1.25
ATTEMPT_COUNT = 16
GROWTH_LOG_NOISE = 0.5
UNASSIGNED = -1


def partition_sites(
    topology: Topology, sourced_gbps: FloatArray, affinity: FloatArray, slice_count: int
) -> IntArray:
    """Return each site's slice. ``affinity[site, site]`` is the gain of sharing a slice."""
    if not 1 <= slice_count <= topology.site_count:
        raise InputError(
            f"slice_count is {slice_count}, expected 1 to {topology.site_count} (the site count)"
        )
    is_live = (topology.compute_arc_capacity() > 0) & (topology.arc_tail != topology.arc_head)
    adjacency = np.zeros((topology.site_count, topology.site_count), np.bool_)
    adjacency[topology.arc_tail[is_live], topology.arc_head[is_live]] = True
    # Without traffic, the constant terms balance the site counts and keep neighbours together.
    site_weight = sourced_gbps + 1e-9
    affinity = affinity + 1e-9 * adjacency + 1e-12
    np.fill_diagonal(affinity, 1e-15)
    affinity /= affinity.sum()

    def build_partition(seed: int) -> _Partition:
        partition = _Partition(adjacency, site_weight, affinity, slice_count)
        partition.grow_slices(np.random.default_rng(seed))
        while partition.move_best_site(keep_connected=True):
            pass
        return partition

    best = min(map(build_partition, range(ATTEMPT_COUNT)), key=_Partition.compute_cost)
    while best.slice_weight.max() > MAX_IMBALANCE and best.move_best_site(keep_connected=False):
        pass
    return best.site_slice


class _Partition:
    """An assignment under construction. Weights are in units of the ideal slice weight."""

    def __init__(
        self, adjacency: BoolArray, site_weight: FloatArray, affinity: FloatArray, slice_count: int
    ) -> None:
        site_count = len(site_weight)
        self.adjacency = adjacency
        self.affinity = affinity
        self.site_weight = site_weight / max(site_weight.sum() / slice_count, site_weight.max())
        self.site_slice = np.full(site_count, UNASSIGNED, np.int32)
        self.slice_weight = np.zeros(slice_count)
        self.slice_affinity = np.zeros((site_count, slice_count))
        self.neighbour_count = np.zeros((site_count, slice_count), np.int32)
        self.root_sites = np.argsort(-site_weight, kind="stable")[:slice_count]
        for slice_index, site in enumerate(self.root_sites):
            self._assign_site(site, slice_index)

    def grow_slices(self, rng: np.random.Generator) -> None:
        """Repeatedly give the lightest slice that has an unassigned neighbour its closest one."""
        noise = rng.lognormal(0.0, GROWTH_LOG_NOISE, self.slice_affinity.shape)
        scale = noise / self.affinity.sum(axis=1, keepdims=True)
        while len(sites := np.flatnonzero(self.site_slice == UNASSIGNED)):
            is_candidate = self.neighbour_count[sites] > 0
            is_candidate |= not is_candidate.any()  # only other components remain
            index = int(np.where(is_candidate.any(axis=0), self.slice_weight, np.inf).argmin())
            sites = sites[is_candidate[:, index]]
            score = self.slice_affinity[sites, index] * scale[sites, index]
            self._assign_site(sites[score.argmax()], index)

    def move_best_site(self, keep_connected: bool) -> bool:
        """Apply the move that lowers the cost most. Return whether there was one."""
        own_weight = self.slice_weight[self.site_slice]
        own_affinity = np.take_along_axis(self.slice_affinity, self.site_slice[:, None], axis=1)
        penalty = self._compute_penalty
        gain = self.slice_affinity - own_affinity
        gain += (penalty(own_weight) - penalty(own_weight - self.site_weight))[:, None]
        gain -= penalty(self.slice_weight + self.site_weight[:, None]) - penalty(self.slice_weight)
        gain[self.root_sites] = 0.0
        if keep_connected:
            gain[self.neighbour_count == 0] = 0.0
        site_gain = gain.max(axis=1)
        for site in np.argsort(-site_gain, kind="stable")[: np.sum(site_gain > 1e-9)]:
            if not (keep_connected and self._is_cut_vertex(site)):
                self._assign_site(site, int(gain[site].argmax()))
                return True
        return False

    def compute_cost(self) -> float:
        own_affinity = np.take_along_axis(self.slice_affinity, self.site_slice[:, None], axis=1)
        return float(self._compute_penalty(self.slice_weight).sum() - own_affinity.sum() / 2)

    def _compute_penalty(self, weight: FloatArray) -> FloatArray:
        excess: FloatArray = np.maximum(weight - 1.0, 0.0)
        return BALANCE_PENALTY / len(self.slice_weight) * excess**2

    def _is_cut_vertex(self, site: int) -> bool:
        members = np.flatnonzero(self.site_slice == self.site_slice[site])
        edges = members[np.argwhere(np.triu(self.adjacency[np.ix_(members, members)]))]
        return site in nx.articulation_points(nx.Graph(edges.tolist()))

    def _assign_site(self, site: int, slice_index: int) -> None:
        for index, sign in ((self.site_slice[site], -1), (slice_index, 1)):
            if index != UNASSIGNED:
                self.slice_weight[index] += sign * self.site_weight[site]
                self.slice_affinity[:, index] += sign * self.affinity[site]
                self.neighbour_count[:, index] += sign * self.adjacency[site]
        self.site_slice[site] = slice_index
