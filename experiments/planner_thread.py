"""Measure how a solve in a thread and the controller's event loop delay each other through the GIL.

    python -m experiments.planner_thread --workload fleet

The loop runs Python code for a fraction of each millisecond. See journal/planning-step-roofline.md.
"""

import copy
import pickle
import sys
import threading
import time

import numpy as np

from benchmarks.solver_instances import PlanningCycle, build_parser

PERIOD_S = 1e-3


def measure_contention(solve, busy_fraction):
    """Return the solve's wall time, and the loop's delays, in seconds."""
    thread, delays_s, start_s = threading.Thread(target=solve), [], time.perf_counter()
    thread.start()
    while thread.is_alive():
        sleep_s, now_s = (1 - busy_fraction) * PERIOD_S, time.perf_counter()
        if sleep_s:
            time.sleep(sleep_s)
        delays_s.append(time.perf_counter() - now_s - sleep_s)
        end_s = time.perf_counter() + busy_fraction * PERIOD_S
        while time.perf_counter() < end_s:
            pass
    return time.perf_counter() - start_s, delays_s


def print_delays(cycle):
    planner = cycle.build_planner(is_warm=True)
    inputs = cycle.previous_estimate, cycle.capacity_gbps, cycle.config.share, cycle.sites

    def solve():
        return copy.copy(planner).compute_routings(*inputs)

    messages, start_s = (inputs, solve().routings), time.perf_counter()
    pickle.loads(pickle.dumps(messages, protocol=5))
    print(f"pickling for a child process: {1e3 * (time.perf_counter() - start_s):.1f} ms")
    for interval_s in 5e-3, 2e-4, 2e-5:
        sys.setswitchinterval(interval_s)
        for busy_fraction in 0.0, 0.5, 1.0:
            solves_s, delays_s = zip(
                *(measure_contention(solve, busy_fraction) for _ in range(3)), strict=True
            )
            delays_ms = 1e3 * np.concatenate(delays_s)
            print(
                f"switch interval {1e3 * interval_s:g} ms, loop busy {busy_fraction:.0%}: "
                f"solve {1e3 * np.median(solves_s):.0f} ms, loop delay "
                f"mean {delays_ms.mean():.2f} ms, worst {delays_ms.max():.1f} ms"
            )


if __name__ == "__main__":
    arguments = build_parser(__doc__).parse_args()
    print_delays(PlanningCycle(arguments.workload, arguments.seed, arguments.workers))
