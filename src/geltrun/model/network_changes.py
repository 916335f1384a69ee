"""The differences between networks of one cluster, by the properties that an operator sets."""

from typing import Literal, NamedTuple

from geltrun.model.deployment import Network
from geltrun.model.topology import Topology

# Fields of a ``Network``, with their names in messages.
_SETTING_NAMES = {
    "max_segment_depth": "--max-segment-depth",
    "max_paths_per_policy": "--max-paths-per-policy",
    "latency_bound": "the latency bound of interactive traffic",
}


class Property(NamedTuple):
    """Membership in each tag and in each shared-risk group is a property of its own."""

    owner: Literal["link", "router", "site", "network"]
    owner_index: int
    name: str
    member_of: str = ""

    def describe_change(self, topology: Topology) -> str:
        match self.owner:
            case "link":
                return f"the last change of {topology.describe_link(self.owner_index)}"
            case "router":
                return f"router {topology.router_names[self.owner_index]!r}"
            case "site":
                site_name = topology.site_names[self.owner_index]
                return f"the last change of the sites' tags, at site {site_name!r}"
            case "network":
                return f"the last change of {_SETTING_NAMES[self.name]}"


def find_changes(first: Network, second: Network) -> set[Property]:
    """Return the properties that differ, apart from the operator's policy."""
    old, new = _list_properties(first), _list_properties(second)
    return {each for each in old.keys() | new.keys() if old.get(each) != new.get(each)}


def find_reversed_changes(base: Network, current: Network, target: Network) -> list[Property]:
    """Return the properties that changed from ``base`` to ``current``, and differ in ``target``."""
    topology = current.topology
    counts = {
        "link": topology.link_count,
        "router": topology.router_count,
        "site": topology.site_count,
        "network": 1,
    }
    changes = find_changes(base, current) & find_changes(current, target)
    return sorted(each for each in changes if each.owner_index < counts[each.owner])


def _list_properties(network: Network) -> dict[Property, object]:
    topology = network.topology
    values: dict[Property, object] = {
        Property("network", 0, name): getattr(network, name) for name in _SETTING_NAMES
    }
    for link, capacity_gbps in enumerate(topology.compute_link_capacity().tolist()):
        values[Property("link", link, "name")] = topology.get_link_name(link)
        values[Property("link", link, "capacity")] = capacity_gbps
        values[Property("link", link, "latency")] = topology.link_latency_ms.item(link)
    for router, router_name in enumerate(topology.router_names):
        values[Property("router", router, "name")] = router_name
    for name, members in ("tags", topology.link_tags), ("groups", topology.risk_groups):
        for member_of, links in (members or {}).items():
            values |= {Property("link", link, name, member_of): True for link in links}
    for tag, sites in (topology.site_tags or {}).items():
        values |= {Property("site", site, "tags", tag): True for site in sites}
    return values
