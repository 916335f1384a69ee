"""Circuits that can be added to a topology, with their ends by name."""

import itertools
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace

import numpy as np
from msgspec import UNSET, UnsetType

from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_COST, MAX_LATENCY_MS, MAX_RATE_GBPS, MIN_CAPACITY_GBPS
from geltrun.model.topology import Topology, list_member_names

Members = dict[str, tuple[int, ...]] | UnsetType  # the links of each group or tag


@dataclass(frozen=True)
class Circuit:
    source: str  # a router
    target: str
    capacity_gbps: float
    latency_ms: float
    cost: float  # in any unit
    reverse_capacity_gbps: float | None = None  # None if it equals ``capacity_gbps``
    groups: tuple[str, ...] = ()  # shared-risk groups
    tags: tuple[str, ...] = ()
    circuit_id: str = ""  # set once it is selected

    @property
    def capacities_gbps(self) -> tuple[float, float]:
        reverse_gbps = self.reverse_capacity_gbps
        return self.capacity_gbps, self.capacity_gbps if reverse_gbps is None else reverse_gbps

    def check_values(self, topology: Topology) -> None:
        subject = f"the candidate circuit between {self.source!r} and {self.target!r}"
        try:
            ends = set(map(topology.get_router_index, (self.source, self.target)))
        except InputError as error:
            raise InputError(f"{subject}: {error}") from error
        if len(ends) == 1:
            raise InputError(f"{subject} is a loop; expected two different ends")
        for name, value, minimum, maximum in (
            ("capacity", min(self.capacities_gbps), 0, MAX_RATE_GBPS),
            ("capacity", max(self.capacities_gbps), MIN_CAPACITY_GBPS, MAX_RATE_GBPS),
            ("latency_ms", self.latency_ms, 0, MAX_LATENCY_MS),
            ("cost", self.cost, 0, MAX_COST),
        ):
            if not minimum <= value <= maximum:
                raise InputError(
                    f"{subject} has {name} {value}; expected {minimum:g} to {maximum:g}"
                )


def list_circuits(
    topology: Topology, link_cost: FloatArray | None = None, capacity_gbps: float | None = None
) -> list[Circuit]:
    """Return a circuit like each link that has capacity, and a ``link_cost`` other than NaN.

    The default cost is the capacity in Gbps. ``capacity_gbps`` replaces each link's capacity, and
    scales its cost.
    """
    groups = list_member_names(topology.risk_groups or {}, topology.link_count)
    tags = topology.list_link_tags()
    circuits = []
    for link, (forward_gbps, reverse_gbps) in enumerate(topology.compute_link_capacity().tolist()):
        source, target = topology.get_link_routers(link)
        size_gbps = max(forward_gbps, reverse_gbps)
        cost = size_gbps if link_cost is None else float(link_cost[link])
        if not size_gbps or source == target or math.isnan(cost):
            continue
        if capacity_gbps:
            cost, forward_gbps, reverse_gbps = (
                cost * capacity_gbps / size_gbps,
                *[capacity_gbps] * 2,
            )
        properties = forward_gbps, float(topology.link_latency_ms[link]), cost
        reverse = None if reverse_gbps == forward_gbps else reverse_gbps
        circuits.append(Circuit(source, target, *properties, reverse, groups[link], tags[link]))
    return circuits


def select_cheapest_circuits(circuits: Iterable[Circuit]) -> list[Circuit]:
    """Of those with equal ends, capacities, groups and tags, keep the cheapest and fastest."""
    cheapest: dict[object, Circuit] = {}
    for each in sorted(circuits, key=lambda each: (each.cost, each.latency_ms)):
        directions = zip((each.source, each.target), each.capacities_gbps, strict=True)
        cheapest.setdefault(tuple(map(frozenset, (directions, each.groups, each.tags))), each)
    return list(cheapest.values())


def check_bundle_tags(
    topology: Topology, candidates: Iterable[Circuit], policy_tags: frozenset[str]
) -> None:
    """Raise ``InputError`` if a bundle's ``policy_tags`` depend on which candidates are selected.

    A tag on one member binds the whole bundle, so such a candidate could remove usable capacity.
    The selection assumes that each circuit adds some.
    """
    bundle_tags: dict[frozenset[str], frozenset[str]] = {}  # by the bundle's ends
    for link, tags in enumerate(topology.list_link_tags()):
        ends = frozenset(topology.get_link_routers(link))
        bundle_tags[ends] = policy_tags.intersection(tags).union(bundle_tags.get(ends, ()))
    new_bundle_tags: dict[frozenset[str], frozenset[str]] = {}
    for circuit in candidates:
        ends = frozenset((circuit.source, circuit.target))
        circuit_tags = policy_tags.intersection(circuit.tags)
        if ends in bundle_tags:
            conflicting_tags = circuit_tags - bundle_tags[ends]
        else:
            conflicting_tags = circuit_tags ^ new_bundle_tags.setdefault(ends, circuit_tags)
        if conflicting_tags:
            raise InputError(
                f"a candidate circuit between {circuit.source!r} and {circuit.target!r} has the "
                f"policy's tag {min(conflicting_tags)!r}, which would also bind the other circuits "
                "of that bundle; remove the candidate, or give them the tag too"
            )


def name_circuits(topology: Topology, circuits: Iterable[Circuit]) -> list[Circuit]:
    """Give each circuit an ID that ``topology`` does not have."""
    used_ids = topology.circuit_links
    names = (name for n in itertools.count(1) if (name := f"upgrade-{n}") not in used_ids)
    return [replace(each, circuit_id=next(names)) for each in circuits]


def append_circuits(topology: Topology, circuits: Sequence[Circuit]) -> Topology:
    """Return ``topology`` with one more link for each circuit. No existing index changes."""
    if not circuits:
        return topology
    added = dict(enumerate(circuits, topology.link_count))
    source, target = np.array(
        [list(map(topology.get_router_index, (each.source, each.target))) for each in circuits],
        np.int32,
    ).T
    capacities_gbps = [each.capacities_gbps for each in circuits]
    circuit_ids = {link: each.circuit_id for link, each in added.items() if each.circuit_id}
    return replace(
        topology,
        link_source=np.append(topology.link_source, source),
        link_target=np.append(topology.link_target, target),
        link_latency_ms=np.append(topology.link_latency_ms, [e.latency_ms for e in circuits]),
        circuit_ids=(topology.circuit_ids or {}) | circuit_ids or UNSET,
        risk_groups=_add_members(topology.risk_groups, {k: e.groups for k, e in added.items()}),
        link_tags=_add_members(topology.link_tags, {k: e.tags for k, e in added.items()}),
    ).replace_capacity(np.vstack([topology.compute_link_capacity(), capacities_gbps]))


def _add_members(members: Members, link_names: dict[int, tuple[str, ...]]) -> Members:
    extended = dict(members or {})
    for link, names in link_names.items():
        for name in names:
            extended[name] = (*extended.get(name, ()), link)
    return dict(sorted(extended.items())) or UNSET
