"""A pair follows a fall of its traffic although each of its two series misses every fifth scrape.

With --control no scrape is missed.
"""

import itertools
import math
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, run_reproduction

INITIAL_GBPS, FINAL_GBPS, SETTLING_S = 80, 10, 8


def check_promise(workspace):
    fall_at_s, scrape_indexes = math.inf, itertools.count()

    def list_series(time_s):
        scrape_index = next(scrape_indexes)
        gigabits = INITIAL_GBPS * min(time_s, fall_at_s) + FINAL_GBPS * max(time_s - fall_at_s, 0)
        for missed_index in 0, 2:
            if IS_CONTROL or scrape_index % 5 != missed_index:
                yield {"source": "a", "target": "b", "path": missed_index}, gigabits / 2

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    time.sleep(10)
    shadow = Shadow(workspace, [("a", "b", 100)], prometheus)
    time.sleep(20)
    fall_at_s = exporter.read_time()
    time.sleep(SETTLING_S)
    rates_gbps = []
    for _ in range(9):
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1)))
        time.sleep(1)
    return statistics.median(rates_gbps) > 2 * FINAL_GBPS, (
        f"expected {FINAL_GBPS} Gbps from {SETTLING_S} s after the fall; observed {rates_gbps}"
    )


run_reproduction(check_promise)
