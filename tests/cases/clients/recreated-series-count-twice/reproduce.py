"""`shadow` counts traffic once while it alternates between two paths.

A path has a series only while it is installed, and its counter then starts at 0. With --control
the counter continues from its last value.
"""

import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import BYTES_PER_GIGABIT, IS_CONTROL, print_log, run_reproduction

RATE_GBPS, PERIOD_S = 40, 10
OFFSET_GIGABITS = 1e15 / BYTES_PER_GIGABIT  # which Exporter adds


def list_series(time_s):
    yield {"source": "b", "target": "a"}, 10 * time_s
    period, busy_s = divmod(time_s, PERIOD_S)
    if IS_CONTROL:
        busy_s += period // 2 * PERIOD_S
    labels = {"source": "a", "target": "b", "path": int(period % 2)}
    yield labels, RATE_GBPS * busy_s - OFFSET_GIGABITS


def check_promise(workspace):
    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, [("a", "b", 100)], prometheus)
    time.sleep(3 * PERIOD_S)
    rates_gbps = []
    for _ in range(20):
        time.sleep(2)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1), 1))
    print_log(rates_gbps)
    error = statistics.fmean(abs(each / RATE_GBPS - 1) for each in rates_gbps)
    return error > 0.2, f"expected {RATE_GBPS} Gbps; observed a mean error of {error:.0%}"


run_reproduction(check_promise)
