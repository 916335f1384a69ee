"""B5: with every controller up, a cycle carries 95% of what fits.

Sites 0 and 1 have equal forecasts for one link of 100 Gbps, but offer 90 and 5 Gbps. The disk of
router 1 fills. The measured cycle ends before its lease does. --control leaves the disk healthy.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import build_cluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [(0, 2, 400, 400), (1, 2, 400, 400), (2, 3, 100, 100)]
HISTORY_GBPS = {(0, 3): 47, (1, 3): 47}
TRAFFIC_GBPS = {(0, 3): 90, (1, 3): 5}


def run_test(workspace):
    options = {"cycle_s": 20, "slice_count": 1, "start_delay_s": 20}
    with build_cluster(workspace, LINKS, HISTORY_GBPS, TRAFFIC_GBPS, **options) as cluster:
        mount_point = cluster.mount_disk("router-1")
        cluster.start_cluster()
        cycle = int(cluster.get_cycle()) + 1
        cluster.sleep_until_cycle(cycle + 0.7)
        if not IS_CONTROL:
            subprocess.run(["dd", "if=/dev/zero", f"of={mount_point}/filler"], capture_output=True)
        ratio = cluster.measure_admitted_gbps(cycle + 2) / sum(TRAFFIC_GBPS.values())
        if (kind := cluster.print_states()[1].status.kind) != "plan":
            raise HarnessError(f"the state of router-1 is {kind}; expected plan")
        return ratio < 0.95, f"expected: at least 95% of the offered traffic; observed: {ratio:.0%}"


run_reproduction(run_test)
