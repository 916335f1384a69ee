"""Once ``drain`` returns, no announced SR Policy uses the link. --control omits the freeze."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import harness

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [{("a", "b"): 40.0, ("b", "a"): 40.0, ("c", "a"): 5.0}] * 20
DRAINED_LABELS = {100000, 100001}  # the adjacency SIDs of link 0


def check_promise(workspace):
    daemon = harness.Gobgp(workspace)
    options = "--gobgp-port", daemon.api_port
    cluster = harness.Cluster(workspace, LINKS, TRAFFIC, cycle_s=5, options=options)
    cluster.start_all()
    cluster.wait_for_plans()

    def count_policies_on_link():
        return sum(
            any(DRAINED_LABELS.intersection(labels) for _, labels in route["paths"])
            for route in daemon.peer.routes.values()
        )

    harness.wait_until(count_policies_on_link, 60, "a policy over link 0")
    if not harness.IS_CONTROL:
        workspace.run_geltrun("freeze", "cluster", "--slice", 0)
    harness.log(workspace.run_geltrun("drain", "cluster", "--link", "c0").stdout)
    time.sleep(2)
    early_count = count_policies_on_link()
    time.sleep(22)  # longer than one lease
    late_count = count_policies_on_link()
    if not daemon.peer.is_established:
        raise harness.HarnessError("the BGP session is down")
    return early_count or late_count, (
        "expected no policy over the drained link at the BGP peer;"
        f" observed {early_count} after 2 s and {late_count} after 24 s"
    )


harness.run_reproduction(check_promise)
