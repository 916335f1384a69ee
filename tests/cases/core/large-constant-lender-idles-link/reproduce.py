"""B5: two slices share one link of 100 Gbps, with constant traffic.

a sends its forecast of 70 Gbps, and b offers 120. --control lowers a's traffic to 20 Gbps.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import check_bottleneck_throughput, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "q", 100, 5)]
HISTORY = {("a", "q"): 70, ("b", "q"): 2}
TRAFFIC = {("a", "q"): [20 if IS_CONTROL else 70] * 6, ("b", "q"): [120] * 6}


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, settings="slice_count = 2")
    return check_bottleneck_throughput(workspace, 100, 1, 3, 20)


run_reproduction(reproduce_bug)
