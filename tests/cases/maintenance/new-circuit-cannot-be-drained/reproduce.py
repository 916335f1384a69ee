"""A circuit that a committed slice uses must be drainable before all slices commit (O17, O18)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    cluster.start_cluster(cycle_s=10, slice_count=3)
    # The circuit joins an existing bundle, so the arcs do not change.
    cluster.provision_next("new", links=[*LINKS, ("OSL-AMS-2", "osl", "ams", 400)], slice_count=3)
    cluster.run_step("prepare", "new")
    network = cluster.read_active_network()
    slices = sorted(range(3), key=lambda index: len(network.find_slice_routers(index)))
    circuit, results, router_count = "OSL-AMS" if IS_CONTROL else "OSL-AMS-2", {}, 0
    for slice_index in slices[0], slices[2]:
        cluster.run_step("commit", "new", f"--slice={slice_index}")
        router_count += len(network.find_slice_routers(slice_index))
        time.sleep(5)
        results[router_count] = cluster.run_command(
            "drain", "cluster", "--link", circuit, "--timeout=25"
        )
        cluster.run_command("undrain", "cluster", "--link", circuit)
    return (
        any(result.returncode for result in results.values()),
        f"each drain of {circuit} exits with 0",
        "; ".join(
            f"with {count} of 6 routers committed, exit {result.returncode} "
            f"({result.stdout.splitlines()[-1]})"
            for count, result in results.items()
        ),
    )


run_reproduction(run_test, CircuitCluster)
