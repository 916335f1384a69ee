"""Without --force, a drain must lose at most 1%, also once a frozen slice's faults end (O20).

Both routers of the frozen slice are down during the drain. With --lost-disk, its controller is
paused instead, and one router has lost its disk. --control keeps the other router, or the disk.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction, wait_until
from operations.frozen_spur import OSL_SITE, RATES_GBPS, SPUR_LINKS

ROUTER = f"router-{OSL_SITE}"


def run_test(cluster):
    cluster.start_cluster(cycle_s=20, links=SPUR_LINKS, rates_gbps=RATES_GBPS, slice_count=3)
    network = cluster.read_active_network()
    slice_index = int(network.site_slice[OSL_SITE])
    cluster.require_success("drain", "cluster", "--link=OSL-FRA")
    cluster.require_success("freeze", "cluster", f"--slice={slice_index}")
    cluster.require_success("undrain", "cluster", "--link=OSL-FRA")
    controller = cluster.processes[f"controller-{slice_index}"]
    if "--lost-disk" in sys.argv:
        controller.send_signal(signal.SIGSTOP)
        cluster.kill_node(ROUTER)
        if not IS_CONTROL:
            shutil.rmtree(cluster.get_node_directory(ROUTER) / "data" / ROUTER)
        cluster.start_node(ROUTER)
        if not wait_until(lambda: OSL_SITE in cluster.read_router_states(), 30):
            raise HarnessError(f"{ROUTER} does not respond after 30 s")
    else:
        for site in [OSL_SITE] if IS_CONTROL else network.find_slice_routers(slice_index):
            cluster.kill_node(f"router-{site}")
    time.sleep(5)
    process = cluster.start_command("drain", "cluster", "--link=OSL-AMS", "--timeout=60")
    wait_until(lambda: process.poll() is not None or cluster.read_intent().drained_links, 150)
    controller.send_signal(signal.SIGCONT)
    for node in set(cluster.nodes) - cluster.processes.keys():
        cluster.start_node(node)
    result = cluster.finish_command(process)
    fraction = cluster.measure_settled_fraction(25, 10)
    return (
        fraction < 0.99,
        "the command exits with 2, or at least 99% is delivered",
        f"it exits with {result.returncode}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
