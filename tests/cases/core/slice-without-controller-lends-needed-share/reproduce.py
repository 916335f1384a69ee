"""C48, B4: a slice whose controller is down must not lend the share that its last plan needs.

a and e are one slice. b, of the other, raises its traffic over p-c once their controller is down.
--control uses static shares. --controller-up keeps dynamic shares, and kills no controller.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [
    ("a", "p", 400, 5),
    ("p", "c", 100, 5),
    ("a", "q", 400, 8),
    ("e", "q", 400, 5),
    ("q", "c", 200, 8),
    ("b", "p", 400, 5),
    ("b", "f", 400, 5),
]
LENDER_GBPS = 60
TRAFFIC = {
    ("a", "c"): [LENDER_GBPS] * 6,
    ("e", "c"): [60] * 6,
    ("b", "c"): [30] * 2 + [130] * 4,
    ("b", "f"): [100] * 6,
}


def measure_states(states):
    return [compute_policy_gbps(state).sum() for state in states[:2]]


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, settings="slice_count = 2")
    options = ["--shares", "static"] if IS_CONTROL else []
    with ScenarioCluster(workspace, 12, start_delay_s=20, options=options) as cluster:
        if cluster.site_slice[0] == cluster.site_slice[1]:
            raise RuntimeError(f"a and b share a slice: site_slice is {cluster.site_slice}")
        cluster.start_nodes()
        cluster.sleep_until_cycle(1.5)
        if "--controller-up" not in sys.argv:
            cluster.kill_node(f"controller-{cluster.site_slice[0]}")
        ((lender_gbps, borrower_gbps),) = measure_cycles(cluster, 3, 4, measure_states)
        kind = cluster.get_states(2.0)[0].status.kind
        if kind != "plan":
            raise RuntimeError(f"the state of a is {kind}; expected plan")
    return bool(lender_gbps < 0.95 * LENDER_GBPS), (
        f"expected: a admits its {LENDER_GBPS} Gbps by its last plan, as with static shares; "
        f"observed in cycle 3: a {lender_gbps:.1f} Gbps, the borrower b {borrower_gbps:.1f} Gbps"
    )


run_reproduction(reproduce_bug)
