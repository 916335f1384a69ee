"""B5: two routers of one slice swap 90 and 5 Gbps every minute, on a link of 100 Gbps.

--control keeps their rates constant.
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
HISTORY = {("a", "c"): 47.5, ("b", "c"): 47.5}
RATES_GBPS = ([90] * 6 + [90 if IS_CONTROL else 5] * 6) * 10
TRAFFIC = {("a", "c"): RATES_GBPS, ("b", "c"): [95 - rate_gbps for rate_gbps in RATES_GBPS]}
SETTINGS = "slice_count = 1\ncycle_s = 300"
CYCLE_S = None if IS_REAL_TIME else 30


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, 10.0, SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, 1, 3)


run_reproduction(reproduce_bug)
