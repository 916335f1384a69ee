"""B5: a large interactive borrower, a lender and a bulk flood must fill 95% of their bottleneck.

--control marks b's traffic as bulk instead of interactive.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import check_bottleneck_throughput, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("e", "p", 400, 5), ("p", "c", 100, 5)]
CLASS_NAME = "bulk" if IS_CONTROL else "interactive"
HISTORY = {("a", "c", "bulk"): 5, ("b", "c", CLASS_NAME): 5, ("e", "c", "default"): 85}
TRAFFIC = dict(zip(HISTORY, ([150] * 240, [60] * 240, [20] * 240), strict=True))


def reproduce_bug(workspace):
    settings = "slice_count = 3\ncycle_s = 300\n"
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, 10, settings)
    return check_bottleneck_throughput(workspace, 100, 1, 7, cycle_s=20)


run_reproduction(reproduce_bug)
