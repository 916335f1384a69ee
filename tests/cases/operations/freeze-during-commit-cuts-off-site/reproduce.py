"""If a commit and a concurrent freeze would together cut a site off, one is refused."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction, wait_until


def run_test(cluster):
    def has_first_commit():
        return len({e.status.deployment_id for e in cluster.read_router_states().values()}) > 1

    # Site mil has one circuit, which is replaced.
    cluster.start_cluster(links=[each for each in LINKS if each[0] != "PAR-MIL"])
    if (slice_index := cluster.read_active_network().site_slice[4]) != 1:
        raise HarnessError(f"mil is in slice {slice_index}; expected 1, which commits last")
    cluster.provision_next("new", links=[each for each in LINKS if each[0] != "FRA-MIL"])
    cluster.run_step("prepare", "new")
    cluster.kill_node("replayer-0")  # This delays the plans for which the second commit waits.
    commit = cluster.start_command("migrate", "commit", "cluster", "--to=new")
    if not wait_until(has_first_commit, 60):
        raise HarnessError(f"no slice has committed: {cluster.finish_command(commit).stdout}")
    command = "unfreeze" if IS_CONTROL else "freeze"
    exit_statuses = [cluster.run_command(command, "cluster", "--slice=1").returncode]
    cluster.start_node("replayer-0")
    exit_statuses.append(cluster.finish_command(commit).returncode)
    fraction = cluster.measure_settled_fraction()
    return (
        fraction < 0.99,
        "at least 99% of the traffic is delivered, whether a command is refused or not",
        f"the commands exit with {exit_statuses}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
