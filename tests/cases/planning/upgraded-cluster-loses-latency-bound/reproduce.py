"""The scenario that ``plan CLUSTER --upgrades --output`` writes has the cluster's latency bound.

With --control the same command starts from the cluster's scenario.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.storage.deployment import read_network
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("A", "B", 100, 2), ("B", "C", 100, 2), ("C", "A", 100, 2)]
TRAFFIC = {
    (source, target, traffic_class): [rate_gbps] * 4
    for source, target in ("AB", "AC", "BA", "CA")
    for traffic_class, rate_gbps in (("interactive", 10), ("default", 50))
}
SETTINGS = "slice_count = 2\n[classes]\nlatency_factor = 1.05\nlatency_slack_ms = 0.5\n"


def check_promise(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, settings=SETTINGS)
    with ScenarioCluster(workspace, 20) as cluster:
        cluster.start_nodes()
        cluster.sleep_until(10)
        source = "scenario" if IS_CONTROL else "cluster"
        cluster.run_geltrun("plan", source, "--sweep=bundle", "--upgrades", "--output=upgraded")
        result = cluster.run_geltrun(
            "provision", "upgraded", "new", "--from=cluster", "--workers=1"
        )
        print_log(result.stdout)
        for step in "prepare", "commit", "finish":
            print_log(cluster.run_geltrun("migrate", step, "cluster", "--to=new").stdout)
    expected, observed = (
        read_network(workspace.root / name).latency_bound for name in ("deployment", "new")
    )
    return expected != observed, expected, f"{observed} after the migration"


run_reproduction(check_promise)
