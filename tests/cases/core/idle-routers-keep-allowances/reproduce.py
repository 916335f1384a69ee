"""B5: idle routers must leave a full link to the one active router of their slice.

Five routers stop sending a minute before cycle 1. With --control, they never send.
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

LINKS = [*((source, "p", 400, 5) for source in "abdefg"), ("p", "c", 100, 5)]
FIRST_GBPS = 0 if IS_CONTROL else 100
HISTORY = {(source, "c"): FIRST_GBPS for source in "bdefg"} | {("a", "c"): 100}
TRAFFIC = {pair: [FIRST_GBPS] * 4 + [0] * 16 for pair in HISTORY} | {("a", "c"): [100] * 20}
SETTINGS = "slice_count = 1\ncycle_s = 300"
CYCLE_S = None if IS_REAL_TIME else 20


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, 60.0, SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, 1, 3)


run_reproduction(reproduce_bug)
