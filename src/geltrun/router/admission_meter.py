"""Derives the rates that a device admits from its counters. No I/O.

Each pair of counters has its own *span*, which ends at a change of the offered one. So a device may
cache the pairs for any time, and refresh them in turn. A pair is *skewed* while its two counters
have different ages. Their ratio then shows drops that do not exist, so it is unknown.
"""

import math

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.messages import RouterState
from geltrun.model.settings import SAMPLE_INTERVAL_S

MAX_ADMITTED_RATIO = 1.5  # a higher one covers several refreshes of the offered bytes


class AssumedAdmissions:
    """Counts what the rate limits permit, for a driver that does not count admitted bytes."""

    def __init__(self) -> None:
        self._byte_count: IntArray = np.zeros(0, np.uint64)  # [offered and admitted, ...]

    def count_bytes(self, state: RouterState) -> IntArray:
        """Return a replacement of ``state.admitted_byte_count``."""
        policies, offered_gbps, offered = (
            state.policies,
            state.offered_gbps,
            state.offered_byte_count,
        )
        if offered_gbps.shape != offered.shape:
            return state.admitted_byte_count
        if self._byte_count.ndim != offered.ndim + 1:
            self._byte_count = np.array([offered, np.zeros_like(offered)])
        previous, admitted = resize_with_zeros(self._byte_count, offered.shape[-1])
        policy_gbps = policies.paths.sum_by_demand(policies.compute_path_flow(offered_gbps))
        permitted_gbps = policies.scatter_rates(policy_gbps, offered.shape)
        fraction = np.divide(
            permitted_gbps, offered_gbps, out=np.ones(offered.shape), where=offered_gbps > 0
        )
        # The first counts of a device can date from long before the agent's start.
        step = (offered - previous) * ((offered > previous) & (previous > 0))
        admitted = admitted + np.rint(step * np.nan_to_num(fraction)).astype(np.uint64)
        self._byte_count = np.array([offered, admitted])
        return np.asarray(admitted)


class AdmissionMeter:
    def __init__(self) -> None:
        self._counts_admissions = False
        self._reset_counters(np.zeros((2, 0), np.uint64), math.inf)

    def _reset_counters(self, byte_count: IntArray, now_s: float) -> None:
        """``byte_count`` is [offered and admitted, ...]."""
        shape = byte_count.shape[1:]
        self._byte_count: IntArray = byte_count
        self._read_at_s = now_s
        self._start_count: IntArray = byte_count.copy()
        self._start_s = np.full(shape, now_s)
        self._fraction = np.full(shape, np.nan)  # of the last span
        self._is_skewed, self._is_span_skewed = np.zeros((2, *shape), bool)
        self._has_offered_alone = np.zeros(shape, bool)  # at the last change of the offered one

    def measure_rates(self, state: RouterState) -> FloatArray | None:
        """Return the part of ``state.offered_gbps`` that is admitted; NaN where it is unknown.

        Return None until the driver has counted an admitted byte, since it need not count those.
        """
        byte_counts = state.offered_byte_count, state.admitted_byte_count
        self._counts_admissions |= bool(state.admitted_byte_count.any())
        has_same_classes = all(each.shape == state.offered_gbps.shape for each in byte_counts)
        if not (self._counts_admissions and has_same_classes):
            return None
        self._record_counters(np.array(byte_counts), state.time_s)
        return np.asarray(state.offered_gbps * np.where(self._is_skewed, np.nan, self._fraction))

    def _record_counters(self, byte_count: IntArray, now_s: float) -> None:
        is_comparable = byte_count.shape == self._byte_count.shape and now_s >= self._read_at_s
        if not is_comparable or (byte_count < self._byte_count).any():
            self._reset_counters(byte_count, now_s)
        has_offered, has_admitted = byte_count > self._byte_count
        offered_step, admitted_step = byte_count - self._byte_count
        # An admitted counter that is refreshed less often catches up in one poll, within a span.
        has_caught_up = admitted_step > MAX_ADMITTED_RATIO * offered_step
        self._is_span_skewed |= self._has_offered_alone & has_caught_up
        self._has_offered_alone[has_offered] = ~has_admitted[has_offered]
        self._byte_count, self._read_at_s = byte_count, now_s
        has_ended = has_offered & (now_s >= self._start_s + SAMPLE_INTERVAL_S)
        offered, admitted = byte_count - self._start_count
        fraction = admitted / np.maximum(offered, 1)
        self._is_span_skewed |= has_admitted & ~has_offered
        self._is_span_skewed |= has_ended & (fraction > MAX_ADMITTED_RATIO)
        # A span without admitted bytes may lie between two refreshes of a skewed pair.
        self._is_skewed &= ~(has_ended & (admitted > 0))
        self._is_skewed |= self._is_span_skewed
        self._is_span_skewed &= ~has_ended
        self._fraction[has_ended] = np.minimum(fraction[has_ended], 1.0)
        self._start_count[:, has_ended], self._start_s[has_ended] = byte_count[:, has_ended], now_s
