"""A rebooted router must resume its plan when all of its neighbours respond (B2, C58, C68)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.scenario_files import format_link_failure
from harness.workspace import IS_CONTROL, enter_private_namespaces, run_program, run_reproduction

RETIRED_LINKS = [("OSL-MIL", "osl", "mil", 400), ("OSL-PAR", "osl", "par", 400)]


def run_test(cluster):
    links = [] if IS_CONTROL else RETIRED_LINKS
    circuit_ids = [link[0] for link in links]
    cluster.start_cluster(
        cycle_s=20,
        links=[*LINKS, *links],
        settings="".join(format_link_failure(circuit_id, 1) for circuit_id in circuit_ids),
    )
    for circuit_id in circuit_ids:
        cluster.require_success("circuit", "retire", "cluster", circuit_id)
    cluster.sleep_until_cycle(1.3)  # The retired circuits have been disconnected.
    for node in "controller-0", "controller-1", "router-5":
        cluster.kill_node(node)
    # A router detects a reboot by the boot ID. The mount is private to this script's namespace.
    (cluster.root / "boot_id").write_text("00000000-0000-4000-8000-000000000000\n")
    run_program("mount", "--bind", cluster.root / "boot_id", "/proc/sys/kernel/random/boot_id")
    cluster.start_node("router-5")
    fraction = cluster.measure_settled_fraction(10)
    kind = cluster.read_router_states()[5].status.kind
    return (
        kind != "plan" or fraction < 0.99,
        "router-5 is in state plan, and all traffic is delivered",
        f"20 s after its start it is in state {kind}, and {fraction:.1%} is delivered",
    )


enter_private_namespaces()
run_reproduction(run_test, CircuitCluster)
