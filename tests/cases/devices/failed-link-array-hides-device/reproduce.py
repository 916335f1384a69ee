"""A driver may report its failed links as any ``Collection[int]``, such as an array.

With --control, it converts the array to a list.
"""

import json
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "b", 100, 1, ""), ("a", "c", 100, 1, ""), ("b", "c", 100, 1, "")]
TRAFFIC = {("a", "b"): 20.0}


def check_promise(workspace):
    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, 10, options=["--gnmi-reads"], has_bgp=False, has_replayers=False
    )
    rates = {a: [TRAFFIC.get((a, b), 0) for b in cluster.sites] for a in cluster.sites}
    device = {"offered_gbps": rates, "has_signal": [True] * 3, "returns_list": IS_CONTROL}
    workspace.write_file("device.json", json.dumps(device))
    directory = Path(__file__).resolve().parent
    environment = {
        "PYTHONPATH": f"{directory}:{directory.parents[1]}",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    for node in cluster.routers:
        cluster.start_node(
            node, "--data-plane=array_session:ExampleDriver", environment=environment
        )
    cluster.start_nodes()
    cluster.sleep_until_cycle(1.5)
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    errors = [each["error"] for each in status.get("unreadable_routers") or ()]
    policy_counts = [cluster.fetch_metrics(e)["geltrun_router_policies"] for e in cluster.routers]
    return (
        bool(errors),
        "readable routers on plans",
        f"policies: {policy_counts}; errors: {errors[:1]}",
    )


run_reproduction(check_promise)
