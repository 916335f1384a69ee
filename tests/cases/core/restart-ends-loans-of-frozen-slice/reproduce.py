"""C45, C50: a restarted router must grant the loans of a frozen slice again.

a lends most of its share of p-c to b. a's slice is frozen, and then p, the link's owner, restarts.
--control restarts no router. --no-freeze restarts p, and freezes no slice.
--all-routers restarts all routers at once.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import (
    IS_REAL_TIME,
    ScenarioCluster,
    check_central_throughput,
    write_scenario,
)
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "c", 100, 5)]
HISTORY = {("a", "c"): 70, ("b", "c"): 25}
TRAFFIC = {("a", "c"): [10] * 6, ("b", "c"): [75] * 6}
CYCLE_S = None if IS_REAL_TIME else 20


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, settings="slice_count = 2")
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(0.7)
        if "--no-freeze" not in sys.argv:
            workspace.run_geltrun("freeze", cluster.directory, "--slice", cluster.site_slice[0])
        if not IS_CONTROL:
            for site in range(4) if "--all-routers" in sys.argv else [3]:
                cluster.kill_node(f"router-{site}")
            cluster.start_nodes()
        return check_central_throughput(cluster, 4, 5)


run_reproduction(reproduce_bug)
