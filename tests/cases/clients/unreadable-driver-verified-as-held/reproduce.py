"""`verify` and past states report the time in which a driver cannot read its device as unknown.

Reads fail from 15 s on, and the routers stop at 65 s. With --control reads work again at 60 s.
"""

import json
import re
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
# The traffic rises while the devices are unreadable, so the controller does not plan for it.
TRAFFIC = [(-1000, 20, 0, 1, 10.0), (20, 1000, 1, 2, 150.0)]


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, [{("a", "b"): 10.0}] * 10, options=["--gnmi-reads"]
    )
    period_s = 15, 60 if IS_CONTROL else 1000
    device_driver.start_devices(cluster, traffic=TRAFFIC, unreadable_periods=[period_s])
    cluster.sleep_until(50)
    carried_gbps = sum(json.loads((workspace.root / "flows-1.json").read_text())[1])
    cluster.sleep_until(65)
    for name in "controller-0", *cluster.routers:
        cluster.kill_node(name, signal.SIGTERM)
    output = workspace.run_geltrun("verify", "cluster", check=False).stdout
    past = workspace.run_geltrun("status", "cluster", "--cycle", 4, check=False).stdout
    print_log(output, past, workspace.run_geltrun("events", "cluster").stdout)
    unknown_s = sum(map(float, re.findall(r"^Unknown for ([\d.]+) s", output, re.MULTILINE)))
    verdict = re.search(r"^throughput +(.*)", output, re.MULTILINE)[1]
    return unknown_s < 40, (
        f"the devices were unreadable for over 40 s and carried {carried_gbps:.0f} of 150 Gbps;"
        f" observed {unknown_s:.0f} s unknown, and throughput {verdict}"
    )


run_reproduction(check_promise)
