"""After a router's circuits are retired, provisioning still assigns it half of its site's traffic.

a2 is removed as the guide says, by retiring its circuit, and the cluster is provisioned again. The
traffic equals its history: site a sends 60 Gbps of interactive traffic, and b 80 Gbps of bulk, over
a link of 100 Gbps. The controller then stops. With --static, a and b are in two slices with static
shares, and both controllers run. --control uses a network that has never had a2.
"""

import sys
import time
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, run_reproduction

IS_STATIC = "--static" in sys.argv
LINKS = [("a1", "hub", 400, 1), ("b", "hub", 400, 1), ("hub", "d", 100, 10)]
RATES_GBPS = {("a", "d", "interactive"): 60, ("b", "d", "bulk"): 80}
SCENARIO = SiteScenario(["a1", "b", "hub", "d"], LINKS, RATES_GBPS, 1 + IS_STATIC, interval_s=10)


def reproduce_bug(workspace):
    final = SCENARIO if IS_CONTROL else replace(SCENARIO, routers=[*SCENARIO.routers, "a2"])
    first = final if IS_CONTROL else replace(final, links=[*LINKS, ("a2", "hub", 400, 1)])
    with SiteCluster(workspace, first, options=["--shares=static"] * IS_STATIC) as cluster:
        cluster.start_cluster()
        if not IS_CONTROL:
            cluster.run_command("drain", "--router=a2")
            cluster.run_command("circuit", "retire", "a2-hub", "--force")
            cluster.provision_next(final)
            for step in "prepare", "commit", "finish":
                cluster.run_command("migrate", step, "--to=next", "--force")
        if not IS_STATIC:
            cluster.kill_node("controller-0")
            cluster.wait_for_kind("safe", 90, SCENARIO.routers)
        time.sleep(10)
        cluster.measure_traffic(1)
        states = cluster.read_named_states()
        interactive_gbps, bulk_gbps = (compute_admitted_gbps(states[e]) for e in ("a1", "b"))
        cluster.require_running_nodes()
    return (
        interactive_gbps < 0.95 * 60,
        "the forecast 60 Gbps of interactive traffic precede bulk",
        f"{interactive_gbps:.1f} Gbps of interactive and {bulk_gbps:.1f} Gbps of bulk traffic",
    )


run_reproduction(reproduce_bug)
