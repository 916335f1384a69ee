"""`events` must list a scenario's `router_drain` only if the router was drained.

The machine has only its nodes' certificates, as the deployment guide says. With --control it has
the operator's too.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

SETTINGS = """format_version = 4
[[events]]
kind = "router_drain"
router = "osl"
start_cycle = 1
end_cycle = 3
"""


def run_test(cluster):
    cluster.start_delay_s = 30
    cluster.configure_cluster(cycle_s=10, has_tls=True, settings=SETTINGS)
    directory = shutil.copytree(cluster.directory, cluster.root / "machine")
    for path in () if IS_CONTROL else list(directory.glob("certificates/operator.*")):
        path.unlink()
    cluster.start_process("machine", "start", directory, f"--host={cluster.host}")
    cluster.sleep_until_cycle(2.3)
    is_drained = bool(cluster.read_intent().drained_sites)
    cluster.sleep_until_cycle(4)
    shutil.copytree(directory / "logs", cluster.directory / "logs")
    entries = cluster.read_json("events", "cluster")["events"]
    is_listed = any(each["kind"] == "router_drain" for each in entries)
    return (
        is_listed != is_drained,
        "`events` lists the drain exactly if the routers had it",
        f"it is listed: {is_listed}; the routers had it: {is_drained}",
    )


run_reproduction(run_test, CircuitCluster)
