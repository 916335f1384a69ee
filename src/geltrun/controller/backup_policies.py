"""Policies for the endpoints that failures have made unreachable, which the planner leaves out.

Without them such a router would receive nothing from its return until the next plan, and a frozen
slice or one without a controller gets none. Their rate limits are 0, and the headend raises them
when the links return. They use the router's own allowance, and share that the plan leaves unused.
"""

from collections.abc import Iterator, Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.controller.interim_routing import list_policy_pairs
from geltrun.controller.reservations import ROUNDING_MARGIN
from geltrun.model.arrays import BoolArray, FloatArray, select_rows, sum_by_index
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES
from geltrun.model.deployment import Network
from geltrun.model.limits import PREFERRED_PATHS_PER_POLICY
from geltrun.model.link_state import LinkState
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, PolicyTable, Routing
from geltrun.model.traffic import Demands, compute_pair_keys
from geltrun.solver.cancellation import check_cancellation
from geltrun.solver.compiled_paths import stack_paths
from geltrun.solver.entering_paths import EnteringPathSearch
from geltrun.te.policies import slice_table


class _Addition(NamedTuple):
    """Policies of one router with equal exclusions."""

    router: int
    policies: Demands
    is_missing: BoolArray  # [site]
    paths: PathSet  # by site


def add_backup_policies(
    network: Network,
    routings: Mapping[int, Routing],
    link_state: LinkState,
    available_share: FloatArray,
    matrix_gbps: FloatArray,
) -> dict[int, Routing]:
    """Return ``routings`` with those policies. One that gains none stays the same object."""
    topology = network.topology
    used_share = np.zeros(topology.arc_count)
    for routing in routings.values():
        used_share[routing.allowance.arc] += routing.allowance.fraction
    unused_share = (available_share - used_share - ROUNDING_MARGIN).clip(min=0.0)
    additions = list(_find_additions(network, routings, link_state, unused_share > 0))
    if not additions:
        return dict(routings)
    routers = sorted({each.router for each in additions})
    row = np.searchsorted(routers, [each.router for each in additions])
    paths = stack_paths(*(each.paths for each in additions))  # by addition and site
    is_missing = np.concatenate([each.is_missing for each in additions])

    # A policy asks for its rate on each arc of its paths that leads into a missing site.
    hop_demand = paths.path_demand.take(paths.hop_path)
    hop_site = hop_demand - hop_demand % topology.site_count + topology.arc_head_site[paths.arc]
    hops = np.flatnonzero(is_missing.take(hop_site))
    keys = np.sort(hop_demand.take(hops) * topology.arc_count + paths.arc.take(hops))
    demand, arc = np.divmod(keys[np.diff(keys, prepend=-1) > 0], topology.arc_count)
    addition, endpoint = np.divmod(demand, topology.site_count)
    rate_gbps = matrix_gbps[routers].reshape(len(routers), -1, topology.site_count).sum(axis=1)
    request_gbps = rate_gbps[row.take(addition), endpoint] + EPSILON_GBPS
    total_gbps = np.maximum(sum_by_index(arc, request_gbps, topology.arc_count), EPSILON_GBPS)
    added_share = request_gbps * (unused_share / total_gbps).take(arc)
    bounds = np.searchsorted(row.take(addition), np.arange(len(routers) + 1)).tolist()

    tables = _insert_policies({each: routings[each].policies for each in routers}, additions, paths)
    result = dict(routings)
    for router, start, end in zip(routers, bounds, bounds[1:], strict=False):
        share = sum_by_index(arc[start:end], added_share[start:end], topology.arc_count)
        share[routings[router].allowance.arc] += routings[router].allowance.fraction
        result[router] = Routing(tables[router], Allowance.from_dense(share))
    return result


def _find_additions(
    network: Network, routings: Mapping[int, Routing], link_state: LinkState, is_unused: BoolArray
) -> Iterator[_Addition]:
    """Yield them by ascending router. ``is_unused[arc]`` selects those with unused share."""
    topology = network.topology
    is_in_service = topology.compute_arc_capacity(link_state.drained_links) > 0
    is_live = topology.compute_arc_capacity(link_state.down_links | link_state.drained_links) > 0
    constraints = network.build_path_constraints(link_state)
    is_in_service &= constraints.find_egress_routers(topology)[topology.arc_head]
    limits = network.max_segment_depth, PREFERRED_PATHS_PER_POLICY
    search = EnteringPathSearch(topology, topology.arc_latency_ms, *limits)
    for router, routing in sorted(routings.items()):
        table, allowance = routing.policies, routing.allowance
        has_classes = table.has_classes if len(table.endpoint) else network.has_classes
        if len(table.endpoint) == (topology.site_count - 1) * (CLASS_COUNT if has_classes else 1):
            continue
        check_cancellation()
        own = list_policy_pairs(topology, router, has_classes)
        is_absent = np.ones((topology.site_count, CLASS_COUNT if has_classes else 1), bool)
        is_absent[table.endpoint, table.policy_class * has_classes] = False
        is_held = np.zeros(topology.arc_count, bool)
        is_held[allowance.arc] = allowance.fraction > 0
        is_transit = constraints.find_transit_routers(topology, router).take(topology.arc_tail)
        for members, is_excluded in constraints.group_by_exclusions(
            topology, own.source, own.target, own.traffic_class
        ):
            is_permitted, members = is_transit & ~is_excluded, members[is_absent.take(members)]
            is_reachable = topology.find_reachable_routers([router], is_live & is_permitted)
            members = members[~topology.find_sites_with(is_reachable)[own.target[members]]]
            if not len(members):
                continue
            is_missing = np.bincount(own.target[members], minlength=topology.site_count) > 0
            is_inward = is_missing.take(topology.arc_head_site)
            is_allowed = is_held & is_live | is_inward & (is_held | is_unused)
            paths = search.find_paths(router, is_allowed & is_in_service & is_permitted, is_missing)
            members = members[np.diff(paths.demand_offset)[own.target[members]] > 0]
            if len(members):
                yield _Addition(router, own.select_pairs(members), is_missing, paths)


def _insert_policies(
    tables: dict[int, PolicyTable], additions: list[_Addition], site_paths: PathSet
) -> dict[int, PolicyTable]:
    """``site_paths`` stacks those of ``additions``. An added policy's first path has weight 1."""
    old, added = tables.values(), [each.policies for each in additions]
    old_count, site_count = sum(len(each.endpoint) for each in old), len(additions[0].is_missing)
    paths = stack_paths(*(each.paths for each in old), site_paths)
    is_first = np.diff(site_paths.path_demand, prepend=-1) > 0
    weight = np.concatenate([*(each.weight for each in old), is_first], dtype=np.uint32)
    old_source = np.repeat(list(tables), [len(each.endpoint) for each in old])
    source = np.concatenate([old_source, *(each.source for each in added)])
    endpoint = np.concatenate([each.endpoint for each in old] + [each.target for each in added])
    classes = [each.policy_class for each in old] + [each.pair_class for each in added]
    policy_class = np.concatenate(classes).astype(np.int8)
    limit_gbps = np.zeros(len(source))
    limit_gbps[:old_count] = np.concatenate([each.rate_limit_gbps for each in old])
    rows = [old_count + index * site_count + each.target for index, each in enumerate(added)]
    order = np.argsort(compute_pair_keys(source, endpoint, policy_class), kind="stable")
    offset, path_index = select_rows(
        paths.demand_offset, np.concatenate([np.arange(old_count), *rows]).take(order)
    )
    table = PolicyTable(
        endpoint.take(order),
        limit_gbps.take(order),
        paths.gather_paths(offset, path_index),
        weight.take(path_index),
        policy_class.take(order),
    )
    classless = replace(table, traffic_class=NO_CLASSES)
    has_classes = {each.router: each.policies.has_classes for each in additions}
    bounds = np.searchsorted(source.take(order), np.add.outer(list(tables), [0, 1])).tolist()
    return {
        router: slice_table(table if has_classes[router] else classless, *bound)
        for router, bound in zip(tables, bounds, strict=True)
    }
