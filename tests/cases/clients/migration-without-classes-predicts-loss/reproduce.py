"""`migrate prepare` predicts the true loss of marked traffic under a deployment without classes.

With --control the new deployment has classes.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction


def check_promise(workspace):
    traffic = {("a", "b", "interactive"): 10, ("a", "b", "bulk"): 30}
    links = [(*ends, 100) for ends in ("ab", "bc", "ac")]
    cluster = MonitoredCluster(workspace, links, [traffic] * 40, cycle_s=8, start_delay_s=10)
    cluster.start_nodes()
    cluster.wait_for_plans()
    (workspace.root / "recent.csv").write_text(
        "source,target,rate_gbps,class\n"
        + ("a,b,10,interactive\na,b,31,bulk\n" if IS_CONTROL else "a,b,41,default\n")
    )
    workspace.run_geltrun("import", "scenario/links.csv", "recent", "--traffic", "recent.csv")
    options = "--from", "cluster", "--workers", 1, "--training-samples", 8
    workspace.run_geltrun("provision", "recent", "new", *options)
    arguments = "migrate", "prepare", "cluster", "--to", "new"
    output = workspace.run_geltrun(*arguments, check=False).stdout
    if "Predicted loss" not in output:
        raise HarnessError(f"the output has no prediction: {output}")
    workspace.run_geltrun(*arguments, "--force")
    for step in "commit", "finish":
        workspace.run_geltrun("migrate", step, "cluster", "--to", "new", "--timeout", 40)
    time.sleep(12)
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    has_loss = status["delivered_gbps"] < 0.99 * status["offered_gbps"]
    return has_loss == ("Predicted loss: none" in output), (
        f"{output.splitlines()[0]} Afterwards {status['delivered_gbps']:.1f} Gbps are delivered."
    )


run_reproduction(check_promise)
