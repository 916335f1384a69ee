"""The terms of the planner's objective: utility tiers, latency cost and link penalty."""

from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.packing import PROTECTED_FRACTION
from geltrun.model.topology import Topology
from geltrun.solver.paths import compute_distances

# Expected delivered traffic is concave in a rate limit, with slope P(demand > limit). The tiers
# approximate that slope for a heavy-tailed error. Each ends at a multiple of the log deviation.
_TIER_END_DEVIATIONS = np.array([-2.0, -1.0, -0.4, 0.0, 0.5, 1.2, 2.5])
_TIER_VALUE = np.array([1.0, 0.92, 0.77, 0.58, 0.39, 0.2, 0.07])
_MAX_LOG_HEDGE = 1.5
_PROTECTED_VALUE = 3.0
# Of the mean latency between sites. It breaks ties, also where every latency is 0.
_HOP_LATENCY_FRACTION = 0.01
_LATENCY_SAMPLE_SITES = 16


class Utility(NamedTuple):
    tier_gbps: FloatArray  # [demand, tier], widths
    tier_value: FloatArray  # [tier]


def build_hedged_utility(rate_gbps: FloatArray, log_deviation: FloatArray) -> Utility:
    log_end = np.clip(
        np.outer(log_deviation, _TIER_END_DEVIATIONS), -_MAX_LOG_HEDGE, _MAX_LOG_HEDGE
    )
    tier_end = np.insert(np.exp(log_end), 0, PROTECTED_FRACTION, axis=1)
    tier_gbps = rate_gbps[:, None] * np.diff(tier_end, prepend=0.0)
    return Utility(tier_gbps, np.insert(_TIER_VALUE, 0, _PROTECTED_VALUE))


def compute_relative_latency(topology: Topology) -> FloatArray:
    """Return each arc's latency over the mean lowest latency between sites; always positive."""
    sites = np.arange(topology.site_count)
    sample = sites[:: max(len(sites) // _LATENCY_SAMPLE_SITES, 1)]
    source, target = np.repeat(sample, len(sites)), np.tile(sites, len(sample))
    latency_ms = compute_distances(topology, topology.arc_latency_ms, source, target)
    mean_latency_ms = float(latency_ms[np.isfinite(latency_ms)].mean()) or 1.0
    return topology.arc_latency_ms / mean_latency_ms + _HOP_LATENCY_FRACTION


def compute_curvature(
    capacity_gbps: FloatArray, is_regularized: BoolArray, link_penalty: float
) -> FloatArray:
    """Return the curvature of ``link_penalty * mean capacity / 2 * sum(utilization^2)``."""
    is_live = capacity_gbps > 0
    mean_capacity_gbps = float(capacity_gbps.sum()) / max(int(is_live.sum()), 1)
    divisor = np.where(is_live & is_regularized, capacity_gbps**2, np.inf)
    return link_penalty * mean_capacity_gbps / divisor
