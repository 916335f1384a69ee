"""A load that one device cannot read does not hide the overload that another device measures.

A bundle of site a is at 150% for 4 s. The device of site c reports NaN as its link's load.
With --control it reports 0.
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

LINKS = [("a", "b", 100), ("a", "b", 100), ("b", "c", 100)]
DRIVER = """
from device_driver import Device

class IncompleteDevice(Device):
    def read_state(self, status, allowance, now_s):
        state = super().read_state(status, allowance, now_s)
        if self.config.site == 2:
            state.slice_load_gbps[:] = float("%s")
        return state
"""


def check_promise(workspace):
    traffic = [{("a", "b"): 150.0}] * 10
    cluster = MonitoredCluster(workspace, LINKS, traffic, options=["--gnmi-reads"])
    schedule = {
        "traffic": [(-1000, 1000, 0, 1, 150.0)],
        "failures": [(14, 21, 0)],
        "detection_delay_s": 4,
    }
    (workspace.root / "schedule.json").write_text(json.dumps(schedule))
    (workspace.root / "incomplete.py").write_text(DRIVER % ("0" if IS_CONTROL else "nan"))
    paths = f"{Path(device_driver.__file__).parent}:{workspace.root}"
    environment = {"PYTHONPATH": paths, "PYTHONDONTWRITEBYTECODE": "1"}
    cluster.start_node("controller-0")
    for name in cluster.routers:
        options = "--data-plane", "incomplete:IncompleteDevice"
        cluster.start_node(name, *options, environment=environment)
    cluster.wait_for_plans()
    cluster.sleep_until(17)
    load_gbps = max(json.loads((workspace.root / "flows-0.json").read_text())[0])
    if load_gbps < 110:
        raise HarnessError(f"the member of 100 Gbps carried only {load_gbps} Gbps")
    cluster.sleep_until(26)
    for name in "controller-0", *cluster.routers:
        cluster.kill_node(name, signal.SIGTERM)
    result = workspace.run_geltrun("verify", "cluster", check=False)
    print_log(result.stdout, result.stderr)
    verdict = re.search(r"^overload +(\w+) +(.*)", result.stdout, re.MULTILINE)
    return verdict[1] == "held", (
        f"3 s after a failure, 100 Gbps of capacity carried {load_gbps:.0f} Gbps;"
        f" observed overload {verdict[1]}: {verdict[2]}"
    )


run_reproduction(check_promise)
