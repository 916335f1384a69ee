"""B5: bursts on an uncontended link must not end the loan of another link.

a can move to a-q-c and lend p-c to b. a also sends 400 Gbps to z for 20 s of every 120 s, over a
link of 800 Gbps that no other pair uses. --control sends a constant 400 Gbps to z.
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

LINKS = [
    ("a", "p", 400, 5, 0),
    ("b", "p", 400, 5),
    ("p", "c", 100, 5),
    ("a", "q", 100, 10),
    ("q", "c", 100, 10),
    ("a", "z", 800, 5),
]
HISTORY = {("a", "c"): 60, ("b", "c"): 40, ("a", "z"): 100}
PERIOD_GBPS = [400] * 2 + [400 if IS_CONTROL else 10] * 10
TRAFFIC = {("a", "c"): [60] * 120, ("b", "c"): [95] * 120, ("a", "z"): PERIOD_GBPS * 10}
SETTINGS = "slice_count = 2\ncycle_s = 300"
CYCLE_S = None if IS_REAL_TIME else 30


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, 10.0, SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, 1, 3)


run_reproduction(reproduce_bug)
