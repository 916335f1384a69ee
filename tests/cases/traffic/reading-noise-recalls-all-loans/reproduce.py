"""Constant traffic that fits the network falls to a quarter for five minutes, without any fault.

The cluster runs one cycle of 300 s in real time. The seed of the telemetry noise decides when the
loss starts: with seed 5, within 90 s. --control uses seed 4, with which it does not in this cycle.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [
    ("b", "a", 100, 59), ("a", "d", 100, 17), ("a", "e", 100, 36), ("c", "b", 300, 25),
    ("b", "d", 300, 9), ("c", "d", 100, 54), ("e", "d", 100, 18),
]  # fmt: skip


def measure_states(states):
    return [compute_policy_gbps(state).sum() for state in states[1:3]]


def reproduce_bug(workspace):
    traffic, history = {("c", "e"): [180], ("b", "a"): [25]}, {("c", "e"): 25, ("b", "a"): 290}
    settings = f"slice_count = 3\nseed = {4 if IS_CONTROL else 5}\n"
    write_scenario(workspace.root / "scenario", LINKS, traffic, history, settings=settings)
    with ScenarioCluster(workspace, start_delay_s=20) as cluster:
        cluster.start_nodes()
        lender_gbps, borrower_gbps = measure_cycles(cluster, 0, 1, measure_states)[0]
        cluster.require_enough_cpu()
    # All 205 Gbps fit. The central baseline delivers at least 200 of them.
    return lender_gbps + borrower_gbps < 0.95 * 200, (
        f"expected: at least 190 of 205 Gbps in cycle 0; observed: "
        f"{lender_gbps + borrower_gbps:.1f} "
        f"Gbps (b {lender_gbps:.1f} of 25, c {borrower_gbps:.1f} of 180)"
    )


run_reproduction(reproduce_bug)
