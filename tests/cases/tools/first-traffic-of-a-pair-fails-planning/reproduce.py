"""Promise 5: a controller keeps planning when a pair sends its first traffic.

Cycles last 300 s. With --control the pair has carried 0.1 Gbps before, so its counter exists.
"""

import json
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100, 1, ""), ("a", "c", 100, 1, ""), ("b", "c", 100, 1, "")]
LINKS += [("c", "d", 100, 1, ""), ("b", "d", 100, 1, "")]
TRAFFIC = {("a", "b"): 20.0, ("b", "a"): 20.0, ("c", "b"): 60.0, ("b", "d"): 60.0}
NEW_PAIR, NEW_RATE_GBPS = ("a", "d"), 90.0
OBSERVATION_S = 20


def check_promise(workspace):
    def write_traffic(traffic):
        rows = [("abcd".index(a), "abcd".index(b), gbps) for (a, b), gbps in traffic.items()]
        workspace.write_file("device.tmp", json.dumps({"traffic": rows}))
        (workspace.root / "device.tmp").replace(workspace.root / "device.json")

    options = {"options": ["--gnmi-reads"], "has_bgp": False, "has_replayers": False}
    cluster = ConnectorCluster(workspace, LINKS, TRAFFIC, cycle_s=300, **options)
    write_traffic(TRAFFIC | {NEW_PAIR: 0.1 * IS_CONTROL})
    python_path = f"{Path(__file__).resolve().parent}:{Path(__file__).resolve().parents[2]}"
    environment = {"PYTHONPATH": python_path, "PYTHONDONTWRITEBYTECODE": "1"}
    for node in cluster.routers:
        option = "--data-plane=switching_driver:SwitchingDriver"
        cluster.start_node(node, option, environment=environment)
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(31)
    write_traffic(TRAFFIC | {NEW_PAIR: NEW_RATE_GBPS})
    for elapsed_s in range(5, OBSERVATION_S + 1, 5):
        time.sleep(5)
        limits_gbps = json.loads((workspace.root / "limits-0.json").read_text())
        print_log(f"after {elapsed_s} s, the rate limits of router a are", limits_gbps)
    entries = cluster.read_log_entries("controller-0", "planning of cycle")
    for entry in entries:
        print_log(entry["time"], entry["message"])
    limit_gbps = limits_gbps.get("d", 0.0)
    return (
        limit_gbps < 0.95 * NEW_RATE_GBPS or bool(entries),
        f"a rate limit of {NEW_RATE_GBPS:.0f} Gbps, and no failed planning step",
        f"{limit_gbps:.1f} Gbps after {OBSERVATION_S} s, and {len(entries)} failed steps",
    )


run_reproduction(check_promise)
