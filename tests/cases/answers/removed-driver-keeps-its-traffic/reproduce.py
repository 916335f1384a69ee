"""A router that is restarted without its driver is judged on the traffic that it has from then on.

Router a starts with a driver whose device is idle, and restarts as an emulated router at 4 s. Its
slice is frozen, and its traffic rises at 30 s. With --control it is emulated from the start.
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
TRAFFIC = [{("a", "b"): 10.0, ("b", "c"): 10.0}] * 3 + [{("a", "b"): 190.0, ("b", "c"): 10.0}] * 7


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC)
    (workspace.root / "schedule.json").write_text('{"traffic": []}')
    paths = str(Path(device_driver.__file__).parent)
    environment = {"PYTHONPATH": paths, "PYTHONDONTWRITEBYTECODE": "1"}
    options = () if IS_CONTROL else ("--data-plane", "device_driver:Device")
    cluster.start_node("router-0", *options, environment=environment)
    cluster.start_nodes(excluded=["router-0"])
    cluster.wait_for_plans()
    cluster.sleep_until(4)
    cluster.kill_node("router-0", signal.SIGTERM)
    cluster.start_node("router-0")
    cluster.sleep_until(17)
    workspace.run_geltrun("freeze", "cluster", "--slice", 0)
    cluster.sleep_until(44)
    live = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    cluster.sleep_until(52)
    for name in cluster.nodes:
        cluster.kill_node(name, signal.SIGTERM)
    past = workspace.run_geltrun("status", "cluster", "--json", "--time", live["time"]).stdout
    print_log(workspace.run_geltrun("report", "cluster", check=False).stdout)
    cycle = json.loads((cluster.directory / "report.json").read_text())["cycles"][4]
    keys = "offered_gbps", "delivered_gbps"
    figures = [[round(each[key]) for key in keys] for each in (live, json.loads(past), cycle)]
    output = workspace.run_geltrun("verify", "cluster", check=False).stdout
    verdict = re.search(r"^throughput +(.*)", output, re.MULTILINE)[1]
    return figures[0][0] != figures[1][0] or figures[0][0] != figures[2][0], (
        f"expected the live (offered, delivered) Gbps {figures[0]}; observed {figures[1]} in the"
        f" past state, {figures[2]} in the report, and throughput {verdict}"
    )


run_reproduction(check_promise)
