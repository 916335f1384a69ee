"""Interactive traffic stays on a bundle whose only live member is above the latency bound.

--control fails no link.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "b", 100, 5), ("a", "b", 100, 45), ("a", "c", 100, 14), ("c", "b", 100, 14)]


def reproduce_bug(workspace):
    settings = "slice_count = 1\n"
    if not IS_CONTROL:
        settings += '[[events]]\nkind = "link_down"\nlink = 0\nstart_cycle = 1\n'
    traffic = {("a", "b", "interactive"): [10] * 6}
    write_scenario(workspace.root / "scenario", LINKS, traffic, settings=settings)
    # By hop count. A bundle's latency is the mean of its live members.
    latency_ms = {1: 25 if IS_CONTROL else 45, 2: 28}
    bound_ms = 1.2 * min(latency_ms.values()) + 5
    with ScenarioCluster(workspace, cycle_s=10) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(4.5)
        state = cluster.get_states(2.0)[0]
        print(workspace.run_geltrun("show", cluster.directory, "demand", "a", "b").stdout)
    path_offset = state.policies.paths.path_offset
    flow_gbps = state.policies.compute_path_flow(state.offered_gbps)
    splits = list(
        zip(path_offset[1:] - path_offset[:-1], flow_gbps / state.offered_gbps.sum(), strict=False)
    )
    bounded_fraction = sum(split for count, split in splits if latency_ms[count] <= bound_ms)
    mean_latency_ms = sum(split * latency_ms[count] for count, split in splits)
    return bounded_fraction < 0.99, (
        f"expected: all interactive traffic within {bound_ms:.1f} ms; "
        f"observed: {bounded_fraction:.0%} within it in cycle 4, mean {mean_latency_ms:.1f} ms"
    )


run_reproduction(reproduce_bug)
