"""While two adjacent routers are down, no standby replaces a leader that misses a router.

Site x (two routers) loses power. The leader then loses its route to a1, which the standby reaches.
--control stops only one router of site x.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "sites" / "checker"))
from load import RecordedCluster, enter_namespaces, run_reproduction

from harness.site_cluster import SiteScenario
from harness.workspace import IS_CONTROL, HarnessError

ROUTERS = ["hub", "d", "e", "a1", "a2", "x1", "x2"]
LINKS = [(name, "hub", 400, 1) for name in ROUTERS[2:]]
LINKS += [("hub", "d", 100, 10), ("x1", "x2", 400, 0.01)]
RATES_GBPS = {("a", "d", "default"): 60, ("x", "d", "default"): 30, ("e", "d", "default"): 5}
CYCLE_S = 20.0
OBSERVATION_S = 5 * CYCLE_S  # longer than a lease


def reproduce_bug(workspace):
    scenario = SiteScenario(ROUTERS, LINKS, RATES_GBPS, 1, CYCLE_S)
    with RecordedCluster(workspace, scenario, 2) as cluster:

        def list_leaders():
            states = {node: cluster.get_controller_state(node) for node in cluster.controllers}
            return [node for node, state in states.items() if state and not state.is_standby]

        cluster.start_cluster()
        for name in ["x1"] if IS_CONTROL else ["x1", "x2"]:
            cluster.set_fault("kill", name, True)
        time.sleep(10)
        if len(leaders := list_leaders()) != 1:
            raise HarnessError(f"the leaders are {leaders}")
        router, leader = cluster.get_node("a1"), leaders[0]
        cluster.print_event("cut between a1 and", leader)
        cluster.set_blackholes([(router, leader), (leader, router)], True)
        time.sleep(OBSERVATION_S)
        kind, new_leaders = cluster.get_state(cluster.names.index("a1")).status.kind, list_leaders()
    return (
        kind != "plan",
        "the standby leads within 25 s, and a1 has a plan",
        f"after {OBSERVATION_S:g} s the leaders are {new_leaders} (before: {leader}); a1 is {kind}",
    )


enter_namespaces()
run_reproduction(reproduce_bug)
