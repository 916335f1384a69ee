"""A command that waits for a router must not reverse one that started later (O32, O29, O31).

With --control, each earlier command has timed out before the later one starts.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

ROUTER = "router-5"
SHARE_TRIAL_COUNT = 3


def run_share_trial(cluster, is_control):
    """Return the share mode after `shares dynamic` and then a confirmed `shares static`."""
    cluster.kill_node(ROUTER)
    timeout_option = f"--timeout={2 if is_control else 40}"
    earlier_command = cluster.start_command("shares", "cluster", "dynamic", timeout_option)
    time.sleep(6)
    cluster.require_success("shares", "cluster", "static")
    cluster.start_node(ROUTER)
    cluster.finish_command(earlier_command)
    time.sleep(6)
    return str(cluster.read_intent().share_mode)


def run_circuit_trial(cluster, is_control, capacities_gbps):
    """Resize one circuit twice, 6 s apart. Return the exit statuses and the final capacity."""
    cluster.processes[ROUTER].send_signal(signal.SIGSTOP)
    commands = []
    for capacity_gbps, timeout_s in zip(
        capacities_gbps, (3 if is_control else 40, 40), strict=False
    ):
        options = f"--capacity-gbps={capacity_gbps}", f"--timeout={timeout_s}"
        commands.append(cluster.start_command("circuit", "resize", "cluster", "FRA-PAR", *options))
        if is_control:
            commands[0].wait()
        time.sleep(8)
    cluster.processes[ROUTER].send_signal(signal.SIGCONT)
    exit_statuses = [cluster.finish_command(command).returncode for command in commands]
    topology = cluster.read_active_network().topology
    return exit_statuses, float(
        topology.compute_link_capacity()[topology.get_link_index("FRA-PAR"), 0]
    )


def run_test(cluster):
    cluster.start_cluster()
    modes = [run_share_trial(cluster, IS_CONTROL) for _ in range(SHARE_TRIAL_COUNT)]
    # The circuit commands race, so the trials continue until the earlier one wins.
    for trial_count in range(1, 3 if IS_CONTROL else 9):
        capacities_gbps = 800 + trial_count, 200 + trial_count
        exit_statuses, capacity_gbps = run_circuit_trial(cluster, IS_CONTROL, capacities_gbps)
        if has_earlier_won := capacity_gbps == capacities_gbps[0]:
            break
    return (
        "dynamic" in modes or has_earlier_won,
        f"the later commands stay in force: static shares, and {capacities_gbps[1]} Gbps",
        f"the shares are {modes}; in circuit trial {trial_count}, the earlier and the later "
        "command "
        f"exit with {exit_statuses}, and FRA-PAR has {capacity_gbps:.0f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
