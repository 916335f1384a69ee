"""An inventory's host 127.0.0.010 must be refused, or mean 127.0.0.10.

With --control it is written without the zero.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import psutil

from harness.circuit_cluster import SITES, CircuitCluster, write_scenario
from harness.cluster import list_routers, list_slice_nodes
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def run_test(cluster):
    def list_addresses():
        sockets = psutil.Process(process.pid).net_connections("tcp")
        return [each.laddr.ip for each in sockets if each.status == psutil.CONN_LISTEN]

    write_scenario(cluster.root / "scenario")
    cluster.host, cluster.has_own_directories = "127.0.0.10" if IS_CONTROL else "127.0.0.010", False
    inventory = cluster.write_inventory([*list_slice_nodes(2), *list_routers(len(SITES))])
    options = f"--inventory={inventory}", "--output=cluster"
    if cluster.run_command("configure", "scenario", *options).returncode == 2:
        return False, "`configure` refuses the host"
    cluster.require_success("certify", "cluster", "authority")
    process = cluster.start_node("router-0")
    addresses = require_condition(list_addresses, 60, "router-0 listens")
    return addresses != ["127.0.0.10"], "router-0 listens on 127.0.0.10", f"on {addresses}"


run_reproduction(run_test, CircuitCluster)
