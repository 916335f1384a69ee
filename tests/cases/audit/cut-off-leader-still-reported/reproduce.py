"""Cut a leader off from its routers until its standby sends the plans, and ask `status` for the
leader.

Needs root, for network namespaces. With --control the leader is killed instead.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import IS_CONTROL, run_reproduction


def reproduce(workspace):
    def read_leader():
        return json.loads(cluster.run_geltrun("status", cluster.directory, "--json").stdout)[
            "slices"
        ][0]["leader"]

    network = write_workload(
        workspace, seed=1, cycle_s=10, cycle_count=10, site_count=6, slice_count=2, load=0.7
    )
    with GeneratedCluster(
        workspace, network, controllers_per_slice=2, has_namespaces=True
    ) as cluster:
        cluster.configure(15)
        cluster.start_nodes()
        instances, time_s = {"controller-0", "controller-0-1"}, 5
        cluster.sleep_until(time_s)
        while (leader := read_leader()) not in instances:  # The first election is in progress.
            time_s += 2
            assert time_s < 60, f"the leader is {leader!r}; expected one instance"
            cluster.sleep_until(time_s)
        (standby,) = instances - {leader}
        if IS_CONTROL:
            cluster.kill_node(leader)
        else:
            cluster.set_blackholes([(leader, router) for router in cluster.routers], True)
        cluster.sleep_until(time_s + 50)  # The last lease that the old leader granted has ended.
        states = cluster.read_router_states(network.find_slice_routers(0), timeout_s=2.0)
        assert states and all(each.status.kind == "plan" for each in states.values()), (
            "the standby sends no plans"
        )
        observed = read_leader()
    return (
        observed != standby,
        f"leader 50 s after the fault: expected {standby!r}, observed {observed!r}",
    )


run_reproduction(reproduce)
