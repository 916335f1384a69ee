"""`shadow` counts a series whose collector is late by varying times, beside a continuous series.

With --missed-update the collector is regular, its traffic starts late, and it misses one update.
With --control it is regular and misses none.
"""

import math
import statistics
import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, run_reproduction

CONTINUOUS_GBPS, COLLECTED_GBPS = 10, 40
UPDATE_INTERVAL_S, MAX_DELAY_S, UPDATE_COUNT = 8, 6, 200
PAIR = {"source": "a", "target": "b"}


def check_promise(workspace):
    starts_late = "--missed-update" in sys.argv
    start_s = math.inf if starts_late else 0.0
    update_times_s = UPDATE_INTERVAL_S * np.arange(-1.0, UPDATE_COUNT)
    if not (starts_late or IS_CONTROL):
        update_times_s += np.random.default_rng(1).uniform(0, MAX_DELAY_S, len(update_times_s))

    def list_series(time_s):
        yield {"source": "b", "target": "a"}, 10 * time_s
        yield PAIR | {"router": "r1"}, CONTINUOUS_GBPS * time_s
        updated_at_s = update_times_s[update_times_s <= time_s][-1]
        yield PAIR | {"router": "r2"}, COLLECTED_GBPS * max(updated_at_s - start_s, 0.0)

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, [("a", "b", 100)], prometheus)
    if starts_late:
        index = np.searchsorted(update_times_s, exporter.read_time())
        start_s = update_times_s[index]
        if not IS_CONTROL:
            update_times_s = np.delete(update_times_s, index + 5)
    time.sleep(max(start_s + 4.5 * UPDATE_INTERVAL_S - exporter.read_time(), 0))
    rates_gbps = []
    for _ in range(12 if starts_late else 40):
        time.sleep(2)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1), 1))
    print_log(rates_gbps)
    expected_gbps = CONTINUOUS_GBPS + COLLECTED_GBPS
    return min(rates_gbps) < expected_gbps / 2, (
        f"expected {expected_gbps} Gbps; observed a minimum of {min(rates_gbps):g} "
        f"and a mean of {statistics.fmean(rates_gbps):.1f}"
    )


run_reproduction(check_promise)
