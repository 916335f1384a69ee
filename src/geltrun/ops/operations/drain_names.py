"""Which commands hold a link drained, so that ``undrain --group`` ends only its own group's drain.

A link's record does not say why it is drained. So a group's drain is also recorded under its name,
and so is a link's own drain once the drain of a group includes that link.
"""

import zlib
from collections.abc import Collection, Mapping
from typing import NamedTuple

from geltrun.model.deployment import Network
from geltrun.model.intent import MAX_STEP, IntentKey, IntentKind
from geltrun.ops.operations import drain
from geltrun.ops.operations.commands import States, collect_intent, collect_records


class DrainName(NamedTuple):
    noun: str  # "Group" or "Link"
    name: str

    @property
    def key(self) -> IntentKey:
        return IntentKey(IntentKind.DRAIN_NAME, zlib.crc32(" ".join(self).encode()) % MAX_STEP)


class DrainNames:
    def __init__(self, networks: Mapping[str, Network], states: States) -> None:
        """``networks`` has the loaded deployments by ID."""
        self._topology = drain.get_largest_topology(networks)
        self._drained_links = collect_intent(states).drained_links
        group_names = {name for each in networks.values() for name in each.topology.group_links}
        self._links = {
            DrainName("Group", name): drain.find_group_links(networks, name)
            for name in sorted(group_names)
        }
        for link in sorted(self._drained_links.intersection(range(self._topology.link_count))):
            self._links[self._get_link_name(link)] = frozenset([link])
        keys = {key for key, record in collect_records(states).items() if record.is_set}
        self._recorded_names = [name for name in self._links if name.key in keys]

    def list_drain_keys(self, groups: Collection[str], links: Collection[int]) -> list[IntentKey]:
        """Return the keys to set with a drain of ``groups`` and ``links``."""
        names = [DrainName("Group", name) for name in groups]
        old_links = self._collect_links([e for e in self._recorded_names if e.noun == "Group"])
        new_links = self._collect_links(names)
        own_links = self._drained_links.difference(old_links).union(links)
        names += map(self._get_link_name, sorted(own_links & (old_links | new_links)))
        return [name.key for name in names]

    def find_kept_links(
        self, groups: Collection[str], links: Collection[int]
    ) -> dict[DrainName, frozenset[int]]:
        """Return the links of ``groups``, other than ``links``, that each other drain holds."""
        names = [DrainName("Group", name) for name in groups]
        group_links = self._collect_links(names).difference(links) & self._drained_links
        return {
            name: kept_links
            for name in self._recorded_names
            if name not in names and (kept_links := self._links[name] & group_links)
        }

    def list_undrain_keys(self, groups: Collection[str], links: Collection[int]) -> list[IntentKey]:
        """Return the keys of ``groups``, and of the drains that have no link without ``links``."""
        drained_links = self._drained_links.difference(links)
        return [
            name.key
            for name in self._recorded_names
            if (name.noun == "Group" and name.name in groups)
            or self._links[name].isdisjoint(drained_links)
        ]

    def _get_link_name(self, link: int) -> DrainName:
        return DrainName("Link", self._topology.get_link_name(link))

    def _collect_links(self, names: list[DrainName]) -> frozenset[int]:
        return frozenset[int]().union(*(self._links[name] for name in names))
