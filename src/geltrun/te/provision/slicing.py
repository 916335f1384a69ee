"""Partition the sites into slices by simulated annealing.

Slice ``k`` is grown from the ``k``-th heaviest site, which never leaves it. Sites then move to
neighbouring slices, to minimize

    BALANCE_PENALTY * mean(max(slice weight / ideal weight - 1, 0)^2) - affinity inside slices,

where a weight is sourced traffic and the affinities' magnitudes sum to 1. Slices stay connected
unless that leaves one above ``MAX_IMBALANCE`` times the ideal weight, as on a star.
"""

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.topology import Topology

BALANCE_PENALTY = 30.0
MAX_IMBALANCE = 1.25
ATTEMPT_COUNT = 8
SWEEP_COUNT = 400
# Over the sweeps, the temperature falls and the balance penalty rises, both geometrically.
TEMPERATURE_RANGE = (0.3, 0.02)  # in units of the mean affinity of a site
INITIAL_BALANCE_PENALTY = 1.0
UNASSIGNED = -1


def compute_affinity(site_load_gbps: FloatArray) -> FloatArray:
    """Return, from ``site_load_gbps[site, arc]``, how much each two sites contend for arcs.

    Sites of one slice lend each other unused capacity, and sites of different slices cannot.
    """
    scaled_load = site_load_gbps / np.sqrt(site_load_gbps.sum(axis=0) + EPSILON_GBPS)
    affinity: FloatArray = scaled_load @ scaled_load.T
    return affinity


def partition_sites(
    topology: Topology, sourced_gbps: FloatArray, affinity: FloatArray, slice_count: int
) -> IntArray:
    """Return each site's slice. ``affinity[site, site]`` is the gain of sharing a slice."""
    neighbours = _list_neighbours(topology)
    site_weight = sourced_gbps + 1e-9  # without traffic, balance the site counts
    site_weight /= max(site_weight.sum() / slice_count, site_weight.max())
    affinity = affinity - np.diag(affinity.diagonal())
    affinity /= np.abs(affinity).sum() / 2 or 1.0

    def build_partition(seed: int) -> _Partition:
        rng = np.random.default_rng(seed)
        partition = _Partition(neighbours, site_weight, affinity, slice_count)
        partition.grow_slices(rng)
        partition.anneal_boundaries(rng)
        return partition

    best = min(map(build_partition, range(ATTEMPT_COUNT)), key=_Partition.compute_cost)
    best.enforce_balance()
    return np.array(best.site_slice, np.int32)


def _list_neighbours(topology: Topology) -> list[list[int]]:
    """Return the sites that each site has a live arc to."""
    arcs = np.flatnonzero((topology.compute_arc_capacity() > 0) & topology.is_long_haul)
    tail, head = topology.router_site[topology.arc_tail[arcs]], topology.arc_head_site[arcs]
    sites = range(topology.site_count)
    return [list(dict.fromkeys(head[tail == site].tolist())) for site in sites]


class _Partition:
    """Weights are in units of the ideal slice weight. Lists index faster than arrays."""

    def __init__(
        self,
        neighbours: list[list[int]],
        site_weight: FloatArray,
        affinity: FloatArray,
        slice_count: int,
    ) -> None:
        self.neighbours = neighbours
        self.affinity = affinity
        self.site_weight: list[float] = site_weight.tolist()
        self.site_slice = [UNASSIGNED] * len(neighbours)
        self.slice_weight = [0.0] * slice_count
        self.slice_affinity = np.zeros((slice_count, len(neighbours)))
        self.root_sites: list[int] = np.argsort(-site_weight, kind="stable")[:slice_count].tolist()
        for slice_index, site in enumerate(self.root_sites):
            self._assign_site(site, slice_index)

    def grow_slices(self, rng: np.random.Generator) -> None:
        """Grow breadth first, always extending the lightest slice that can still grow."""
        queues = [list(self.neighbours[site]) for site in self.root_sites]
        while UNASSIGNED in self.site_slice:
            growing = [index for index, queue in enumerate(queues) if queue]
            index = min(growing or range(len(queues)), key=self.slice_weight.__getitem__)
            # If no slice can grow, the lightest one starts on another component.
            site = queues[index].pop(0) if growing else self.site_slice.index(UNASSIGNED)
            if self.site_slice[site] == UNASSIGNED:
                self._assign_site(site, index)
                queues[index] += rng.permutation(self.neighbours[site]).tolist()

    def anneal_boundaries(self, rng: np.random.Generator) -> None:
        """Offer each site the slice of a random neighbour, and apply the Metropolis rule."""
        site_count = len(self.site_slice)
        sites = [s for s in range(site_count) if self.neighbours[s] and s not in self.root_sites]
        temperatures = np.geomspace(*TEMPERATURE_RANGE, SWEEP_COUNT) / site_count
        penalties = np.geomspace(INITIAL_BALANCE_PENALTY, BALANCE_PENALTY, SWEEP_COUNT).tolist()
        for temperature, penalty in zip(temperatures, penalties, strict=True):
            draws = rng.random(site_count).tolist()
            max_increase = rng.exponential(temperature, site_count).tolist()
            for site in sites:
                neighbours = self.neighbours[site]
                index = self.site_slice[neighbours[int(draws[site] * len(neighbours))]]
                if index != self.site_slice[site]:
                    self._try_move(site, index, penalty, max_increase[site])

    def enforce_balance(self) -> None:
        """Move sites out of an oversized slice, even if that disconnects slices."""
        while max(self.slice_weight) > MAX_IMBALANCE:
            moves = (
                (self._compute_cost_change(site, index, BALANCE_PENALTY), site, index)
                for site, own_index in enumerate(self.site_slice)
                if self.slice_weight[own_index] > MAX_IMBALANCE and site not in self.root_sites
                for index in range(len(self.slice_weight))
            )
            cost_change, site, index = min(moves, default=(0.0, 0, 0))
            if cost_change > -1e-9:
                return
            self._assign_site(site, index)

    def compute_cost(self) -> float:
        inner_affinity = self.slice_affinity[self.site_slice, range(len(self.site_slice))].sum() / 2
        imbalance = sum(map(_compute_imbalance, self.slice_weight)) / len(self.slice_weight)
        return BALANCE_PENALTY * imbalance - float(inner_affinity)

    def _try_move(self, site: int, index: int, balance_penalty: float, max_increase: float) -> None:
        """Move ``site``, with the sites that reach their slice's root only through it."""
        if self._compute_cost_change(site, index, balance_penalty) > max_increase:
            return
        own_index, visited = self.site_slice[site], {site}
        self._find_connected_sites(self.root_sites[own_index], visited)
        group = self._find_connected_sites(site, visited)
        cost_change = 0.0
        for member in group:
            cost_change += self._compute_cost_change(member, index, balance_penalty)
            self._assign_site(member, index)
        if cost_change > max_increase:
            for member in group:
                self._assign_site(member, own_index)

    def _compute_cost_change(self, site: int, index: int, balance_penalty: float) -> float:
        own_index, weight = self.site_slice[site], self.site_weight[site]
        own_weight, other_weight = self.slice_weight[own_index], self.slice_weight[index]
        imbalance = _compute_imbalance(own_weight - weight) - _compute_imbalance(own_weight)
        imbalance += _compute_imbalance(other_weight + weight) - _compute_imbalance(other_weight)
        affinity = self.slice_affinity.item(index, site) - self.slice_affinity.item(own_index, site)
        return balance_penalty * imbalance / len(self.slice_weight) - affinity

    def _find_connected_sites(self, start_site: int, visited: set[int]) -> list[int]:
        """Search the slice of ``start_site``, skipping ``visited`` and updating it."""
        index, queue = self.site_slice[start_site], [start_site]
        visited.add(start_site)
        for site in queue:
            for other in self.neighbours[site]:
                if self.site_slice[other] == index and other not in visited:
                    visited.add(other)
                    queue.append(other)
        return queue

    def _assign_site(self, site: int, slice_index: int) -> None:
        for index, sign in ((self.site_slice[site], -1), (slice_index, 1)):
            if index != UNASSIGNED:
                self.slice_weight[index] += sign * self.site_weight[site]
                self.slice_affinity[index] += sign * self.affinity[site]
        self.site_slice[site] = slice_index


def _compute_imbalance(slice_weight: float) -> float:
    return (slice_weight - 1.0) ** 2 if slice_weight > 1.0 else 0.0
