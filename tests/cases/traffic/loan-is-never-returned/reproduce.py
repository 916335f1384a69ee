"""A lender drops traffic that fits its provisioned share, while the borrower keeps the loan.

--control leaves out the lender's unrelated traffic from b to y. --static uses static shares.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction


def reproduce_bug(workspace):
    links = [("a", "hub", 400, 5), ("b", "hub", 400, 5), ("hub", "z", 100, 10), ("b", "y", 8000, 5)]
    unrelated_gbps = 0 if IS_CONTROL else 3000
    traffic = {("a", "z"): [90] * 4, ("b", "z"): [5, 32, 32, 44], ("b", "y"): [unrelated_gbps] * 4}
    history = {("a", "z"): 40, ("b", "z"): 40, ("b", "y"): unrelated_gbps}
    write_scenario(
        workspace.root / "scenario", links, traffic, history, settings="slice_count = 2\n"
    )
    options = ["--shares", "static"] if "--static" in sys.argv else []
    with ScenarioCluster(workspace, 20, start_delay_s=20, options=options) as cluster:
        target = cluster.topology.get_site_index("z")

        def measure_states(states):
            return [
                compute_policy_gbps(state)[state.policies.endpoint == target].sum()
                for state in states[:2]
            ]

        cluster.start_nodes()
        cluster.sleep_until_cycle(2.9)
        if not options and measure_states(cluster.get_states(2.0))[0] < 58:
            raise RuntimeError("a holds no loan before the traffic of b rises")
        borrower_gbps, lender_gbps = measure_cycles(cluster, 5, 7, measure_states).T
        cluster.require_enough_cpu()
    # The tolerance of 10% covers the noise and the bias of the routers' readings.
    return lender_gbps.min() < 0.9 * 44, (
        "expected: b admits its 44 Gbps, which fit its provisioned share; observed in cycles 5 "
        "and 6: "
        f"b {lender_gbps.round(1).tolist()} Gbps, the borrower a {borrower_gbps.round(1).tolist()}"
    )


run_reproduction(reproduce_bug)
