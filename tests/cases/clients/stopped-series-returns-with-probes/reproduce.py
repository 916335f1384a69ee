"""Traffic that has left a series is not offered again while that series counts only probes.

With --control the series counts no probes. Times are in polls of 1 s; the default poll is 30 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
STEADY_GBPS, STOPPED_GBPS = 10, 60
PROBE_INTERVAL_S, PROBE_GIGABITS = 10, 0 if IS_CONTROL else 1e-6
SETTLING_S, DURATION_S = 30, 115


def check_promise(workspace):
    stopped_at_s = float("inf")

    def list_series(time_s):
        gigabits = STOPPED_GBPS * min(time_s, stopped_at_s)
        gigabits += PROBE_GIGABITS * (time_s // PROBE_INTERVAL_S)
        yield {"source": "a", "target": "b", "policy": "backup"}, gigabits
        yield {"source": "a", "target": "b", "policy": "main"}, STEADY_GBPS * time_s

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, LINKS, prometheus)
    require_condition(
        lambda: abs(shadow.fetch_offered_gbps(0, 1) - STEADY_GBPS - STOPPED_GBPS) < 5,
        30,
        "the initial rate",
    )
    stopped_at_s, rates_gbps = exporter.read_time(), []
    for second in range(1, DURATION_S + 1):
        time.sleep(max(stopped_at_s + second - exporter.read_time(), 0))
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1)))
    print_log("a > b in Gbps, once per poll after the stop:", rates_gbps)
    wrong_count = sum(rate > 2 * STEADY_GBPS for rate in rates_gbps[SETTLING_S:])
    return wrong_count > 3, (
        f"expected {STEADY_GBPS} Gbps from {SETTLING_S} polls after the stop; observed up to"
        f" {max(rates_gbps[SETTLING_S:])} Gbps, in {wrong_count} polls"
    )


run_reproduction(check_promise)
