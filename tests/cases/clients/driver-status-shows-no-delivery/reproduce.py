"""Live and past status agree on the delivered traffic. With --control the driver measures it."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import GELTRUN, IS_CONTROL, HarnessError, fetch_text, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("c", "a"): 20.0}] * 20
DEVICE_TRAFFIC = [(-100, 1000, 0, 1, 40.0), (-100, 1000, 2, 0, 20.0)]


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_replayers=False
    )
    device_driver.start_devices(cluster, traffic=DEVICE_TRAFFIC, has_deliveries=IS_CONTROL)
    port = workspace.allocate_port()
    workspace.start_process("web", [GELTRUN, "web", "cluster", "--port", port])

    def read_status(*options):
        return json.loads(workspace.run_geltrun("status", "cluster", "--json", *options).stdout)

    cluster.sleep_until(25)
    live = read_status()
    page = json.loads(fetch_text(f"http://127.0.0.1:{port}/state.json"))
    cluster.sleep_until(40)
    past = read_status("--time", live["time"])
    if past["delivered_gbps"] < 59:
        raise HarnessError(f"the cluster delivered {past['delivered_gbps']} of 60 Gbps")
    return live["delivered_gbps"] < 59, (
        f"expected 60 Gbps delivered; live status shows {live['delivered_gbps']:.1f},"
        f" --time shows {past['delivered_gbps']:.1f}, the page {page['promises']['throughput']}"
    )


run_reproduction(check_promise)
