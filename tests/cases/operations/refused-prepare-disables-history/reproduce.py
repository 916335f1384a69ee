"""A deployment that no router loaded must not affect the commands that read logs (A12, A24)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=10, has_own_directories=False)
    links = [*LINKS, ("ROM-MIL", "rom", "mil", 400)]
    cluster.provision_next("new", sites=[*SITES, "rom"], links=links)
    if not IS_CONTROL:  # Without --inventory, the step is refused.
        result = cluster.run_command("migrate", "prepare", "cluster", "--to=new")
        if result.returncode != 2:
            raise HarnessError(f"prepare exited with {result.returncode}; expected 2")
    cluster.add_circuit("PAR-MIL-2", "par", "mil")
    cluster.sleep_until_cycle(2)
    commands = ["events"], ["status", "--cycle=0"], ["verify"], ["report"]
    exit_statuses = [cluster.run_command(*each, "cluster").returncode for each in commands]
    return (
        max(exit_statuses) > 1,
        "events, status --cycle, verify and report read the logs",
        f"they exit with {exit_statuses}",
    )


run_reproduction(run_test, CircuitCluster)
