"""How long this thread has waited for a CPU, from the kernel's scheduler statistics."""

from pathlib import Path

_STATISTICS_PATH = Path("/proc/thread-self/schedstat")


def read_cpu_slowdown() -> float:
    """Return the time that the thread was runnable over the time that it ran; 1 if unknown."""
    try:
        run_ns, wait_ns = map(int, _STATISTICS_PATH.read_bytes().split()[:2])
    except OSError:
        return 1.0
    return 1 + wait_ns / run_ns if run_ns else 1.0
