"""`drain --link` predicts no loss, and cuts off a site whose traffic a drained router forwards.

a1 is drained. The uplink of a2 then fails, so a2 sends through a1, as
documented. The operator drains the link between a1 and a2. --control undrains a1 first.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_files import format_link_failure
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [("a1", "hub", 400, 1), ("a2", "hub", 400, 1), ("a1", "a2", 400, 0.1)]
LINKS += [("hub", "d", 400, 10)]
RATES_GBPS = {("a", "d", "interactive"): 80, ("d", "a", "default"): 40}
FAILURE_OFFSET_S = 30
EVENT = format_link_failure("a2-hub", 0) + f"offset_s = {FAILURE_OFFSET_S}\n"
SCENARIO = SiteScenario(["a1", "a2", "hub", "d"], LINKS, RATES_GBPS, settings=EVENT)


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster()
        cluster.run_command("drain", "--router=a1")
        cluster.sleep_until(FAILURE_OFFSET_S + 3)
        if IS_CONTROL:
            cluster.run_command("undrain", "--router=a1")
        time.sleep(5)
        offered_gbps, before_gbps = cluster.measure_traffic(3, "before the command:")
        if before_gbps < 0.99 * offered_gbps:
            raise HarnessError(f"admitted_gbps is {before_gbps}; expected {offered_gbps}")
        result = cluster.run_command("drain", "--link=a1-a2", expected_statuses=(0, 2, 3))
        time.sleep(10)
        _, after_gbps = cluster.measure_traffic(5, "15 s after it:")
        cluster.require_running_nodes()
    prediction = [line for line in result.stdout.splitlines() if line.startswith("Predicted")]
    return (
        after_gbps < 0.99 * before_gbps,
        "a refusal, or no loss",
        f"status {result.returncode}, {prediction}; {before_gbps:.1f} Gbps admitted before the "
        f"command and {after_gbps:.1f} Gbps after it",
    )


run_reproduction(reproduce_bug)
