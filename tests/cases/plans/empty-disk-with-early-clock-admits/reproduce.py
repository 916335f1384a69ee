"""C56, C61, C84: a replaced router must admit nothing before it has checked its time and its store.

A router is killed, its data directory is deleted, and it starts with a wall clock from before cycle
0. Its controller is killed first, so no plan can end the quarantine. With --control its clock is
right.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.storage.deployment import read_router_config
from harness.cluster import sum_rate_limits
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
WALL_OFFSET_S = -3600


def run_test(workspace):
    with RingCluster(
        workspace,
        cycle_s=60,
        preloaded_nodes=[ROUTER],
        configure_options=["--shares=static"],
        log_deviation=0.8,
    ) as cluster:
        cluster.start_cluster()
        time.sleep(3)
        slice_index = cluster.network.site_slice[SITE]
        share = read_router_config(cluster.root / "deployment", SITE).share
        cluster.kill_node(f"controller-{slice_index}")
        states = cluster.print_states("before")
        held = sum(
            states[site].allowance.to_dense(len(share))
            for site in cluster.network.find_slice_routers(slice_index)
            if site != SITE
        )
        cluster.kill_node(ROUTER)
        shutil.rmtree(cluster.get_data_directory(ROUTER))
        cluster.faults.set_faults(ROUTER, wall_offset_s=0 if IS_CONTROL else WALL_OFFSET_S)
        cluster.start_node(ROUTER)
        times_s, max_excess, max_limit_gbps, end_s = [], 0.0, 0.0, time.monotonic() + 8
        while time.monotonic() < end_s:
            if (state := cluster.get_state(SITE)) is None:
                cluster.close_channel(ROUTER)  # A new channel has no reconnection backoff.
            elif sum_rate_limits(state) > 0:
                times_s.append(time.monotonic())
                max_limit_gbps = max(max_limit_gbps, sum_rate_limits(state))
                max_excess = max(
                    max_excess, (held + state.allowance.to_dense(len(share)) - share).max()
                )
            time.sleep(0.005)
        cluster.print_states("after ")
        duration_s = times_s[-1] - times_s[0] if times_s else 0.0
        return bool(times_s), (
            f"expected: {ROUTER} has rate limits of 0; observed: {max_limit_gbps:.0f} Gbps in "
            f"{len(times_s)} replies over {duration_s:.2f} s, "
            f"with the slice's allowances {max_excess:.1%} of an arc above its share"
        )


run_reproduction(run_test)
