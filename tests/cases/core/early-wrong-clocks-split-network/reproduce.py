"""B5, C84: a connected network carries its traffic while most wall clocks are right.

Two of six routers start before cycle 0, with wall clocks that are 1.8 s ahead and 1.8 s behind.
The other four start at cycle 0 with right clocks. --control has no clock errors.
"""

import os
import sys
import time
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.ring_cluster import build_cluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

OFFSETS_S = {"router-1": 1.8, "router-2": -1.8}
LINKS = [*((site, 3, 400, 400) for site in (0, 1, 2, 5)), (2, 4, 100, 100)]
TRAFFIC_GBPS = {(0, 4): 46, (1, 4): 42, (2, 4): 3}


def run_test(workspace):
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))
    environment = {"LD_PRELOAD": str(library_path), "DONT_FAKE_MONOTONIC": "1"}
    with build_cluster(
        workspace, LINKS, TRAFFIC_GBPS, TRAFFIC_GBPS, cycle_s=20, start_delay_s=15
    ) as cluster:
        for node, offset_s in OFFSETS_S.items():
            with patch.dict(os.environ, environment, FAKETIME=f"{0 if IS_CONTROL else offset_s:+}"):
                cluster.start_node(node)
        for node in cluster.nodes:
            if node in cluster.routers:
                cluster.sleep_until_cycle(0)
            if node not in OFFSETS_S:
                cluster.start_node(node)
        cluster.sleep_until_cycle(1.5)
        if not all(states := cluster.get_states(5)):
            raise HarnessError("a router did not reply within 5 s")
        print("node clock offsets:", [round(e.status.clock_s - time.time(), 1) for e in states])
        ratio = sum(map(compute_admitted_gbps, states)) / sum(TRAFFIC_GBPS.values())
        return ratio < 0.5, f"expected: most of the traffic is admitted; observed: {ratio:.0%}"


run_reproduction(run_test)
