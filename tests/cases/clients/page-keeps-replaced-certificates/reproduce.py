"""An open page follows a restart with new certificates. --control keeps the old ones."""

import json
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import (
    GELTRUN,
    IS_CONTROL,
    HarnessError,
    fetch_text,
    require_condition,
    run_reproduction,
)

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("c", "a"): 20.0}] * 20


def check_promise(workspace):
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC)
    workspace.run_geltrun("certify", "cluster", "authority")
    cluster.start_nodes()
    port = workspace.allocate_port()
    workspace.start_process("web", [GELTRUN, "web", "cluster", "--port", port])

    def fetch_phase():
        return json.loads(fetch_text(f"http://127.0.0.1:{port}/state.json"))["phase"]

    cluster.sleep_until(5)
    require_condition(lambda: fetch_phase() == "live", 60, "the badge live")
    for name in cluster.nodes:
        cluster.kill_node(name, signal.SIGTERM)
    if not IS_CONTROL:
        shutil.move(cluster.directory / "certificates", workspace.root / "old-certificates")
        workspace.run_geltrun("certify", "cluster", "new-authority")
    cluster.start_nodes()
    time.sleep(45)
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    if status["origin"] != "live" or status["unreachable_nodes"]:
        raise HarnessError(f"the cluster has not restarted: {status}")
    phase = fetch_phase()
    return (
        phase != "live",
        f"expected the badge live, as status reaches all nodes; observed {phase}",
    )


run_reproduction(check_promise)
