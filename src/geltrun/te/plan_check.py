"""Verify finished routings against the budget. Nothing here depends on how they were computed."""

import numpy as np

from geltrun.model.arrays import FloatArray, compute_row_lengths, sum_by_index
from geltrun.model.deployment import Network
from geltrun.model.errors import RunError
from geltrun.model.plan import PolicyTable, Routing


class PlanningError(RunError):
    """No valid plan was computed. The last plan stays in force, and its lease is not renewed."""


def verify_routings(
    network: Network, routings: dict[int, Routing], capacity_gbps: FloatArray, share: FloatArray
) -> None:
    """Check that limits fit allowances, and that allowances fit ``share``, with no tolerance."""
    total_fraction = np.zeros(len(share))
    for site, routing in routings.items():
        policies, paths = routing.policies, routing.policies.paths
        verify_paths(network, site, policies)
        fraction = routing.allowance.to_dense(len(share))
        total_fraction += fraction
        flow_gbps = policies.rate_limit_gbps.take(paths.path_demand) * policies.compute_splits()
        hop_gbps = flow_gbps.repeat(compute_row_lengths(paths.path_offset))
        load_gbps = sum_by_index(paths.arc, hop_gbps, len(share))
        _verify_bound(f"the load in Gbps of headend {site}", load_gbps, fraction * capacity_gbps)
    _verify_bound("the sum of allowances", total_fraction, share)


def verify_paths(network: Network, headend: int, policies: PolicyTable) -> None:
    """Check that each segment list leads from ``headend`` to its endpoint within the depth."""
    if not policies.has_valid_paths(network.topology, headend):
        raise PlanningError(f"headend {headend} has a path that does not lead to its endpoint")
    depth = compute_row_lengths(policies.paths.path_offset).max(initial=0)
    if depth > network.max_segment_depth:
        raise PlanningError(
            f"headend {headend} has a path of {depth} segments; "
            f"max_segment_depth is {network.max_segment_depth}"
        )


def _verify_bound(description: str, value: FloatArray, bound: FloatArray) -> None:
    is_valid = (value >= 0) & (value <= bound)  # False for NaN
    if not is_valid.all():
        arc = int(np.argmin(is_valid))
        raise PlanningError(
            f"{description} on arc {arc} is {value[arc]}; expected 0 to {bound[arc]}"
        )
