"""The optimum as the manual defines it, as a linear program over arc flows for HiGHS.

It imports nothing from geltrun. Routers, sites, tags and classes are names.
"""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from scipy.optimize import linprog
from scipy.sparse import dok_array


class Link(NamedTuple):
    source: str
    target: str
    capacity_gbps: float
    reverse_capacity_gbps: float
    tag: str | None = None


class Exclusion(NamedTuple):
    tag: str
    classes: tuple[str, ...]
    site: str | None  # selects the pairs between it and any site; None selects all


@dataclass
class ReferenceNetwork:
    router_sites: dict[str, str]
    links: list[Link]
    rates_gbps: dict[tuple[str, str, str], float]  # by source site, target site and class
    site_tags: dict[str, str] = field(default_factory=dict)
    hard_ceilings: dict[str | None, float] = field(default_factory=dict)  # by tag; None: any link
    exclusions: list[Exclusion] = field(default_factory=list)
    failed_links: set[int] = field(default_factory=set)
    failed_routers: set[str] = field(default_factory=set)
    drained_links: set[int] = field(default_factory=set)
    drained_routers: set[str] = field(default_factory=set)
    drained_sites: set[str] = field(default_factory=set)

    def list_routers(self, site):
        return {router for router, each in self.router_sites.items() if each == site}

    def list_bundle_tags(self, arc):
        return {link.tag for link in self.links if {link.source, link.target} == set(arc)}

    def compute_capacities(self):
        """Return the usable Gbps by (tail, head)."""
        capacities_gbps = defaultdict(float)
        for index, (source, target, forward_gbps, reverse_gbps, _) in enumerate(self.links):
            is_unusable = index in self.failed_links | self.drained_links
            if not (is_unusable or {source, target} & self.failed_routers):
                capacities_gbps[source, target] += forward_gbps
                capacities_gbps[target, source] += reverse_gbps
        return {arc: gbps * self.get_ceiling(arc) for arc, gbps in capacities_gbps.items() if gbps}

    def get_ceiling(self, arc):
        tags = self.list_bundle_tags(arc) | {self.site_tags.get(self.router_sites[r]) for r in arc}
        ceilings = [ceiling for tag, ceiling in self.hard_ceilings.items() if tag and tag in tags]
        return min(ceilings, default=self.hard_ceilings.get(None, 1.0))

    def find_ingress(self, site, arcs):
        """Return the routers in service, and the routers of ``site`` that relay their traffic."""
        routers = self.list_routers(site)
        for relays in routers - self.drained_routers, routers:
            relay_arcs = [arc for arc in arcs if arc[0] in relays]
            candidates = sorted(routers - self.drained_routers)
            if sources := [r for r in candidates if find_reachable(r, relay_arcs) - routers]:
                return sources, relays
        return [], set()

    def is_excluded(self, arc, source_site, target_site, class_name):
        tail_site = self.router_sites[arc[0]]
        transit_tag = self.site_tags.get(tail_site) if tail_site != source_site else None
        return any(
            rule.tag in {transit_tag, *self.list_bundle_tags(arc)}
            for rule in self.exclusions
            if class_name in rule.classes and rule.site in (None, source_site, target_site)
        )

    def list_commodities(self, arcs, classes):
        """Yield the source router, the permitted last routers, the permitted arcs and the Gbps."""
        for (source_site, target_site, class_name), rate_gbps in self.rates_gbps.items():
            if source_site == target_site or class_name not in classes:
                continue
            sources, relays = self.find_ingress(source_site, arcs)
            transit_routers = relays | {
                router
                for router, site in self.router_sites.items()
                if site not in {source_site, target_site, *self.drained_sites}
                and router not in self.drained_routers
            }
            permitted_arcs = [
                arc
                for arc in arcs
                if arc[0] in transit_routers
                and not self.is_excluded(arc, source_site, target_site, class_name)
            ]
            for source in sources:
                ends = find_reachable(source, permitted_arcs) & self.list_routers(target_site)
                ends = ends - self.drained_routers or ends
                yield source, ends, permitted_arcs, rate_gbps / len(sources)

    def sum_connected_traffic(self):
        classes = {class_name for *_, class_name in self.rates_gbps}
        commodities = self.list_commodities(list(self.compute_capacities()), classes)
        return sum(rate_gbps for _, ends, _, rate_gbps in commodities if ends)

    def solve_optimum(self, classes):
        """Return the most Gbps of ``classes`` that any routing delivers."""
        capacities_gbps = self.compute_capacities()
        arc_rows = {arc: row for row, arc in enumerate(capacities_gbps)}
        commodities = list(self.list_commodities(list(capacities_gbps), classes))
        if not commodities:
            return 0.0
        # The first variables are the admitted rates. The others are flows by commodity and arc.
        variable_count = sum(1 + len(arcs) for _, _, arcs, _ in commodities)
        balance = dok_array((len(commodities) * len(self.router_sites), variable_count))
        load = dok_array((len(arc_rows), variable_count))
        column = len(commodities)
        for index, (source, ends, arcs, _) in enumerate(commodities):
            rows = {r: i for i, r in enumerate(self.router_sites, index * len(self.router_sites))}
            balance[rows[source], index] = 1
            for tail, head in arcs:
                load[arc_rows[tail, head], column] = 1
                balance[rows[tail], column] = -1
                balance[rows[head], column] = head not in ends
                column += 1
        flow_count = variable_count - len(commodities)
        result = linprog(
            [-1] * len(commodities) + [0] * flow_count,
            load,
            list(capacities_gbps.values()),
            balance,
            np.zeros(balance.shape[0]),
            [(0, rate_gbps) for *_, rate_gbps in commodities] + [(0, None)] * flow_count,
            method="highs",
        )
        assert result.success, result.message
        return -result.fun


def find_reachable(source, arcs):
    routers = {source}
    while added := {head for tail, head in arcs if tail in routers} - routers:
        routers |= added
    return routers
