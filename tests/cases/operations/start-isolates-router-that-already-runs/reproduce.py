"""`geltrun start` beside a router that `geltrun node` already runs must change nothing (O10)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction, wait_until


def run_test(cluster):
    cluster.has_own_directories = False
    cluster.configure_cluster(cycle_s=10)
    if not IS_CONTROL:
        cluster.start_node("router-5")
        time.sleep(5)
    supervisor = cluster.start_command("start", "cluster", f"--host={cluster.host}")
    try:
        cluster.sleep_until_cycle(2)
        if not wait_until(lambda: len(cluster.read_router_states()) == 6, 30):
            raise HarnessError(f"a router is down; start's status is {supervisor.poll()}")
        fraction = cluster.measure_settled_fraction(15, 10)
        state = cluster.read_router_states()[5]
        cluster.run_command("status", "cluster")
    finally:
        supervisor.terminate()
        cluster.finish_command(supervisor)
    return (
        fraction < 0.99,
        "all traffic is delivered, and osl receives 100 Gbps",
        f"{fraction:.1%} is delivered, and osl receives {state.delivered_gbps:.0f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
