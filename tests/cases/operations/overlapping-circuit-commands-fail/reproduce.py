"""Overlapping commands on different circuits must all take effect.

With --kill, an earlier command is killed during its turn. With --control they run one by one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.model.intent import IntentRecord
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction, wait_until

CAPACITIES_GBPS = {"FRA-PAR": 300, "LON-PAR": 500, "AMS-LON": 600}


def has_records(cluster):
    states = cluster.read_router_states().values()
    return any(isinstance(e, IntentRecord) for each in states for e in each.status.advertisements)


def run_test(cluster):
    cluster.start_cluster()
    if "--kill" in sys.argv:
        killed = cluster.start_command("drain", "cluster", "--link=OSL-AMS")
        wait_until(lambda: has_records(cluster), 30, 0.02)
        killed.kill()
    commands = [
        ("circuit", "resize", "cluster", name, f"--capacity-gbps={gbps}")
        for name, gbps in CAPACITIES_GBPS.items()
    ]
    processes = []
    for command in (*commands, ("drain", "cluster", "--link=AMS-FRA-1")):
        processes.append(cluster.start_command(*command))
        if IS_CONTROL:
            processes[-1].wait()
    exit_statuses = [cluster.finish_command(each).returncode for each in processes]
    topology = cluster.read_active_network().topology
    capacities_gbps = {
        name: float(topology.link_capacity_gbps[topology.get_link_index(name)])
        for name in CAPACITIES_GBPS
    }
    fraction = cluster.measure_settled_fraction(2, 3)
    return (
        any(exit_statuses) or capacities_gbps != CAPACITIES_GBPS or fraction < 0.99,
        f"all commands exit with 0, and leave {CAPACITIES_GBPS}",
        f"they exit with {exit_statuses}, leave {capacities_gbps}, and deliver {fraction:.1%}",
    )


run_reproduction(run_test, CircuitCluster)
