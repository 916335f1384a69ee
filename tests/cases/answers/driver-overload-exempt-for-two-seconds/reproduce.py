"""`verify` exempts only one second of overload after a member of a driver's bundle fails.

The device reports each failure 1.7 s late, and the bundle is at 150% meanwhile. The failures start
0.05 s after a whole second. With --control they start 0.9 s after one.
"""

import json
import math
import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("a", "b", 100), ("b", "c", 100)]
DETECTION_DELAY_S = 1.7
MEMBER_GBPS = 100


def measure_overload(workspace, failed_at_s):
    """Return for how long the device of site a sends over 105% of the remaining member."""
    time.sleep(max(failed_at_s - time.time(), 0))
    while max(json.loads((workspace.root / "flows-0.json").read_text())[0]) > 1.05 * MEMBER_GBPS:
        if time.time() > failed_at_s + 4:
            break
        time.sleep(0.01)
    return round(time.time() - failed_at_s, 2)


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, [{("a", "b"): 150.0}] * 10, options=["--gnmi-reads"]
    )
    first_s = math.ceil(cluster.epoch_s) - cluster.epoch_s + (0.9 if IS_CONTROL else 0.05)
    failures = [(first_s + start_s, first_s + start_s + 4, 0) for start_s in (14, 34)]
    device_driver.start_devices(
        cluster,
        traffic=[(-1000, 1000, 0, 1, 150.0)],
        failures=failures,
        detection_delay_s=DETECTION_DELAY_S,
    )
    durations_s = [measure_overload(workspace, cluster.epoch_s + each[0]) for each in failures]
    if min(durations_s) < 1.5:
        raise HarnessError(f"the overloads lasted only {durations_s} s")
    cluster.sleep_until(42)
    for name in "controller-0", *cluster.routers:
        cluster.kill_node(name, signal.SIGTERM)
    output = workspace.run_geltrun("verify", "cluster", check=False).stdout
    print_log(output, workspace.run_geltrun("events", "cluster").stdout)
    verdict = re.search(r"^overload +(\w+) +(.*)", output, re.MULTILINE)
    return verdict[1] == "held", (
        f"the bundle was at 150% for {durations_s} s after its member failed;"
        f" observed overload {verdict[1]}: {verdict[2]}"
    )


run_reproduction(check_promise)
