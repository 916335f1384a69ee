"""B5: three slices with classes must fill 95% of their one bottleneck. e is idle.

--control marks b's traffic as bulk instead of interactive.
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

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("e", "p", 400, 5), ("p", "c", 100, 5)]
CLASS_NAME = "bulk" if IS_CONTROL else "interactive"
HISTORY = {("a", "c", "bulk"): 5, ("b", "c", CLASS_NAME): 5, ("e", "c", "default"): 85}
TRAFFIC = dict(zip(HISTORY, ([150] * 6, [20] * 6, [0] * 6), strict=True))
CYCLE_S = None if IS_REAL_TIME else 20


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, settings="slice_count = 3")
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, 2, 4)


run_reproduction(reproduce_bug)
