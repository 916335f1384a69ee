"""K32: two replicas of a counter count once, also while one replica's collector is stalled."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
RATE_GBPS = 60


def check_promise(workspace):
    stalled_at_s = float("inf")

    def list_series(time_s):
        yield {"source": "a", "target": "b", "replica": "0"}, RATE_GBPS * time_s
        yield {"source": "a", "target": "b", "replica": "1"}, RATE_GBPS * min(time_s, stalled_at_s)
        for replica in "01":
            yield {"source": "b", "target": "c", "replica": replica}, 10 * time_s

    exporter = Exporter(workspace, list_series)
    shadow = Shadow(workspace, LINKS, Prometheus.scrape_exporter(workspace, exporter))
    require_condition(
        lambda: abs(shadow.fetch_offered_gbps(0, 1) - RATE_GBPS) < 3, 30, "the initial rate"
    )
    if not IS_CONTROL:
        stalled_at_s = exporter.read_time()
    rates_gbps = []
    for _ in range(30):
        time.sleep(1)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1), 1))
    print_log("a > b in Gbps, once a second:", rates_gbps)
    print_log((workspace.root / "shadow.out").read_text().splitlines()[-1])
    wrong_count = sum(abs(rate - RATE_GBPS) > 0.1 * RATE_GBPS for rate in rates_gbps)
    return wrong_count > 3, (
        f"expected {RATE_GBPS} Gbps from a to b in 30 samples; observed {wrong_count} wrong "
        "samples,"
        f" and {rates_gbps[-1]} Gbps in the last"
    )


run_reproduction(check_promise)
