"""Detects a router that returns cached counters under new timestamps.

A *probe* is a second Get directly after a read. Live counters change between the two, and those of
a dated cache have an age. Any others are cached, or their traffic has just stopped.
"""

import math

import numpy as np

from geltrun.protocols.gnmi.counter_samples import CounterSample

# Of a router's total rate between two reads. A cache with a smaller effect needs no detection.
MAX_RATE_CHANGE = 0.05
LIVE_PROBE_COUNT = 2  # successive ones end a detection; a cache may be refreshed within one


class CacheDetector:
    def __init__(self) -> None:
        self.is_cached = False
        self._time_s = self._byte_count = math.nan  # of the last read
        self._bytes_per_s = self._previous_bytes_per_s = math.nan
        self._live_probe_count = 0

    def add_sample(self, sample: CounterSample, has_valid_ages: bool) -> bool:
        """Return whether ``sample`` needs a probe."""
        byte_count = float(sample.byte_count.sum())
        rate = (byte_count - self._byte_count) / max(sample.time_s - self._time_s, 1e-9)
        self._previous_bytes_per_s, self._bytes_per_s = self._bytes_per_s, rate
        self._time_s, self._byte_count = sample.time_s, byte_count
        if has_valid_ages and sample.age_s.any():
            self.is_cached = False
            return False
        is_steady = abs(rate - self._previous_bytes_per_s) <= MAX_RATE_CHANGE * rate
        return rate > 0 and (self.is_cached or not is_steady)

    def add_probe(self, sample: CounterSample, probe: CounterSample, has_valid_ages: bool) -> None:
        is_dated = has_valid_ages and probe.age_s.any()
        if is_dated or not np.array_equal(sample.byte_count, probe.byte_count):
            self._live_probe_count += 1
            self.is_cached &= self._live_probe_count < LIVE_PROBE_COUNT
            return
        self._live_probe_count = 0
        # A stop lowers the rate. A cache that lowers it raises it at a later read.
        self.is_cached |= not self._bytes_per_s < self._previous_bytes_per_s
