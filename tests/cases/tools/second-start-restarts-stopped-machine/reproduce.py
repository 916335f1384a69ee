"""SIGTERM to `start` must stop its nodes, also after a second `start` for an added standby.

With --control the standby is started with `geltrun node`.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_A, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

STANDBY = "controller-0-1"


def run_test(cluster):
    cluster.configure(cycle_s=30, row_gbps=[20] * 20)
    cluster.start_machines()
    require_condition(lambda: len(cluster.read_router_states()) == 6, 60, "routers run", 1)
    cluster.sleep_until(5)
    directory = cluster.get_machine_directory(HOST_A)
    inventory = json.loads((directory / "inventory.json").read_text())
    entry = {"host": HOST_A, "port": cluster.workspace.allocate_port(), "data_directory": "standby"}
    inventory["entries"][STANDBY] = entry
    for each in directory, cluster.directory:
        (each / "inventory.json").write_text(json.dumps(inventory))
    if IS_CONTROL:
        cluster.start_node(STANDBY, directory=directory)
    else:
        cluster.start_process(STANDBY, "start", directory, "--host", HOST_A)
    require_condition(lambda: cluster.get_controller_state(STANDBY), 60, "the standby runs", 1)
    time.sleep(10)
    cluster.stop_machine(HOST_A)
    time.sleep(20)
    routers = sorted(cluster.read_router_states())
    return bool(routers), "no router runs 20 s after SIGTERM", f"routers {routers} respond"


run_reproduction(run_test, MachineCluster)
