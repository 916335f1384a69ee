"""In a frozen slice, stop one router and the leader together for 12 s. Both keep their disks.

With --control only the leader stops.
"""

import json
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_admitted_gbps
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import IS_CONTROL, run_reproduction


def reproduce(workspace):
    network = write_workload(
        workspace, seed=1, cycle_s=300, cycle_count=2, site_count=8, slice_count=2
    )
    sites = network.find_slice_routers(index := int(np.bincount(network.site_slice).argmax()))
    with GeneratedCluster(workspace, network, controllers_per_slice=2) as cluster:
        cluster.configure(20)
        cluster.start_nodes()
        cluster.sleep_until(5)
        cluster.run_geltrun("freeze", cluster.directory, "--slice", index)
        leader = json.loads(cluster.run_geltrun("status", cluster.directory, "--json").stdout)[
            "slices"
        ][index]["leader"]
        cluster.sleep_until(14)
        site = sites[0]
        before = cluster.read_router_states([site], timeout_s=2.0)[site]
        nodes = [leader] if IS_CONTROL else [leader, f"router-{site}"]
        for node in nodes:
            cluster.kill_node(node)
        cluster.sleep_until(26)
        for node in nodes:
            cluster.start_node(node)
        cluster.sleep_until(45)
        after = cluster.read_router_states([site], timeout_s=2.0)[site]
    assert (
        before.status.kind == after.status.kind == "plan"
        and after.status.version > before.status.version
    ), "no renewal"
    is_changed = not np.array_equal(before.policies.paths.arc, after.policies.paths.arc)
    return is_changed, (
        f"router-{site}: expected its {before.policies.paths.path_count} frozen paths "
        f"({compute_admitted_gbps(before):.0f} Gbps admitted); "
        f"observed {after.policies.paths.path_count} {'other' if is_changed else 'equal'} paths "
        f"({compute_admitted_gbps(after):.0f} Gbps)"
    )


run_reproduction(reproduce)
