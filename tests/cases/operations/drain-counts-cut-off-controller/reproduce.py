"""A drain must not count on a controller that responds to the operator, but reaches no router.

With --control the restarted controller reaches its routers.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=120)
    cluster.kill_node("controller-0")
    routers = [] if IS_CONTROL else [f"router-{site}" for site in range(cluster.site_count)]
    cluster.set_unreachable_nodes(cluster.get_node_directory("controller-0"), routers)
    cluster.start_node("controller-0")
    time.sleep(10)
    output = cluster.run_command("drain", "cluster", "--link=OSL-AMS", "--dry-run").stdout
    is_counted = "Slice 0 has no controller" not in output
    return (
        is_counted != IS_CONTROL,
        "slice 0 is predicted on its safe plans only if its controller is cut off",
        f"it is predicted {'with new plans' if is_counted else 'on its safe plans'}",
    )


run_reproduction(run_test, CircuitCluster)
