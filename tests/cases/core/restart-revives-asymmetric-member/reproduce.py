"""B3, C35: a failed member with unequal directions must stay down while both ends restart.

The replayers of both ends are down meanwhile. --control gives each member equal directions.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LIVE_CAPACITY_GBPS = 100  # from p to c; link 0, which has 400 Gbps in that direction, is down
LINKS = [
    ("c", "p", 400 if IS_CONTROL else 100, 5, 400),
    ("c", "p", 100, 5, LIVE_CAPACITY_GBPS),
    ("a", "p", 800, 5),
]
TRAFFIC = {("a", "c"): [350] * 4}
SETTINGS = 'slice_count = 3\n[[events]]\nkind = "link_down"\nlink = 0\nstart_cycle = 0\n'
SITE_C, SITE_P = 1, 2
POLL_COUNT = 15


def read_utilization(cluster):
    if (state := cluster.get_states(2.0)[SITE_P]) is None:
        return 0.0
    is_to_c = cluster.topology.arc_head[state.outgoing_arc] == SITE_C
    return state.slice_load_gbps[:, is_to_c].sum() / LIVE_CAPACITY_GBPS


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, settings=SETTINGS)
    with ScenarioCluster(workspace, 30, start_delay_s=20) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(0.3)
        for site in SITE_C, SITE_P:
            cluster.kill_node(f"replayer-{cluster.site_slice[site]}")
            cluster.kill_node(f"router-{site}")
        for site in SITE_C, SITE_P:
            cluster.start_node(f"router-{site}")
        samples = []
        for _ in range(POLL_COUNT):
            time.sleep(1)
            samples.append(read_utilization(cluster))
    if max(samples) == 0:
        raise RuntimeError("the load from p to c is 0; expected traffic after the restart")
    overloaded_count = sum(utilization > 1.05 for utilization in samples)
    return bool(overloaded_count), (
        f"expected: at most 105% of the live member's capacity; observed: {max(samples):.0%}, "
        f"above 105% in {overloaded_count} of {POLL_COUNT} polls at intervals of 1 s"
    )


run_reproduction(reproduce_bug)
