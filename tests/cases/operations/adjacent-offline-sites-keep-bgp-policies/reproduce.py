"""O18, K20: no BGP policy may cross a retired link, even that of a site that is switched off.

Two adjacent drained sites stop together. With --control they stop 3 s apart.
"""

import itertools
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.bgp import Gobgp
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

LINKS = [(*ends, 100) for ends in ("bc", "ab", "bd", "cd", "eb", "ae")]
LINK_LABELS = {100_000, 100_001}  # of link 0
TRAFFIC = [dict.fromkeys(itertools.permutations("abcde", 2), 1.0)] * 20


def check_promise(workspace):
    def find_crossing_sites():
        return {
            site
            for (site, _, _), route in daemon.peer.routes.items()
            if any(LINK_LABELS.intersection(labels) for _, labels in route["paths"])
        }

    daemon = Gobgp(workspace)
    options = "--gobgp-port", daemon.api_port
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC, cycle_s=60, options=options)
    cluster.start_nodes()
    cluster.wait_for_plans()
    require_condition(lambda: {0, 4} <= find_crossing_sites(), 60, "policies over link 0")
    workspace.run_geltrun("drain", "cluster", "--site", "a", "e")
    cluster.processes["router-0"].kill()
    if IS_CONTROL:
        time.sleep(3)
    cluster.kill_node("router-4")
    workspace.run_geltrun("circuit", "retire", "cluster", "c0")
    time.sleep(10)
    sites = sorted(find_crossing_sites())
    return bool(sites), f"expected: no policy crosses link 0; observed: those of sites {sites} do"


run_reproduction(check_promise)
