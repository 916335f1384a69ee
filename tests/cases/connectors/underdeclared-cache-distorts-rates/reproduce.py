"""Constant traffic is reported and guarded although the cache of 10 s is declared as 2 s.

With --control, it is declared as 10 s.
"""

import json
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

# All traffic shares the link from c to d. The detour from a to d has only 10 Gbps.
LINKS = [("a", "c", 400, 1, ""), ("b", "c", 400, 1, ""), ("c", "d", 100, 1, "")]
LINKS += [("a", "d", 10, 9, "")]
TRAFFIC = {("a", "d"): 50.0, ("b", "d"): 30.0}
PERIOD_S = 10.0


def measure_rates(cluster, duration_s):
    """Return the Gbps that router a reports, and the Gbps that a and b admit, twice a second."""
    offered_gbps = np.array([[TRAFFIC.get((a, b), 0) for b in cluster.sites] for a in "ab"])
    samples = []
    for _ in range(2 * duration_s):
        states = cluster.get_states(3, (0, 1))
        flows = [
            e.policies.compute_path_flow(gbps).sum()
            for e, gbps in zip(states, offered_gbps, strict=True)
        ]
        samples.append([states[0].offered_gbps.sum(), *flows])
        time.sleep(0.5)
    for name, values in zip(
        ("a reports", "a admits", "b admits"), np.array(samples).T, strict=True
    ):
        print_log(name, *values[::2].round().astype(int))
    return np.array(samples).T


def check_promise(workspace):
    options = ["--gnmi-reads", f"--gnmi-cache-seconds={PERIOD_S if IS_CONTROL else 2}"]
    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, 300, 2, options=options, has_bgp=False, has_replayers=False
    )
    rates = {a: [TRAFFIC.get((a, b), 0) for b in cluster.sites] for a in cluster.sites}
    device = {"offered_gbps": rates, "period_s": PERIOD_S, "booted_at_s": time.time() - 1000}
    workspace.write_file("device.json", json.dumps(device))
    directory = Path(__file__).resolve().parent
    environment = {
        "PYTHONPATH": f"{directory}:{directory.parents[1]}",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    for node in cluster.routers:
        cluster.start_node(
            node, "--data-plane=cached_session:ExampleDriver", environment=environment
        )
    cluster.start_nodes()
    cluster.wait_for_plans()
    time.sleep(2 * PERIOD_S)
    reported_gbps, *admitted_gbps = measure_rates(cluster, 20)
    time.sleep((PERIOD_S / 4 - time.time()) % PERIOD_S)
    drain = workspace.run_geltrun("drain", "cluster", "--link", "a-c", check=False)
    print_log("drain exits with", drain.returncode, drain.stdout, drain.stderr)
    final_gbps = measure_rates(cluster, 5)[1].mean()
    return (
        np.abs(reported_gbps - 50).max() > 10 or drain.returncode == 0,
        "router a reports 50 Gbps, and a drain that loses 40 Gbps is refused",
        f"it reports {reported_gbps.min():.0f} to {reported_gbps.max():.0f} Gbps; a and b admit"
        f" {np.sum(admitted_gbps, axis=0).mean():.0f} of 80 Gbps; the drain exits with"
        f" {drain.returncode}, and a then admits {final_gbps:.0f} Gbps",
    )


run_reproduction(check_promise)
