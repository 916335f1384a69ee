"""`events` must name a failed shared-risk group by the deployment that was in force.

After a `circuit resize`, a migration moves FRA-PAR from the group duct-a to duct-b. The circuit
fails later. With --control there is no `circuit resize`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.scenario_files import format_link_failure
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction
from tools.group_scenario import write_group_scenario

FAILURE_CYCLE = 9


def run_test(cluster):
    write_group_scenario(cluster.root / "scenario", {"FRA-PAR": "duct-a"})
    with (cluster.root / "scenario" / "scenario.toml").open("a") as file:
        file.write(format_link_failure("FRA-PAR", FAILURE_CYCLE))
    write_group_scenario(cluster.root / "surveyed", {"FRA-PAR": "duct-b", "AMS-LON": "duct-a"})
    cluster.start_cluster(has_own_directories=False, cycle_s=10)
    if not IS_CONTROL:
        cluster.require_success("circuit", "resize", "cluster", "AMS-FRA-1", "--capacity-gbps=300")
    cluster.require_success("provision", "surveyed", "next", "--from=cluster")
    cluster.run_migration("next")
    if cluster.get_cycle() > FAILURE_CYCLE:
        raise HarnessError(f"the migration ended after cycle {FAILURE_CYCLE}")
    cluster.sleep_until_cycle(FAILURE_CYCLE + 0.7)
    live_groups = cluster.read_json("status", "cluster")["down_groups"]
    cluster.run_command("events", "cluster")
    entries = cluster.read_json("events", "cluster")["events"]
    groups = [each["group"] for each in entries if each["kind"] == "group_down"]
    return groups != ["duct-b"], "duct-b is down", f"status has {live_groups}, events has {groups}"


run_reproduction(run_test, CircuitCluster)
