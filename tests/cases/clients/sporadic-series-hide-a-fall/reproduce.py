"""`shadow` follows a fall of a pair's steady series, beside four that send rare, short bursts.

With --control those four send their mean continuously.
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

HIGH_GBPS, LOW_GBPS = 40, 10
BURST_GBPS, BURST_S, BURST_PROBABILITY, SPORADIC_COUNT = 10, 1 / 3, 0.02, 4
HAS_BURST = np.random.default_rng(3).random((SPORADIC_COUNT, 3000)) < BURST_PROBABILITY
PAIR = {"source": "a", "target": "b"}


def check_promise(workspace):
    fall_at_s = math.inf

    def list_series(time_s):
        yield {"source": "b", "target": "a"}, 10 * time_s
        yield PAIR, LOW_GBPS * time_s + (HIGH_GBPS - LOW_GBPS) * min(time_s, fall_at_s)
        for color, has_burst in enumerate(HAS_BURST):
            busy_s = BURST_S * has_burst[: int(time_s / BURST_S)].sum()
            busy_s = BURST_PROBABILITY * time_s if IS_CONTROL else busy_s
            yield PAIR | {"color": color}, BURST_GBPS * busy_s

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, [("a", "b", 100)], prometheus)
    time.sleep(30)
    fall_at_s = exporter.read_time()
    time.sleep(25)
    rates_gbps = []
    for _ in range(20):
        time.sleep(5)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1), 1))
    print_log(rates_gbps)
    expected_gbps = LOW_GBPS + SPORADIC_COUNT * BURST_PROBABILITY * BURST_GBPS
    error = statistics.fmean(abs(each / expected_gbps - 1) for each in rates_gbps)
    return error > 0.3, (
        f"expected {expected_gbps:g} Gbps from 30 to 125 scrapes after the fall; "
        f"observed a mean error of {error:.0%}"
    )


run_reproduction(check_promise)
