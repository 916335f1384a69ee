"""Extrapolate a steady rise or fall of a router's traffic, which the reads show too late.

A read is the mean of the last interval, and its plan serves the next one. Routers of one slice
cannot use each other's allowances, so that lag loses traffic on a full link.
"""

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.traffic import MIN_READ_INTERVAL_S, Pairs
from geltrun.solver.compilation import compile_in_place

_SAMPLE_COUNT = 4
_LEAD_READ_COUNT = 1.5
_MIN_CHANGE = 0.02  # of the level, per read; headroom covers a slower trend
_MAX_CHANGE = 0.2
_MAX_CHANGE_RATIO = 2.0  # over the smallest recent change, so that a step is no trend
_MAX_MISSED_COUNT = 1  # of consecutive reads


class TrendTracker:
    """A *group* is one source's traffic of one class. ``compute_groups`` gives those of pairs."""

    def __init__(self, router_count: int) -> None:
        group_count = router_count * CLASS_COUNT
        # [sample, group], oldest first
        self._level_gbps, self._time_s = np.full((2, _SAMPLE_COUNT, group_count), np.nan)
        self._missed_count = np.zeros(group_count, int)

    def record_levels(
        self, group: IntArray, level_gbps: FloatArray, is_measured: BoolArray, time_s: FloatArray
    ) -> None:
        """Add a sample to each group with a measured pair. All arrays are by pair."""
        group_count = len(self._missed_count)
        total_gbps, group_time_s = np.zeros(group_count), np.full(group_count, np.nan)
        _sum_groups(group, level_gbps, is_measured, time_s, total_gbps, group_time_s)
        has_sample = np.isfinite(group_time_s)
        for samples, sample in (self._level_gbps, total_gbps), (self._time_s, group_time_s):
            np.copyto(samples, np.vstack([samples[1:], sample]), where=has_sample)
        self._missed_count = np.where(has_sample, 0, self._missed_count + 1)

    def reset_groups(self, group: IntArray) -> None:
        self._level_gbps[:, group] = np.nan

    def compute_factors(self, group: IntArray) -> FloatArray:
        """Return, by pair, the expected rate over the level; 1 without a trend."""
        read_count = np.maximum(np.diff(self._time_s, axis=0) / MIN_READ_INTERVAL_S, 1.0)
        changes = np.diff(self._level_gbps, axis=0) / (self._level_gbps[-1] + EPSILON_GBPS)
        changes = np.nan_to_num(changes / read_count)
        smallest, median, _ = np.sort(np.abs(changes), axis=0)
        change = np.minimum(median, _MAX_CHANGE_RATIO * smallest).clip(max=_MAX_CHANGE)
        has_trend = (changes * changes[-1] > 0).all(axis=0) & (change > _MIN_CHANGE)
        has_trend &= self._missed_count <= _MAX_MISSED_COUNT
        factor: FloatArray = 1 + has_trend * _LEAD_READ_COUNT * np.copysign(change, changes[-1])
        return factor.take(group)


@compile_in_place
def _sum_groups(
    group: IntArray,
    level_gbps: FloatArray,
    is_measured: BoolArray,
    time_s: FloatArray,
    total_gbps: FloatArray,
    group_time_s: FloatArray,
) -> None:
    """A group gets the time of its last measured pair."""
    for pair in range(len(group)):
        index = np.uint64(group[pair])
        total_gbps[index] += level_gbps[pair]
        if is_measured[pair]:
            group_time_s[index] = time_s[pair]


def compute_groups(pairs: Pairs) -> IntArray:
    group: IntArray = pairs.source.astype(np.intp) * CLASS_COUNT + pairs.pair_class
    return group
