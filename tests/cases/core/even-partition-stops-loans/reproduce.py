"""B5: a cycle must carry 95% of central while one failed link splits the network into halves.

--control fails another link, which cuts off the same sender but leaves a side with a majority.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from custom_network import build_cluster, format_link_failure, measure_admitted_gbps
from harness import run_main

LINKS = [(site, site + 1, 100, 100) for site in range(5)]
HISTORY_GBPS = {(1, 0): 45, (5, 0): 45}
TRAFFIC_GBPS = {(1, 0): 80, (5, 0): 10}


def run_test(is_control):
    events = format_link_failure(4 if is_control else 2, 1, 99)
    with build_cluster(LINKS, HISTORY_GBPS, TRAFFIC_GBPS, cycle_s=20, events=events) as cluster:
        cluster.start_cluster()
        ratios = [measure_admitted_gbps(cluster, cycle) / 80 for cycle in range(2, 6)]
        print("cycles 2 to 5:", *(f"{ratio:.1%}" for ratio in ratios))
        return ratios[-1] < 0.95, f"expected: 95% of 80 Gbps; observed: {ratios[-1]:.1%}"


run_main(run_test)
