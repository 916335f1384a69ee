"""Two collectors of one counter still count once after that counter resets.

With --control it does not reset.
"""

import math
import statistics
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import (
    BYTES_PER_GIGABIT,
    IS_CONTROL,
    HarnessError,
    require_condition,
    run_reproduction,
)

RATE_GBPS, DELAY_S = 40, 0.5
EXPORTER_OFFSET_GIGABITS = 1e15 / BYTES_PER_GIGABIT
OPTIONS = "--replica-label", "instance"


def check_promise(workspace):
    started_at_s, reset_at_s = time.monotonic(), math.inf

    def list_series(delay_s):
        time_s = time.monotonic() - delay_s
        gigabits = RATE_GBPS * (time_s - started_at_s)
        if time_s > reset_at_s:
            gigabits = RATE_GBPS * (time_s - reset_at_s) - EXPORTER_OFFSET_GIGABITS
        yield {"source": "a", "target": "b"}, gigabits

    def measure_rate():
        rates_gbps = []
        for _ in range(5):
            time.sleep(1)
            rates_gbps.append(shadow.fetch_offered_gbps(0, 1))
        return statistics.median(rates_gbps)

    exporters = [
        Exporter(workspace, lambda _: list_series(0)),
        Exporter(workspace, lambda _: list_series(DELAY_S)),
    ]
    targets = [{"targets": [f"127.0.0.1:{each.port}" for each in exporters]}]
    prometheus = Prometheus(workspace, [{"job_name": "routers", "static_configs": targets}])
    query = "count_over_time(up[1m]) > 5"
    require_condition(lambda: len(prometheus.run_query(query)) == 2, 60, "6 scrapes")
    shadow = Shadow(workspace, [("a", "b", 100)], prometheus, options=OPTIONS)
    if abs((rate_gbps := measure_rate()) / RATE_GBPS - 1) > 0.2:
        raise HarnessError(f"the rate before the reset is {rate_gbps} Gbps")
    if not IS_CONTROL:
        reset_at_s = time.monotonic()
    time.sleep(30)
    rate_gbps = measure_rate()
    return rate_gbps > 1.2 * RATE_GBPS, f"expected {RATE_GBPS} Gbps; observed {rate_gbps:.1f}"


run_reproduction(check_promise)
