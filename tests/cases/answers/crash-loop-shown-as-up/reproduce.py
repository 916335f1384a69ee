"""A router exits and cannot start again, because its port is in use. Its supervisor keeps
retrying.
"""

import signal
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def test_router_that_cannot_start(cluster):
    cluster.configure({"router-5": HOST_B})
    cluster.start_machines()
    port = next(
        line for line in (cluster.root / "inventory.csv").open() if "router-5" in line
    ).split(",")[2]
    cluster.sleep_until_cycle(2.5)
    with socket.socket() as occupant:
        if IS_CONTROL:  # The router is down for the same time, without retries.
            cluster.stop_machine(HOST_B)
        else:
            # The supervisor is stopped only so that the bind precedes its first retry.
            cluster.processes[HOST_B].send_signal(signal.SIGSTOP)
            cluster.signal_node("router-5", signal.SIGKILL)
            occupant.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            address = HOST_B, int(port)  # The killed router holds it until its process has exited.
            require_condition(lambda: occupant.bind(address) is None, 10, "a free port")
            occupant.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
            cluster.processes[HOST_B].send_signal(signal.SIGCONT)
        for cycle in 5, 15, 26:
            cluster.sleep_until_cycle(cycle)
            nodes = [each["node"] for each in cluster.read_json("status")["unreachable_nodes"]]
            assert nodes == ["router-5"], nodes
        cluster.collect_logs()
    events = cluster.read_json("events")["events"]
    outages = [e for e in events if e["kind"].startswith("router_") and e["sites"] == ["fra"]]
    result = cluster.run_operator_command("verify", expected_statuses=(0, 1))
    print(result.stdout)
    [verdict] = [
        " ".join(line.split()) for line in result.stdout.splitlines() if line.startswith("fallback")
    ]
    ended_count = sum(e["end"] is not None for e in outages)
    return "violated" in verdict, (
        "expected: fallback not violated, since the router is down from cycle 2.5 on;"
        f" observed: {verdict!r}, and {ended_count} outages that events lists as ended"
    )


run_reproduction(test_router_that_cannot_start, MachineCluster)
