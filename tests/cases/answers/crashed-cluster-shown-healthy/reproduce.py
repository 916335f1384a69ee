"""Each machine is restarted once, one at a time. Later every machine crashes."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def test_status_of_crashed_cluster(cluster):
    nodes = ["router-0", "router-1", "router-2", "controller-0", "replayer-0"]
    cluster.configure(dict.fromkeys(nodes, HOST_B))
    cluster.start_machines()
    cluster.sleep_until_cycle(1.5)
    for host in [] if IS_CONTROL else cluster.machines:
        cluster.stop_machine(host)
        cluster.start_machine(host)
        require_condition(
            lambda: not cluster.read_json("status")["unreachable_nodes"], 60, "restart"
        )
    cluster.sleep_until_cycle(cluster.get_cycle() + 4)
    cluster.collect_logs()
    cluster.start_web()
    require_condition(lambda: cluster.fetch_page_state()["phase"] == "live", 60, "the page is live")
    for host in cluster.machines:
        cluster.kill_machine(host)
    cluster.sleep_until_cycle(cluster.get_cycle() + 2)
    result = cluster.run_operator_command("status", expected_statuses=None)
    print(result.stdout)
    router = cluster.run_operator_command("show", "router", "ams", expected_statuses=None)
    cluster.collect_logs()
    cluster.sleep_until_cycle(cluster.get_cycle() + 1)
    phase = require_condition(
        lambda: cluster.fetch_page_state()["phase"].replace("waiting", ""), 60, "a badge"
    )
    observed = result.returncode, router.returncode, phase
    expected = 3, 3, "unreachable"
    return (
        observed != expected,
        f"(status exit, show exit, badge): expected {expected}; observed {observed}",
    )


run_reproduction(test_status_of_crashed_cluster, MachineCluster)
