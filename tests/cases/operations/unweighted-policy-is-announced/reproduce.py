"""K20, K21: a policy whose paths all have the weight 0 must be withdrawn from BGP.

With --control the traffic fits. --program=PATH runs another release's executable.
"""

import itertools
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.bgp import Gobgp
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 400), ("a", "c", 10), ("c", "d", 100), ("d", "e", 10)]
LINKS += [("b", "e", 100), ("e", "f", 400), ("f", "a", 10)]
PAIRS = list(itertools.permutations("abcdef", 2))
LOAD_FACTOR = 0.01 if IS_CONTROL else 1.0
RATES_GBPS = {(*pair, "bulk"): 5.0 * LOAD_FACTOR for pair in PAIRS}
RATES_GBPS |= {
    (*pair, "interactive"): (2.0, 150.0, 10.0, 40.0)[index % 4] * LOAD_FACTOR
    for index, pair in enumerate(PAIRS)
}
TRAFFIC = [RATES_GBPS] * 20


def check_promise(workspace):
    for argument in sys.argv:
        if argument.startswith("--program="):
            workspace.program = argument.removeprefix("--program=")
    daemon = Gobgp(workspace)
    options = "--gobgp-port", daemon.api_port
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC, cycle_s=5, options=options)
    cluster.start_nodes()
    cluster.wait_for_plans()
    require_condition(lambda: daemon.peer.routes, 60, "an announced policy")
    unweighted = {}
    for _ in range(60):
        time.sleep(0.5)
        # The weights of a planned policy with any flow sum to about 65,536.
        for key, route in daemon.peer.routes.items():
            if all(weight == 1 for weight, _ in route["paths"]):
                unweighted[key] = route["paths"]
    for key, paths in unweighted.items():
        print_log(key, paths)
    print_log(len(daemon.peer.routes), "policies are announced at the end")
    return bool(unweighted), (
        "expected: only planned weights at the BGP peer; "
        f"observed: {len(unweighted)} policies had the weight 1 on every path"
    )


run_reproduction(check_promise)
