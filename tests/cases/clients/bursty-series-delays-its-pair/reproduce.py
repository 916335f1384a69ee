"""A step of a continuous series is followed within a few polls, also beside a small bursty series.

With --control the small series is continuous. Times are in polls of 1 s; the default poll is 30 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
LOW_GBPS, HIGH_GBPS = 10, 80
BURST_GBPS, BURST_S, PERIOD_S = 2, 2, 15
MAX_DELAY_POLLS = 10


def check_promise(workspace):
    step_at_s = float("inf")

    def list_series(time_s):
        gigabits = LOW_GBPS * time_s + (HIGH_GBPS - LOW_GBPS) * max(time_s - step_at_s, 0)
        yield {"source": "a", "target": "b", "policy": "main"}, gigabits
        active_s = time_s // PERIOD_S * BURST_S + min(time_s % PERIOD_S, BURST_S)
        if IS_CONTROL:
            active_s = time_s * BURST_S / PERIOD_S
        yield {"source": "a", "target": "b", "policy": "batch"}, BURST_GBPS * active_s

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, LINKS, prometheus)
    time.sleep(max(4 * PERIOD_S - exporter.read_time(), 0))
    require_condition(
        lambda: abs(shadow.fetch_offered_gbps(0, 1) - LOW_GBPS) < 3, 30, "the initial rate"
    )
    time.sleep((BURST_S + 1 - exporter.read_time()) % PERIOD_S)
    step_at_s, rates_gbps = exporter.read_time(), []
    for second in range(1, 41):
        time.sleep(max(step_at_s + second - exporter.read_time(), 0))
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1)))
    print_log("a > b in Gbps, once per poll after the step:", rates_gbps)
    delay_polls = sum(rate < 0.9 * HIGH_GBPS for rate in rates_gbps)
    return delay_polls > MAX_DELAY_POLLS, (
        f"expected {HIGH_GBPS} Gbps within {MAX_DELAY_POLLS} polls; observed under 90% of it"
        f" for {delay_polls} polls"
    )


run_reproduction(check_promise)
