"""`show link` must give no capacity to a bundle whose only member is down.

The agent of osl stops, and its device keeps the signal. With --control the routers are emulated.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def run_test(cluster):
    def read_link():
        return cluster.read_json("show", "cluster", "link", "ams", "osl")

    def has_state(state):
        return (link := read_link()) and link["members"][0]["state"] == state

    cluster.has_own_directories = False
    cluster.configure_cluster()
    environment = {"PYTHONPATH": str(Path(__file__).parent), "PYTHONDONTWRITEBYTECODE": "1"}
    for node in () if IS_CONTROL else cluster.routers:
        cluster.start_node(node, "--data-plane=signal_driver:SignalDriver", environment=environment)
    cluster.start_nodes()
    cluster.sleep_until(5)
    require_condition(lambda: has_state("up"), 60, "OSL-AMS is up", 1)
    cluster.kill_node("router-5")
    require_condition(lambda: has_state("down"), 60, "OSL-AMS is down", 1)
    time.sleep(5)
    link = read_link()
    capacity_gbps = link["directions"][0]["capacity_gbps"]
    budget_gbps = sum(row["budget_gbps"] for row in link["slices"])
    return (
        capacity_gbps > 0 or budget_gbps > 0,
        "no capacity and no budget from ams to osl, whose only link is down",
        f"a capacity of {capacity_gbps:g} Gbps, and budgets of {budget_gbps:g} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
