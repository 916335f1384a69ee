"""Constant traffic on a line of three sites carries 90% of central, in a single slice.

--control leaves out the pair that crosses both links.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction


def measure_states(states):
    return sum(compute_policy_gbps(state).sum() for state in states)


def reproduce_bug(workspace):
    links = [("a", "b", 100, 5), ("b", "c", 100, 5)]
    traffic = {("a", "b"): [110] * 3, ("b", "c"): [110] * 3}
    if not IS_CONTROL:
        traffic["a", "c"] = [100] * 3
    write_scenario(workspace.root / "scenario", links, traffic, settings="slice_count = 1\n")
    with ScenarioCluster(workspace, cycle_s=20, start_delay_s=20) as cluster:
        cluster.start_nodes()
        admitted_gbps = measure_cycles(cluster, 1, 3, measure_states)
        cluster.require_enough_cpu()
    # The maximum-throughput LP fills each link with its one-hop pair.
    return admitted_gbps.min() < 0.95 * 200, (
        "expected: at least 190 of central's 200 Gbps in cycles 1 and 2; "
        f"observed: {admitted_gbps.round(1).tolist()} Gbps"
    )


run_reproduction(reproduce_bug)
