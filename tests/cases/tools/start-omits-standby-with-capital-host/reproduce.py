"""`start` must run a standby whose added entry spells the host as the inventory's CSV file did.

That spelling has capitals. With --control the entry has none.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction, wait_until

HOST, STANDBY = "LocalHost", "controller-0-1"


def run_test(cluster):
    cluster.host = HOST
    cluster.configure_cluster(has_tls=True)
    path = cluster.directory / "inventory.json"
    inventory = json.loads(path.read_text())
    inventory["entries"][STANDBY] = {
        "host": HOST.lower() if IS_CONTROL else HOST,
        "port": cluster.workspace.allocate_port(),
        "data_directory": "standby",
    }
    path.write_text(json.dumps(inventory))
    if cluster.run_command("certify", "cluster", "authority").returncode == 2:
        return False, "`certify` refuses the entry"
    cluster.start_process("machine", "start", "cluster", f"--host={HOST}")
    require_condition(lambda: cluster.get_controller_state("controller-0"), 60, "a leader runs", 1)
    is_running = bool(wait_until(lambda: cluster.get_controller_state(STANDBY), 20, 1))
    is_named = STANDBY in cluster.read_output("machine")
    return (
        not (is_running or is_named),
        f"{STANDBY} runs, or `start` names it",
        f"it runs: {is_running}; it is named: {is_named}",
    )


run_reproduction(run_test, CircuitCluster)
