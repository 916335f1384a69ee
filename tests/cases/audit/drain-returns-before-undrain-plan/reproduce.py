"""Once `drain` returns, an earlier undrain's plan must not put traffic on the link (O18).

This script needs root. With --control there is no undrain between the two drains.
With --pause, the controller is also paused from the undrain's end on.
"""

import signal
import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.generated_cluster import GeneratedCluster, write_workload
from harness.workspace import IS_CONTROL, run_reproduction

CONTROLLER = "controller-0"


def measure_bundle_gbps(cluster, sites):
    """Return the traffic that the policies of sites send through each bundle."""
    load_gbps = np.zeros(cluster.network.topology.arc_count)
    for state in cluster.read_router_states(sites, timeout_s=2.0).values():
        paths, flow_gbps = (
            state.policies.paths,
            state.policies.compute_path_flow(state.offered_gbps),
        )
        np.add.at(load_gbps, paths.arc, np.repeat(flow_gbps, np.diff(paths.path_offset)))
    return load_gbps.reshape(-1, 2).sum(axis=1)


def run_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    last_line = (result.stdout + result.stderr).splitlines()[-1]
    print(
        f"[{time.strftime('%T')}] {' '.join(arguments)}: exit {result.returncode}: {last_line}",
        flush=True,
    )
    return result.returncode


def reproduce(workspace):
    network = write_workload(
        workspace, seed=1, cycle_s=300, cycle_count=3, site_count=8, slice_count=2, load=0.3
    )
    with GeneratedCluster(workspace, network, has_namespaces=True) as cluster:
        cluster.configure(15)
        cluster.start_nodes()
        cluster.sleep_until(12)
        sites = network.find_slice_routers(0)
        for bundle in np.argsort(-measure_bundle_gbps(cluster, sites)):
            links = [
                f"row:{link}" for link in np.flatnonzero(network.topology.link_bundle == bundle)
            ]
            if not run_command(cluster, "drain", "cluster", "--link", *links):
                break
        time.sleep(10)

        pairs = [(CONTROLLER, f"router-{site}") for site in sites]
        cluster.set_blackholes(pairs, True)
        if not IS_CONTROL and run_command(cluster, "undrain", "cluster", "--link", *links):
            raise RuntimeError("undrain failed")
        options = []
        if "--pause" in sys.argv:
            options = ["--force"]  # The prediction refuses the drain without a controller.
            time.sleep(1)
            cluster.signal_node(CONTROLLER, signal.SIGSTOP)
        exit_status = run_command(cluster, "drain", "cluster", *options, "--link", *links)
        returned_at_s, samples_gbps = time.monotonic(), {}
        cluster.set_blackholes(pairs, False)
        while (offset_s := time.monotonic() - returned_at_s) < 25:
            samples_gbps[offset_s] = measure_bundle_gbps(cluster, sites)[bundle]
            time.sleep(0.005)
        offsets_s = [offset_s for offset_s, gbps in samples_gbps.items() if gbps > 0] or [0]
        peak_gbps = max(samples_gbps.values())
        return exit_status == 0 and peak_gbps > 0, (
            f"expected: drain fails, or the links then carry 0 Gbps; observed: drain exits with "
            f"{exit_status}, and they "
            f"carry up to {peak_gbps:.0f} Gbps from {min(offsets_s):.2f} s to "
            f"{max(offsets_s):.2f} s after that"
        )


run_reproduction(reproduce)
