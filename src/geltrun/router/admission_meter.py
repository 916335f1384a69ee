"""Derives the rates that a device admits from its counters. No I/O."""

from collections import deque
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.messages import RouterState
from geltrun.model.settings import SAMPLE_INTERVAL_S


class _Sample(NamedTuple):
    time_s: float
    byte_count: IntArray  # [offered and admitted, ...], uint64


class AdmissionMeter:
    """Uses only the ratio of the two counters, so a device may cache them for any time."""

    def __init__(self) -> None:
        self._samples = deque[_Sample]()  # one for each change of the counters
        self._counts_admissions = False

    def measure_rates(self, state: RouterState) -> FloatArray | None:
        """Return the part of ``state.offered_gbps`` that is admitted; NaN where it is unknown.

        Return None until the driver has counted an admitted byte, since it need not count those.
        """
        self._counts_admissions |= bool(state.admitted_byte_count.any())
        if not self._counts_admissions:
            return None
        self._add_sample(
            _Sample(state.time_s, np.array([state.offered_byte_count, state.admitted_byte_count]))
        )
        offered, admitted = self._samples[-1].byte_count - self._samples[0].byte_count
        fraction = np.minimum(admitted / np.where(offered > 0, offered, np.nan), 1.0)
        return np.asarray(state.offered_gbps * fraction)

    def _add_sample(self, sample: _Sample) -> None:
        samples = self._samples
        if samples:
            last = samples[-1]
            if np.array_equal(last.byte_count, sample.byte_count):
                return
            is_comparable = last.byte_count.shape == sample.byte_count.shape
            is_comparable &= last.time_s <= sample.time_s
            if not is_comparable or (sample.byte_count < last.byte_count).any():
                samples.clear()
        samples.append(sample)
        while len(samples) > 2 and samples[1].time_s <= sample.time_s - SAMPLE_INTERVAL_S:
            samples.popleft()
