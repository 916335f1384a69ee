"""`events` and `verify` must date a partition from when the neighbours were last heard.

Two machines are network namespaces on a bridge. This needs root.
With --control the nodes run 0.6.0, and the same new commands read their logs.
"""

import sys
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, enter_private_namespaces, run_program, run_reproduction

REMOTE_NODES = {"router-4", "router-5"}  # mil and osl
MAX_ERROR_S = 0.2  # The hold time is 0.7 s, or up to 12 s on busy CPUs.


def run_ip(arguments):
    run_program("ip", *arguments.split())


def run_test(cluster):
    Path("/run/netns").mkdir(exist_ok=True)
    run_program("mount", "-t", "tmpfs", "none", "/run/netns")
    run_ip("netns add remote")
    run_ip("link add name br0 type bridge")
    run_ip("link add name veth0 type veth peer name eth0 netns remote")
    run_ip("link add name veth1 type veth peer name eth1")
    for name in "veth0", "veth1":
        run_ip(f"link set dev {name} master br0 up")
    run_ip("addr add 10.9.0.1/24 dev eth1")
    run_ip("-n remote addr add 10.9.0.2/24 dev eth0")
    for prefix, name in ("", "br0"), ("", "eth1"), ("-n remote", "eth0"), ("-n remote", "lo"):
        run_ip(f"{prefix} link set dev {name} up")
    cluster.get_host = lambda node: "10.9.0.2" if node in REMOTE_NODES else "10.9.0.1"
    cluster.has_own_directories, program = False, cluster.workspace.program
    if IS_CONTROL:
        cluster.workspace.program = cluster.workspace.extract_release("76a24948", "0.6.0")
    cluster.configure_cluster(cycle_s=10, has_tls=True)
    for node in cluster.nodes:
        prefix = ("ip", "netns", "exec", "remote") if node in REMOTE_NODES else ()
        cluster.start_node(node, prefix=prefix)
    cluster.workspace.program = program
    cluster.wait_for_plans()
    cluster.sleep_until_cycle(max(int(cluster.get_cycle()) + 2, 3) + 0.2)
    run_ip("link set dev veth0 nomaster")
    cut_at_s = time.time()
    time.sleep(22)
    entries = cluster.read_json("events", "cluster")["events"]
    delays_s = [
        round(datetime.fromisoformat(each["start"]).timestamp() - cut_at_s, 2)
        for each in entries
        if each["kind"] == "link_down" and not each.get("end")
    ]
    print(cluster.run_command("verify", "cluster", is_quiet=True).stdout)
    return (
        max(delays_s) > MAX_ERROR_S,
        f"each link_down starts at most {MAX_ERROR_S} s after the cut",
        f"they start {delays_s} s after it",
    )


enter_private_namespaces()
run_reproduction(run_test, CircuitCluster)
