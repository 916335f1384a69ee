"""`migrate prepare` predicts no loss, and drops the traffic that an heir was carrying.

a1 is drained, the controller is down, and a2 carries site a on its safe plan with the allowance of
a1. The migration only adds a soft ceiling of 100%. --control leaves a1 in service.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("hub", "d", 100, 10)]
SCENARIO = SiteScenario(["a1", "a2", "hub", "d"], LINKS, {("a", "d", "interactive"): 80}, 1, 10)
POLICY = "[[ceilings]]\nmax_utilization = 1.0\n"


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        if not IS_CONTROL:
            cluster.run_command("drain", "--router=a1")
        cluster.kill_node("controller-0")
        cluster.provision_next(SCENARIO, "--policy", workspace.write_file("next.toml", POLICY))
        cluster.wait_for_kind("safe", 90)
        time.sleep(8)
        offered_gbps, before_gbps = cluster.measure_traffic(3, "before the command:")
        if before_gbps < 0.99 * offered_gbps:
            raise HarnessError(f"admitted_gbps is {before_gbps}; expected {offered_gbps}")
        result = cluster.run_command("migrate", "prepare", "--to=next", expected_statuses=(0, 2))
        time.sleep(10)
        _, after_gbps = cluster.measure_traffic(10, "20 s after it:")
        cluster.require_running_nodes()
    prediction = [line for line in result.stdout.splitlines() if line.startswith("Predicted")]
    return (
        result.returncode == 0 and after_gbps < 0.99 * before_gbps,
        "a refusal, or no loss of interactive traffic",
        f"status {result.returncode}, {prediction}; {before_gbps:.1f} Gbps admitted before the "
        f"command and {after_gbps:.1f} Gbps after it",
    )


run_reproduction(reproduce_bug)
