"""K21: a policy with an exclusion stays announced, also by a restarted controller.

The controller has no telemetry. With --control, it is not restarted.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.connector_cluster import ConnectorCluster
from harness.workspace import (
    IS_CONTROL,
    HarnessError,
    print_log,
    require_condition,
    run_reproduction,
)

# The IGP's shortest path from a to b is the excluded link.
LINKS = [("a", "b", 100, 1, "satellite"), ("a", "c", 100, 5, ""), ("b", "c", 100, 5, "")]
TRAFFIC = {("a", "b"): 20.0, ("b", "a"): 20.0}
POLICY = '[[exclusions]]\ntags = ["satellite"]\n'
KEY = "a", "b", "default"
CYCLE_S = 5


def check_promise(workspace):
    cluster = ConnectorCluster(workspace, LINKS, TRAFFIC, CYCLE_S, policy=POLICY)
    cluster.start_nodes()
    cluster.wait_for_plans()
    require_condition(lambda: cluster.list_announced_paths()[KEY], 60, "the policy of a to b")
    print_log("before:", cluster.list_announced_paths())
    cluster.kill_node("replayer-0")
    if not IS_CONTROL:
        cluster.kill_node("controller-0")
        cluster.start_node("controller-0")
    time.sleep(8 * CYCLE_S)
    paths = cluster.list_announced_paths()
    print_log("after:", paths)
    is_standby = cluster.fetch_metrics("controller-0")["geltrun_controller_standby"]
    if is_standby or not cluster.daemons[0].peer.is_established:
        raise HarnessError("the controller does not lead, or the BGP session is down")
    return (
        KEY not in paths,
        "the policy of a to b stays announced, so that its traffic does not follow the IGP",
        f"its segment lists are {paths[KEY]}" if KEY in paths else "it is withdrawn",
    )


run_reproduction(check_promise)
