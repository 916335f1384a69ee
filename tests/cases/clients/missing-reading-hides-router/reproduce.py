"""`status` shows a router whose driver lacks one link reading. --control omits the NaN."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("c", "a"): 20.0}] * 20
DEVICE_TRAFFIC = [(-100, 1000, 0, 1, 150.0), (-100, 1000, 2, 0, 20.0)]


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_replayers=False
    )
    schedule = {"traffic": DEVICE_TRAFFIC, "has_deliveries": True}
    schedule["unmeasured_sites"] = [] if IS_CONTROL else [0]
    (workspace.root / "schedule.json").write_text(json.dumps(schedule))
    directory = Path(__file__).resolve().parent
    environment = {"PYTHONPATH": f"{directory}:{directory.parent}", "PYTHONDONTWRITEBYTECODE": "1"}
    cluster.start_node("controller-0")
    for name in cluster.routers:
        cluster.start_node(name, "--data-plane", "partial_driver:Device", environment=environment)
    cluster.wait_for_plans()
    cluster.sleep_until(25)
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    first_counts = cluster.fetch_byte_counts()
    cluster.sleep_until(32)
    offered, admitted = cluster.fetch_byte_counts() - first_counts
    if admitted < 0.99 * offered:
        raise HarnessError(f"the routers admit {admitted / offered:.1%} before the drain")
    drain = workspace.run_geltrun("drain", "cluster", "--link", "c0", check=False)
    print_log(drain.stdout, drain.stderr)
    first_counts = cluster.fetch_byte_counts()
    cluster.sleep_until(55)
    offered, admitted = cluster.fetch_byte_counts() - first_counts
    return status["unreachable_nodes"] or drain.returncode != 2, (
        f"expected no unreachable node, no loss, and a refused drain; observed"
        f" {status['unreachable_nodes']}, {status['slices'][0]['lost_gbps']:.0f} Gbps lost, and"
        f" drain status {drain.returncode}, after which {1 - admitted / offered:.1%} is lost"
    )


run_reproduction(check_promise)
