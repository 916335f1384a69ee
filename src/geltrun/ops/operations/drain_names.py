"""Which of the operator's drains hold each link, so that undoing one never ends another.

Routers follow a link's own record, which does not say why it is drained. So each drain also sets
one *hold* for each of its links: a record under the names of the link and of the *holder*, which
is a group, or the link itself. A drained group has a record too, for the links that join it later.

Version 0.6.0 has written only the groups' records, and a link's own hold if a drained group
includes it. The other holds follow from those, and are written before they would become ambiguous.
"""

import zlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

from geltrun.model.intent import (
    MAX_STEP,
    Intent,
    IntentKey,
    IntentKind,
    IntentRecord,
    Version,
    compute_name_key,
)
from geltrun.model.migration import get_topology_size
from geltrun.model.topology import Topology

OWN_DRAIN = ""  # the holder of ``drain --link``; no group has this name
FORMER_GROUP = "\n"  # stands for the holders that no loaded deployment has as a group


class DrainNames:
    def __init__(
        self,
        topologies: Iterable[Topology],
        records: Mapping[IntentKey, IntentRecord],
        named_groups: Collection[str] = (),
    ) -> None:
        """``topologies`` are the loaded ones. ``named_groups`` may be absent from them."""
        self._topologies = sorted(topologies, key=get_topology_size, reverse=True)
        self._records = records
        self.drained_links = Intent.from_records(records.values()).drained_links.intersection(
            range(self._topologies[0].link_count)
        )
        self._members: dict[str, set[int]] = defaultdict(set)
        for topology in self._topologies:
            for group, links in topology.group_links.items():
                self._members[group].update(links)
        groups = {*self._members, *named_groups}
        self.drained_groups = {each for each in groups if self._is_set(_compute_group_key(each))}
        self._holders = [OWN_DRAIN, *sorted(self.drained_groups.union(named_groups))]
        self._hold_keys: dict[int, set[IntentKey]] = defaultdict(set)  # by the link's checksum
        for key, record in records.items():
            if key.kind is IntentKind.DRAIN_NAME and record.is_set:
                self._hold_keys[record.version.step].add(key)

    def find_holders(self, link: int) -> set[str]:
        holds = {holder: self._list_holds(holder, link) for holder in self._holders}
        holders = {holder for holder, keys in holds.items() if any(map(self._is_set, keys))}
        if self._find_set_holds(link).difference(*holds.values()):
            holders.add(FORMER_GROUP)
        if link not in self.drained_links:
            return holders
        holders.update(e for e in self.drained_groups if self._is_unrecorded_member(e, link))
        return holders or {OWN_DRAIN}

    def find_held_links(self, groups: Collection[str]) -> frozenset[int]:
        """Return the links that the drains of ``groups`` hold, even if they have left them."""
        return frozenset(e for e in self.drained_links if self.find_holders(e).intersection(groups))

    def build_drain_records(
        self, groups: Collection[str], links: Collection[int], version: Version
    ) -> list[IntentRecord]:
        """Return the records to write with a drain of ``groups`` and ``links``."""
        holds = {(OWN_DRAIN, link) for link in links}
        holds.update((group, link) for group in groups for link in self._members[group])
        holds |= self._find_unwritten_holds({link for _, link in holds})
        records = [IntentRecord(_compute_group_key(each), version, True) for each in set(groups)]
        records += self._build_holds(holds, version) + self._build_ended_holds(holds)
        return records + self._clear_stale_holds(holds)

    def find_kept_links(
        self, groups: Collection[str], links: Collection[int]
    ) -> dict[str, set[int]]:
        """Return by holder those of ``links`` that a drain other than that of ``groups`` holds."""
        kept_links = defaultdict(set)
        for link in links:
            for holder in self.find_holders(link).difference(groups):
                kept_links[holder].add(link)
        return kept_links

    def build_undrain_records(
        self, groups: Collection[str], links: Collection[int], version: Version
    ) -> list[IntentRecord]:
        """Return the records that end the drains of ``groups``, and every drain of ``links``.

        The record of a group's link yields to any hold that this command has not seen.
        """
        group_links = self.find_held_links(groups).union(*(self._members[e] for e in groups))
        kept_links = self.find_kept_links(groups, group_links).values()
        steps = {
            link: -compute_link_checksum(self._topologies[0], link)
            for link in group_links.difference(*kept_links)
        } | dict.fromkeys(links, 0)
        holds = {(group, link) for group in groups for link in group_links}
        holds.update((holder, link) for link in links for holder in self._list_candidates(link))
        other_holders = map(self.find_holders, self.drained_links.difference(steps))
        ended_groups = self.drained_groups.intersection(holder for holder, _ in holds)
        ended_groups = ended_groups.difference(*other_holders).union(groups)
        keys = set(map(_compute_group_key, ended_groups)).union(
            *(self._list_holds(*each) for each in holds), *map(self._find_set_holds, links)
        )
        return [
            IntentRecord(IntentKey(IntentKind.LINK_DRAIN, link), version._replace(step=step))
            for link, step in sorted(steps.items())
        ] + [IntentRecord(key, version) for key in sorted(keys)]

    def build_migration_records(
        self, target: Topology, version: Version, is_open: bool
    ) -> list[IntentRecord]:
        """Return the records that drain the links which join a drained group in ``target``.

        They also keep each drained link's holders across a change of its groups or of its name.
        Once the migration ``is_open``, a link that has been undrained does not join again.
        """
        merged = DrainNames([*self._topologies, target], self._records)
        joined_holds = {
            (group, link)
            for group in merged.drained_groups
            for link in set(target.group_links.get(group, ())) - self._members[group]
            if not is_open or merged._is_unrecorded_member(group, link)
        }
        holds = {(e, link) for link in self.drained_links for e in self.find_holders(link)}
        records = merged._build_holds(holds | joined_holds, version)
        records = [each for each in records if not self._is_set(each.key)]
        joined_links = {link for _, link in joined_holds}
        for link in sorted(merged.drained_links - self.drained_links):
            keys = merged._find_undrained_holds(link)
            if keys and keys >= merged._find_set_holds(link) and link not in joined_links:
                keys.add(IntentKey(IntentKind.LINK_DRAIN, link))
            records += [IntentRecord(key, version._replace(step=0)) for key in sorted(keys)]
        return [*records, *merged._clear_stale_holds(joined_holds)] + [
            IntentRecord(
                IntentKey(IntentKind.LINK_DRAIN, link),
                version._replace(step=compute_link_checksum(target, link)),
                is_set=True,
            )
            for link in sorted(joined_links - merged.drained_links)
        ]

    def _find_undrained_holds(self, link: int) -> set[IntentKey]:
        """Return the set holds that a group's ``undrain`` has missed, as ``link`` was removed."""
        return {
            key
            for group in self._members.keys() - self.drained_groups
            if (undrain := self._records.get(_compute_group_key(group)))
            for key in self._list_holds(group, link)
            if self._is_set(key) and self._records[key].version < undrain.version
        }

    def _find_unwritten_holds(self, links: Collection[int]) -> set[tuple[str, int]]:
        return {
            (holder, link)
            for link in links
            for holder in self.find_holders(link)
            if not any(map(self._is_set, self._list_holds(holder, link)))
        }

    def _build_ended_holds(self, holds: Collection[tuple[str, int]]) -> list[IntentRecord]:
        """Record that a drained group does not hold those links of ``holds`` that are in service.

        Each record has the version of the group's drain, so any later drain supersedes it.
        """
        return [
            IntentRecord(key, self._records[_compute_group_key(group)].version)
            for link in sorted({link for _, link in holds} - self.drained_links)
            for group in sorted(self.drained_groups)
            if (group, link) not in holds and self._is_unrecorded_member(group, link)
            for key in self._list_holds(group, link)
        ]

    def _clear_stale_holds(self, holds: Collection[tuple[str, int]]) -> list[IntentRecord]:
        """Clear the other holds of the links of ``holds`` that an ``undrain`` has left set.

        That of version 0.6.0 knows no holds. Each record has its version, so a later drain wins.
        """
        kept_keys = {key for each in holds for key in self._list_holds(*each)}
        return [
            IntentRecord(key, undrain.version)
            for link in sorted({link for _, link in holds} - self.drained_links)
            if (undrain := self._records.get(IntentKey(IntentKind.LINK_DRAIN, link)))
            for key in sorted(self._find_set_holds(link) - kept_keys)
            if self._records[key].version < undrain.version
        ]

    def _build_holds(
        self, holds: Iterable[tuple[str, int]], version: Version
    ) -> list[IntentRecord]:
        steps: dict[IntentKey, int] = {}
        for holder, link in sorted(holds):
            steps |= {} if holder == FORMER_GROUP else self._list_holds(holder, link)
        return [IntentRecord(key, version._replace(step=e), True) for key, e in steps.items()]

    def _list_holds(self, holder: str, link: int) -> dict[IntentKey, int]:
        """Return the key and the link's checksum for each name that ``link`` has."""
        prefix = "Link" if holder == OWN_DRAIN else f"Member {holder}\n"
        return {
            compute_name_key(prefix, each.get_link_name(link)): compute_link_checksum(each, link)
            for each in self._topologies
            if link < each.link_count
        }

    def _list_candidates(self, link: int) -> set[str]:
        """Return the holders that ``link`` has, or can have in a region that is cut off."""
        groups = (group for group, links in self._members.items() if link in links)
        return {OWN_DRAIN, *groups, *self.find_holders(link)} - {FORMER_GROUP}

    def _find_set_holds(self, link: int) -> set[IntentKey]:
        checksums = self._list_holds(OWN_DRAIN, link).values()
        return {key for checksum in checksums for key in self._hold_keys[checksum]}

    def _is_unrecorded_member(self, group: str, link: int) -> bool:
        """Return whether no command since the drain of ``group`` has written its hold of it."""
        if link not in self._members[group]:
            return False
        drained_at = self._records[_compute_group_key(group)].version[:2]
        holds = filter(None, map(self._records.get, self._list_holds(group, link)))
        return not any(each.is_set or each.version[:2] >= drained_at for each in holds)

    def _is_set(self, key: IntentKey) -> bool:
        return key in self._records and self._records[key].is_set


def compute_link_checksum(topology: Topology, link: int) -> int:
    return compute_name_checksum(
        topology.get_link_name(link), *sorted(topology.get_link_routers(link))
    )


def compute_name_checksum(*names: str) -> int:
    return zlib.crc32("\n".join(names).encode()) % MAX_STEP + 1


def _compute_group_key(group: str) -> IntentKey:
    return compute_name_key("Group", group)
