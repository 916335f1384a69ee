"""Verify finished routings against the budget. Nothing here depends on how they were computed."""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.deployment import Network
from geltrun.model.errors import RunError
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.plan import PolicyTable, Routing
from geltrun.model.topology import Topology
from geltrun.solver.compilation import compile_checked


class PlanningError(RunError):
    """No valid plan was computed. The last plan stays in force, and its lease is not renewed."""


def verify_routings(
    network: Network, routings: dict[int, Routing], capacity_gbps: FloatArray, share: FloatArray
) -> None:
    """Check that limits fit allowances, and that allowances fit ``share``, with no tolerance."""
    total_fraction, capacity_gbps = np.zeros(len(share)), capacity_gbps.astype(float)
    for router, routing in routings.items():
        load_gbps, allowance = verify_paths(network, router, routing.policies), routing.allowance
        entries = np.require(allowance.arc, np.int32, "W"), allowance.fraction.astype(float)
        if not _add_allowance(load_gbps, *entries, capacity_gbps, total_fraction):
            description = f"the load in Gbps of headend {router}"
            load_gbps = verify_paths(network, router, routing.policies)
            _verify_bound(description, load_gbps, allowance.to_dense(len(share)) * capacity_gbps)
    _verify_bound("the sum of allowances", total_fraction, share)


def verify_paths(network: Network, headend: int, policies: PolicyTable) -> FloatArray:
    """Check that each segment list leads from ``headend`` to its endpoint within the depth.

    Only its last arc may enter that site, and none may be excluded. Return each arc's load in Gbps
    at the rate limits.
    """
    topology, paths = network.topology, policies.paths
    load_gbps = np.zeros(topology.arc_count)
    is_valid, depth = _follow_paths(
        topology.arc_tail, topology.arc_head, topology.router_site, int(headend),
        policies.endpoint, policies.rate_limit_gbps, policies.weight, paths.demand_offset,
        paths.path_offset, paths.arc, load_gbps,
    )  # fmt: skip
    if not is_valid:
        raise PlanningError(f"headend {headend} has a path that does not lead to its endpoint")
    if depth > network.max_segment_depth:
        raise PlanningError(
            f"headend {headend} has a path of {depth} segments; "
            f"max_segment_depth is {network.max_segment_depth}"
        )
    if network.find_excluded_hops(policies).size:
        raise PlanningError(f"headend {headend} has a path over a link that the policy excludes")
    return load_gbps


def verify_drains(
    topology: Topology,
    constraints: PathConstraints,
    is_live: BoolArray,
    headend: int,
    policies: PolicyTable,
) -> None:
    """Check that no path transits a drained router, or ends at one while a sibling is reachable.

    ``is_live`` is by arc, and holds for a full arc too.
    """
    if not constraints.drained_routers:
        return
    paths = policies.paths
    if constraints.find_drained_transits(topology, paths).any():
        raise PlanningError(f"headend {headend} has a path through a drained router")
    index = paths.path_demand[constraints.find_drained_ends(topology, paths)]
    if not len(index):
        return
    endpoint = policies.endpoint[index]
    is_live = is_live & constraints.find_transit_routers(topology, headend)[topology.arc_tail]
    for members, is_excluded in constraints.group_by_exclusions(
        topology, np.full(len(index), headend), endpoint, policies.policy_class[index]
    ):
        is_reached = np.arange(topology.router_count) == headend
        for _ in range(constraints.get_max_hops(topology)):
            is_leaving = is_live & ~is_excluded & is_reached[topology.arc_tail]
            is_reached[topology.arc_head[is_leaving]] = True
        has_egress = topology.find_sites_with(
            is_reached & constraints.find_egress_routers(topology)
        )
        if len(sites := endpoint[members][has_egress[endpoint[members]]]):
            raise PlanningError(
                f"headend {headend} has a path that ends at a drained router of site {sites[0]}, "
                "although it can reach another router of that site"
            )


@compile_checked
def _follow_paths(
    arc_tail: IntArray,
    arc_head: IntArray,
    router_site: IntArray,
    headend: int,
    endpoint: IntArray,
    limit_gbps: FloatArray,
    weight: IntArray,
    demand_offset: IntArray,
    path_offset: IntArray,
    path_arc: IntArray,
    load_gbps: FloatArray,
) -> tuple[bool, int]:
    """Add to ``load_gbps``. Return whether all paths are valid, and the largest hop count."""
    is_valid, depth = True, 0
    for policy in range(len(endpoint)):
        first, last = np.uint32(demand_offset[policy]), np.uint32(demand_offset[policy + 1])
        total_weight = 0.0
        for path in range(first, last):
            total_weight += weight[path]
        for path in range(first, last):
            router, flow_gbps = (
                headend,
                limit_gbps[policy] * (weight[path] / max(total_weight, 1.0)),
            )
            depth = max(depth, path_offset[path + 1] - path_offset[path])
            for hop in range(np.uint32(path_offset[path]), np.uint32(path_offset[path + 1])):
                arc = np.uint32(path_arc[hop])
                is_valid &= (arc_tail[arc] == router) & (router_site[router] != endpoint[policy])
                router = arc_head[arc]
                load_gbps[arc] += flow_gbps
            is_valid &= router_site[router] == endpoint[policy]
    return is_valid, depth


@compile_checked
def _add_allowance(
    load_gbps: FloatArray,
    entry_arc: IntArray,
    fraction: FloatArray,
    capacity_gbps: FloatArray,
    total_fraction: FloatArray,
) -> bool:
    """Add to ``total_fraction``. Return whether ``load_gbps``, which is overwritten, fits."""
    is_valid = True
    for entry in range(len(entry_arc)):
        arc = np.uint32(entry_arc[entry])
        is_valid &= (load_gbps[arc] >= 0) & (load_gbps[arc] <= fraction[entry] * capacity_gbps[arc])
        load_gbps[arc] = 0.0
        total_fraction[arc] += fraction[entry]
    return is_valid and np.count_nonzero(load_gbps) == 0


def _verify_bound(description: str, value: FloatArray, bound: FloatArray) -> None:
    is_valid = (value >= 0) & (value <= bound)  # False for NaN
    if not is_valid.all():
        arc = int(np.argmin(is_valid))
        raise PlanningError(
            f"{description} on arc {arc} is {value[arc]}; expected 0 to {bound[arc]}"
        )
