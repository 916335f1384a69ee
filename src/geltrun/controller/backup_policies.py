"""Policies for the endpoints that failures have made unreachable, which the planner leaves out.

Without them such a site would receive nothing from its return until the next plan, and a frozen
slice or one without a controller gets none. Their rate limits are 0, and the headend raises them
when the links return. They use the router's own allowance, and share that the plan leaves unused.
"""

from collections.abc import Mapping

import numpy as np

from geltrun.controller.interim_routing import ShortestPaths, list_policy_pairs
from geltrun.controller.reservations import ROUNDING_MARGIN
from geltrun.model.arrays import BoolArray, FloatArray, build_offsets, select_rows
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES
from geltrun.model.deployment import Network
from geltrun.model.limits import PREFERRED_PATHS_PER_POLICY
from geltrun.model.link_state import LinkState
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, PolicyTable, Routing
from geltrun.model.traffic import Demands, compute_pair_keys

_PathsByEndpoint = dict[int, list[list[int]]]


def add_backup_policies(
    network: Network,
    routings: Mapping[int, Routing],
    link_state: LinkState,
    available_share: FloatArray,
    matrix_gbps: FloatArray,
) -> dict[int, Routing]:
    """Return ``routings`` with those policies. One that gains none stays the same object."""
    topology = network.topology
    shares = {
        router: each.allowance.to_dense(topology.arc_count) for router, each in routings.items()
    }
    unused_share = (available_share - sum(shares.values()) - ROUNDING_MARGIN).clip(min=0.0)
    is_in_service = topology.compute_arc_capacity(link_state.drained_links) > 0
    is_live = topology.compute_arc_capacity(link_state.down_links | link_state.drained_links) > 0
    constraints = network.build_path_constraints(link_state)
    new_paths: dict[int, dict[int, list[list[int]]]] = {}  # by router, then by index in its pairs
    pairs: dict[int, Demands] = {}
    request_gbps: dict[int, FloatArray] = {}
    for router, routing in routings.items():
        table = routing.policies
        has_classes = table.has_classes if len(table.endpoint) else network.has_classes
        if len(table.endpoint) == (topology.site_count - 1) * (CLASS_COUNT if has_classes else 1):
            continue
        pairs[router] = own = list_policy_pairs(topology, router, has_classes)
        installed = compute_pair_keys(np.array([router]), table.endpoint, table.policy_class)
        is_absent = ~np.isin(own.pair_keys, installed)
        is_transit = constraints.find_transit_routers(topology, router)[topology.arc_tail]
        for members, is_excluded in constraints.group_by_exclusions(
            topology, own.source, own.target, own.traffic_class
        ):
            is_permitted, members = is_transit & ~is_excluded, members[is_absent[members]]
            is_reachable = topology.find_reachable_routers([router], is_live & is_permitted)
            is_unreachable = ~topology.find_sites_with(is_reachable)
            members = members[is_unreachable[own.target[members]]]
            if not len(members):
                continue
            is_missing = np.bincount(own.target[members], minlength=topology.site_count) > 0
            is_inward = is_missing[topology.arc_head_site]
            is_allowed = (shares[router] > 0) & is_live | is_inward & (
                shares[router] + unused_share > 0
            )
            paths = _find_paths(
                network, router, is_missing, is_allowed & is_in_service & is_permitted
            )
            for index, endpoint in zip(members.tolist(), own.target[members].tolist(), strict=True):
                if endpoint in paths:
                    new_paths.setdefault(router, {})[index] = paths[endpoint]
            for endpoint, endpoint_paths in paths.items():
                arcs = np.unique(np.concatenate(endpoint_paths))
                rate_gbps = matrix_gbps[router][..., endpoint].sum() + EPSILON_GBPS
                arc_gbps = request_gbps.setdefault(router, np.zeros(topology.arc_count))
                arc_gbps[arcs[is_inward[arcs]]] += rate_gbps
    total_gbps = np.maximum(sum(request_gbps.values()), EPSILON_GBPS)
    return dict(routings) | {
        router: Routing(
            _insert_policies(routings[router].policies, pairs[router], paths),
            Allowance.from_dense(shares[router] + unused_share * request_gbps[router] / total_gbps),
        )
        for router, paths in new_paths.items()
    }


def _find_paths(
    network: Network, router: int, is_missing: BoolArray, is_allowed: BoolArray
) -> _PathsByEndpoint:
    """Return the lowest-latency path over each arc that enters a missing endpoint."""
    topology, paths = network.topology, _PathsByEndpoint()
    max_hop_count = network.max_segment_depth - 1
    prefixes = ShortestPaths(topology, router, topology.arc_latency_ms, is_allowed, max_hop_count)
    for arc in np.flatnonzero(is_allowed & is_missing[topology.arc_head_site]).tolist():
        endpoint = int(topology.arc_head_site[arc])
        prefix = prefixes.get_path(topology.arc_tail[arc])
        if prefix is not None and endpoint not in topology.arc_head_site[prefix]:
            paths.setdefault(endpoint, []).append([*prefix, arc])
    for endpoint_paths in paths.values():
        endpoint_paths.sort(key=lambda path: topology.arc_latency_ms[path].sum())
        del endpoint_paths[PREFERRED_PATHS_PER_POLICY:]
    return paths


def _insert_policies(
    policies: PolicyTable, pairs: Demands, new_paths: Mapping[int, list[list[int]]]
) -> PolicyTable:
    """``new_paths`` is by index in ``pairs``. The first path of each has the weight 1."""
    added = pairs.select_pairs(np.array(list(new_paths)))
    both = policies.paths, PathSet.from_lists(list(new_paths.values()))
    paths = PathSet(
        build_offsets(np.concatenate([np.diff(each.demand_offset) for each in both])),
        build_offsets(np.concatenate([np.diff(each.path_offset) for each in both])),
        np.concatenate([each.arc for each in both]),
    )
    weight = np.append(policies.weight, np.zeros(both[1].path_count, np.uint32))
    weight[paths.demand_offset[len(policies.endpoint) : -1]] = 1
    endpoint = np.append(policies.endpoint, added.target)
    policy_class = np.append(policies.policy_class, added.pair_class).astype(np.int8)
    order = np.lexsort((policy_class, endpoint))
    return PolicyTable(
        endpoint[order],
        np.append(policies.rate_limit_gbps, np.zeros(len(new_paths)))[order],
        paths.select_demands(order),
        weight[select_rows(paths.demand_offset, order)[1]],
        policy_class[order] if pairs.has_classes else NO_CLASSES,
    )
