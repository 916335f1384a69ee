"""One numbering of links and arcs for all deployments of a run.

Logs name links and arcs by index. A migration only appends links, but going back frees their
indexes, and a later deployment can assign them to other links. The run's numbering reuses none. It
keeps the indexes of the first deployment and then of each other one in the given order, and moves a
link whose index is taken to the end. A renumbered deployment has the links that it lacks as retired
ones, so its topology is a prefix of every larger one.

A router's index is also its name and that of its log, so it is not renumbered. It has the name
and the slice of the first deployment in that order that contains it.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import reduce
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import UNSET

from geltrun.model import events
from geltrun.model.alignment import renumber_members
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.migration import get_topology_size, merge_topologies
from geltrun.model.paths import PathSet
from geltrun.model.topology import Routers, Topology

_LOAD_FIELDS = "capacity_gbps", "slice_load_gbps", "policer_drop_gbps", "replaced_gbps"


class _Indexes(NamedTuple):
    """Maps the indexes of one deployment to those of the run."""

    link: IntArray  # [link]
    arc: IntArray  # [arc]
    outgoing_arc: Sequence[IntArray]  # [router][outgoing arc], into the run's outgoing arcs


@dataclass(frozen=True, eq=False)
class Numbering:
    indexes: Mapping[str, _Indexes]  # by deployment ID; empty if no index was reused

    def renumber_arcs(self, deployment_id: str, values: FloatArray) -> FloatArray:
        """Move ``values[..., arc]`` of that deployment to the run's arcs."""
        if not self.indexes:
            return values
        return _scatter_columns(values, self.indexes[deployment_id].arc)

    def renumber_events(
        self, router: int, records: Iterable[events.Event]
    ) -> Iterator[events.Event]:
        """``records`` are from the log of ``router``, and include each ``MigrationStepApplied``."""
        return map(EventRenumberer(self, router).renumber_event, records)


IDENTITY_NUMBERING = Numbering({})


def renumber_networks(networks: Mapping[str, Network]) -> tuple[dict[str, Network], Numbering]:
    """``networks`` is by deployment ID, in the order of precedence."""
    run_links: dict[tuple[int, int, int], int] = {}  # by a deployment's index, source and target
    link_indexes = {}
    for name, network in networks.items():
        topology = network.topology
        ends = topology.link_source.tolist(), topology.link_target.tolist()
        keys = zip(range(topology.link_count), *ends, strict=True)
        link_indexes[name] = np.array([run_links.setdefault(k, len(run_links)) for k in keys], int)
    if all(link == run_link for (link, *_), run_link in run_links.items()):
        return dict(networks), IDENTITY_NUMBERING
    _, source, target = np.array(list(run_links), np.int32).T
    latency_ms = np.zeros(len(run_links))
    for name in reversed(list(networks)):
        latency_ms[link_indexes[name]] = networks[name].topology.link_latency_ms
    run_network = reduce(_append_routers, networks.values())
    renumbered, indexes = {}, {}
    for name, network in networks.items():
        topology, link_index = network.topology, link_indexes[name]
        links = slice(link_index.max(initial=-1) + 1)
        router_count = np.max([source[links], target[links]], initial=0) + 1
        network = _append_routers(network, run_network, int(router_count))
        run_topology = replace(
            network.topology,
            link_source=source[links],
            link_target=target[links],
            link_latency_ms=latency_ms[links],
        )
        run_topology = _move_links(topology, run_topology, link_index)
        renumbered[name] = replace(network, topology=run_topology)
        indexes[name] = _compute_indexes(topology, run_topology, link_index)
    return renumbered, Numbering(indexes)


def find_largest_network(networks: Mapping[str, Network]) -> Network:
    """Return every link and router in the run's numbering. Each link has its highest capacity."""
    slice_counts = {name: each.slice_count for name, each in networks.items()}
    if len(set(slice_counts.values())) > 1:
        raise InputError(f"the deployments have slice counts {slice_counts}; expected equal counts")
    renumbered = list(renumber_networks(networks)[0].values())
    largest = max(renumbered, key=lambda each: get_topology_size(each.topology))
    topology = reduce(merge_topologies, (each.topology for each in renumbered))
    sites = reduce(_append_routers, networks.values())
    topology = replace(
        topology,
        site_names=sites.topology.site_names,
        latitude=sites.topology.latitude,
        longitude=sites.topology.longitude,
        routers=sites.topology.routers,
        circuit_ids=_merge_circuit_ids(renumbered[1:] + renumbered[:1]) or UNSET,
    )
    depth = max(each.max_segment_depth for each in renumbered)
    return replace(largest, topology=topology, site_slice=sites.site_slice, max_segment_depth=depth)


class EventRenumberer:
    """Converts the events of one router's log, in written order, to the run's numbering.

    An index has the meaning of the last deployment that the router loaded and that contains it.
    """

    def __init__(self, numbering: Numbering, router: int) -> None:
        self._indexes, self._router = numbering.indexes, router
        no_indexes: IntArray = np.zeros(0, np.int32)
        self._link_index = self._arc_index = self._column_index = no_indexes
        self._paths: tuple[PathSet, PathSet] | None = None  # the last ones, before and after

    def renumber_event(self, event: events.Event) -> events.Event:
        if not self._indexes:
            return event
        changes: dict[str, object] = {}
        if isinstance(event, events.MigrationStepApplied):
            for name in {event.deployment_id, event.other_id} & self._indexes.keys():
                self._load_indexes(self._indexes[name])
        elif isinstance(event, events.LinkStatusChanged):
            changes["link"] = _map_indexes(self._link_index, [event.link]).item()
        elif isinstance(event, events.IntentChanged | events.CommandReceived):
            links = _map_indexes(self._link_index, event.drained_links)
            changes["drained_links"] = tuple(sorted(links.tolist()))
        elif isinstance(event, events.ForwardingChanged):
            paths = self._renumber_paths(event.policies.paths)
            changes["policies"] = replace(event.policies, paths=paths)
        elif isinstance(event, events.SharesChanged):
            changes["share"] = self._renumber_columns(event.share)
        elif isinstance(event, events.LinkLoadChanged):
            changes = {name: self._renumber_columns(getattr(event, name)) for name in _LOAD_FIELDS}
            if event.replaced_gbps.shape != event.capacity_gbps.shape:  # the default of old logs
                del changes["replaced_gbps"]
        return msgspec.structs.replace(event, **changes)

    def _load_indexes(self, indexes: _Indexes) -> None:
        def overwrite_prefix(index: IntArray, prefix: IntArray) -> IntArray:
            return np.concatenate([prefix, index[len(prefix) :]]).astype(np.int32)

        self._link_index = overwrite_prefix(self._link_index, indexes.link)
        self._arc_index = overwrite_prefix(self._arc_index, indexes.arc)
        for columns in indexes.outgoing_arc[self._router : self._router + 1]:
            self._column_index = overwrite_prefix(self._column_index, columns)
        self._paths = None

    def _renumber_paths(self, paths: PathSet) -> PathSet:
        """Refits keep sharing their paths, which readers compare by identity."""
        if self._paths is None or self._paths[0] is not paths:
            self._paths = paths, replace(paths, arc=_map_indexes(self._arc_index, paths.arc))
        return self._paths[1]

    def _renumber_columns(self, values: FloatArray) -> FloatArray:
        columns = _map_indexes(self._column_index, np.arange(values.shape[-1]))
        return _scatter_columns(values, columns)


def _map_indexes(run_index: IntArray, indexes: IntArray | list[int] | tuple[int, ...]) -> IntArray:
    """An index outside ``run_index`` is the first deployment's or invalid, and is unchanged."""
    mapped = np.array(indexes, np.int32)
    is_known = (mapped >= 0) & (mapped < len(run_index))
    mapped[is_known] = run_index[mapped[is_known]]
    return mapped


def _scatter_columns(values: FloatArray, columns: IntArray) -> FloatArray:
    scattered = np.zeros((*values.shape[:-1], columns.max(initial=-1) + 1), values.dtype)
    scattered[..., columns] = values
    return scattered


def _merge_circuit_ids(networks: Iterable[Network]) -> dict[int, str]:
    """An ID can move to another link. The first of ``networks`` that has it or its link decides."""
    links_by_id: dict[str, int] = {}
    circuit_ids: dict[int, str] = {}
    for network in networks:
        for circuit_id, link in network.topology.circuit_links.items():
            if link not in circuit_ids and links_by_id.setdefault(circuit_id, link) == link:
                circuit_ids[link] = circuit_id
    return dict(sorted(circuit_ids.items()))


def _append_routers(network: Network, other: Network, router_count: int | None = None) -> Network:
    """Append the routers of ``other`` below ``router_count`` whose indexes ``network`` lacks."""
    topology, routers = network.topology, slice(network.topology.router_count, router_count)
    router_site = np.append(topology.router_site, other.topology.router_site[routers])
    router_indexes, names = (
        slice(topology.site_count, router_site.max() + 1),
        other.topology.router_names[routers],
    )
    has_routers = topology.has_routers or (other.topology.has_routers and bool(names))
    topology = replace(
        topology,
        site_names=topology.site_names + other.topology.site_names[router_indexes],
        latitude=np.append(topology.latitude, other.topology.latitude[router_indexes]),
        longitude=np.append(topology.longitude, other.topology.longitude[router_indexes]),
        routers=Routers(topology.router_names + names, router_site) if has_routers else UNSET,
    )
    router_slice = np.append(network.router_slice, other.site_slice[routers])
    return replace(network, topology=topology, site_slice=router_slice)


def _move_links(topology: Topology, run_topology: Topology, link_index: IntArray) -> Topology:
    """Return ``run_topology`` with the links of ``topology`` at ``link_index``, and no others."""
    capacity_gbps = np.zeros((run_topology.link_count, 2))
    capacity_gbps[link_index] = topology.compute_link_capacity()
    latency_ms = run_topology.link_latency_ms.copy()
    latency_ms[link_index] = topology.link_latency_ms
    circuit_ids = {int(link_index[link]): name for name, link in topology.circuit_links.items()}
    return replace(
        run_topology,
        link_latency_ms=latency_ms,
        circuit_ids=circuit_ids or UNSET,
        risk_groups=renumber_members(topology.risk_groups, link_index) or UNSET,
        link_tags=renumber_members(topology.link_tags, link_index) or UNSET,
    ).replace_capacity(capacity_gbps)


def _compute_indexes(topology: Topology, run_topology: Topology, link_index: IntArray) -> _Indexes:
    arc_index = np.zeros(topology.arc_count, np.int32)
    arc_index[topology.link_arcs] = run_topology.link_arcs[link_index]
    columns = [
        run_topology.find_outgoing_arcs(router).searchsorted(
            arc_index[topology.find_outgoing_arcs(router)]
        )
        for router in range(topology.router_count)
    ]
    return _Indexes(link_index, arc_index, columns)
