"""C9, C65, B5: only the plan and the safe plan of a router with a full disk may stay reserved.

This script needs root, for a loop mount. One router's ext4 file system is filled in cycle 0, and
stays full. With --control the router's fsync hangs instead, so that it is just as unresponsive and
falls back at the same time, but refuses nothing. Shares are static, so that the slice's share is a
known constant. With --dynamic they are dynamic, and the script only prints the traffic.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from geltrun.storage.deployment import read_router_config
from harness.faults import fail_store_writes
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
CYCLE_COUNT, JUDGED_CYCLE_COUNT = 32, 10
MIN_ALLOCATED_FRACTION = 0.95


def run_test(workspace):
    is_dynamic = "--dynamic" in sys.argv
    options = [f"--shares={'dynamic' if is_dynamic else 'static'}", f"--cycles={CYCLE_COUNT}"]
    with RingCluster(
        workspace,
        cycle_s=6,
        preloaded_nodes=[ROUTER] * IS_CONTROL,
        configure_options=options,
        log_deviation=0.4,
        pair_gbps=38.0,
    ) as cluster:
        mount_point = cluster.mount_disk(ROUTER)
        cluster.start_cluster()
        sites = cluster.network.find_slice_routers(cluster.network.site_slice[SITE])
        share = read_router_config(cluster.root / "deployment", SITE).share
        if IS_CONTROL:
            cluster.faults.set_faults(ROUTER, sync_delay_s=1000)
        else:
            fail_store_writes(mount_point)
        samples = []
        for cycle in range(1, CYCLE_COUNT):
            cluster.sleep_until_cycle(cycle + 0.55)
            states = cluster.get_states(3)
            others = [states[site] for site in sites if site != SITE]
            allocated = sum(states[site].allowance.fraction.sum() for site in sites) / share.sum()
            admitted_gbps = sum(
                each.policies.compute_path_flow(each.offered_gbps).sum() for each in others
            )
            admitted = admitted_gbps / sum(each.offered_gbps.sum() for each in others)
            samples.append((allocated, admitted))
            print(
                f"cycle {cycle}: {ROUTER} is in state {states[SITE].status.kind}; allowances sum "
                f"to {allocated:.1%} "
                f"of the provisioned share; the other routers admit {admitted:.1%}",
                flush=True,
            )
        if states[SITE].status.kind != "safe":
            raise HarnessError(f"{ROUTER} is in state {states[SITE].status.kind}; expected safe")
        allocated, admitted = np.mean(samples[-JUDGED_CYCLE_COUNT:], axis=0)
        return bool(allocated < MIN_ALLOCATED_FRACTION and not is_dynamic), (
            f"expected: the slice's allowances sum to at least {MIN_ALLOCATED_FRACTION:.0%} of "
            "its share; observed in the last "
            f"{JUDGED_CYCLE_COUNT} cycles: {allocated:.1%}, and its healthy routers admit "
            f"{admitted:.1%} of their traffic"
        )


run_reproduction(run_test)
