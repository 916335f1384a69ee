"""Constant traffic from two named routers is imported as constant, although their poller drifts.

--control keeps each delay, but does not let the delays accumulate.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, print_log, run_reproduction

INTERVAL_S, MAX_DELAY_S, POLL_COUNT, TOTAL_GBPS = 300, 3, 2016, 80
ROUTER_OFFSETS_S = [0, 150]


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    delay_s = np.random.default_rng(1).uniform(0, MAX_DELAY_S, POLL_COUNT)
    times_s = 1767600000 + INTERVAL_S * np.arange(POLL_COUNT)
    rows = "".join(
        f"{time_s + offset_s:.0f},r{index},a,b,{TOTAL_GBPS / len(ROUTER_OFFSETS_S)}\n"
        for time_s in times_s + (delay_s if IS_CONTROL else delay_s.cumsum())
        for index, offset_s in enumerate(ROUTER_OFFSETS_S)
    )
    (workspace.root / "traffic.csv").write_text(f"time,router,source,target,rate_gbps\n{rows}")
    result = workspace.run_geltrun("plan", "links.csv", "--traffic", "traffic.csv", "--json")
    print_log(result.stderr)
    peak_gbps = json.loads(result.stdout)["summary"]["offered_gbps"]
    return abs(peak_gbps - TOTAL_GBPS) > 1, f"expected {TOTAL_GBPS} Gbps; observed {peak_gbps:.1f}"


run_reproduction(check_promise)
