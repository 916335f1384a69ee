"""Renumber a fresh export of a network, so that its indexes are those of a deployed topology.

Drains, link state and plans refer to sites and links by index, so a migration may only append.
Sites and routers are matched by name, and links by circuit ID. A deployed link that the export
lacks is retired: it keeps its row, tags and shared-risk groups, with a capacity of 0.
"""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, replace
from itertools import chain, product
from operator import itemgetter
from typing import TypeVar

import numpy as np
from msgspec import UNSET, UnsetType

from geltrun.model.arrays import IntArray
from geltrun.model.errors import InputError
from geltrun.model.scenario import Fault, Scenario
from geltrun.model.spelling import fold_spelling
from geltrun.model.topology import Routers, Topology, list_member_names
from geltrun.model.traffic import Demands, TrafficSeries

Traffic = TypeVar("Traffic", Demands, TrafficSeries)

_LinkProperties = tuple[object, float, object]  # capacities, latency, and groups with tags
_MATCH_KEYS = (
    itemgetter(0, 1, 2),
    itemgetter(0, 1),
    itemgetter(0, 2),
    itemgetter(0),
    itemgetter(1, 2),
)


@dataclass(frozen=True, eq=False)
class Alignment:
    topology: Topology  # the export, renumbered
    site_index: IntArray  # [site of the export], its index in topology
    router_index: IntArray  # [router of the export], likewise
    link_index: IntArray  # [link of the export], likewise

    @classmethod
    def from_topologies(cls, deployed: Topology, export: Topology) -> "Alignment":
        """Raise ``InputError``, naming the site or circuit, if the two cannot be matched."""
        if missing_names := set(deployed.site_names) - set(export.site_names):
            raise InputError(
                f"site {min(missing_names)!r} is in the deployment, but not in the topology; a "
                "deployed site cannot be removed, so list it in sites.csv even without links"
            )
        _check_routers(deployed, export)
        export = respell_names(deployed, export)
        site_index = _match_names(deployed.site_names, export.site_names)
        router_index = _match_names(deployed.router_names, export.router_names)
        indexes = site_index, router_index, _match_links(deployed, export)
        return cls(_renumber(deployed, export, *indexes), *indexes)

    def renumber_traffic(self, traffic: Traffic) -> Traffic:
        if np.all(np.diff(self.site_index) > 0):
            return traffic  # A copy of a long series would double the memory of a run.
        source, target = self.site_index[traffic.source], self.site_index[traffic.target]
        traffic = replace(traffic, source=source, target=target)
        return traffic.select_pairs(np.argsort(traffic.pair_keys))

    def renumber_fault(self, fault: Fault) -> Fault:
        index = {"site": self.router_index, "link": self.link_index}.get(fault.kind.target_key)
        return fault if index is None else replace(fault, target=int(index[fault.target]))


def align_scenario(deployed: Topology, scenario: Scenario) -> Scenario:
    alignment = Alignment.from_topologies(deployed, scenario.topology)
    return replace(
        scenario,
        topology=alignment.topology,
        traffic=alignment.renumber_traffic(scenario.traffic),
        history=alignment.renumber_traffic(scenario.history),
        faults=tuple(map(alignment.renumber_fault, scenario.faults)),
    )


def _check_routers(deployed: Topology, export: Topology) -> None:
    router_sites = dict(zip(export.router_names, export.router_site.tolist(), strict=True))
    for name, site in zip(deployed.router_names, deployed.router_site, strict=True):
        site_name = deployed.site_names[site]
        if name not in router_sites:
            raise InputError(
                f"router {name!r} is in the deployment, but not in the topology; a deployed router "
                f"cannot be removed or renamed, so list it in routers.csv at site {site_name!r}"
            )
        if (new_name := export.site_names[router_sites[name]]) != site_name:
            raise InputError(
                f"router {name!r} is at site {new_name!r}; expected {site_name!r}, as deployed"
            )


def respell_names(deployed: Topology, export: Topology) -> Topology:
    """Give the groups and circuit IDs of ``export`` their deployed spellings, which drains follow.

    For example, pandas writes "7" as "7.0" once another row of that column is blank.
    """
    new_ids = _match_spellings(deployed.circuit_links, export.circuit_links)
    # Release 0.6.0 can have deployed several spellings of a group, and drained any of them.
    spellings = defaultdict(list)
    for name in deployed.group_links.keys() - export.group_links.keys():
        spellings[fold_spelling(name)].append(name)
    groups: dict[str, tuple[int, ...]] = {}
    for name, links in export.group_links.items():
        names = spellings.pop(fold_spelling(name), [])
        groups |= dict.fromkeys(
            [*names, name] if name in deployed.group_links else names or [name], links
        )
    if not new_ids and groups == export.group_links:
        return export
    circuit_ids = {link: new_ids.get(name, name) for name, link in export.circuit_links.items()}
    groups = dict(sorted(groups.items()))
    return replace(export, circuit_ids=circuit_ids or UNSET, risk_groups=groups or UNSET)


def _match_spellings(deployed_names: Collection[str], names: Collection[str]) -> dict[str, str]:
    """Return, by new name, the one deployed name that ``names`` lacks and that is spelled alike."""
    matches = defaultdict[str, tuple[list[str], list[str]]](lambda: ([], []))
    for name in set(names).symmetric_difference(deployed_names):
        matches[fold_spelling(name)][name in deployed_names].append(name)
    return {new[0]: old[0] for new, old in matches.values() if len(new) == len(old) == 1}


def _match_names(deployed_names: tuple[str, ...], names: tuple[str, ...]) -> IntArray:
    """Return the index of each of ``names``. New ones follow the deployed ones."""
    indexes = {name: index for index, name in enumerate(dict.fromkeys(deployed_names + names))}
    return np.array([indexes[name] for name in names], np.int32)


def _match_links(deployed: Topology, export: Topology) -> IntArray:
    """Return the row of each link of ``export``. New links follow the deployed ones."""
    deployed_ids, export_ids = deployed.circuit_ids or {}, export.circuit_ids or {}
    rows_by_id = deployed.circuit_links
    link_index = np.full(export.link_count, -1)
    for link, circuit_id in export_ids.items():
        if (row := rows_by_id.get(circuit_id)) is None:
            continue
        if _get_ends(deployed, row) == _get_ends(export, link):
            link_index[link] = row
        elif row not in deployed.retired_links:
            raise InputError(
                f"the topology has {export.describe_link(link)}, but the deployment has "
                f"{deployed.describe_link(row)}; first retire it with `geltrun circuit retire`"
            )

    # A link without an ID on either side matches by its ends and its properties, or else in the
    # order of the rows. It gains or loses an ID only if its bundle is otherwise unchanged, or the
    # links without one do not pair up.
    free_rows = defaultdict(list)
    for row in np.setdiff1d(np.arange(deployed.link_count), link_index).tolist():
        free_rows[_get_ends(deployed, row)].append(row)
    free_links = defaultdict(list)
    for link in np.flatnonzero(link_index < 0).tolist():
        free_links[_get_ends(export, link)].append(link)
    properties = _list_link_properties(deployed), _list_link_properties(export)
    for ends, links in free_links.items():
        rows = free_rows[ends]
        unnamed_links = [link for link in links if link not in export_ids]
        candidates = unnamed_links if len(unnamed_links) >= len(rows) else links
        is_retiring = len(export.retired_links.intersection(links)) > len(
            deployed.retired_links.intersection(rows)
        )
        if not (is_retiring or deployed_ids.keys() & rows) and (
            row_by_link := _pair_equal_links(rows, candidates, *properties)
        ):
            link_index[list(row_by_link)] = list(row_by_link.values())
            rows.clear()
            continue
        capacities_gbps = export.link_capacity_gbps[links], deployed.link_capacity_gbps[rows]
        if np.array_equal(*capacities_gbps) and not any(
            link in export_ids and row in deployed_ids
            for link, row in zip(links, rows, strict=True)
        ):
            link_index[links] = rows
    ordered_ends = set()
    for id_count in 0, 1:
        for link in np.flatnonzero(link_index < 0).tolist():
            rows = free_rows[ends := _get_ends(export, link)]
            matches = [
                row for row in rows if (link in export_ids) + (row in deployed_ids) == id_count
            ]
            if matches:
                link_index[link] = matches[0]
                rows.remove(matches[0])
                ordered_ends.add(ends)
    unmatched_rows = {row for ends in ordered_ends for row in free_rows[ends]}
    for row in sorted(unmatched_rows - deployed.retired_links):
        if row not in deployed_ids or not export_ids:
            raise InputError(
                f"the topology lacks {deployed.describe_link(row)} or a parallel link, and has no "
                "circuit ID to tell which; keep the removed link's row, with a capacity of 0"
            )
    is_new = link_index < 0
    link_index[is_new] = deployed.link_count + np.arange(is_new.sum())
    return link_index


def _list_link_properties(topology: Topology) -> list[_LinkProperties]:
    tags, capacity_gbps = topology.list_link_tags(), topology.compute_link_capacity().tolist()
    groups = list_member_names(topology.group_links, topology.link_count)
    return [
        (
            frozenset(zip(topology.get_link_routers(link), capacity_gbps[link], strict=True)),
            topology.link_latency_ms.item(link),
            (groups[link], tags[link]),
        )
        for link in range(topology.link_count)
    ]


def _pair_equal_links(
    rows: list[int],
    links: list[int],
    row_properties: list[_LinkProperties],
    link_properties: list[_LinkProperties],
) -> dict[int, int]:
    """Return the row of each link, by the first of ``_MATCH_KEYS`` that matches every row."""
    for get_key in _MATCH_KEYS:
        row_keys = {row: get_key(row_properties[row]) for row in rows}
        row_by_link: dict[int, int] = {}
        for row, link in chain(zip(rows, links, strict=False), product(rows, links)):
            if link not in row_by_link and row_keys.get(row) == get_key(link_properties[link]):
                row_by_link[link] = row
                del row_keys[row]
        if not row_keys:
            return row_by_link
    return {}


def _get_ends(topology: Topology, link: int) -> frozenset[str]:
    return frozenset(topology.get_link_routers(link))


def renumber_members(
    members: dict[str, tuple[int, ...]] | UnsetType, new_index: IntArray
) -> dict[str, tuple[int, ...]]:
    """``members`` has the links or sites of each shared-risk group or tag."""
    return {
        name: tuple(sorted(new_index[list(indexes)].tolist()))
        for name, indexes in (members or {}).items()
    }


def _merge_members(
    deployed_members: dict[str, tuple[int, ...]] | UnsetType,
    export_members: dict[str, tuple[int, ...]] | UnsetType,
    link_index: IntArray,
) -> dict[str, tuple[int, ...]]:
    """Return the export's links of each group or tag, and the deployed links that it lacks."""
    members, exported_rows = renumber_members(export_members, link_index), set(link_index.tolist())
    for name, rows in (deployed_members or {}).items():
        if absent_rows := set(rows) - exported_rows:
            members[name] = tuple(sorted(absent_rows.union(members.get(name, ()))))
    return members


def _renumber(
    deployed: Topology,
    export: Topology,
    site_index: IntArray,
    router_index: IntArray,
    link_index: IntArray,
) -> Topology:
    is_new, site_order = link_index >= deployed.link_count, np.argsort(site_index)
    source, target = router_index[export.link_source], router_index[export.link_target]
    link_source = np.append(deployed.link_source, source[is_new])
    latency_ms = np.append(deployed.link_latency_ms, np.zeros(is_new.sum()))
    latency_ms[link_index] = export.link_latency_ms
    capacity_gbps, export_gbps = np.zeros((len(link_source), 2)), export.compute_link_capacity()
    is_reversed = link_source[link_index] != source
    capacity_gbps[link_index] = np.where(is_reversed[:, None], export_gbps[:, ::-1], export_gbps)
    # A retired link loses its ID if the export has that circuit between other sites.
    rows_by_id = deployed.circuit_links
    rows_by_id |= {name: int(link_index[link]) for name, link in export.circuit_links.items()}
    router_order = np.argsort(router_index)
    router_names = tuple(export.router_names[router] for router in router_order)
    routers = Routers(router_names, site_index[export.router_site[router_order]])
    return Topology(
        tuple(export.site_names[site] for site in site_order),
        export.latitude[site_order],
        export.longitude[site_order],
        link_source,
        np.append(deployed.link_target, target[is_new]),
        capacity_gbps[:, 0],
        latency_ms,
        dict(sorted((row, circuit_id) for circuit_id, row in rows_by_id.items())) or UNSET,
        _merge_members(deployed.risk_groups, export.risk_groups, link_index) or UNSET,
        routers=routers if export.has_routers or deployed.has_routers else UNSET,
        link_tags=_merge_members(deployed.link_tags, export.link_tags, link_index) or UNSET,
        site_tags=renumber_members(export.site_tags, site_index) or UNSET,
    ).replace_capacity(capacity_gbps)
