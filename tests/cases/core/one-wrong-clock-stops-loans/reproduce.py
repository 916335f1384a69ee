"""B5: slices lend idle capacity while most wall clocks are within 1 s.

Site 2 needs a link that is provisioned for the idle slice of site 0. The cluster starts with the
wall clock of router 0 ahead by 1.8 s, and that of router 1 behind by 0.8 s, which is tolerated.
--control has only the second error.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import build_cluster
from harness.workspace import IS_CONTROL, run_reproduction

OFFERED_GBPS = 91
LINKS = [(0, 4, 400, 400), (4, 1, 400, 400), (2, 1, 400, 400), (1, 3, 100, 100)]
HISTORY_GBPS = {(0, 3): 80, (2, 3): 10}
TRAFFIC_GBPS = {(0, 3): 1, (2, 3): 90}


def run_test(workspace):
    with build_cluster(
        workspace, LINKS, HISTORY_GBPS, TRAFFIC_GBPS, cycle_s=30, start_delay_s=30
    ) as cluster:
        offsets_s = {"router-0": 0 if IS_CONTROL else 1.8, "router-1": -0.8}
        cluster.start_cluster(offsets_s, timeout_s=120)
        clocks_s = [state.status.clock_s for state in cluster.get_states(5)]
        print("node clock offsets:", [round(each - time.time(), 1) for each in clocks_s])
        ratios = []
        for cycle in 2, 3:
            ratios.append(cluster.measure_admitted_gbps(cycle) / OFFERED_GBPS)
            print(f"cycle {cycle}: {ratios[-1]:.0%}")
        return max(ratios) < 0.95, (
            f"expected: at least 95% of {OFFERED_GBPS} Gbps; observed: {max(ratios):.0%}"
        )


run_reproduction(run_test)
