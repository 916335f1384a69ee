"""Find sites, slices, links and demands by part of a name.

An exported page has no server, so ``ops/web/static/search.js`` repeats ``find_matches`` on the
result of ``list_named_matches``. A test compares the two.
"""

import itertools
import re
import unicodedata
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Literal

from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role

MAX_QUERY_LENGTH = 200
# The capital letters that Unicode does not decompose.
ASCII_LETTERS = str.maketrans(
    {"Ł": "L", "Ø": "O", "Đ": "D", "Ð": "D", "Ħ": "H", "Æ": "AE", "Œ": "OE", "Þ": "TH", "ẞ": "SS"}
)
SUBJECT_WORDS = {
    "SITE": ("site", "router"),
    "ROUTER": ("router",),
    "LINK": ("link",),
    "DEMAND": ("demand",),
}


@dataclass(frozen=True)
class Match:
    subject: Literal["site", "router", "slice", "link", "demand"]
    sites: tuple[str, ...]  # the arguments of ``geltrun show SUBJECT``
    alias: str | None = None  # the name that matched, unless it is a site's
    slice: int | None = None


def list_named_matches(network: Network) -> Iterator[Match]:
    """Yield one match for each name by which the commands, logs and alerts refer to something."""
    topology = network.topology
    router_names = set(topology.router_names)
    yield from (Match("site", (name,)) for name in topology.site_names if name not in router_names)
    for router, name in enumerate(topology.router_names):
        for alias in None, str(NodeId(Role.ROUTER, router)):
            yield Match("router", (name,), alias)
    for index in range(network.slice_count):
        for alias in f"slice {index}", str(NodeId(Role.CONTROLLER, index)):
            yield Match("slice", (), alias, index)
    # The views call a link by its circuit ID, so a number that is one does not name a row.
    numbered_links = {name: e for name, e in topology.circuit_links.items() if name.isdecimal()}
    aliases = [
        (link, f"{'link' if numbered_links.get(str(link), link) == link else 'row'} {link}")
        for link in range(topology.link_count)
    ]
    aliases += [(link, f"link {name}") for name, link in numbered_links.items()]
    aliases += (topology.circuit_ids or {}).items()
    aliases += [(link, name) for name, links in topology.group_links.items() for link in links]
    yield from dict.fromkeys(
        Match("link", topology.get_link_routers(link), alias) for link, alias in aliases
    )


def find_matches(network: Network, query: str, row_count: int) -> list[Match]:
    """Return up to ``row_count`` each of sites, aliases, links and demands, the closest first.

    ``query`` is part of one name, or parts of the names of a source and a target. It may
    start with the kind of its subject, as in ``site tokyo``.
    """
    if len(query) > MAX_QUERY_LENGTH:
        raise InputError(f"query has {len(query)} characters; expected at most {MAX_QUERY_LENGTH}")
    words = _split_words(query)
    matches = _match_words(network, words, row_count)
    if matches or not words or not (subjects := SUBJECT_WORDS.get(words[0])):
        return matches
    matches = _match_words(network, words[1:], row_count)
    return [match for match in matches if match.subject in subjects]


def _match_words(network: Network, words: list[str], row_count: int) -> list[Match]:
    named_matches = list(list_named_matches(network))
    sites = [match for match in named_matches if match.alias is None]
    routers = [match for match in sites if match.subject == "router"]
    arcs = set(map(network.topology.get_arc_routers, range(network.topology.arc_count)))

    targets = [Match("router", (name,)) for name in network.topology.site_names]
    router_sites = (targets[site].sites for site in network.topology.router_site)
    own_sites = dict(zip(network.topology.router_names, router_sites, strict=True))

    def list_pairs(targets: list[Match]) -> Iterator[tuple[str, ...]]:
        for index in range(len(words), 0, -1):
            ends = _select_matches(routers, words[:index]), _select_matches(targets, words[index:])
            yield from (a.sites + b.sites for a, b in itertools.product(*ends) if a != b)

    groups = (
        _select_matches(sites, words),
        _select_matches([match for match in named_matches if match.alias], words),
        (Match("link", pair) for pair in list_pairs(routers) if pair in arcs),
        (Match("demand", pair) for pair in list_pairs(targets) if own_sites[pair[0]] != pair[1:]),
    )
    matches = (match for group in groups for match in itertools.islice(group, row_count))
    return list(dict.fromkeys(matches))


def _select_matches(matches: Iterable[Match], words: list[str]) -> list[Match]:
    text = " ".join(words)
    names = {match: " ".join(_split_words(match.alias or match.sites[0])) for match in matches}
    selected = [match for match, name in names.items() if text in name]
    return sorted(selected, key=lambda match: (names[match].index(text), len(names[match])))


def _split_words(text: str) -> list[str]:
    """Return the words of ``text`` without their case, accents and separators."""
    text = re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFKD", text.upper()))
    return re.findall(r"[^-\s_.>→↔]+", text.translate(ASCII_LETTERS))
