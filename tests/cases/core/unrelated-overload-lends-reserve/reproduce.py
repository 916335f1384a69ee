"""C52: an overload of one slice on its own stub must not cost another slice its bursts.

Site b bursts within its half of hub-z. Site a can send all of its traffic to z through y, and
overloads a-w, which b does not use. --control lowers that traffic to half of a-w.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import IS_REAL_TIME, ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "hub", 400, 5, 1), ("b", "hub", 400, 5), ("hub", "z", 100, 10)]
LINKS += [("a", "y", 400, 25), ("y", "z", 400, 25), ("a", "w", 100, 5)]
HISTORY = {("a", "z"): 60, ("b", "z"): 60, ("a", "w"): 50}
STUB_GBPS = 50 if IS_CONTROL else 200
TRAFFIC = dict(zip(HISTORY, ([150] * 120, [2, 2, 2, 45] * 30, [STUB_GBPS] * 120), strict=True))
CYCLE_S = None if IS_REAL_TIME else 60


def measure_states(states):
    return compute_policy_gbps(states[1]).sum(), states[1].offered_gbps.sum()


def reproduce_bug(workspace):
    settings = "slice_count = 2\ncycle_s = 300\n"
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, 10, settings)
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20) as cluster:
        if cluster.site_slice[0] == cluster.site_slice[1]:
            raise RuntimeError(f"site_slice is {cluster.site_slice}")
        cluster.start_nodes()
        ((admitted_gbps, offered_gbps),) = measure_cycles(cluster, 1, 2, measure_states)
        cluster.require_enough_cpu()
    return bool(admitted_gbps < 0.95 * offered_gbps), (
        f"expected: b admits its mean of {offered_gbps:.2f} Gbps; "
        f"observed: {admitted_gbps:.2f} Gbps ({admitted_gbps / offered_gbps:.1%})"
    )


run_reproduction(reproduce_bug)
