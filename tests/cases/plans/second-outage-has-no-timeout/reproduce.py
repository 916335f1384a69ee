"""C9: after 40 s without a reply, the controller must plan without the router.

Cycles last 300 s. For the first 10 s, a router's fsync takes 1.5 s, and its controller restarts.
At 25 s its fsync starts to hang, and at 30 s a bundle fails elsewhere, which requires new plans.
The script then reads the slice's allowances and traffic until 70 s after that failure.
With --control the early delay is left out.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
FAILURE_AT_S, RESPONSE_TIMEOUT_S, CHECKED_AT_S = 30, 40, 100
EVENTS = "".join(
    f'[[events]]\nkind = "link_down"\nlink = {link}\nstart_cycle = 0\noffset_s = {FAILURE_AT_S}\n'
    for link in (12, 13)
)


def run_test(workspace):
    with RingCluster(
        workspace,
        cycle_s=300,
        preloaded_nodes=[ROUTER],
        events=EVENTS,
        configure_options=["--shares=static"],
    ) as cluster:
        cluster.start_cluster()
        slice_index = cluster.network.site_slice[SITE]
        controller, sites = (
            f"controller-{slice_index}",
            cluster.network.find_slice_routers(slice_index),
        )
        cluster.kill_node(controller)
        if not IS_CONTROL:
            cluster.faults.set_faults(ROUTER, sync_delay_s=1.5)
        cluster.start_node(controller)
        cluster.sleep_until_cycle(10 / cluster.cycle_s)
        cluster.faults.set_faults(ROUTER)
        cluster.sleep_until_cycle((FAILURE_AT_S - 5) / cluster.cycle_s)
        require_condition(lambda: cluster.has_plan(SITE), 1, f"{ROUTER} holds a plan")
        cluster.faults.set_faults(ROUTER, sync_delay_s=1000)
        for offset_s in range(FAILURE_AT_S + 5, CHECKED_AT_S + 6, 10):
            cluster.sleep_until_cycle(offset_s / cluster.cycle_s)
            others = [cluster.get_state(site, 3) for site in sites if site != SITE]
            admitted_gbps = sum(
                each.policies.compute_path_flow(each.offered_gbps).sum() for each in others
            )
            print(f"{offset_s} s: the other routers admit {admitted_gbps:.0f} Gbps", flush=True)
        # A rollout that includes the silent router cannot finish, and is logged only when the next
        # one starts.
        rollouts = [
            round(entry["time_s"] - cluster.epoch_s)
            for entry in cluster.read_log_entries(controller, "RolloutFinished")
            if entry["trigger"] == "router_state"
            and entry["planned_at_s"] > cluster.epoch_s + FAILURE_AT_S
        ]
        return not rollouts, (
            f"expected: a replan without {ROUTER} at about {FAILURE_AT_S + RESPONSE_TIMEOUT_S} s; "
            "observed until "
            f"{offset_s} s: such replans at {rollouts} s, and the other routers admit "
            f"{admitted_gbps:.0f} Gbps"
        )


run_reproduction(run_test)
