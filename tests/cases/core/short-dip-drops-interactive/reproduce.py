"""C96: interactive traffic dips for 2 s every 30 s, beside bulk of another router of its slice.

--control has no dips.
"""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "c", 100, 5)]
RATES_GBPS = ([45] * 28 + [45 if IS_CONTROL else 5] * 2) * 20
TRAFFIC = {("a", "c", "bulk"): [100] * 600, ("b", "c", "interactive"): RATES_GBPS}
HISTORY = dict.fromkeys(TRAFFIC, 47)
SETTINGS = "slice_count = 1\ncycle_s = 300"
SAMPLE_INTERVAL_S = 0.25


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, HISTORY, 1.0, SETTINGS)
    samples = []
    with ScenarioCluster(workspace, start_delay_s=25) as cluster:
        cluster.start_nodes()
        for time_s in np.arange(20.1, 100, SAMPLE_INTERVAL_S):
            cluster.sleep_until_cycle(time_s / cluster.cycle_s)
            state = cluster.get_states(2.0)[1]
            samples.append((compute_policy_gbps(state).sum(), state.offered_gbps.sum()))
        cluster.require_enough_cpu()
    admitted_gbps, offered_gbps = np.transpose(samples)
    loss_duration_s = SAMPLE_INTERVAL_S * np.count_nonzero(admitted_gbps < offered_gbps / 2)
    return bool(loss_duration_s > 0), (
        f"expected: no time in which most interactive traffic is dropped; observed: "
        f"{loss_duration_s} s, and {admitted_gbps.sum() / offered_gbps.sum():.1%} admitted"
    )


run_reproduction(reproduce_bug)
