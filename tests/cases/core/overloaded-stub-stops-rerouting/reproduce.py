"""B5: traffic above the capacity of an unrelated stub link must not end a loan.

a can move to a-q-c and lend p-c to b. b also offers 35 Gbps to s, whose link has 10 Gbps.
--control offers 20 Gbps to s.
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
    ("b", "s", 10, 5),
]
HISTORY = {("a", "c"): 60, ("b", "c"): 40, ("b", "s"): 5}
STUB_GBPS = 20 if IS_CONTROL else 35
TRAFFIC = {("a", "c"): [60] * 6, ("b", "c"): [95] * 6, ("b", "s"): [STUB_GBPS] * 6}
CYCLE_S = None if IS_REAL_TIME else 20


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, settings="slice_count = 2")
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, 2, 4)


run_reproduction(reproduce_bug)
