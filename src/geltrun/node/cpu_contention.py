"""How long this thread has recently waited for a CPU, from the kernel's scheduler statistics."""

import time
from collections import deque
from pathlib import Path

WINDOW_S = 1.0
_STATISTICS_PATH = Path("/proc/thread-self/schedstat")


class CpuContention:
    def __init__(self) -> None:
        self._samples = deque([(-WINDOW_S, 0, 0)])  # the time, and the total run and wait in ns

    def read_slowdown(self) -> float:
        """Return the time that the thread was runnable over the time that it ran; 1 if unknown.

        Both count from the last call that is ``WINDOW_S`` old, or from the start of the thread.
        """
        try:
            run_ns, wait_ns = map(int, _STATISTICS_PATH.read_bytes().split()[:2])
        except OSError:
            return 1.0
        self._samples.append((now_s := time.monotonic(), run_ns, wait_ns))
        while self._samples[1][0] <= now_s - WINDOW_S:
            self._samples.popleft()
        _, first_run_ns, first_wait_ns = self._samples[0]
        return 1 + (wait_ns - first_wait_ns) / max(run_ns - first_run_ns, 1)
