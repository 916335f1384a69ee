"""Once `drain` returns, no router may send traffic through the link (O18)."""

import json
import select
import socket
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def serve_proxy(listener, target_port, is_cut):
    def forward_connection(client):
        try:
            with client, socket.create_connection(("127.0.0.1", target_port)) as server:
                while not is_cut.is_set():
                    for source in select.select([client, server], [], [], 0.2)[0]:
                        if not (data := source.recv(65536)):
                            return
                        (server if source is client else client).sendall(data)
        except OSError:
            pass

    while True:
        threading.Thread(target=forward_connection, args=listener.accept()[:1], daemon=True).start()


def run_test(cluster):
    cluster.configure_cluster(cycle_s=60)
    for node in [*cluster.nodes, "operator"]:
        cluster.copy_directory(node)
    # The operator and the controllers reach router-5 through a proxy. Its neighbours do not.
    proxy_port, is_cut = cluster.workspace.allocate_port(), threading.Event()
    arguments = socket.create_server(("127.0.0.1", proxy_port)), cluster.ports["router-5"], is_cut
    threading.Thread(target=serve_proxy, args=arguments, daemon=True).start()
    for node in "operator", "controller-0", "controller-1":
        path = cluster.get_node_directory(node) / "inventory.json"
        inventory = json.loads(path.read_text())
        inventory["entries"]["router-5"]["port"] = proxy_port
        path.write_text(json.dumps(inventory))
    for node in cluster.nodes:
        cluster.start_node(node)
    cluster.wait_for_plans()
    if not IS_CONTROL:
        cluster.require_success("drain", "machines/operator", "--site", "osl")
    time.sleep(5)
    is_cut.set()
    time.sleep(3)
    result = cluster.run_command("drain", "machines/operator", "--link", "OSL-AMS")
    time.sleep(20)
    arc = cluster.read_active_network().topology.find_arc("osl", "ams")
    state = cluster.read_router_states()[5]
    load_gbps = state.slice_load_gbps[:, state.outgoing_arc.tolist().index(arc)].sum()
    return (
        result.returncode == 0 and load_gbps > 0,
        "drain exits with 3, or the link carries nothing",
        f"drain exits with {result.returncode}, and the link carries {load_gbps:.1f} Gbps 20 s "
        "later",
    )


run_reproduction(run_test, CircuitCluster)
