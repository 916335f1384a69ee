"""A change of 11% in two pairs loses over 5% of the traffic, and causes no plan inside the cycle.

Telemetry is exact, and the cluster runs in real time. --control changes the pairs by 14%.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction


def reproduce_bug(workspace):
    links = [("a", "hub", 400, 5), ("b", "hub", 400, 5), ("hub", "z", 100, 10)]
    change_gbps = 7.0 if IS_CONTROL else 5.7
    traffic = {("a", "z"): [50, 50 + change_gbps], ("b", "z"): [50, 50 - change_gbps]}
    settings = 'slice_count = 1\ncycle_s = 300\n[telemetry]\nmodel = "uniform"\n'
    write_scenario(workspace.root / "scenario", links, traffic, None, 30, settings)
    with ScenarioCluster(workspace, start_delay_s=20) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(25 / 300)
        version = cluster.get_states(2.0)[0].status.version
        cluster.sleep_until_cycle(130 / 300)
        states = cluster.get_states(2.0)
    admitted_gbps = sum(compute_policy_gbps(state).sum() for state in states)
    return admitted_gbps < 99, (
        "expected: a new plan that admits at least 99 of 100 Gbps; observed 100 s after the "
        "change: "
        f"{admitted_gbps:.1f} Gbps, new plan: {states[0].status.version > version}"
    )


run_reproduction(reproduce_bug)
