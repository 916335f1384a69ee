"""A router is judged on its driver's traffic after retention deleted the driver's start.

Router a restarts with a driver after its first log segment. With --control no segment is deleted.
"""

import json
import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
# The traffic varies, so that the router logs many fits of its policies.
DRIVER = """
import random
from device_driver import Device

class VaryingDevice(Device):
    def _count_bytes(self):
        super()._count_bytes()
        rates = (1, random.uniform(120, 180)), (2, random.uniform(10, 80))
        self._schedule["traffic"] = [(-1e9, 1e9, 0, target, gbps) for target, gbps in rates]
"""


def check_promise(workspace):
    traffic = [{("a", "b"): 10.0, ("a", "c"): 10.0}]
    cluster = MonitoredCluster(workspace, LINKS, traffic, cycle_s=1, interval_s=300)
    (workspace.root / "schedule.json").write_text('{"traffic": []}')
    (workspace.root / "varying.py").write_text(DRIVER)
    paths = f"{Path(device_driver.__file__).parent}:{workspace.root}"
    environment = {"PYTHONPATH": paths, "PYTHONDONTWRITEBYTECODE": "1"}
    cluster.start_node("router-0", "--retained-log-mib", 1)
    cluster.start_nodes(excluded=["router-0"])
    log_path = cluster.directory / "logs" / "router-0.events"
    require_condition(Path(f"{log_path}.1").exists, 200, "the second log segment")
    cluster.kill_node("router-0", signal.SIGTERM)
    options = "--data-plane", "varying:VaryingDevice", "--retained-log-mib", 1
    cluster.start_node("router-0", *options, environment=environment)
    index = 3 if IS_CONTROL else 18
    require_condition(Path(f"{log_path}.{index}").exists, 900, f"log segment {index}")
    live = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    time.sleep(4)
    for name in cluster.nodes:
        cluster.kill_node(name, signal.SIGTERM)
    output = workspace.run_geltrun("report", "cluster", "--since", live["time"], check=False).stdout
    print_log(output)
    offered_gbps = float(re.search(r"^ +\d+ +([\d.]+) ", output, re.MULTILINE)[1])
    return offered_gbps < 100, (
        f"expected 130 to 260 Gbps offered, as live ({live['offered_gbps']:.0f});"
        f" observed {offered_gbps:.0f} in the report"
    )


run_reproduction(check_promise)
