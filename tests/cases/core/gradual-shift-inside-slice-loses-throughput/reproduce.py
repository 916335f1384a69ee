"""B5: traffic moves smoothly between two routers of one slice, and always fits their link.

The rates are opposite sine waves with a period of half a cycle, and sum to 98 of 100 Gbps.
--control keeps them constant. With --slow the period is one cycle, and the result near 95%.
"""

import math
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
MEAN_GBPS, AMPLITUDE_GBPS = 49, 0 if IS_CONTROL else 40
ROWS_PER_PERIOD = 30 if "--slow" in sys.argv else 15
SHIFTS_GBPS = [AMPLITUDE_GBPS * math.sin(math.tau * row / ROWS_PER_PERIOD) for row in range(180)]
TRAFFIC = {
    ("a", "c"): [MEAN_GBPS + shift_gbps for shift_gbps in SHIFTS_GBPS],
    ("b", "c"): [MEAN_GBPS - shift_gbps for shift_gbps in SHIFTS_GBPS],
}
SETTINGS = "slice_count = 1\ncycle_s = 300"
CYCLE_S, CYCLES = (None, (0, 1)) if IS_REAL_TIME else (30, (1, 3))


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, None, 10.0, SETTINGS)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        return check_central_throughput(cluster, *CYCLES)


run_reproduction(reproduce_bug)
