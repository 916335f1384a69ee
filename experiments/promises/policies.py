"""The audit's tags and policy files, and a resolution of rules that uses no product code."""

import json
import random
from dataclasses import replace
from functools import cache

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

LEASED_BUNDLE_COUNT, SATELLITE_BUNDLE_COUNT, BOUNDED_PAIR_COUNT = 6, 3, 6
LATENCY_FACTOR = 1.03  # of a bound, over the fastest permitted path from the site's slowest router


def compute_latency_ms(topology, is_permitted):
    """Return the lowest latency [router, site] over the arcs with ``is_permitted[arc]``."""
    ends = topology.arc_tail[is_permitted], topology.arc_head[is_permitted]
    graph = csr_array((topology.arc_latency_ms[is_permitted], ends), [topology.router_count] * 2)
    latency_ms, sites = dijkstra(graph), range(topology.site_count)
    return np.column_stack([latency_ms[:, topology.router_site == s].min(axis=1) for s in sites])


def add_tags(scenario):
    """Tag one member of some long-haul bundles, and one site. The exclusions cut no pair off."""
    topology, generator = scenario.topology, random.Random(scenario.seed)
    bundles = np.flatnonzero(topology.is_long_haul[::2]).tolist()
    while True:
        chosen = generator.sample(bundles, LEASED_BUNDLE_COUNT + SATELLITE_BUNDLE_COUNT)
        links = [topology.find_bundle_links(bundle)[-1] for bundle in chosen]
        site = generator.randrange(topology.site_count)
        link_tags = {
            "leased": tuple(sorted(links[:LEASED_BUNDLE_COUNT])),
            "satellite": tuple(sorted(links[LEASED_BUNDLE_COUNT:])),
        }
        tagged = replace(topology, link_tags=link_tags, site_tags={"restricted": (site,)})
        is_excluded = find_tagged_arcs(tagged, ["satellite"])
        is_transit = topology.router_site[topology.arc_tail] == site
        without_site_ms = compute_latency_ms(topology, ~is_excluded & ~is_transit)
        latencies_ms = compute_latency_ms(topology, ~is_excluded), without_site_ms
        if np.isfinite(np.r_[latencies_ms[0], latencies_ms[1][topology.router_site != site]]).all():
            return replace(scenario, topology=tagged)


def write_policies(scenario, first_path, second_path):
    """Write two policy files. Each has rules that the other lacks, and they share some."""
    topology, traffic = scenario.topology, scenario.traffic
    names = topology.site_names
    latency_ms = compute_latency_ms(topology, ~find_tagged_arcs(topology, ["satellite"]))
    common = [("exclusions", {"tags": ["satellite"], "classes": ["interactive"]})]
    largest_pairs = np.argsort(-traffic.rate_gbps[0] * (traffic.traffic_class == 0))
    for pair in largest_pairs[:BOUNDED_PAIR_COUNT]:
        ends = traffic.source[pair], traffic.target[pair]
        fastest_ms = max(
            latency_ms[topology.router_site == a, b].max() for a, b in (ends, ends[::-1])
        )
        rule = {
            "between": [names[end] for end in ends],
            "max_latency_ms": LATENCY_FACTOR * fastest_ms,
        }
        common.append(("latency_bounds", rule))
    first = [
        ("ceilings", {"max_utilization": 0.85}),
        ("ceilings", {"max_utilization": 0.6, "hard": True, "tags": ["leased"]}),
        ("exclusions", {"tags": ["restricted"], "classes": ["bulk"], "between": [names[::2]]}),
    ]
    second = [
        ("ceilings", {"max_utilization": 0.92, "hard": True}),
        ("ceilings", {"max_utilization": 0.5, "hard": True, "tags": ["leased"]}),
        ("exclusions", {"tags": ["satellite"], "classes": ["default"]}),
    ]
    for path, rules in ((first_path, first), (second_path, second)):
        lines = []
        for kind, rule in common + rules:
            lines += [f"[[{kind}]]", *(f"{key} = {json.dumps(rule[key])}" for key in rule)]
        path.write_text("\n".join(lines) + "\n")


def find_tagged_arcs(topology, tags):
    """Return for each arc whether a member of its bundle has one of ``tags``."""
    links = [link for tag in tags for link in (topology.link_tags or {}).get(tag, ())]
    return np.isin(np.arange(topology.arc_count), topology.link_arcs[links])


def selects_pair(topology, pairs, source_site, target_site):
    names = topology.site_names[source_site], topology.site_names[target_site]
    return any(
        first in (pairs.sites or names) and second in (pairs.peer_sites or names)
        for first, second in (names, names[::-1])
    )


@cache
def find_excluded_arcs(network, router, target_site, traffic_class):
    topology, arcs = network.topology, set()
    source_site, tail_site = topology.router_site[router], topology.router_site[topology.arc_tail]
    for rule in network.get_operator_policy().exclusions:
        if traffic_class in rule.classes and selects_pair(
            topology, rule.pairs, source_site, target_site
        ):
            sites = [site for tag in rule.tags for site in (topology.site_tags or {}).get(tag, ())]
            is_transit = np.isin(tail_site, sites) & (tail_site != source_site)
            arcs.update(np.flatnonzero(find_tagged_arcs(topology, rule.tags) | is_transit).tolist())
    return frozenset(arcs)


@cache
def compute_hard_ceilings(network):
    """Return the ceiling of each arc, for rules that apply to every link or to tagged ones."""
    ceiling = np.ones(network.topology.arc_count)
    rules = [rule for rule in network.get_operator_policy().ceilings if rule.is_hard]
    for rule in sorted(rules, key=lambda rule: (bool(rule.tags), -rule.max_utilization)):
        arcs = find_tagged_arcs(network.topology, rule.tags) if rule.tags else slice(None)
        ceiling[arcs] = rule.max_utilization
    return ceiling


@cache
def find_latency_bound_ms(network, router, target_site):
    topology = network.topology
    bounds_ms = (
        rule.max_latency_ms
        for rule in network.get_operator_policy().latency_bounds
        if selects_pair(topology, rule.pairs, topology.router_site[router], target_site)
    )
    return min(bounds_ms, default=np.inf)
