"""The checks that a request must pass whatever the router's state. A request is refused whole.

A router also floods for other slices and forwards their traffic. So the size of each array is
checked before its elements, and an oversized plan cannot delay that work.
"""

import math

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import RouterConfig
from geltrun.model.errors import shorten_message
from geltrun.model.limits import MAX_PATHS_PER_POLICY
from geltrun.model.messages import Fence, Refusal
from geltrun.model.plan import Allowance, Plan, PolicyTable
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


def validate_plan(plan: Plan, config: RouterConfig, settings: ClusterSettings) -> None:
    """Raise ``RefusalError`` unless ``plan`` fits the topology and the router's limits."""
    policies, network = plan.routing.policies, config.network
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
        ("drained links", len(plan.drained_links), network.topology.link_count),
    ):
        if count > max_count:
            raise RefusalError(Refusal.OVER_LIMIT, f"{count} {noun}; expected at most {max_count}")
    _check_indexes("drained_links", np.array(plan.drained_links), network.topology.link_count)
    _validate_shapes(policies, plan.routing.allowance)
    _validate_policies(policies, config)
    _validate_segment_lists(policies, config)
    _validate_allowance(plan.routing.allowance, config)
    if settings.mode is Mode.BUDGETED:
        limit_gbps = policies.rate_limit_gbps
        _check_all("rate_limit_gbps", limit_gbps, limit_gbps < np.inf, "finite", Refusal.OVER_LIMIT)


def _validate_shapes(policies: PolicyTable, allowance: Allowance) -> None:
    paths = policies.paths
    for name, length, expected_length in (
        ("rate_limit_gbps", len(policies.rate_limit_gbps), len(policies.endpoint)),
        ("traffic_class", len(policies.policy_class), len(policies.endpoint)),
        ("policy_offset", len(paths.demand_offset), len(policies.endpoint) + 1),
        ("path_offset", len(paths.path_offset), len(policies.weight) + 1),
        ("fraction", len(allowance.fraction), len(allowance.arc)),
    ):
        if length != expected_length:
            raise RefusalError(
                Refusal.MALFORMED, f"{name} has {length} entries; expected {expected_length}"
            )
    for name, offset, element_count, min_row_length in (
        ("policy_offset", paths.demand_offset, paths.path_count, 0),
        ("path_offset", paths.path_offset, len(paths.arc), 1),
    ):
        is_valid = np.append(offset[0] == 0, np.diff(offset.astype(np.int64)) >= min_row_length)
        is_valid[-1] &= offset[-1] == element_count
        _check_all(name, offset, is_valid, f"ascending offsets from 0 to {element_count}")


def _validate_policies(policies: PolicyTable, config: RouterConfig) -> None:
    endpoint, limit_gbps = policies.endpoint, policies.rate_limit_gbps
    _check_indexes("endpoint", endpoint, config.network.topology.site_count)
    _check_indexes("traffic_class", policies.policy_class, CLASS_COUNT)
    is_ascending = np.diff(endpoint * CLASS_COUNT + policies.policy_class, prepend=-1) > 0
    _check_all("endpoint", endpoint, is_ascending, "ascending sites, and classes within a site")
    _check_all("rate_limit_gbps", limit_gbps, limit_gbps >= 0, "at least 0")


def _validate_segment_lists(policies: PolicyTable, config: RouterConfig) -> None:
    paths, topology = policies.paths, config.network.topology
    count, max_count = np.diff(paths.demand_offset), MAX_PATHS_PER_POLICY
    _check_all("path count", count, count <= max_count, f"at most {max_count}", Refusal.OVER_LIMIT)
    depth, max_depth = np.diff(paths.path_offset), config.network.max_segment_depth
    _check_all("depth", depth, depth <= max_depth, f"at most {max_depth}", Refusal.OVER_LIMIT)
    _check_indexes("arc", paths.arc, topology.arc_count)

    head = topology.arc_head[paths.arc]
    expected_tail = np.roll(head, 1)
    expected_tail[paths.path_offset[:-1]] = config.site
    is_connected = topology.arc_tail[paths.arc] == expected_tail
    _check_all("arc", paths.arc, is_connected, "an arc from the previous site of its path")
    head_site = topology.router_site[head]
    last_site = head_site[paths.path_offset[1:] - 1]
    is_endpoint = last_site == policies.endpoint[paths.path_demand]
    _check_all("last site of path", last_site, is_endpoint, "its policy's endpoint")

    visit_key = paths.hop_path.astype(np.int64) * topology.router_count + head
    is_first_visit = np.zeros(len(head), bool)
    is_first_visit[np.unique(visit_key, return_index=True)[1]] = True
    _check_all("arc", paths.arc, is_first_visit & (head != config.site), "a path without a loop")
    is_inside = head_site == policies.endpoint[paths.path_demand][paths.hop_path]
    is_inside[paths.path_offset[1:] - 1] = False
    _check_all("arc", paths.arc, ~is_inside, "a path that ends where it enters its endpoint")


def _validate_allowance(allowance: Allowance, config: RouterConfig) -> None:
    arc, fraction = allowance.arc, allowance.fraction
    _check_indexes("allowance arc", arc, config.network.topology.arc_count)
    _check_all("allowance arc", arc, np.diff(arc, prepend=-1) > 0, "ascending arcs")
    _check_all("fraction", fraction, fraction >= 0, "at least 0")
    is_within_share = fraction <= config.share[arc]
    _check_all("fraction", fraction, is_within_share, "at most the share", Refusal.OVER_LIMIT)


def _check_indexes(name: str, index: IntArray, count: int) -> None:
    _check_all(name, index, (index >= 0) & (index < count), f"0 to {count - 1}")


def _check_all(
    name: str,
    values: IntArray | FloatArray,
    is_valid: BoolArray,
    expected: str,
    refusal: Refusal = Refusal.MALFORMED,
) -> None:
    if not is_valid.all():
        index = int(np.argmin(is_valid))
        raise RefusalError(refusal, f"{name}[{index}] is {values[index]}; expected {expected}")
