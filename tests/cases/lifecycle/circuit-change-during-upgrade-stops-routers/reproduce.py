"""After a `circuit` command during the upgrade, no remaining router can start on the new version.

The control runs the same command before step 4 of docs/guides/upgrade.md.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import run_experiment
from harness.workspace import GELTRUN


def check_upgrade(cluster, arguments):
    def resize_circuit():
        command = "circuit", "resize", "cluster", "C0-0", "--capacity-gbps", 400
        return cluster.run_geltrun(*command, check=False).returncode

    cluster.workspace.program = cluster.install_version_3()
    cluster.provision()
    cluster.configure(start_delay_s=25)
    for node in cluster.list_nodes():
        cluster.start_node(node)
    cluster.start_observer()
    cluster.wait_for_plans()
    cluster.run_geltrun("shares", "cluster", "static")
    cluster.workspace.program = GELTRUN
    circuit_status = resize_circuit() if arguments.control else None
    for path in cluster.directory.rglob("share-*"):
        for site in cluster.samples:
            directory = cluster.get_machine_directory(cluster.machine_by_node[f"router-{site}"])
            shutil.copy(path, directory / path.relative_to(cluster.directory))
    expected = "expected: every router upgrades, whether `circuit` is refused or not; observed:"
    for site in cluster.samples:
        node = f"router-{site}"
        cluster.stop_process(node)
        process = cluster.start_node(node)
        if not cluster.wait_for_plans(timeout_s=30, is_required=False):
            print(cluster.read_last_lines(node, 1))
            return (
                True,
                f"{expected} `circuit` exited with {circuit_status}, and {node} with "
                f"{process.poll()}",
            )
        if site == 1 and not arguments.control:
            circuit_status = resize_circuit()
    return False, f"{expected} `circuit` exited with {circuit_status}, and all 6 routers upgraded"


run_experiment(check_upgrade)
