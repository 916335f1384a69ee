"""B5: two bursts of 2 s, 10 s apart, take another router's allowance for about 30 s.

--control has no bursts. --swap has no classes, and the other router dips during each burst.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import (
    IS_REAL_TIME,
    ScenarioCluster,
    check_central_throughput,
    write_scenario,
)
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "c", 100, 5)]
ROW_S, PERIOD_ROW_COUNT, BURST_ROWS = 2.0, 160, (21, 26)
IS_BURST = [row % PERIOD_ROW_COUNT in BURST_ROWS and not IS_CONTROL for row in range(600)]
BURST_GBPS = [90 if is_burst else 2 for is_burst in IS_BURST]
TRAFFIC = {("a", "c", "interactive"): BURST_GBPS, ("b", "c", "default"): [90] * len(IS_BURST)}
if "--swap" in sys.argv:
    TRAFFIC = {("a", "c"): BURST_GBPS, ("b", "c"): [92 - rate_gbps for rate_gbps in BURST_GBPS]}
SETTINGS = "slice_count = 1\ncycle_s = 300"
CYCLE_S, END_CYCLE = (None, 1) if IS_REAL_TIME else (60, 2)


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, None, ROW_S, SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, 0, END_CYCLE)


run_reproduction(reproduce_bug)
