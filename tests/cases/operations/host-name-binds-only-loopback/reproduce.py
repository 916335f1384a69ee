"""A node must listen where other machines reach its inventory host name (O9)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, enter_private_namespaces, run_program, run_reproduction

MACHINE_ADDRESS = "192.0.2.1"  # exists only in this script's network namespace


def run_test(cluster):
    run_program("ip", "address", "add", f"{MACHINE_ADDRESS}/32", "dev", "lo")
    own_address = MACHINE_ADDRESS if IS_CONTROL else "127.0.1.1"
    hosts_path = cluster.root / "hosts"
    hosts_path.write_text(f"127.0.0.1 localhost\n{own_address} fra.example.net fra\n")
    run_program("mount", "--bind", hosts_path, "/etc/hosts")
    cluster.host = "fra.example.net"
    cluster.has_own_directories = False
    cluster.configure_cluster(has_tls=True)
    cluster.start_command("start", "cluster", "--host", cluster.host)
    cluster.wait_for_plans()
    # From here on, the name resolves as it does on every other machine.
    hosts_path.write_text(f"127.0.0.1 localhost\n{MACHINE_ADDRESS} fra.example.net\n")
    exit_status = cluster.run_command("status", "cluster").returncode
    return exit_status != 0, "status exits with 0", f"it exits with {exit_status}"


enter_private_namespaces()
run_reproduction(run_test, CircuitCluster)
