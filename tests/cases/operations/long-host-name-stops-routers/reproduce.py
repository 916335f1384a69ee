"""`start` must run the nodes of any host name that `configure` accepts (O11)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, enter_private_namespaces, run_program, run_reproduction


def run_test(cluster):
    cluster.host = ".".join(["a" * (20 if IS_CONTROL else 45)] * 2) + ".example.net"
    (cluster.root / "hosts").write_text(f"127.0.0.1 localhost {cluster.host}\n")
    run_program("mount", "--bind", cluster.root / "hosts", "/etc/hosts")
    cluster.configure_cluster(has_tls=True)
    command = cluster.start_command("start", "cluster", "--host", cluster.host)
    cluster.sleep_until_cycle(0.3)
    fraction = cluster.measure_settled_fraction(0, 5)
    print((cluster.directory / "data/router-0/node.log").read_text()[-300:])
    return (
        fraction < 0.99,
        "start keeps running, and all traffic is delivered",
        f"its exit status is {command.poll()}, and {fraction:.1%} is delivered",
    )


enter_private_namespaces()
run_reproduction(run_test, CircuitCluster)
