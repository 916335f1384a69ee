"""B5: a's interactive traffic falls from 80 to 5 Gbps, 60 s into cycle 1.

b offers a constant 80 Gbps of bulk on the same link of 100 Gbps. --control omits the fall.
--counters selects that telemetry model instead of "uniform".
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
TRAFFIC = {
    ("a", "c", "interactive"): [80] * 36 + [80 if IS_CONTROL else 5] * 54,
    ("b", "c", "bulk"): [80] * 90,
}
MODEL = "counters" if "--counters" in sys.argv else "uniform"
SETTINGS = f'slice_count = 1\ncycle_s = 300\n[telemetry]\nmodel = "{MODEL}"'
CYCLE_S = None if IS_REAL_TIME else 30


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, None, 10.0, SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, 1, 2)


run_reproduction(reproduce_bug)
