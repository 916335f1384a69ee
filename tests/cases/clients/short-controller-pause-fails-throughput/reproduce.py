"""A slice whose controller is paused for most of a cycle is not judged, and the past shows that.

The pause lasts 52 s of a cycle of 60 s. With --control it starts earlier, and lasts 70 s.
"""

import json
import re
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "m", 200), ("b", "m", 200), ("m", "z", 100)]
BEFORE, AFTER = {("a", "z"): 90.0, ("b", "z"): 5.0}, {("a", "z"): 5.0, ("b", "z"): 90.0}


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, LINKS, [BEFORE, AFTER, AFTER], cycle_s=60)
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(40 if IS_CONTROL else 58)
    cluster.processes["controller-0"].send_signal(signal.SIGSTOP)
    cluster.sleep_until(85)
    live = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    cluster.sleep_until(110)
    cluster.processes["controller-0"].send_signal(signal.SIGCONT)
    cluster.sleep_until(128)
    past = workspace.run_geltrun("status", "cluster", "--json", "--time", live["time"]).stdout
    output = workspace.run_geltrun("verify", "cluster", check=False).stdout
    print_log(output, workspace.run_geltrun("events", "cluster").stdout)
    states = [each["slices"][0]["controller"] for each in (live, json.loads(past))]
    verdict = re.search(r"^throughput +(\w+) +(.*)", output, re.MULTILINE)
    return states[0] != states[1] or verdict[1] == "violated", (
        f"the controller was {states[0]}; observed the past state {states[1]}, and throughput"
        f" {verdict[1]}: {verdict[2]}"
    )


run_reproduction(check_promise)
