"""Interactive traffic stays on a bundle whose only live member is above the latency bound.

--control fails no link.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import harness

LINKS = [("a", "b", 100, 5), ("a", "b", 100, 45), ("a", "c", 100, 14), ("c", "b", 100, 14)]


def reproduce_bug(work_directory):
    settings = "slice_count = 1\n"
    if not harness.IS_CONTROL:
        settings += '[[events]]\nkind = "link_down"\nlink = 0\nstart_cycle = 1\n'
    traffic = {("a", "b", "interactive"): [10] * 6}
    harness.write_scenario(work_directory / "scenario", LINKS, traffic, settings=settings)
    # By hop count. A bundle's latency is the mean of its live members.
    latency_ms = {1: 25 if harness.IS_CONTROL else 45, 2: 28}
    bound_ms = 1.2 * min(latency_ms.values()) + 5
    with harness.Cluster(work_directory, cycle_s=10) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(4.5)
        state = cluster.read_states()[0]
        print(harness.run_geltrun("show", cluster.directory, "demand", "a", "b"))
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


harness.run_reproduction(reproduce_bug)
