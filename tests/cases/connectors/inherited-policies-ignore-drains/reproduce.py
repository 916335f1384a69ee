"""O11 and K22: once a drain returns, a running controller announces no path over its link.

The controller has no telemetry, and is restarted before the drain. With --control, it is not.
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
    measure_delay,
    print_log,
    require_condition,
    run_reproduction,
)

LINKS = [("a", "b", 100, 1, ""), ("a", "c", 100, 5, ""), ("b", "c", 100, 5, "")]
TRAFFIC = {("a", "b"): 20.0, ("b", "a"): 20.0}
CYCLE_S = 10
MAX_DELAY_S = 3


def check_promise(workspace):
    def uses_drained_link():
        paths = cluster.list_announced_paths().get(("a", "b", "default"), ())
        return any(routers == ("a", "b") for _, routers in paths)

    cluster = ConnectorCluster(workspace, LINKS, TRAFFIC, CYCLE_S)
    cluster.start_nodes()
    cluster.wait_for_plans()
    require_condition(uses_drained_link, 60, "a policy over the link a-b")
    cluster.kill_node("replayer-0")
    time.sleep(2.5 * CYCLE_S)
    if not IS_CONTROL:
        cluster.kill_node("controller-0")
        cluster.start_node("controller-0")
        require_condition(lambda: cluster.get_controller_state("controller-0"), 30, "a start")
    print_log(workspace.run_geltrun("drain", "cluster", "--link", "a-b").stdout)
    cluster.print_states("the drain has returned")
    delay_s = measure_delay(lambda: not uses_drained_link(), 6 * CYCLE_S)
    if not cluster.daemons[0].peer.is_established:
        raise HarnessError("the BGP session is down")
    delay_s = 6 * CYCLE_S if delay_s is None else delay_s
    return (
        delay_s > MAX_DELAY_S,
        "no announced path over the drained link",
        f"one for {delay_s:.0f} s after the command, in cycles of {CYCLE_S} s",
    )


run_reproduction(check_promise)
