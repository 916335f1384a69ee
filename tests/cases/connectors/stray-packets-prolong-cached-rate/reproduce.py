"""A pair that has stopped must read as idle after two periods of the declared counter cache.

The pair has sent three packets 21 s apart, and then 50 Gbps for two refreshes. With --control,
there are no packets. With --released, the nodes run 0.6.0.
"""

import json
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "c", 400, 1, ""), ("b", "c", 400, 1, ""), ("c", "d", 100, 1, "")]
LINKS += [("a", "d", 10, 9, "")]
TRAFFIC = {("a", "c"): 2.0, ("b", "d"): 3.0}
PERIOD_S, PACKET_INTERVAL_S = 3, 21


def check_promise(workspace):
    if "--released" in sys.argv:
        workspace.program = os.environ.get("RELEASED_PROGRAM") or workspace.extract_release(
            "76a24948", "0.6.0"
        )
    options = ["--gnmi-reads", f"--gnmi-cache-seconds={PERIOD_S}"]
    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, 300, 1, options=options, has_bgp=False, has_replayers=False
    )
    rates = {a: [TRAFFIC.get((a, b), 0) for b in cluster.sites] for a in cluster.sites}
    device = {"offered_gbps": rates, "booted_at_s": time.time() - 1000}
    workspace.write_file("device.json", json.dumps(device))
    directory = Path(__file__).resolve().parent
    environment = {
        "PYTHONPATH": f"{directory}:{directory.parents[1]}",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    for node in cluster.routers:
        option = "--data-plane=sparse_session:ExampleDriver"
        cluster.start_node(node, option, environment=environment)
    cluster.start_nodes()
    cluster.wait_for_plans(180)
    first_s = (time.time() // PERIOD_S + 2) * PERIOD_S
    packet_times_s = [first_s + index * PACKET_INTERVAL_S for index in range(3 * (not IS_CONTROL))]
    start_s = first_s + 3 * PACKET_INTERVAL_S
    end_s = start_s + 2 * PERIOD_S
    workspace.write_file("schedule.json", json.dumps([packet_times_s, start_s, end_s]))
    rates_gbps = []
    for second in range(2 * PERIOD_S + 20):
        time.sleep(max(start_s + second + 0.5 - time.time(), 0))
        rates_gbps.append(round(cluster.get_state(0, 5).offered_gbps[3]))
    print_log("Gbps from a to d in each second since the transfer's start:", *rates_gbps)
    drain = workspace.run_geltrun("drain", "cluster", "--link=a-c", "--dry-run", check=False)
    print_log("drain exits with", drain.returncode, drain.stdout, drain.stderr)
    return (
        rates_gbps[-1] > 1,
        f"0 Gbps from a to d, 20 s after the transfer, with a cache of {PERIOD_S} s",
        f"{rates_gbps[-1]} Gbps; a harmless drain exits with {drain.returncode}",
    )


run_reproduction(check_promise)
