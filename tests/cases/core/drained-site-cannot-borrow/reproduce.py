"""B5, O19: a drained site must borrow the shares of its links that no other slice uses.

Site s is drained, and its traffic to t then rises. With --control it is not drained.
With --restart its traffic is constant, and its router restarts during the drain.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [
    ("a", "s", 100, 5),
    ("s", "t", 100, 5),
    ("a", "d", 400, 10),
    ("d", "t", 400, 10),
    ("s", "x", 400, 5),
    ("x", "d", 1, 50),
]
HAS_RESTART = "--restart" in sys.argv
HISTORY = {("a", "t"): 80, ("t", "a"): 80, ("s", "t"): 10, ("s", "x"): 150}
TRAFFIC = {pair: [rate_gbps] * 8 for pair, rate_gbps in HISTORY.items()}
TRAFFIC["s", "t"] = [190] * 8 if HAS_RESTART else [10] * 2 + [190] * 6


def measure_states(states):
    admitted_gbps = sum(compute_policy_gbps(state).sum() for state in states)
    return admitted_gbps, sum(state.offered_gbps.sum() for state in states)


def reproduce_bug(workspace):
    scenario = workspace.root / "scenario"
    write_scenario(scenario, LINKS, TRAFFIC, HISTORY, settings="slice_count = 2")
    with ScenarioCluster(workspace, 12, start_delay_s=20) as cluster:
        names, site = cluster.topology.site_names, cluster.topology.site_names.index("s")
        print(dict(zip(names, cluster.site_slice.tolist(), strict=True)))
        cluster.start_nodes()
        cluster.sleep_until_cycle(1)
        if not IS_CONTROL:
            print(workspace.run_geltrun("drain", cluster.directory, "--site", "s").stdout)
        if HAS_RESTART:
            cluster.kill_node(f"router-{site}")
            cluster.start_node(f"router-{site}")
        admitted_gbps, offered_gbps = measure_cycles(cluster, 3, 6, measure_states).T
    return bool((admitted_gbps < 0.95 * offered_gbps).all()), (
        f"expected: at least 95% of {offered_gbps[0]:.0f} Gbps, which all fit; "
        f"observed in cycles 3 to 5: {admitted_gbps.round(1).tolist()} Gbps"
    )


run_reproduction(reproduce_bug)
