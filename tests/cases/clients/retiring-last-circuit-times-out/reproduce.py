"""`circuit retire` of a site's last circuit completes while all nodes run.

With --control the site has a second circuit.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction


def check_promise(workspace):
    links = [(*ends, 100) for ends in ("ab", "bc", "ac", "ad", *["bd"] * IS_CONTROL)]
    cluster = MonitoredCluster(workspace, links, [{("a", "b"): 10}] * 4, cycle_s=300)
    cluster.start_nodes()
    cluster.wait_for_plans()
    time.sleep(5)
    options = "--force", "--timeout", 45
    result = workspace.run_geltrun("circuit", "retire", "cluster", "c3", *options, check=False)
    print_log(workspace.run_geltrun("migrate", "status", "cluster", check=False).stdout)
    if result.returncode not in (0, 3):
        raise HarnessError(f"`circuit retire` was refused: {result.stderr}")
    return result.returncode, f"expected status 0; observed {result.returncode}: {result.stderr}"


run_reproduction(check_promise)
