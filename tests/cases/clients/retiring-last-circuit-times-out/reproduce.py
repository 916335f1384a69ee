"""`circuit retire` of a site's last circuit completes while all nodes run.

With --control the site has a second circuit.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import harness


def check_promise(workspace):
    links = [(*ends, 100) for ends in ("ab", "bc", "ac", "ad", *["bd"] * harness.IS_CONTROL)]
    cluster = harness.Cluster(workspace, links, [{("a", "b"): 10}] * 4, cycle_s=300)
    cluster.start_all()
    cluster.wait_for_plans()
    time.sleep(5)
    options = "--force", "--timeout", 45
    result = workspace.run_geltrun("circuit", "retire", "cluster", "c3", *options, check=False)
    harness.log(workspace.run_geltrun("migrate", "status", "cluster", check=False).stdout)
    if result.returncode not in (0, 3):
        raise harness.HarnessError(f"`circuit retire` was refused: {result.stderr}")
    return result.returncode, f"expected status 0; observed {result.returncode}: {result.stderr}"


harness.run_reproduction(check_promise)
