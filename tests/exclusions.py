"""Random tags and exclusions, and a reading of the rules that shares no code with the product."""

from dataclasses import replace

import numpy as np

from geltrun.model.classes import TrafficClass
from geltrun.model.policy import ExclusionRule, OperatorPolicy, SitePairs
from tests.solver.graphs import convert_to_lists

TAGS = "leased", "satellite", "foreign"


def add_random_tags(rng, topology):
    link_tags = {tag: tuple(rng.choice(topology.link_count, 2, False).tolist()) for tag in TAGS}
    site_tags = {TAGS[-1]: (int(rng.integers(topology.site_count)),)}
    return replace(topology, link_tags=link_tags, site_tags=site_tags)


def draw_policy(rng, topology):
    def draw_sites():
        return tuple(rng.choice(topology.site_names, rng.integers(3), False).tolist())

    return OperatorPolicy(
        exclusions=tuple(
            ExclusionRule(
                (tag,),
                tuple(map(TrafficClass, rng.choice(3, rng.integers(1, 4), False))),
                SitePairs(draw_sites(), draw_sites()),
            )
            for tag in TAGS
        )
    )


def is_permitted(topology, policy, path, traffic_class):
    """``path`` is a list of arcs."""
    sites = [int(topology.router_site[topology.arc_tail[arc]]) for arc in path]
    ends = topology.site_names[sites[0]], topology.site_names[topology.arc_head_site[path[-1]]]
    links = {link for arc in path for link in topology.find_bundle_links(arc // 2)}
    for rule in policy.exclusions:
        near, far = rule.pairs.sites or ends, rule.pairs.peer_sites or ends
        is_selected = any(first in near and last in far for first, last in (ends, ends[::-1]))
        if is_selected and traffic_class in rule.classes:
            for tag in rule.tags:
                transit_sites = set(sites) - {sites[0]}
                if links.intersection((topology.link_tags or {}).get(tag, ())):
                    return False
                if transit_sites.intersection((topology.site_tags or {}).get(tag, ())):
                    return False
    return True


def list_excluded_paths(topology, policy, table):
    """Return the paths of a ``PolicyTable`` that ``policy`` forbids, with or without a weight."""
    policies = zip(convert_to_lists(table.paths), np.asarray(table.policy_class), strict=True)
    return [
        path
        for paths, traffic_class in policies
        for path in paths
        if not is_permitted(topology, policy, path, traffic_class)
    ]
