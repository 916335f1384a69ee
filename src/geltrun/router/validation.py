"""The checks that a request must pass whatever the router's state. A request is refused whole.

A router also floods for other slices and forwards their traffic. So the size of each array is
checked before its elements, and an oversized plan cannot delay that work.
"""

import math

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, compute_row_lengths
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import shorten_message
from geltrun.model.limits import MAX_PATHS_PER_POLICY
from geltrun.model.messages import Fence, Refusal
from geltrun.model.plan import NO_ALLOWANCE, Allowance, Plan, PolicyTable
from geltrun.model.settings import ClusterSettings, Mode


class RefusalError(Exception):
    def __init__(self, refusal: Refusal, detail: str) -> None:
        super().__init__(shorten_message(detail))
        self.refusal = refusal


def validate_fence(fence: Fence, settings: ClusterSettings, now_s: float) -> None:
    """Raise ``RefusalError`` unless its generation revokes only its own slice, for one lease."""
    if (generation := fence.generation) is None:
        return
    if generation.slice_index != fence.slice_index:
        raise RefusalError(
            Refusal.MALFORMED,
            f"generation.slice_index is {generation.slice_index}; expected {fence.slice_index}",
        )
    max_until_s = settings.compute_lease_bound(now_s + 2 * settings.clock_error_s)
    if now_s < fence.announce_until_s and not generation.until_s <= max_until_s:
        raise RefusalError(
            Refusal.OVER_LIMIT,
            f"generation.until_s is {generation.until_s}; expected at most {max_until_s}",
        )


def validate_plan(
    plan: Plan, config: RouterConfig, settings: ClusterSettings, accepted: Plan | None
) -> None:
    """Raise ``RefusalError`` unless ``plan`` fits the topology and the router's limits.

    The policies of the ``accepted`` plan are not checked again.
    """
    policies, network = plan.routing.policies, config.network
    settled_allowance = plan.settled_allowance or NO_ALLOWANCE
    if not (math.isfinite(plan.bridge_at_s) and plan.bridge_at_s <= plan.safe_at_s):
        raise RefusalError(
            Refusal.MALFORMED,
            f"bridge_at_s is {plan.bridge_at_s}; expected at most safe_at_s {plan.safe_at_s}",
        )
    max_policy_count = network.max_policy_count * (CLASS_COUNT if policies.has_classes else 1)
    for noun, count, max_count in (
        ("policies", len(policies.endpoint), max_policy_count),
        ("paths", len(policies.weight), len(policies.endpoint) * MAX_PATHS_PER_POLICY),
        ("segments", len(policies.paths.arc), len(policies.weight) * network.max_segment_depth),
        ("allowance arcs", len(plan.routing.allowance.arc), network.topology.arc_count),
        ("settled allowance arcs", len(settled_allowance.arc), network.topology.arc_count),
        ("drained links", len(plan.drained_links), network.topology.link_count),
    ):
        if count > max_count:
            raise RefusalError(Refusal.OVER_LIMIT, f"{count} {noun}; expected at most {max_count}")
    if plan.drained_links:
        _check_indexes("drained_links", np.array(plan.drained_links), network.topology.link_count)
    checked = accepted and (accepted.deployment_id, accepted.routing.policies)
    if checked != (plan.deployment_id, policies):
        _validate_shapes(policies)
        _validate_policies(policies, config)
        _validate_segment_lists(policies, config)
    _validate_allowance(plan.routing.allowance, config)
    if plan.settled_allowance:
        _validate_allowance(plan.settled_allowance, config)
    if settings.mode is Mode.BUDGETED:
        limit_gbps = policies.rate_limit_gbps
        _check_all("rate_limit_gbps", limit_gbps, limit_gbps < np.inf, "finite", Refusal.OVER_LIMIT)


def _validate_shapes(policies: PolicyTable) -> None:
    paths, policy_count = policies.paths, len(policies.endpoint)
    _check_length("rate_limit_gbps", len(policies.rate_limit_gbps), policy_count)
    _check_length("traffic_class", len(policies.policy_class), policy_count)
    _check_length("policy_offset", len(paths.demand_offset), policy_count + 1)
    _check_length("path_offset", len(paths.path_offset), len(policies.weight) + 1)
    for name, offset, element_count, min_row_length in (
        ("policy_offset", paths.demand_offset, paths.path_count, 0),
        ("path_offset", paths.path_offset, len(paths.arc), 1),
    ):
        is_long_enough = compute_row_lengths(offset.astype(np.int64)) >= min_row_length
        is_valid = np.concatenate([offset[:1] == 0, is_long_enough])
        is_valid[-1] &= offset[-1] == element_count
        _check_all(name, offset, is_valid, f"ascending offsets from 0 to {element_count}")


def _validate_policies(policies: PolicyTable, config: RouterConfig) -> None:
    endpoint, limit_gbps = policies.endpoint, policies.rate_limit_gbps
    _check_indexes("endpoint", endpoint, config.network.topology.site_count)
    _check_indexes("traffic_class", policies.policy_class, CLASS_COUNT)
    is_ascending = _find_ascending(endpoint * CLASS_COUNT + policies.policy_class)
    _check_all("endpoint", endpoint, is_ascending, "ascending sites, and classes within a site")
    _check_all("rate_limit_gbps", limit_gbps, limit_gbps >= 0, "at least 0")


def _validate_segment_lists(policies: PolicyTable, config: RouterConfig) -> None:
    paths, topology = policies.paths, config.network.topology
    count, max_count = compute_row_lengths(paths.demand_offset), MAX_PATHS_PER_POLICY
    _check_all("path count", count, count <= max_count, f"at most {max_count}", Refusal.OVER_LIMIT)
    depth, max_depth = compute_row_lengths(paths.path_offset), config.network.max_segment_depth
    _check_all("depth", depth, depth <= max_depth, f"at most {max_depth}", Refusal.OVER_LIMIT)
    _check_indexes("arc", paths.arc, topology.arc_count)

    arc, offset = paths.arc.astype(np.intp), paths.path_offset.astype(np.intp)
    head, last_hop = topology.arc_head.take(arc), offset[1:] - 1
    expected_tail = np.concatenate([head[:1], head[:-1]])
    expected_tail[offset[:-1]] = config.router
    is_connected = topology.arc_tail.take(arc) == expected_tail
    _check_all("arc", paths.arc, is_connected, "an arc from the previous site of its path")
    head_site, path_endpoint = topology.router_site.take(head), policies.endpoint.repeat(count)
    last_site = head_site.take(last_hop)
    _check_all("last site of path", last_site, last_site == path_endpoint, "its policy's endpoint")

    visit_key = (np.arange(len(depth)) * topology.router_count).repeat(depth) + head
    is_first_visit = head != config.router
    if not _find_ascending(np.sort(visit_key)).all():
        is_first_visit &= np.isin(range(len(head)), np.unique(visit_key, return_index=True)[1])
    _check_all("arc", paths.arc, is_first_visit, "a path without a loop")
    is_outside = head_site != path_endpoint.repeat(depth)
    is_outside[last_hop] = True
    _check_all("arc", paths.arc, is_outside, "a path that ends where it enters its endpoint")
    hops = config.network.find_excluded_hops(policies)
    is_permitted = np.ones(paths.path_count, bool)
    is_permitted[offset.searchsorted(hops, "right") - 1] = False
    expected = "a path without a link that the operator's policy excludes"
    _check_all("endpoint of path", path_endpoint, is_permitted, expected, Refusal.OVER_LIMIT)


def _validate_allowance(allowance: Allowance, config: RouterConfig) -> None:
    arc, fraction = allowance.arc, allowance.fraction
    _check_length("fraction", len(fraction), len(arc))
    _check_indexes("allowance arc", arc, config.network.topology.arc_count)
    _check_all("allowance arc", arc, _find_ascending(arc), "ascending arcs")
    _check_all("fraction", fraction, fraction >= 0, "at least 0")
    is_within_share = fraction <= config.share.take(arc)
    _check_all("fraction", fraction, is_within_share, "at most the share", Refusal.OVER_LIMIT)


def _find_ascending(values: IntArray) -> BoolArray:
    """Return whether each value exceeds the one before it."""
    is_ascending = np.ones(len(values), bool)
    np.greater(values[1:], values[:-1], out=is_ascending[1:])
    return is_ascending


def _check_length(name: str, length: int, expected_length: int) -> None:
    if length != expected_length:
        detail = f"{name} has {length} entries; expected {expected_length}"
        raise RefusalError(Refusal.MALFORMED, detail)


def _check_indexes(name: str, index: IntArray, count: int) -> None:
    _check_all(name, index, (index >= 0) & (index < count), f"0 to {count - 1}")


def _check_all(
    name: str,
    values: IntArray | FloatArray,
    is_valid: BoolArray,
    expected: str,
    refusal: Refusal = Refusal.MALFORMED,
) -> None:
    if len(is_valid) and not is_valid[index := is_valid.argmin()]:
        raise RefusalError(refusal, f"{name}[{index}] is {values[index]}; expected {expected}")
