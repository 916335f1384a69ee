"""A pair keeps the rate of its working replica while a stalled replica recovers.

With --control no replica stalls.
"""

import math
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, run_reproduction

RATE_GBPS, STALL_S = 40, 20


def check_promise(workspace):
    stalled_at_s = math.inf

    def list_series(time_s):
        is_stalled = stalled_at_s < time_s < stalled_at_s + STALL_S
        # Either replica may win a tie, so each one stalls for one target.
        for target in "bc":
            for replica in "bc":
                read_at_s = stalled_at_s if is_stalled and replica == target else time_s
                yield {"source": "a", "target": target, "replica": replica}, RATE_GBPS * read_at_s

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    shadow = Shadow(workspace, [("a", "b", 100), ("a", "c", 100)], prometheus)
    if not IS_CONTROL:
        stalled_at_s = exporter.read_time()
    rates_gbps, deadline_s = [], time.monotonic() + STALL_S + 8
    while time.monotonic() < deadline_s:
        rates_gbps.append(round(float(shadow.fetch_state("router-0").offered_gbps[1:].min())))
        time.sleep(0.3)
    return min(rates_gbps) < RATE_GBPS / 2, f"expected {RATE_GBPS} Gbps; observed {rates_gbps}"


run_reproduction(check_promise)
