"""A circuit is retired, and a migration then adds it between other sites under the same circuit
ID.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import MachineCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction


def test_history_after_moved_circuit(cluster):
    cluster.configure()
    cluster.start_machines()
    cluster.sleep_until_cycle(2.3)
    cluster.run_operator_command("circuit retire", "ams-ber-1")
    scenario, target = cluster.root / "new-scenario", cluster.root / "new-deployment"
    write_scenario(scenario)
    links, circuit_id = scenario / "links.csv", "other-id" if IS_CONTROL else "ams-ber-1"
    links.write_text(
        links.read_text().replace("ams,ber,100,5,ams-ber-1", f"ams,cph,100,5,{circuit_id}")
    )
    result = cluster.run_geltrun(
        "provision",
        scenario,
        target,
        "--from",
        cluster.directory,
        "--training-samples",
        8,
        "--workers",
        1,
    )
    print(result.stdout)
    for step in "prepare", "commit", "finish":
        cluster.run_operator_command(f"migrate {step}", "--to", target)
    cluster.sleep_until_cycle(cluster.get_cycle() + 2)
    assert not cluster.read_json("status")["unreachable_nodes"]
    cluster.collect_logs()
    statuses = {}
    for command, *options in ["events"], ["status", "--cycle", 1], ["verify"], ["report"]:
        result = cluster.run_operator_command(command, *options, expected_statuses=None)
        print(result.stderr.strip())
        statuses[command] = result.returncode
    return max(
        statuses.values()
    ) > 1, f"expected an answer from each command; observed exit statuses {statuses}"


run_reproduction(test_history_after_moved_circuit, MachineCluster)
