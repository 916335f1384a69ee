"""Throughput is unknown, not held, for cycles in which one device's traffic cannot be read.

Only the device of site b is unreadable, from 15 s on. It had no traffic, and gets 150 Gbps at 20 s.
With --control it has 5 Gbps before that.
"""

import json
import re
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [(-1000, 1000, 0, 1, 10.0), (20, 1000, 1, 2, 150.0)]
DRIVER = """
from device_driver import Device

class UnreadableDevice(Device):
    def __init__(self, context, config):
        super().__init__(context, config)
        self._unreadable_periods = [(15, 1000)] if config.site == 1 else []
"""


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, [{("a", "b"): 10.0}] * 10, options=["--gnmi-reads"]
    )
    traffic = TRAFFIC + [(-1000, 20, 1, 2, 5.0)] * IS_CONTROL
    (workspace.root / "schedule.json").write_text(json.dumps({"traffic": traffic}))
    (workspace.root / "unreadable.py").write_text(DRIVER)
    paths = f"{Path(device_driver.__file__).parent}:{workspace.root}"
    environment = {"PYTHONPATH": paths, "PYTHONDONTWRITEBYTECODE": "1"}
    cluster.start_node("controller-0")
    for name in cluster.routers:
        options = "--data-plane", "unreadable:UnreadableDevice"
        cluster.start_node(name, *options, environment=environment)
    cluster.wait_for_plans()
    cluster.sleep_until(35)
    carried_gbps = sum(json.loads((workspace.root / "flows-1.json").read_text())[1])
    if carried_gbps > 120:
        raise HarnessError(f"site b carried {carried_gbps} Gbps, so nothing was lost")
    cluster.sleep_until(52)
    for name in "controller-0", *cluster.routers:
        cluster.kill_node(name, signal.SIGTERM)
    output = workspace.run_geltrun("verify", "cluster", check=False).stdout
    print_log(output)
    verdict = re.search(r"^throughput +(\w+) +(.*)", output, re.MULTILINE)
    return verdict[1] == "held" and "unknown" not in verdict[2], (
        f"site b was unreadable for 37 s and carried {carried_gbps:.0f} of 150 Gbps;"
        f" observed throughput {verdict[1]}: {verdict[2]}"
    )


run_reproduction(check_promise)
