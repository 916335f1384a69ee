"""A faulty controller's plan with very many paths stops the other slice's transit traffic.

The script acts as the controller of the hub's slice. It sends the hub one plan in which a valid
path is repeated 3,000,000 times. --control repeats it 16 times.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import grpc
import numpy as np

from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, Plan, PolicyTable, Routing
from geltrun.storage.deployment import read_router_config
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

PATH_COUNT = 16 if IS_CONTROL else 3_000_000


def reproduce_bug(workspace):
    links = [("a", "hub", 400, 5), ("hub", "y", 400, 5), ("y", "z", 400, 5)]
    traffic = {("a", "z"): [50], ("hub", "y"): [50]}
    write_scenario(workspace.root / "scenario", links, traffic, settings="slice_count = 2\n")
    with ScenarioCluster(workspace, cycle_s=15) as cluster:
        source, hub, target, sink = map(cluster.topology.get_site_index, ["a", "hub", "y", "z"])
        faulty_slice = int(cluster.site_slice[hub])
        if cluster.site_slice[source] == faulty_slice:
            raise RuntimeError("the sites a and hub are in one slice")
        cluster.start_nodes()
        cluster.sleep_until_cycle(1.3)
        states = cluster.get_states(2.0)
        if states[sink].delivered_gbps < 49.9:
            raise RuntimeError("the healthy slice loses traffic before the fault")
        cluster.kill_node(f"controller-{faulty_slice}")
        arcs = np.full(PATH_COUNT, cluster.topology.find_arc("hub", "y"))
        paths = PathSet(np.array([0, PATH_COUNT]), np.arange(PATH_COUNT + 1), arcs)
        policies = PolicyTable(
            np.array([target]), np.array([50.0]), paths, np.ones(PATH_COUNT, int)
        )
        allowance = Allowance.from_dense(
            read_router_config(workspace.root / "deployment", hub).share
        )
        status = cluster.get_states(2.0)[hub].status
        plan = Plan(
            status.deployment_id, faulty_slice, hub, status.election_id, status.version + 1, 1,
            status.bridge_at_s, status.safe_at_s, status.boot_nonce, Routing(policies, allowance),
        )  # fmt: skip
        try:
            refusal = cluster.send_request(plan).refusal
        except grpc.aio.AioRpcError as error:
            if (refusal := error.code()) is not grpc.StatusCode.RESOURCE_EXHAUSTED:
                raise
        print(f"a plan of {PATH_COUNT} paths: refusal={refusal}")
        delivered_gbps = []
        while cluster.get_cycle() < 4.5:
            time.sleep(2)
            delivered_gbps.append(cluster.get_states(10)[sink].delivered_gbps)
    return min(delivered_gbps) < 49.5, (
        "expected: the healthy slice delivers 50 Gbps from a to z throughout; observed: minimum "
        f"{min(delivered_gbps):.1f} Gbps, mean {np.mean(delivered_gbps):.1f} Gbps over 3 cycles"
    )


run_reproduction(reproduce_bug)
