"""Two routers of one site both count again after one's counter has overtaken the other's.

With --control the second counter is ahead from the start. The final values are the same.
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

RATE_GBPS, INITIAL_GIGABITS, LEAD_GIGABITS, OVERTAKING_GBPS = 20, 60_000, 15, 1
EXPORTER_OFFSET_GIGABITS = 1e15 / BYTES_PER_GIGABIT
OPTIONS = "--sum-label", "instance"


def check_promise(workspace):
    started_at_s, overtaking_at_s = time.monotonic(), -math.inf if IS_CONTROL else math.inf

    def list_series(router_index):
        now_s = time.monotonic()
        gained_gigabits = OVERTAKING_GBPS * max(now_s - overtaking_at_s, 0)
        gigabits = INITIAL_GIGABITS + RATE_GBPS * (now_s - started_at_s)
        gigabits += router_index * min(gained_gigabits - LEAD_GIGABITS, LEAD_GIGABITS)
        yield {"source": "a", "target": "b"}, gigabits - EXPORTER_OFFSET_GIGABITS

    def measure_rate():
        rates_gbps = []
        for _ in range(5):
            time.sleep(1)
            rates_gbps.append(shadow.fetch_offered_gbps(0, 1))
        return statistics.median(rates_gbps)

    exporters = [
        Exporter(workspace, lambda _: list_series(0)),
        Exporter(workspace, lambda _: list_series(1)),
    ]
    targets = [{"targets": [f"127.0.0.1:{each.port}" for each in exporters]}]
    prometheus = Prometheus(workspace, [{"job_name": "routers", "static_configs": targets}])
    query = "count_over_time(up[1m]) > 5"
    require_condition(lambda: len(prometheus.run_query(query)) == 2, 60, "6 scrapes")
    shadow = Shadow(workspace, [("a", "b", 100)], prometheus, options=OPTIONS)
    if (rate_gbps := measure_rate()) < 1.8 * RATE_GBPS:
        raise HarnessError(f"the initial rate is {rate_gbps} Gbps")
    overtaking_at_s = min(overtaking_at_s, time.monotonic())
    time.sleep(2 * LEAD_GIGABITS / OVERTAKING_GBPS + 25)
    rate_gbps = measure_rate()
    return rate_gbps < 1.8 * RATE_GBPS, f"expected {2 * RATE_GBPS} Gbps; observed {rate_gbps:.1f}"


run_reproduction(check_promise)
