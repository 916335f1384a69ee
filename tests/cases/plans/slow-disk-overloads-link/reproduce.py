"""C12, B3: a slow disk must not delay local repair, so no link may exceed 105% a second after a
failure.

From 5 s into cycle 0, each write() of router-3 to its cluster directory takes 0.5 s. In each of the
odd cycles up to 11, one of the two members fails in six bundles that do not end at router-3. The
script polls the link loads of the other routers. With --control no write is delayed.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.ring_cluster import RingCluster
from harness.workspace import IS_CONTROL, run_reproduction

SITE = 3
ROUTER = f"router-{SITE}"
WRITE_DELAY_S, DELAY_START_S, FAILURE_AT_S, OBSERVED_S = 0.5, 5, 6, 12
FAILURE_CYCLES = range(1, 12, 2)
MAX_UTILIZATION, EXEMPT_S = 1.05, 1.0
EVENTS = "".join(
    f'[[events]]\nkind = "link_down"\nlink = {link}\nstart_cycle = {cycle}\nend_cycle = {cycle + 1}\noffset_s = {FAILURE_AT_S}\n'  # noqa: E501
    for cycle in FAILURE_CYCLES
    for link in (2, 8, 12, 14, 16, 20)
)


def compute_max_utilization(state):
    return (
        state.slice_load_gbps.sum(axis=0)
        / np.where(state.capacity_gbps > 0, state.capacity_gbps, np.inf)
    ).max()


def run_test(workspace):
    with RingCluster(
        workspace, cycle_s=20, preloaded_nodes=[ROUTER], events=EVENTS, pair_gbps=45.0
    ) as cluster:
        cluster.start_cluster()
        cluster.sleep_until_cycle(DELAY_START_S / cluster.cycle_s)
        cluster.faults.set_faults(ROUTER, write_delay_s=0 if IS_CONTROL else WRITE_DELAY_S)
        results = []
        for cycle in FAILURE_CYCLES:
            cluster.sleep_until_cycle(cycle + FAILURE_AT_S / cluster.cycle_s)
            overloads = []
            while (
                elapsed_s := (cluster.get_cycle() - cycle) * cluster.cycle_s - FAILURE_AT_S
            ) < OBSERVED_S:
                states = (
                    cluster.get_state(site) for site in range(cluster.site_count) if site != SITE
                )
                utilization = max(map(compute_max_utilization, filter(None, states)))
                if utilization > MAX_UTILIZATION and elapsed_s > EXEMPT_S:
                    overloads.append((elapsed_s, utilization))
                time.sleep(0.03)
            if overloads:
                results.append(
                    f"{max(each for _, each in overloads):.0%} until {overloads[-1][0]:.1f} s"
                )
        starved_routers = [
            each for each in cluster.routers if cluster.read_log_entries(each, "short of CPU time")
        ]
        print(f"routers that logged a shortage of CPU time: {starved_routers}")
        return bool(results), (
            f"expected: no link above {MAX_UTILIZATION:.0%} later than {EXEMPT_S} s after a "
            "failure; "
            f"observed after {len(results)} of {len(FAILURE_CYCLES)} failures: {results}"
        )


run_reproduction(run_test)
