"""Once ``drain`` returns, no announced SR Policy uses the link. --control omits the freeze."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.bgp import Gobgp
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import (
    IS_CONTROL,
    HarnessError,
    print_log,
    require_condition,
    run_reproduction,
)

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("b", "a"): 40.0, ("c", "a"): 5.0}] * 20
DRAINED_LABELS = {100000, 100001}  # the adjacency SIDs of link 0


def check_promise(workspace):
    daemon = Gobgp(workspace)
    options = "--gobgp-port", daemon.api_port
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC, cycle_s=5, options=options)
    cluster.start_nodes()
    cluster.wait_for_plans()

    def count_policies_on_link():
        return sum(
            any(DRAINED_LABELS.intersection(labels) for _, labels in route["paths"])
            for route in daemon.peer.routes.values()
        )

    require_condition(count_policies_on_link, 60, "a policy over link 0")
    if not IS_CONTROL:
        workspace.run_geltrun("freeze", "cluster", "--slice", 0)
    print_log(workspace.run_geltrun("drain", "cluster", "--link", "c0").stdout)
    time.sleep(2)
    early_count = count_policies_on_link()
    time.sleep(22)  # longer than one lease
    late_count = count_policies_on_link()
    if not daemon.peer.is_established:
        raise HarnessError("the BGP session is down")
    return early_count or late_count, (
        "expected no policy over the drained link at the BGP peer;"
        f" observed {early_count} after 2 s and {late_count} after 24 s"
    )


run_reproduction(check_promise)
