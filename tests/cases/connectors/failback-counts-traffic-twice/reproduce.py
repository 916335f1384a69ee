"""K29: a pair with constant traffic has a constant rate while that traffic moves between its
series.

The pair fails over from a primary to a backup series for 5 polls, and then fails back.
With --control it stays on the backup series.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
RATE_GBPS, FAILOVER_DURATION_S = 70, 5


def check_promise(workspace):
    failover_at_s, duration_s = float("inf"), float("inf") if IS_CONTROL else FAILOVER_DURATION_S

    def list_series(time_s):
        backup_s = min(max(time_s - failover_at_s, 0), duration_s)
        yield {"source": "a", "target": "b", "path": "primary"}, RATE_GBPS * (time_s - backup_s)
        yield {"source": "a", "target": "b", "path": "backup"}, RATE_GBPS * backup_s

    exporter = Exporter(workspace, list_series)
    shadow = Shadow(workspace, LINKS, Prometheus.scrape_exporter(workspace, exporter))
    time.sleep(max(40 - exporter.read_time(), 0))
    failover_at_s, rates_gbps = exporter.read_time(), []
    for _ in range(25):
        time.sleep(1)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1)))
    print_log("a > b in Gbps, once a second:", rates_gbps)
    print_log(workspace.run_geltrun("report", "shadow").stdout)
    wrong_count = sum(abs(rate - RATE_GBPS) > 0.15 * RATE_GBPS for rate in rates_gbps)
    return wrong_count > 1, (
        f"expected {RATE_GBPS} Gbps from a to b in 25 samples; observed {wrong_count} wrong "
        "samples,"
        f" from {min(rates_gbps)} to {max(rates_gbps)} Gbps"
    )


run_reproduction(check_promise)
