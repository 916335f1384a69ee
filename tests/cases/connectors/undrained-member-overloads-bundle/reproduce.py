"""After an undrain, no headend uses a member before the device at its end does.

That device is slow. With --control, it is not.
"""

import json
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

MEMBER_GBPS, RATE_GBPS = 50, 90.0
LINKS = [("a", "b", 400, 1, ""), ("b", "c", MEMBER_GBPS, 1, ""), ("c", "b", MEMBER_GBPS, 1, "")]
LINKS += [("a", "d", 10, 1, ""), ("a", "e", 10, 1, "")]


def check_promise(workspace):
    def read_json(name):
        return json.loads((workspace.root / name).read_text())

    def record_utilization():
        """Return whether the bundle carries all traffic on both members."""
        load_gbps = min(read_json("limits-0.json")["c"], RATE_GBPS)
        member_count = 2 - len(read_json("links-1.json")["drained_links"])
        samples.append((time.monotonic(), load_gbps / (member_count * MEMBER_GBPS)))
        return member_count == 2 and load_gbps == RATE_GBPS

    options = {"options": ["--gnmi-reads"], "has_bgp": False, "has_replayers": False}
    cluster = ConnectorCluster(workspace, LINKS, {("a", "c"): RATE_GBPS}, **options)
    workspace.write_file("device.json", json.dumps({"traffic": [(0, 2, RATE_GBPS)]}))
    directory = Path(__file__).resolve().parent
    paths = f"{directory}:{directory.parents[1]}"
    environment = {"PYTHONPATH": paths, "PYTHONDONTWRITEBYTECODE": "1"}
    for node in cluster.routers:
        option = "--data-plane=delayed_driver:DelayedDriver"
        cluster.start_node(node, option, environment=environment)
    cluster.start_nodes()
    cluster.wait_for_plans()
    workspace.run_geltrun("drain", "cluster", "--link", "b-c", "--force")
    if not IS_CONTROL:
        workspace.write_file("slow-1", "")
    cluster.start_process("undrain", "undrain", "cluster", "--link", "b-c")
    samples = []
    require_condition(record_utilization, 90, "all traffic on both members")
    times_s = [time_s for time_s, utilization in samples if utilization > 1.05]
    return (
        bool(times_s),
        "at most 105% of the members in use",
        f"{max(each for _, each in samples):.0%}, and above 105% for {np.ptp(times_s or 0):.1f} s",
    )


run_reproduction(check_promise)
