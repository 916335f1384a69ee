"""C96: inside a slice, interactive traffic is served before bulk.

a's interactive traffic rises by 5% every 10 s, from 20 to 82 Gbps. b offers 100 Gbps of bulk over
the same link of 100 Gbps. --control offers 5 Gbps of bulk.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "c", 100, 5)]
RATES_GBPS = [20 * 1.05 ** min(row, 29) for row in range(60)]
BULK_GBPS = 5 if IS_CONTROL else 100
TRAFFIC = {("a", "c", "interactive"): RATES_GBPS, ("b", "c", "bulk"): [BULK_GBPS] * 60}
SETTINGS = "slice_count = 1\ncycle_s = 300"
MAX_LOSS_FRACTION = 0.01


def measure_states(states):
    return compute_policy_gbps(states[0]).sum(), states[0].offered_gbps.sum()


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, None, 10.0, SETTINGS)
    with ScenarioCluster(workspace, start_delay_s=20) as cluster:
        cluster.start_nodes()
        ((admitted_gbps, offered_gbps),) = measure_cycles(cluster, 0, 1, measure_states)
    loss_fraction = 1 - admitted_gbps / offered_gbps
    return bool(loss_fraction > MAX_LOSS_FRACTION), (
        f"expected: no interactive traffic is dropped; observed: {loss_fraction:.1%} of it"
    )


run_reproduction(reproduce_bug)
