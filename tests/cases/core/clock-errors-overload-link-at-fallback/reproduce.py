"""B3, C7, C29: no link exceeds 105% at a fallback while most wall clocks are right.

Three of six routers send over one link. Two of them, in one slice, start the cluster with wall
clocks that are 1.8 s ahead and 1.8 s behind. Their controller is killed, and their leases end.
--control has no clock errors.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.ring_cluster import build_cluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

CLOCK_ERROR_S = 1.8
CAPACITY_GBPS = 100
SOURCES, OWNER, HUB, TARGET = range(3), 2, 3, 4
LINKS = [(site, HUB, 400, 400) for site in (*SOURCES, 5)]
LINKS += [(OWNER, TARGET, CAPACITY_GBPS, CAPACITY_GBPS)]
HISTORY_GBPS = {(0, TARGET): 46, (1, TARGET): 42, (2, TARGET): 3}
TRAFFIC_GBPS = dict.fromkeys(HISTORY_GBPS, 45)


def run_test(workspace):
    with build_cluster(
        workspace, LINKS, HISTORY_GBPS, TRAFFIC_GBPS, cycle_s=20, start_delay_s=30
    ) as cluster:
        slice_index = cluster.network.site_slice[1]
        if cluster.network.site_slice[2] != slice_index:
            raise HarnessError(f"site_slice is {cluster.network.site_slice}")
        offsets_s = {} if IS_CONTROL else {"router-1": CLOCK_ERROR_S, "router-2": -CLOCK_ERROR_S}
        cluster.start_cluster(offsets_s, timeout_s=120)
        cluster.sleep_until_cycle(1.5)
        cluster.kill_node(f"controller-{slice_index}")
        safe_at_s = cluster.get_state(0).status.safe_at_s
        time.sleep(safe_at_s - 6 - time.time())
        max_load_gbps = 0.0
        while time.time() < safe_at_s + 4:
            states = cluster.get_states(2)
            owner = states[OWNER]
            is_bottleneck = owner.capacity_gbps == CAPACITY_GBPS
            load_gbps = float(owner.slice_load_gbps[..., is_bottleneck].sum())
            # All admitted traffic crosses the link, whose reading can lag on a busy machine.
            admitted_gbps = sum(map(compute_admitted_gbps, states))
            max_load_gbps = max(max_load_gbps, load_gbps, admitted_gbps)
            print(
                f"{time.time() - safe_at_s:+5.1f} s: load {load_gbps:5.1f} Gbps, policer drops "
                f"{owner.policer_drop_gbps.sum():4.1f};",
                *(f"{e.status.kind}/{compute_admitted_gbps(e):.0f}G" for e in states[:HUB]),
            )
            time.sleep(0.25)
        return max_load_gbps > 1.05 * CAPACITY_GBPS, (
            f"expected: at most 105% of the link; observed: {max_load_gbps / CAPACITY_GBPS:.0%}"
        )


run_reproduction(run_test)
