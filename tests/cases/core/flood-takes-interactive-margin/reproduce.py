"""C52: beside a bulk flood, interactive traffic far below its slice's share is not dropped.

The interactive traffic alternates between 10 and 13 Gbps. --control uses static shares.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import IS_REAL_TIME, ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("e", "p", 400, 5), ("p", "c", 100, 5)]
HISTORY = {("a", "c", "bulk"): 25, ("b", "c", "interactive"): 30, ("e", "c", "default"): 40}
TRAFFIC = dict(zip(HISTORY, ([150] * 180, [10, 10, 13, 13] * 45, [30] * 180), strict=True))
CYCLE_S = None if IS_REAL_TIME else 60


def measure_states(states):
    return compute_policy_gbps(states[1]).sum(), states[1].offered_gbps.sum()


def reproduce_bug(workspace):
    settings = "slice_count = 3\ncycle_s = 300\n"
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, 10, settings)
    options = ["--shares=static"] * IS_CONTROL
    with ScenarioCluster(workspace, CYCLE_S, start_delay_s=20, options=options) as cluster:
        cluster.start_nodes()
        ((admitted_gbps, offered_gbps),) = measure_cycles(cluster, 1, 2, measure_states)
        cluster.require_enough_cpu()
    return bool(admitted_gbps < 0.99 * offered_gbps), (
        f"expected: b admits 99% of its mean of {offered_gbps:.2f} Gbps; "
        f"observed: {admitted_gbps:.2f} Gbps ({admitted_gbps / offered_gbps:.1%})"
    )


run_reproduction(reproduce_bug)
