"""The terms of the planner's objective: utility tiers and the squared-utilization penalty."""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.deployment import Network
from geltrun.te.planner_settings import DEFAULT_PLANNER_SETTINGS, PlannerSettings

# Expected delivered traffic is concave in a rate limit, with slope P(demand > limit). The tiers
# approximate that slope for a heavy-tailed error. Each ends at a multiple of the log deviation.
_TIER_END_DEVIATIONS = np.array([-0.9, 0.0, 0.6, 2.0])
_TIER_VALUE = np.array([1.0, 0.8, 0.35, 0.13])
MAX_LOG_HEADROOM = 1.5
_DEFAULT_VALUE_PER_HOP = 1.25  # above the price of an arc that bulk traffic fills


class Utility(NamedTuple):
    tier_gbps: FloatArray  # [demand, tier], widths
    tier_value: FloatArray  # [tier]


def build_utility(
    rate_gbps: FloatArray,
    log_deviation: FloatArray,
    priority_gbps: FloatArray,
    priority_value: float = DEFAULT_PLANNER_SETTINGS.protected_value,
) -> Utility:
    """Return the expected delivered traffic, with ``priority_value`` for the first part."""
    log_end = np.outer(_TIER_END_DEVIATIONS, log_deviation)
    end_gbps = rate_gbps * np.exp(log_end.clip(-MAX_LOG_HEADROOM, MAX_LOG_HEADROOM))
    np.maximum(end_gbps, priority_gbps, out=end_gbps)
    widths = priority_gbps, end_gbps[0] - priority_gbps, *(end_gbps[1:] - end_gbps[:-1])
    return Utility(np.stack(widths, axis=1), np.append(priority_value, _TIER_VALUE))


def compute_default_value(network: Network, settings: PlannerSettings) -> float:
    """Return a value at which default traffic displaces bulk on every arc of the longest path."""
    max_hop_count = min(network.max_segment_depth, network.topology.router_count - 1)
    return max(settings.default_value, _DEFAULT_VALUE_PER_HOP * max_hop_count)


def compute_curvature(
    capacity_gbps: FloatArray, is_regularized: BoolArray, link_penalty: float
) -> FloatArray:
    """Return the curvature of ``link_penalty * mean capacity / 2 * sum(utilization^2)``."""
    is_live = capacity_gbps > 0
    mean_capacity_gbps = float(capacity_gbps.sum()) / max(int(is_live.sum()), 1)
    divisor = np.where(is_live & is_regularized, capacity_gbps**2, np.inf)
    return link_penalty * mean_capacity_gbps / divisor


def compute_slice_curvature(
    budget_gbps: FloatArray, is_regularized: BoolArray | bool, settings: PlannerSettings
) -> FloatArray:
    """Return the curvature of ``penalty / 2 * sum(load^2 / budget)``.

    Summed over the slices, that is at least ``penalty / 2 * sum(capacity * utilization^2)``, with
    equality if shares follow loads. So no controller needs the other slices' loads.
    """
    penalty = settings.budget_penalty + settings.link_penalty * is_regularized
    return penalty / np.where(budget_gbps > 0, budget_gbps, np.inf)
