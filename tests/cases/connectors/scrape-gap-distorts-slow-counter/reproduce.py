"""K29, K31: a slowly updated counter keeps its rate across a gap in the scrapes.

The collector updates every 10 polls, and Prometheus gets no sample for 6 polls.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
UPDATE_INTERVAL_S, GAP_S, RATE_GBPS = 10, 6, 80


def check_promise(workspace):
    gap_start_s = float("inf")

    def list_series(time_s):
        if not gap_start_s <= time_s < gap_start_s + GAP_S:
            yield {"source": "a", "target": "b"}, RATE_GBPS * (time_s - time_s % UPDATE_INTERVAL_S)

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    time.sleep(max(45 - exporter.read_time(), 0))
    shadow = Shadow(workspace, LINKS, prometheus, cycle_s=10)
    require_condition(
        lambda: abs(shadow.fetch_offered_gbps(0, 1) - RATE_GBPS) < 8, 30, "the initial rate"
    )
    if not IS_CONTROL:
        gap_start_s = (exporter.read_time() // UPDATE_INTERVAL_S + 1) * UPDATE_INTERVAL_S
    rates_gbps = []
    for _ in range(60):
        time.sleep(1)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1)))
    print_log("a > b in Gbps, once a second:", rates_gbps)
    print_log(workspace.run_geltrun("report", "shadow").stdout)
    wrong_count = sum(abs(rate - RATE_GBPS) > 0.15 * RATE_GBPS for rate in rates_gbps)
    return wrong_count > 1, (
        f"expected {RATE_GBPS} Gbps from a to b in 60 samples; observed {wrong_count} wrong "
        "samples,"
        f" from {min(rates_gbps)} to {max(rates_gbps)} Gbps"
    )


run_reproduction(check_promise)
