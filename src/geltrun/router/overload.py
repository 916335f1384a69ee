"""Detects that the router is short of CPU time. No I/O. See journal/scarce-cpu.md."""

import logging
import math

PROBE_INTERVAL_S = 0.5
MAX_MEAN_DELAY_S = 0.1
# With this bound on a sample and this gain, an overload takes at least four late probes.
MAX_SAMPLE_S = 0.3
SMOOTHING_GAIN = 0.125
# An overload ends once the mean delay has been below its bound for this long.
HOLD_DOWN_S = 8.0
# The *overload ratio* is the recent delay over MAX_MEAN_DELAY_S. Batching intervals grow with it,
# since one that is shorter than the delay batches nothing. See journal/recovery-on-four-cores.md.
MAX_OVERLOAD_RATIO = 10.0
RATIO_SMOOTHING_GAIN = 0.25

logger = logging.getLogger(__name__)


class OverloadDetector:
    """Measures how late a periodic timer runs. The router's own computations do not count."""

    def __init__(self) -> None:
        self.is_overloaded = False
        self.overload_ratio = self._mean_ratio = 1.0  # 1 unless it is overloaded
        self._probe_at_s = self._cpu_s = math.nan
        self._mean_delay_s = 0.0
        self._overloaded_until_s = -math.inf

    def record_wakeup(self, monotonic_s: float, cpu_s: float) -> float:
        """Take the thread's CPU time too. Return the time until the next probe."""
        run_s, self._cpu_s = cpu_s - self._cpu_s, cpu_s
        if monotonic_s < self._probe_at_s:
            return self._probe_at_s - monotonic_s
        if not math.isnan(run_s):
            self._record_delay(monotonic_s - self._probe_at_s - run_s, monotonic_s)
        self._probe_at_s = monotonic_s + PROBE_INTERVAL_S
        return PROBE_INTERVAL_S

    def _record_delay(self, delay_s: float, monotonic_s: float) -> None:
        sample_s = min(max(delay_s, 0.0), MAX_SAMPLE_S)
        self._mean_delay_s += SMOOTHING_GAIN * (sample_s - self._mean_delay_s)
        if self._mean_delay_s > MAX_MEAN_DELAY_S:
            self._overloaded_until_s = monotonic_s + HOLD_DOWN_S
        is_overloaded = monotonic_s < self._overloaded_until_s
        if is_overloaded and not self.is_overloaded:
            logger.warning("short of CPU time; batching link state")
        elif self.is_overloaded and not is_overloaded:
            logger.info("no longer short of CPU time")
        self.is_overloaded = is_overloaded
        ratio = min(max(delay_s / MAX_MEAN_DELAY_S, 0.0), MAX_OVERLOAD_RATIO)
        self._mean_ratio += RATIO_SMOOTHING_GAIN * (ratio - self._mean_ratio)
        self.overload_ratio = max(self._mean_ratio * is_overloaded, 1.0)
