"""A router's restart must not make a valid step exit with the status of a refusal (A2, O38)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction, wait_until


def run_test(cluster):
    cluster.start_cluster(standbys=["controller-0-1"])
    cluster.provision_next("new", links=[*LINKS, ("PAR-MIL-2", "par", "mil", 400)])
    cluster.kill_node("controller-0-1")  # The command waits 2 s for it before it sends the files.
    command = cluster.start_command("migrate", "prepare", "cluster", "--to=new")
    if not wait_until(lambda: list(cluster.directory.glob("migration/*/manifest.json")), 30, 0.02):
        raise HarnessError("prepare has not copied the deployment after 30 s")
    if not IS_CONTROL:
        cluster.kill_node("router-5")
        time.sleep(4)
        cluster.start_node("router-5")
    result = cluster.finish_command(command)
    return (
        result.returncode != 0,
        "prepare exits with 0, since the router returns within --timeout",
        f"it exits with {result.returncode}: {result.stdout.splitlines()[-1][:60]}",
    )


run_reproduction(run_test, CircuitCluster)
