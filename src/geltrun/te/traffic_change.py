"""Smooth noisy readings, and tell a change of traffic from their noise."""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.packing import EPSILON_GBPS

_STEP_FACTOR = 1.35  # between two readings of a pair; five deviations of their noise
# The median over this many pairs has so little noise that the smaller factor is a step.
_MIN_COMMON_PAIR_COUNT, _COMMON_STEP_FACTOR = 9, 1.12
_MIN_GAIN = 0.5
_STEP_CHANGE = 0.2  # a reading that differs from the level by this fraction replaces it
_NOISE_CHANGE = 0.08  # of a smoothed rate; smaller changes of one pair do not count
_MIN_PAIR_CHANGE = 0.004  # of all traffic, summed over the pairs
_MIN_TOTAL_CHANGE = 0.03  # of all traffic, in one direction


def smooth_rates(level_gbps: FloatArray, reading_gbps: FloatArray) -> FloatArray:
    """Return the next level. A lost reading is NaN."""
    change_gbps = np.where(np.isnan(reading_gbps), 0.0, reading_gbps - level_gbps)
    gain = np.abs(change_gbps) / (_STEP_CHANGE * level_gbps + EPSILON_GBPS)
    next_gbps: FloatArray = level_gbps + gain.clip(_MIN_GAIN, 1.0) * change_gbps
    return next_gbps


def find_steps(earlier_gbps: FloatArray, reading_gbps: FloatArray) -> BoolArray:
    """Return where the two differ by more than noise can explain; False where either is NaN."""
    low_gbps, high_gbps = (each(earlier_gbps, reading_gbps) for each in (np.minimum, np.maximum))
    has_step: BoolArray = high_gbps > _STEP_FACTOR * low_gbps
    return has_step


def find_router_steps(earlier_gbps: FloatArray, reading_gbps: FloatArray) -> BoolArray:
    """Like ``find_steps``, but if most of a router's pairs have changed, all read pairs count."""
    is_read = (earlier_gbps > 0) & (reading_gbps > 0)
    change = np.abs(np.log(reading_gbps[is_read] / earlier_gbps[is_read]))
    is_common = len(change) >= _MIN_COMMON_PAIR_COUNT and np.median(change) > np.log(
        _COMMON_STEP_FACTOR
    )
    return find_steps(earlier_gbps, reading_gbps) | (is_read & bool(is_common))


def has_traffic_changed(earlier_gbps: FloatArray | None, rate_gbps: FloatArray) -> bool:
    if earlier_gbps is None or earlier_gbps.shape != rate_gbps.shape:
        return True
    change_gbps, total_gbps = rate_gbps - earlier_gbps, earlier_gbps.sum()
    excess_gbps = np.maximum(np.abs(change_gbps) - _NOISE_CHANGE * earlier_gbps, 0.0).sum()
    return bool(
        excess_gbps > _MIN_PAIR_CHANGE * total_gbps
        or abs(change_gbps.sum()) > _MIN_TOTAL_CHANGE * total_gbps
    )
