"""How the traffic between two sites divides among the routers of the source site.

It enters in equal parts at the routers that are in service.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Collection
from dataclasses import dataclass
from enum import StrEnum
from functools import lru_cache

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import CLASS_COUNT, ClassArray, select_classes
from geltrun.model.settings import TIME_TOLERANCE_S
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands, Pairs

# Scenario seconds from a router's leaving or entering service until its part of the traffic moves.
MOVE_DELAY_S = 1.0
MAX_MOVE_DURATION_S = 2 + MOVE_DELAY_S  # a router enters service only once it has a plan
# Of the larger one. If a router's readings and its assumed part of a site's traffic differ by more,
# the assumption was wrong.
MAX_DIVISION_ERROR = 0.2
MAX_CACHED_SITE_COUNT = 256
_OTHER_SITE = -1  # stands for the routers of all other sites


@dataclass(frozen=True, eq=False)
class IngressPairs(Pairs):
    """One pair for each router of each site pair's source."""

    source: IntArray  # [pair], a router
    target: IntArray  # [pair], a site
    traffic_class: ClassArray  # [pair]
    site_pair: IntArray  # [pair], the index of the pair of sites

    @classmethod
    def from_site_pairs(cls, pairs: Pairs, topology: Topology) -> "IngressPairs":
        offset = pairs.source.searchsorted(np.arange(topology.site_count + 1))
        first_pair, pair_count = (each[topology.router_site] for each in (offset, np.diff(offset)))
        source = np.arange(topology.router_count, dtype=np.int32).repeat(pair_count)
        site_pair = np.arange(len(source)) + (first_pair - pair_count.cumsum() + pair_count)[source]
        traffic_class = select_classes(pairs.traffic_class, site_pair)
        return cls(source, pairs.target[site_pair], traffic_class, site_pair)

    def split_rates(self, site_gbps: FloatArray, fraction: FloatArray) -> FloatArray:
        """Return Gbps[..., pair] from ``site_gbps[..., site pair]`` and ``fraction[router]``."""
        rate_gbps: FloatArray = site_gbps.take(self.site_pair, axis=-1)
        rate_gbps *= fraction[self.source]
        return rate_gbps

    def sum_by_site_pair(self, value: FloatArray, site_pair_count: int) -> FloatArray:
        return sum_by_index(self.site_pair, value, site_pair_count)


def find_routers_in_service(
    topology: Topology, down_links: Collection[int], withdrawn_routers: Collection[int] = ()
) -> BoolArray:
    """Return whether each router has a live path to another site, and has not withdrawn.

    A router that is down has all of its links in ``down_links``. One whose paths all cross a
    withdrawn sibling is in service only if no sibling has a better one.
    """
    is_live = topology.compute_arc_capacity(down_links) > 0
    border_routers = topology.arc_tail[is_live & topology.is_long_haul]
    is_reverse_usable = (is_live & ~topology.is_long_haul)[np.arange(topology.arc_count) ^ 1]
    is_in_service = topology.find_reachable_routers(border_routers, is_reverse_usable)
    is_in_service[list(withdrawn_routers)] = False
    for site in {topology.router_site.item(router) for router in withdrawn_routers}:
        if routers := find_routers_with_exit(topology, site, down_links, withdrawn_routers):
            is_in_service[list(set(topology.find_site_routers(site)) - routers)] = False
    return is_in_service


def find_routers_with_exit(
    topology: Topology, site: int, down_links: Collection[int], closed_routers: Collection[int] = ()
) -> set[int]:
    """Return the routers of ``site`` with a live path to another site, avoiding the closed ones.

    Its cost does not depend on the rest of the network.
    """
    arcs = [
        (tail, head)
        for link, tail, head in _list_site_arcs(topology, site)
        if link not in down_links and tail not in closed_routers
    ]
    routers, frontier = set[int](), {_OTHER_SITE}
    while frontier := {tail for tail, head in arcs if head in frontier} - routers:
        routers |= frontier
    return routers


def find_stranded_routers(
    topology: Topology, down_links: Collection[int], withdrawn_routers: Collection[int]
) -> set[int]:
    """Return the routers to close with the withdrawn ones, where those are a sibling's only exit.

    Paths then avoid both. If that closes a whole site, its routers still relay its own traffic.
    """
    stranded = set[int]()
    for site in {topology.router_site.item(router) for router in withdrawn_routers}:
        routers = set(topology.find_site_routers(site)).difference(withdrawn_routers)
        routers -= find_routers_with_exit(topology, site, down_links, withdrawn_routers)
        if routers and routers & find_routers_with_exit(topology, site, down_links):
            stranded |= routers
    return stranded


@lru_cache(maxsize=MAX_CACHED_SITE_COUNT)
def _list_site_arcs(topology: Topology, site: int) -> list[tuple[int, int, int]]:
    """Return (link, tail, head) for each direction with capacity whose tail is in ``site``."""
    arcs = topology.link_arcs
    is_own = topology.router_site[topology.arc_tail[arcs]] == site
    link, direction = np.nonzero(is_own & (topology.compute_link_capacity() > 0))
    arc = arcs[link, direction]
    head = np.where(topology.is_long_haul[arc], _OTHER_SITE, topology.arc_head[arc])
    return list(zip(link.tolist(), topology.arc_tail[arc].tolist(), head.tolist(), strict=True))


def prefer_routers(
    topology: Topology, is_candidate: BoolArray, is_preferred: BoolArray
) -> BoolArray:
    """Return the preferred candidates of each site, or all of its candidates if it has none."""
    is_selected = is_candidate & is_preferred
    has_selected = topology.find_sites_with(is_selected)[topology.router_site]
    return np.where(has_selected, is_selected, is_candidate)


def compute_ingress_fractions(
    topology: Topology, is_in_service: BoolArray | None = None
) -> FloatArray:
    """Return each router's part of its site's traffic. By default every router is in service."""
    weight = np.ones(topology.router_count) if is_in_service is None else is_in_service * 1.0
    site_weight = sum_by_index(topology.router_site, weight, topology.site_count)
    fraction: FloatArray = weight / np.maximum(site_weight, 1.0)[topology.router_site]
    return fraction


def compute_offered_fractions(topology: Topology, is_in_service: BoolArray) -> FloatArray:
    """Like ``compute_ingress_fractions``, but every site's parts sum to 1.

    The traffic of a site without a router in service is offered and lost. It counts equally for the
    site's routers.
    """
    is_served = topology.find_sites_with(is_in_service)[topology.router_site]
    return compute_ingress_fractions(topology, is_in_service | ~is_served)


def split_demands(
    demands: Demands, topology: Topology, is_in_service: BoolArray | None = None
) -> Demands:
    """Return the traffic between sites by ingress router; 0 for a router that is out of service."""
    pairs = IngressPairs.from_site_pairs(demands, topology)
    fraction = compute_ingress_fractions(topology, is_in_service)
    return pairs.build_demands(pairs.split_rates(demands.rate_gbps, fraction))


def redivide_demands(demands: Demands, topology: Topology, is_in_service: BoolArray) -> Demands:
    """Divide each site pair's total evenly among its ``demands`` whose router is in service.

    A site pair without such a demand keeps its rates.
    """
    site_pair = topology.router_site[demands.source] * topology.site_count + demands.target
    group, weight = site_pair * CLASS_COUNT + demands.pair_class, is_in_service[demands.source]
    total_gbps, count = (np.bincount(group, each)[group] for each in (demands.rate_gbps, weight))
    rate_gbps = weight * total_gbps / np.maximum(count, 1)
    return demands.build_demands(np.where(count > 0, rate_gbps, demands.rate_gbps))


def find_local_pairs(pairs: Pairs, topology: Topology) -> BoolArray:
    """Return whether each pair's ingress router is in its target site, so that it needs no path."""
    is_local: BoolArray = topology.router_site[pairs.source] == pairs.target
    return is_local


class IngressState(StrEnum):
    """What a router announces to the networks that send it traffic."""

    READY = "ready"
    UNREADY = "unready"  # it cannot admit traffic, so a ready sibling should take its part
    DRAINED = "drained"


@dataclass(frozen=True)
class IngressReport:
    """What an emulated router tells its replayer."""

    state: IngressState | None = None  # None if the router does not respond
    # Those whose links are all down, which exposes a paused router without any heartbeat.
    lost_siblings: frozenset[int] = frozenset()


class IngressTimeline:
    """The routers at which traffic enters, by time. An emulator's is in scenario seconds."""

    def __init__(self, topology: Topology, first_router_count: int | None = None) -> None:
        """The routers from ``first_router_count`` on are added later, by a migration."""
        self.topology = topology
        is_in_service = find_routers_in_service(topology, ()) | (not topology.has_routers)
        if topology.has_routers and first_router_count:
            is_in_service[first_router_count:] = False
        self._times_s, self._states = [-math.inf], [is_in_service]
        self._fractions = [compute_ingress_fractions(topology, is_in_service)]

    def record_move(self, time_s: float, routers: IntArray | list[int], state: BoolArray) -> None:
        """From ``time_s`` on, each of ``routers`` takes traffic if its ``state`` is set."""
        index = self._find_index(time_s)
        if self._times_s[index] < time_s - TIME_TOLERANCE_S:
            if all(np.array_equal(each[routers], state) for each in self._states[index:]):
                return
            index += 1
            self._times_s.insert(index, time_s)
            self._states.insert(index, self._states[index - 1].copy())
            self._fractions.insert(index, self._fractions[index - 1])
        for later in range(index, len(self._states)):
            self._states[later][routers] = state
            self._fractions[later] = compute_ingress_fractions(self.topology, self._states[later])

    def get_state(self, time_s: float) -> BoolArray:
        return self._states[self._find_index(time_s)].copy()

    def get_fractions(self, time_s: float) -> FloatArray:
        """Return each router's part of its site's traffic."""
        return self._fractions[self._find_index(time_s)]

    def list_move_times(self, start_s: float, end_s: float) -> list[float]:
        """Return those between ``start_s`` and ``end_s``, exclusive."""
        stop = bisect_left(self._times_s, end_s - TIME_TOLERANCE_S)
        return self._times_s[self._find_index(start_s) + 1 : stop]

    def compute_mean_fractions(self, start_s: float, end_s: float) -> FloatArray:
        if not (times_s := self.list_move_times(start_s, end_s)):
            return self.get_fractions(start_s)
        weight = np.diff([start_s, *times_s, end_s]) / (end_s - start_s)
        return np.asarray(weight @ [self.get_fractions(each) for each in (start_s, *times_s)])

    def _find_index(self, time_s: float) -> int:
        return bisect_right(self._times_s, time_s + TIME_TOLERANCE_S) - 1
