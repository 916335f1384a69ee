"""What an outgoing arc does to the traffic offered to it."""

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.policer import POLICER_TOLERANCE

# Replaced flows must not read as an overload, also once a log has rounded them to single precision.
MAX_REPLACED_UTILIZATION = 1 - 1e-6


def compute_pass_fraction(load_gbps: FloatArray, limit_gbps: FloatArray) -> FloatArray:
    """Return the fraction of each load that fits its limit; exactly 1 if all of it does."""
    is_excessive = load_gbps > limit_gbps * (1 + POLICER_TOLERANCE)
    fraction: FloatArray = np.ones_like(load_gbps)
    np.divide(limit_gbps, load_gbps, out=fraction, where=is_excessive)
    return fraction


def limit_by_priority(load_gbps: FloatArray, limit_gbps: FloatArray) -> FloatArray:
    """Return the part of ``load_gbps[class, ...]`` that fits ``limit_gbps[...]``.

    Each class gets what the classes before it leave.
    """
    if len(load_gbps) == 1:
        return np.minimum(load_gbps, limit_gbps)
    left_gbps = np.maximum(limit_gbps - (load_gbps.cumsum(axis=0) - load_gbps), 0.0)
    is_conforming = load_gbps.sum(axis=0) <= limit_gbps * (1 + POLICER_TOLERANCE)
    return np.where(is_conforming, load_gbps, np.minimum(load_gbps, left_gbps))


def limit_replaced_load(
    replaced_gbps: FloatArray, load_gbps: FloatArray, share: FloatArray, capacity_gbps: FloatArray
) -> FloatArray:
    """Return the part of ``replaced_gbps[slice, arc]`` that fits beside ``load_gbps``."""
    fitting_gbps = np.clip(share * capacity_gbps - load_gbps, 0.0, replaced_gbps)
    spare_gbps = np.maximum(MAX_REPLACED_UTILIZATION * capacity_gbps - load_gbps.sum(axis=0), 0.0)
    return fitting_gbps * compute_pass_fraction(fitting_gbps.sum(axis=0), spare_gbps)


def schedule_by_priority(load_gbps: FloatArray, capacity_gbps: FloatArray) -> FloatArray:
    """Return the part of ``load_gbps[class, slice, arc]`` that fits the arcs' priority queues.

    The slices of one class lose equal fractions.
    """
    class_gbps = load_gbps.sum(axis=1, keepdims=True)
    fraction = compute_pass_fraction(class_gbps, limit_by_priority(class_gbps, capacity_gbps))
    return load_gbps * fraction
