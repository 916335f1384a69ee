"""A bundle that is overloaded for 0.4 s after a member fails does not fail `verify`.

The devices report each failure to their routers after 0.4 s. With --control they do so at once.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("a", "b", 100), ("b", "c", 100)]
# The three failures start at different phases of the routers' readings, which are 1 s apart.
FAILURES = [(10 + 20.33 * k, 15 + 20.33 * k, 0) for k in range(3)]


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, [{("a", "b"): 150.0}] * 10, cycle_s=20, options=["--gnmi-reads"]
    )
    device_driver.start_devices(
        cluster,
        traffic=[(-1000, 1000, 0, 1, 150.0)],
        failures=FAILURES,
        detection_delay_s=0 if IS_CONTROL else 0.4,
    )
    for start_s, _, _ in FAILURES:
        cluster.sleep_until(start_s + 0.7)
        metrics = cluster.fetch_metrics("router-0")
        if (ratio := metrics['geltrun_link_utilization_ratio{neighbour="b"}']) > 1.000001:
            raise HarnessError(f"utilization is {ratio} after 0.7 s; expected at most 1")
    cluster.sleep_until(68)
    output = workspace.run_geltrun("verify", "cluster", check=False).stdout
    print_log(output)
    verdict = re.search(r"^overload +(\w+) +(.*)", output, re.MULTILINE)
    return verdict[1] == "violated", (
        "every overload ended within 0.7 s of its failure, so expected held;"
        f" observed {verdict[1]}: {verdict[2]}"
    )


run_reproduction(check_promise)
