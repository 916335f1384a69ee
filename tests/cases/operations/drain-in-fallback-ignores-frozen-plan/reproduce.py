"""Without --force, a drain must lose at most 1%, also once a frozen slice leaves fallback (O20)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction, wait_until
from operations.frozen_spur import OSL_SITE, start_frozen_cluster


def run_test(cluster):
    controller = f"controller-{start_frozen_cluster(cluster, cycle_s=12)}"
    cluster.kill_node(controller)
    if not IS_CONTROL and not wait_until(
        lambda: cluster.read_router_states()[OSL_SITE].status.kind == "safe", 70
    ):
        raise HarnessError("the router of osl has not fallen back after 70 s")
    result = cluster.run_command("drain", "cluster", "--link=OSL-AMS")
    earlier_fraction = cluster.measure_settled_fraction(2, 3)
    cluster.start_node(controller)
    fraction = cluster.measure_settled_fraction(30, 10)
    return (
        fraction < 0.99,
        "the drain exits with 2, or at least 99% is delivered",
        f"it exits with {result.returncode}; {earlier_fraction:.1%} is delivered without the "
        f"controller, and {fraction:.1%} with it",
    )


run_reproduction(run_test, CircuitCluster)
