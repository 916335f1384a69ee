"""B5: a lender's constant default traffic and another slice's bulk share one link of 100 Gbps.

--control has the same traffic without classes. With --smaller-lender the result is near 95%.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import check_bottleneck_throughput, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "q", 100, 5)]
LENDER_GBPS = 70 if "--smaller-lender" in sys.argv else 85
HISTORY = {("a", "q", "default"): LENDER_GBPS, ("b", "q", "bulk"): 2}
if IS_CONTROL:
    HISTORY = {pair[:2]: rate_gbps for pair, rate_gbps in HISTORY.items()}
TRAFFIC = dict(zip(HISTORY, ([LENDER_GBPS] * 6, [120] * 6), strict=True))


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, settings="slice_count = 2")
    return check_bottleneck_throughput(workspace, 100, 1, 3, 20)


run_reproduction(reproduce_bug)
