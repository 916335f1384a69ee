"""K30: only the increments around a reset are skipped, also if the collector updates slowly.

The timers have their default ratios: a cycle and a collector's update interval are 10 polls each.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import (
    BYTES_PER_GIGABIT,
    IS_CONTROL,
    print_log,
    require_condition,
    run_reproduction,
)

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
UPDATE_INTERVAL_S, RATE_GBPS = 10, 60


def check_promise(workspace):
    reset_at_s = float("inf")

    def list_series(time_s):
        updated_at_s = time_s - time_s % UPDATE_INTERVAL_S
        # The exporter adds 1e15 bytes to every counter.
        lost_gigabits = (
            1e15 / BYTES_PER_GIGABIT + RATE_GBPS * reset_at_s if updated_at_s > reset_at_s else 0
        )
        yield {"source": "a", "target": "b"}, RATE_GBPS * updated_at_s - lost_gigabits
        yield {"source": "b", "target": "c"}, 10 * updated_at_s

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    time.sleep(max(50 - exporter.read_time(), 0))
    shadow = Shadow(workspace, LINKS, prometheus, cycle_s=10)
    require_condition(
        lambda: abs(shadow.fetch_offered_gbps(0, 1) - RATE_GBPS) < 6, 30, "the initial rate"
    )
    if not IS_CONTROL:
        reset_at_s = exporter.read_time()
    rates_gbps = []
    for _ in range(65):
        time.sleep(1)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1)))
    print_log("a > b in Gbps, once a second:", rates_gbps)
    return 0 in rates_gbps, (
        f"expected about {RATE_GBPS} Gbps from a to b across one counter reset;"
        f" observed 0 Gbps in {rates_gbps.count(0)} of 65 samples"
    )


run_reproduction(check_promise)
