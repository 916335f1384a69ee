"""A router's data tree, as one column of rows per leaf of the schema.

Rows are generated on demand from an immutable ``RouterState``, so a request costs only the columns
that it selects, and the whole tree is never in memory.
"""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cache, cached_property, partial

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import CLASS_NAMES
from geltrun.model.messages import RouterState
from geltrun.model.segments import DERIVED_IDENTIFIERS, NO_LABEL, Identifiers
from geltrun.model.topology import Topology

Scalar = bool | int | str
Keys = tuple[Scalar, ...]  # the values of all list keys along a path
Row = tuple[Keys, Scalar]
_Index = tuple[int | slice | BoolArray, ...]

MODULE_BY_ROOT = {
    "interfaces": "openconfig-interfaces",
    "network-instances": "openconfig-network-instance",
    "geltrun": "geltrun",
}
VERSION_BY_MODULE = {
    "openconfig-interfaces": "2.4.3",
    "openconfig-network-instance": "0.13.2",
    "openconfig-srte-policy": "0.1.0",
    "geltrun": "1.1.0",
}
_INTERFACE = "interfaces/interface[name]/state"
# The subtree of openconfig-srte-policy.
_SEGMENT_ROUTING = "network-instances/network-instance[name]/segment-routing"
_POLICY = f"{_SEGMENT_ROUTING}/te-policies/te-policy[color endpoint]"
_SID = f"{_SEGMENT_ROUTING}/segment-lists/segment-list[id]/sids/sid[index]"
_SEGMENT_LIST = (
    f"{_POLICY}/candidate-paths"
    "/candidate-path[protocol-origin originator-asn originator-addr discriminator]"
    "/segment-lists/segment-list[id]"
)
_NETWORK_INSTANCE = "DEFAULT"
# A configured candidate path without an originator (RFC 9256, sections 2.3 to 2.5).
_CANDIDATE_PATH_KEYS = ("CONFIG", 0, "::", 0)


@dataclass(frozen=True, eq=False)
class Column:
    path: str  # each list is followed by its key names in brackets
    read_rows: Callable[[RouterState], Iterable[Row]]
    is_64_bit: bool = False
    # Of a counter: its field of RouterState, and a row's index or indexes into that array.
    counter_field: str = ""
    find_index: Callable[[RouterState, Keys], _Index] = lambda _state, _keys: ()

    def is_available(self, state: RouterState) -> bool:
        """Only counters need the device."""
        return not (self.counter_field and state.data_plane_error)

    def group_by_time(self, state: RouterState, rows: list[Row]) -> dict[float, list[Row]]:
        """Return ``rows`` by the time of their collection (gNMI specification, 3.5.2.3)."""
        if self.counter_field not in state.counted_at_s:
            return {state.time_s: rows}
        counted_at_s = np.atleast_2d(state.counted_at_s[self.counter_field])
        groups: dict[float, list[Row]] = {}
        for row in rows:
            time_s = counted_at_s[self.find_index(state, row[0])].min()
            groups.setdefault(float(time_s), []).append(row)
        return groups

    @cached_property
    def elements(self) -> list[tuple[str, dict[str, int]]]:
        """Each element's name, and the index into ``Keys`` of each of its key names."""
        elements, key_count = [], 0
        for element in self.path.split("/"):
            name, *key_names = element.replace("[", " ").rstrip("]").split()
            elements.append((name, {key: index for index, key in enumerate(key_names, key_count)}))
            key_count += len(key_names)
        return elements

    @property
    def module(self) -> str:
        return MODULE_BY_ROOT[self.elements[0][0]]

    @property
    def models(self) -> set[str]:
        """The module of its root, and the one that defines its subtree."""
        is_policy = any(name == "segment-routing" for name, _ in self.elements)
        return {self.module, "openconfig-srte-policy"} if is_policy else {self.module}


def build_columns(
    topology: Topology, identifiers: Identifiers = DERIVED_IDENTIFIERS
) -> list[Column]:
    policy_columns = _build_policy_columns(topology, identifiers)
    return _build_interface_columns(topology) + policy_columns + _build_native_columns()


def _build_interface_columns(topology: Topology) -> list[Column]:
    """An interface is the bundle to one neighbour, and has the neighbour's node name."""

    def find_arc(state: RouterState, keys: Keys) -> _Index:
        return 0, topology.arc_head[state.outgoing_arc] == int(str(keys[0]).removeprefix("router-"))

    def build_column(leaf: str, read_values: Callable[[RouterState], Iterable[Scalar]]) -> Column:
        def read_rows(state: RouterState) -> Iterable[Row]:
            keys = [(f"router-{site}",) for site in topology.arc_head[state.outgoing_arc]]
            return zip(keys, read_values(state), strict=True)

        counter = (True, "sent_byte_count", find_arc) if leaf.endswith("octets") else ()
        return Column(f"{_INTERFACE}/{leaf}", read_rows, *counter)

    def read_site_names(state: RouterState) -> list[str]:
        return [topology.router_names[site] for site in topology.arc_head[state.outgoing_arc]]

    def read_statuses(state: RouterState) -> list[str]:
        return ["UP" if capacity_gbps > 0 else "DOWN" for capacity_gbps in state.capacity_gbps]

    return [
        build_column("description", read_site_names),
        build_column("oper-status", read_statuses),
        build_column("counters/out-octets", lambda state: state.sent_byte_count.tolist()),
    ]


def _build_policy_columns(topology: Topology, identifiers: Identifiers) -> list[Column]:
    def read_names(state: RouterState) -> Iterable[Row]:
        names = [topology.site_names[site] for site in state.policies.endpoint]
        return zip(_list_policy_keys(identifiers, state), names, strict=True)

    def read_active_flags(state: RouterState) -> Iterable[Row]:
        return zip(
            _list_policy_keys(identifiers, state),
            _compute_active_flags(state).tolist(),
            strict=True,
        )

    def read_counters(state: RouterState) -> Iterable[Row]:
        byte_count = state.policies.select_rates(state.offered_byte_count)
        return zip(_list_policy_keys(identifiers, state), byte_count.tolist(), strict=True)

    def find_policy(state: RouterState, keys: Keys) -> _Index:
        policy_class = identifiers.colors.index(int(keys[1]))
        return policy_class * (state.offered_byte_count.ndim - 1), get_sites()[str(keys[2])]

    @cache
    def get_sites() -> dict[str, int]:
        return {str(identifiers.get_address(site)): site for site in range(topology.site_count)}

    return [
        Column(f"{_POLICY}/state/name", read_names),
        Column(f"{_POLICY}/state/active", read_active_flags),
        Column(
            f"{_POLICY}/state/in-octets", read_counters, True, "offered_byte_count", find_policy
        ),
        Column(f"{_SEGMENT_LIST}/state/weight", partial(_read_weights, identifiers)),
        Column(
            f"{_SEGMENT_LIST}/state/invalid-reason", partial(_read_invalid_reasons, identifiers)
        ),
        Column(f"{_SID}/state/value", partial(_read_labels, identifiers)),
    ]


def _build_native_columns() -> list[Column]:
    """OpenConfig has no lease, no rate limit, and no counter of traffic without a policy.

    A site's leaves are totals over its list ``class``, which is empty without classes.
    """
    readers: dict[str, Callable[[RouterState], Iterable[Row]]] = {
        "plan/deployment-id": lambda state: [((), state.status.deployment_id)],
        "plan/election-id": lambda state: [((), state.status.election_id)],
        "plan/version": lambda state: [((), state.status.version)],
        "plan/lease-state": lambda state: [((), state.status.kind.value)],
        "plan/bridge-time": lambda state: _build_time_rows(state.status.bridge_at_s),
        "plan/expiry-time": lambda state: _build_time_rows(state.status.safe_at_s),
        "demands/demand[site]/offered-octets": _read_offered_counters,
        "policies/policy[site]/admitted-octets": _read_admitted_counters,
        "policies/policy[site]/rate-limit-bps": _read_rate_limits,
        "demands/demand[site]/class[name]/offered-octets": _read_class_offered_counters,
        "policies/policy[site]/class[name]/admitted-octets": _read_class_admitted_counters,
        "policies/policy[site]/class[name]/rate-limit-bps": _read_class_rate_limits,
    }
    fields = {"offered-octets": "offered_byte_count", "admitted-octets": "admitted_byte_count"}
    columns = []
    for path, reader in readers.items():
        field = fields.get(path.split("/")[-1], "")
        columns.append(Column(f"geltrun/{path}", reader, True, field, partial(_find_site, field)))
    return columns


def _find_site(field: str, state: RouterState, keys: Keys) -> _Index:
    """A driver may count by site, although the policies have classes."""
    site, *class_name = keys
    has_classes = class_name and getattr(state, field).ndim == 2
    return CLASS_NAMES.index(str(class_name[0])) if has_classes else slice(None), int(site)


def _list_policy_keys(identifiers: Identifiers, state: RouterState) -> list[Keys]:
    policies = state.policies
    return [
        (_NETWORK_INSTANCE, identifiers.colors[policy_class], str(identifiers.get_address(site)))
        for site, policy_class in zip(
            policies.endpoint.tolist(), policies.policy_class, strict=True
        )
    ]


def _generate_segment_list_keys(identifiers: Identifiers, state: RouterState) -> Iterator[Keys]:
    policy_keys = _list_policy_keys(identifiers, state)
    for path, policy in enumerate(state.policies.paths.path_demand.tolist()):
        # The keys id and index are of type uint64, which RFC 7951 encodes as a string.
        yield (*policy_keys[policy], *_CANDIDATE_PATH_KEYS, str(path))


def _compute_active_flags(state: RouterState) -> BoolArray:
    return state.policies.paths.sum_by_demand(state.policies.weight * 1.0) > 0


def _read_weights(identifiers: Identifiers, state: RouterState) -> Iterable[Row]:
    return zip(
        _generate_segment_list_keys(identifiers, state), state.policies.weight.tolist(), strict=True
    )


def _read_invalid_reasons(identifiers: Identifiers, state: RouterState) -> Iterable[Row]:
    """Explain each segment list of an inactive policy (RFC 9256, sections 5.1 and 7)."""
    paths, live_arc = state.policies.paths, state.outgoing_arc[state.capacity_gbps > 0]
    is_resolvable = np.isin(paths.arc[paths.path_offset[:-1]], live_arc)
    reasons = ("ZERO_WEIGHT" if each else "FIRST_SID_UNRESOLVABLE" for each in is_resolvable)
    rows = zip(_generate_segment_list_keys(identifiers, state), reasons, strict=True)
    return itertools.compress(rows, ~_compute_active_flags(state)[paths.path_demand])


def _read_labels(identifiers: Identifiers, state: RouterState) -> Iterator[Row]:
    paths = state.policies.paths
    for path, (start, end) in enumerate(itertools.pairwise(paths.path_offset.tolist())):
        for hop, label in enumerate(identifiers.get_labels(paths.arc[start:end]).tolist()):
            if label != NO_LABEL:
                yield (_NETWORK_INSTANCE, str(path), str(hop)), label


def _build_site_rows(sites: IntArray, site_value: IntArray) -> Iterable[Row]:
    return zip(zip(sites.tolist()), site_value[sites].tolist(), strict=True)


def _build_time_rows(time_s: float) -> list[Row]:
    return [((), round(time_s * 1e9))] if 0 < time_s < math.inf else []


def _build_limit_rows(keys: Iterable[Keys], limit_gbps: FloatArray) -> Iterable[Row]:
    limits = zip(keys, (limit_gbps * 1e9).tolist(), strict=True)
    return [(key, int(limit_bps)) for key, limit_bps in limits if limit_bps < 2**64]


def _list_class_keys(site: IntArray, traffic_class: IntArray) -> list[Keys]:
    return list(zip(site.tolist(), np.take(CLASS_NAMES, traffic_class).tolist(), strict=True))


def _read_rate_limits(state: RouterState) -> Iterable[Row]:
    sites, index = np.unique(state.policies.endpoint, return_inverse=True)
    limit_gbps = sum_by_index(index, state.policies.rate_limit_gbps, len(sites))
    return _build_limit_rows(zip(sites.tolist()), limit_gbps)


def _read_offered_counters(state: RouterState) -> Iterable[Row]:
    byte_count = np.atleast_2d(state.offered_byte_count).sum(axis=0)
    return _build_site_rows(np.flatnonzero(byte_count), byte_count)


def _read_admitted_counters(state: RouterState) -> Iterable[Row]:
    byte_count = np.atleast_2d(state.admitted_byte_count).sum(axis=0)
    return _build_site_rows(np.unique(state.policies.endpoint), byte_count)


def _read_class_rate_limits(state: RouterState) -> Iterator[Row]:
    if (policies := state.policies).has_classes:
        keys = _list_class_keys(policies.endpoint, policies.policy_class)
        yield from _build_limit_rows(keys, policies.rate_limit_gbps)


def _read_class_offered_counters(state: RouterState) -> Iterator[Row]:
    if (byte_count := state.offered_byte_count.T).ndim == 2:
        index = np.nonzero(byte_count)
        yield from zip(_list_class_keys(*index), byte_count[index].tolist(), strict=True)


def _read_class_admitted_counters(state: RouterState) -> Iterator[Row]:
    if (policies := state.policies).has_classes:
        keys = _list_class_keys(policies.endpoint, policies.policy_class)
        yield from zip(keys, policies.select_rates(state.admitted_byte_count).tolist(), strict=True)
