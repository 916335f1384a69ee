"""When a router fails, its slice lends the share that the sibling needs for the moved traffic.

Site a sends 80 Gbps of interactive traffic, as forecast, over a link of 100 Gbps. Another slice
offers 100 Gbps of bulk traffic to that link. a2 is killed. --control selects static shares.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("b", "hub", 400, 1), ("hub", "d", 100, 10)]
RATES_GBPS = {("a", "d", "interactive"): 80, ("b", "d", "bulk"): 100}
SCENARIO = SiteScenario(["a1", "a2", "b", "hub", "d"], LINKS, RATES_GBPS, slice_count=2)
KILL_OFFSET_S, DURATION_S, INTERVAL_S = 28, 30, 0.25
MAX_LOSS_DURATION_S = 6  # 3 s to take the links down, and 2 s for the plan


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO, options=["--shares=static"] * IS_CONTROL) as cluster:
        if cluster.get_slice_index("a1") == cluster.get_slice_index("b"):
            raise HarnessError("sites a and b are in one slice")
        cluster.start_cluster()
        cluster.sleep_until(KILL_OFFSET_S - 1)
        cluster.measure_traffic(0.5, "before the failure:")
        cluster.sleep_until(KILL_OFFSET_S)
        cluster.kill_node(cluster.get_router_node("a2"))
        samples = []
        for index in range(int(DURATION_S / INTERVAL_S)):
            cluster.sleep_until(KILL_OFFSET_S + index * INTERVAL_S)
            states = cluster.read_named_states()
            samples.append([compute_admitted_gbps(states[name]) for name in ("a1", "b")])
        print_log("a1/b each second:", *(f"{a:.0f}/{b:.0f}" for a, b in samples[::4]))
        cluster.require_running_nodes()
    duration_s = INTERVAL_S * sum(interactive_gbps < 72 for interactive_gbps, _ in samples)
    return (
        duration_s > MAX_LOSS_DURATION_S,
        f"over 10% of the interactive traffic is lost for at most {MAX_LOSS_DURATION_S} s",
        f"{duration_s:.1f} s, while bulk got up to {max(each for _, each in samples):.0f} Gbps",
    )


run_reproduction(reproduce_bug)
