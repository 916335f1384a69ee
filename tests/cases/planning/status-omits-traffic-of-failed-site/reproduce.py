"""``status`` counts the traffic of a failed or cut-off site as offered and lost.

With --control each site is one router, and the scenario has no routers.csv.
"""

import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.four_site_cluster import PAIR_GBPS, TOTAL_GBPS, RouterCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

EVENTS = """
[[events]]
kind = "router_restart"
site = "B"
start_cycle = 1
end_cycle = 2

[[events]]
kind = "link_down"
srlg = "d-duct"
start_cycle = 3
"""
LOST_GBPS = 6 * PAIR_GBPS  # from and to one site


def read_totals(cluster, *options):
    status = cluster.run_query("status", *options)
    lost_gbps = sum(each["lost_gbps"] or 0 for each in status["slices"])
    print_log(options, {key: value for key, value in status.items() if key.endswith("_gbps")})
    return round(status["offered_gbps"]), round(lost_gbps)


def check_promise(workspace):
    with RouterCluster(workspace, has_routers=not IS_CONTROL, settings=EVENTS) as cluster:
        cluster.start_process("machine", "start", "cluster", "--host=127.0.0.1")
        observed = []
        for cycle in 1.5, 3.5:
            cluster.sleep_until_cycle(cycle)
            observed.append(read_totals(cluster))
        cluster.sleep_until_cycle(4.1)
        cluster.kill_node("machine", signal.SIGTERM)
        observed += [read_totals(cluster, "--cycle", cycle) for cycle in (1, 3)]
    expected = round(TOTAL_GBPS), round(LOST_GBPS)
    has_bug = any(abs(a - b) > 10 for each in observed for a, b in zip(each, expected, strict=True))
    return has_bug, f"(offered, lost) of {expected} Gbps", f"live and from the logs {observed}"


run_reproduction(check_promise)
