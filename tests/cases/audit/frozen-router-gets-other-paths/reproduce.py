"""In a frozen slice, stop one router and the leader together for 12 s. Both keep their disks.

With --control only the leader stops.
"""

import json
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import Cluster, compute_admitted_gbps, run_geltrun, run_reproduction, write_workload


def reproduce(directory, is_control):
    network = write_workload(
        directory, seed=1, cycle_s=300, cycle_count=2, site_count=8, slice_count=2
    )
    sites = network.find_slice_routers(index := int(np.bincount(network.site_slice).argmax()))
    with Cluster(directory, network, controllers_per_slice=2) as cluster:
        cluster.configure(20)
        cluster.start_nodes()
        cluster.sleep_until(5)
        run_geltrun("freeze", cluster.root, "--slice", index)
        leader = json.loads(run_geltrun("status", cluster.root, "--json"))["slices"][index][
            "leader"
        ]
        cluster.sleep_until(14)
        site = sites[0]
        before = cluster.read_states([site])[site]
        nodes = [leader] if is_control else [leader, f"router-{site}"]
        for node in nodes:
            cluster.kill_node(node)
        cluster.sleep_until(26)
        for node in nodes:
            cluster.start_node(node)
        cluster.sleep_until(45)
        after = cluster.read_states([site])[site]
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
