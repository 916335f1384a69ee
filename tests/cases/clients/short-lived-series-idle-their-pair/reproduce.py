"""A pair keeps its rate while its tunnels are signalled again, each time as a new series.

Eight tunnels each get a new series every 32 scrapes. With --small-series one steady series carries
the pair, beside short-lived ones of 1 Gbps. With --control no series is replaced.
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
    print_log,
    run_reproduction,
)

RATE_GBPS, TUNNEL_COUNT, LIFETIME_S = 40, 8, 32
EXPORTER_OFFSET_GIGABITS = 1e15 / BYTES_PER_GIGABIT
PAIR = {"source": "a", "target": "b"}


def check_promise(workspace):
    churn_at_s = math.inf

    def build_series(time_s, tunnel, rate_gbps, lifetime_s):
        elapsed_s = time_s - churn_at_s - tunnel * lifetime_s / TUNNEL_COUNT
        index, age_s = divmod(elapsed_s, lifetime_s) if elapsed_s > 0 else (-1, time_s)
        labels = PAIR | {"tunnel": tunnel, "lsp_id": int(index) + 1}
        return labels, rate_gbps * age_s - EXPORTER_OFFSET_GIGABITS

    def list_series(time_s):
        yield {"source": "b", "target": "a"}, 10 * time_s
        if "--small-series" in sys.argv:
            yield PAIR, (RATE_GBPS - 1) * time_s
            yield build_series(time_s, 0, 1, 4)
        else:
            for tunnel in range(TUNNEL_COUNT):
                yield build_series(time_s, tunnel, RATE_GBPS / TUNNEL_COUNT, LIFETIME_S)

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, [("a", "b", 100)], prometheus)
    if abs((rate_gbps := shadow.fetch_offered_gbps(0, 1)) / RATE_GBPS - 1) > 0.2:
        raise HarnessError(f"the rate before any new series is {rate_gbps} Gbps")
    if not IS_CONTROL:
        churn_at_s = exporter.read_time()
    rates_gbps = []
    for _ in range(36):
        time.sleep(5)
        rates_gbps.append(round(shadow.fetch_offered_gbps(0, 1), 1))
    print_log(rates_gbps, workspace.run_geltrun("status", "shadow").stdout)
    rate_gbps = statistics.median(rates_gbps[-5:])
    return rate_gbps < 0.8 * RATE_GBPS, f"expected {RATE_GBPS} Gbps; observed {rate_gbps}"


run_reproduction(check_promise)
