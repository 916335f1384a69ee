"""B5: a cycle must carry 95% of central while one failed link splits the network into halves.

--control fails another link, which cuts off the same sender but leaves a side with a majority.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import build_cluster
from harness.scenario_files import format_link_failure
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [(site, site + 1, 100, 100) for site in range(5)]
HISTORY_GBPS = {(1, 0): 45, (5, 0): 45}
TRAFFIC_GBPS = {(1, 0): 80, (5, 0): 10}


def run_test(workspace):
    events = format_link_failure(4 if IS_CONTROL else 2, 1, 99)
    with build_cluster(
        workspace, LINKS, HISTORY_GBPS, TRAFFIC_GBPS, cycle_s=20, events=events
    ) as cluster:
        cluster.start_cluster()
        ratios = [cluster.measure_admitted_gbps(cycle) / 80 for cycle in range(2, 6)]
        print("cycles 2 to 5:", *(f"{ratio:.1%}" for ratio in ratios))
        return ratios[-1] < 0.95, f"expected: 95% of 80 Gbps; observed: {ratios[-1]:.1%}"


run_reproduction(run_test)
