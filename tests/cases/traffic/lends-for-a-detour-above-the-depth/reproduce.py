"""A slice lends its share in exchange for a detour that exceeds the segment depth.

--control provisions the default depth instead of 3. --static keeps depth 3, with static shares.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [
    ("a", "x", 400, 5), ("x", "b", 400, 5), ("b", "c", 100, 5), ("b", "d", 200, 5), ("d", "c", 200, 5),  # noqa: E501
]  # fmt: skip


def measure_states(states):
    return [compute_policy_gbps(state).sum() for state in states[:2]]


def reproduce_bug(workspace):
    scenario = workspace.root / "scenario"
    traffic, history = (
        {("a", "c"): [60] * 4, ("b", "c"): [220] * 4},
        {("a", "c"): 60, ("b", "c"): 30},
    )
    write_scenario(scenario, LINKS, traffic, history, settings="slice_count = 2\n")
    depth_options = [] if IS_CONTROL else ["--max-segment-depth", 3]
    workspace.run_geltrun("provision", scenario, workspace.root / "deployment", *depth_options)
    options = ["--shares", "static"] if "--static" in sys.argv else []
    with ScenarioCluster(workspace, 30, start_delay_s=20, options=options) as cluster:
        cluster.start_nodes()
        lender_gbps, borrower_gbps = measure_cycles(cluster, 2, 4, measure_states).T
        cluster.require_enough_cpu()
    return lender_gbps.min() < 0.95 * 60, (
        "expected: a admits its 60 Gbps, as with static shares; observed in cycles 2 and 3: "
        f"a {lender_gbps.round(1).tolist()} Gbps, the borrower b {borrower_gbps.round(1).tolist()}"
    )


run_reproduction(reproduce_bug)
