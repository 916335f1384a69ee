"""Find sites, links and demands by part of a name, ignoring case."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

import numpy as np

from geltrun.model.errors import InputError
from geltrun.model.topology import Topology

MAX_QUERY_LENGTH = 200


@dataclass(frozen=True)
class Match:
    subject: Literal["router", "link", "demand"]
    sites: tuple[str, ...]  # the arguments of ``geltrun show SUBJECT``
    alias: str | None = None  # the circuit ID or shared-risk group that matched


def find_arc(topology: Topology, source_name: str, target_name: str) -> int:
    source, target = map(topology.get_site_index, (source_name, target_name))
    is_selected = (topology.arc_tail == source) & (topology.arc_head == target)
    if not is_selected.any():
        raise InputError(f"no link joins {source_name!r} and {target_name!r}")
    return int(is_selected.argmax())


def find_matches(topology: Topology, query: str, row_count: int) -> list[Match]:
    """Return up to ``row_count`` matches of each subject.

    ``query`` is part of a site's name, a circuit ID or a shared-risk group, or parts of two sites'
    names with a space or ``>`` between them.
    """
    if len(query) > MAX_QUERY_LENGTH:
        raise InputError(f"query has {len(query)} characters; expected at most {MAX_QUERY_LENGTH}")
    query, names = query.strip().casefold(), topology.site_names
    sites = _find_sites(topology, query)
    site_pairs = [
        (_find_sites(topology, query[:index]), _find_sites(topology, query[index:]))
        for index, character in enumerate(query)
        if character in " >" and query[index - 1] not in " >"
    ]
    site_pairs.append((sites, list(range(topology.site_count))))
    links = (
        Match("link", (names[source], names[target]))
        for sources, targets in site_pairs
        for source in sources
        for target in np.intersect1d(
            topology.arc_head[topology.find_outgoing_arcs(source)], targets
        )
    )
    demands = (
        Match("demand", (names[source], names[target]))
        for sources, targets in site_pairs
        for source, target in itertools.product(sources, targets)
        if source != target
    )
    routers = (Match("router", (names[site],)) for site in sites)
    groups = routers, itertools.chain(_find_aliases(topology, query), links), demands
    return [match for group in groups for match in itertools.islice(group, row_count)]


def _find_sites(topology: Topology, part: str) -> list[int]:
    """Return the sites whose name contains ``part``, the closest match first."""
    part, names = part.strip(" >"), [name.casefold() for name in topology.site_names]
    sites = [site for site, name in enumerate(names) if part in name]
    return sorted(sites, key=lambda site: (names[site].index(part), len(names[site])))


def _find_aliases(topology: Topology, part: str) -> Iterator[Match]:
    aliases = list((topology.circuit_ids or {}).items())
    aliases += [(link, name) for name, links in topology.group_links.items() for link in links]
    yield from dict.fromkeys(
        Match("link", get_link_sites(topology, link), alias)
        for link, alias in aliases
        if part in alias.casefold()
    )


def get_link_sites(topology: Topology, link: int) -> tuple[str, str]:
    names = topology.site_names
    return names[topology.link_source[link]], names[topology.link_target[link]]
