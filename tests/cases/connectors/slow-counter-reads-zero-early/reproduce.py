"""K31: a slowly updated counter has rate 0 only after it has missed 7 updates.

One collector updates every 8 polls, and then misses two updates. Another updates at every scrape.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
UPDATE_INTERVAL_S, MISSED_UPDATE_COUNT, RATE_GBPS = 8, 2, 60


def check_promise(workspace):
    missed_updates = range(0)

    def list_series(time_s):
        update = int(time_s // UPDATE_INTERVAL_S)
        update = missed_updates.start - 1 if update in missed_updates else update
        yield {"source": "a", "target": "b"}, RATE_GBPS * update * UPDATE_INTERVAL_S
        yield {"source": "b", "target": "c"}, 10 * time_s

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, LINKS, prometheus, cycle_s=10)
    time.sleep(max(60 - exporter.read_time(), 0))
    require_condition(
        lambda: abs(shadow.fetch_offered_gbps(0, 1) - RATE_GBPS) < 6, 30, "the initial rate"
    )
    if not IS_CONTROL:
        first = int(exporter.read_time() // UPDATE_INTERVAL_S) + 1
        missed_updates = range(first, first + MISSED_UPDATE_COUNT)
    rates_gbps = []
    for _ in range(70):
        time.sleep(1)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1)))
    print_log("a > b in Gbps, once a second:", rates_gbps)
    return 0 in rates_gbps, (
        f"expected about {RATE_GBPS} Gbps from a to b across {MISSED_UPDATE_COUNT} missed updates;"
        f" observed 0 Gbps in {rates_gbps.count(0)} of 70 samples"
    )


run_reproduction(check_promise)
