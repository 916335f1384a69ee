"""C98: interactive traffic must stay within its latency bound while a bounded path has room.

A frozen slice's controller and router a are killed. The router restarts with an empty disk, and
the controller restarts. With --control the router keeps its disk.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "b", 400, 5), ("a", "c", 400, 40), ("c", "b", 400, 40), ("c", "d", 400, 5)]
BOUND_MS = 1.2 * 5 + 5
HISTORY = {
    (*pair, traffic_class): 20
    for pair in (("a", "b"), ("d", "c"))
    for traffic_class in ("interactive", "default", "bulk")
}
TRAFFIC = {key: [18] * 8 for key in HISTORY}


def compute_unbounded_fraction(cluster):
    """Return the fraction of a's admitted interactive traffic on paths above ``BOUND_MS``."""
    state = cluster.get_states(2.0)[0]
    policies, paths = state.policies, state.policies.paths
    is_interactive = policies.policy_class[paths.path_demand] == 0
    flow_gbps = policies.compute_path_flow(state.offered_gbps) * is_interactive
    if state.status.kind != "plan" or not flow_gbps.any():
        raise RuntimeError(f"a is {state.status.kind}, and admits {flow_gbps.sum()} Gbps")
    is_unbounded = paths.sum_along_paths(cluster.topology.arc_latency_ms) > BOUND_MS
    return float(flow_gbps @ is_unbounded / flow_gbps.sum())


def reproduce_bug(workspace):
    scenario = workspace.root / "scenario"
    write_scenario(scenario, LINKS, TRAFFIC, HISTORY, settings="slice_count = 2")
    with ScenarioCluster(workspace, 12, start_delay_s=20) as cluster:
        slice_index = cluster.site_slice[0]
        nodes = "router-0", f"controller-{slice_index}"
        cluster.start_nodes()
        cluster.sleep_until_cycle(0.8)
        workspace.run_geltrun("freeze", cluster.directory, "--slice", slice_index)
        initial_fraction = compute_unbounded_fraction(cluster)
        for node in nodes:
            cluster.kill_node(node)
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "nodes/router-0")
        cluster.start_nodes()
        fractions = []
        for _ in range(2):
            time.sleep(20)
            fractions.append(round(compute_unbounded_fraction(cluster), 2))
    return min(fractions) > 0.05, (
        f"expected: no interactive traffic above {BOUND_MS} ms (before: {initial_fraction:.0%}); "
        f"observed fractions after 20 and 40 s: {fractions}"
    )


run_reproduction(reproduce_bug)
