"""Past states and verdicts agree with the live state while a replayer is down.

The scenario's traffic changes and a link is to fail after the replayer was killed.
With --control the replayer keeps running.
"""

import json
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100), ("a", "b", 100), ("b", "c", 100)]
TRAFFIC = [{("a", "b"): 150.0, ("b", "c"): 10.0}] * 2 + [{("a", "b"): 150.0, ("b", "c"): 80.0}] * 8
EVENT = '[[events]]\nkind = "link_down"\nlink = 0\nstart_cycle = 2\nend_cycle = 4\n'


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC, scenario_text=EVENT)
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(3)
    if not IS_CONTROL:
        cluster.kill_node("replayer-0")
    cluster.sleep_until(26)
    live = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    cluster.sleep_until(48)
    past = workspace.run_geltrun("status", "cluster", "--json", "--time", live["time"]).stdout
    output = workspace.run_geltrun("verify", "cluster", check=False).stdout
    print_log(live, past, output, workspace.run_geltrun("events", "cluster").stdout)
    keys = "offered_gbps", "max_utilization"
    figures = [[round(each[key], 2) for key in keys] for each in (live, json.loads(past))]
    verdict = re.search(r"^overload +(\w+) +(.*)", output, re.MULTILINE)
    return figures[0] != figures[1] or verdict[1] == "violated", (
        f"expected the live (offered Gbps, max utilization) {figures[0]}, and overload held;"
        f" observed {figures[1]}, and {verdict[1]}: {verdict[2]}"
    )


run_reproduction(check_promise)
