"""``plan CLUSTER --lowest-peak`` starts from the cluster's drained routers and sites.

With router a1 or site A drained, the 90 Gbps to site D must cross one link of 200 Gbps. The 30 Gbps
from site A may still use their own link if only the site is drained.
With --control the links of a1 are drained instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.four_site_cluster import RouterCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

DRAINS = [(("--router", "a1"), 90 / 200), (("--site", "A"), 60 / 200)]
CONTROL_DRAINS = [(("--link", "da", "ab1", "ca1"), 90 / 200)]


def check_promise(workspace):
    drains, observed = CONTROL_DRAINS if IS_CONTROL else DRAINS, []
    with RouterCluster(workspace) as cluster:
        cluster.start_nodes()
        cluster.wait_for_traffic()
        for options, _ in drains:
            cluster.run_geltrun("drain", "cluster", *options)
            time.sleep(4)
            plan = cluster.run_query("plan", "--lowest-peak")
            print_log(plan["notes"], plan["summary"])
            observed.append(round(plan["lowest_peak_utilization"], 3))
            cluster.run_geltrun("undrain", "cluster", *options)
            time.sleep(4)
    expected = [utilization for _, utilization in drains]
    has_bug = any(abs(a - b) > 0.02 for a, b in zip(observed, expected, strict=True))
    return has_bug, f"lowest peaks of {expected}", observed


run_reproduction(check_promise)
