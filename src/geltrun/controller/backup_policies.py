"""Policies for the endpoints that failures have made unreachable, which the planner leaves out.

Without them such a router would receive nothing from its return until the next plan, and a frozen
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
    is_in_service &= constraints.find_egress_routers(topology)[topology.arc_head]
    tables: dict[int, PolicyTable] = {}  # by router, those that gain a policy
    request_gbps: dict[int, FloatArray] = {}
    for router, routing in routings.items():
        table = routing.policies
        has_classes = table.has_classes if len(table.endpoint) else network.has_classes
        if len(table.endpoint) == (topology.site_count - 1) * (CLASS_COUNT if has_classes else 1):
            continue
        own = list_policy_pairs(topology, router, has_classes)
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
            members = members[np.diff(paths.demand_offset)[own.target[members]] > 0]
            if not len(members):
                continue
            added = own.select_pairs(members), paths.select_demands(own.target[members])
            tables[router] = _insert_policies(tables.get(router, table), *added)
            rate_gbps = np.atleast_2d(matrix_gbps[router]).sum(axis=0) + EPSILON_GBPS
            is_requested = is_inward[paths.arc]
            endpoint = paths.path_demand[paths.hop_path[is_requested]].astype(np.int64)
            keys = np.unique(endpoint * topology.arc_count + paths.arc[is_requested])
            endpoint, arcs = np.divmod(keys, topology.arc_count)
            arc_gbps = request_gbps.setdefault(router, np.zeros(topology.arc_count))
            np.add.at(arc_gbps, arcs, rate_gbps[endpoint])
    total_gbps = np.maximum(sum(request_gbps.values()), EPSILON_GBPS)
    return dict(routings) | {
        router: Routing(
            table,
            Allowance.from_dense(shares[router] + unused_share * request_gbps[router] / total_gbps),
        )
        for router, table in tables.items()
    }


def _find_paths(
    network: Network, router: int, is_missing: BoolArray, is_allowed: BoolArray
) -> PathSet:
    """Return, for each missing site, the lowest-latency paths that enter it over different arcs."""
    topology, max_hop_count = network.topology, network.max_segment_depth - 1
    prefixes = ShortestPaths(topology, router, topology.arc_latency_ms, is_allowed, max_hop_count)
    latency_ms = prefixes.distance[topology.arc_tail] + topology.arc_latency_ms
    arcs = np.flatnonzero(is_allowed & is_missing[topology.arc_head_site] & np.isfinite(latency_ms))
    # An arc inside the router is no candidate, since its prefix has entered the router already.
    arcs = arcs[topology.is_long_haul[arcs]]
    arcs = arcs[np.lexsort((latency_ms[arcs], topology.arc_head_site[arcs]))]
    endpoint, prefix = topology.arc_head_site[arcs], prefixes.trace_paths(topology.arc_tail[arcs])
    is_new = ~((prefix >= 0) & (topology.arc_head_site[prefix] == endpoint[:, None])).any(axis=1)
    endpoint, hops = endpoint[is_new], np.column_stack([prefix, arcs])[is_new]
    is_kept = np.arange(len(hops)) - endpoint.searchsorted(endpoint) < PREFERRED_PATHS_PER_POLICY
    is_hop = (hops >= 0) & is_kept[:, None]
    return PathSet(
        build_offsets(np.bincount(endpoint[is_kept], minlength=topology.site_count)),
        build_offsets(is_hop.sum(axis=1)[is_kept]),
        hops[is_hop].astype(np.int32),
    )


def _insert_policies(policies: PolicyTable, added: Demands, added_paths: PathSet) -> PolicyTable:
    """The first path of each added policy has the weight 1."""
    both = policies.paths, added_paths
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
        np.append(policies.rate_limit_gbps, np.zeros(len(added.target)))[order],
        paths.select_demands(order),
        weight[select_rows(paths.demand_offset, order)[1]],
        policy_class[order] if added.has_classes else NO_CLASSES,
    )
