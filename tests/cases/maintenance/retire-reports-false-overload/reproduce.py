"""A `circuit retire` must not make a router report a link above 105% (B3, C3).

With --control, the circuit is drained 5 s before it is retired.
"""

import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

TRIAL_COUNT = 5


def measure_utilization(cluster, outgoing_arcs):
    """Return the busiest port's reported utilization, and that which the policies in force give."""
    states, load_gbps = cluster.read_router_states(), np.zeros(sum(map(len, outgoing_arcs)))
    for state in states.values():
        paths, flow_gbps = (
            state.policies.paths,
            state.policies.compute_path_flow(state.offered_gbps),
        )
        np.add.at(load_gbps, paths.arc, np.repeat(flow_gbps, np.diff(paths.path_offset)))
    return max(
        (float(reported_gbps / capacity_gbps), float(load_gbps[arc] / capacity_gbps))
        for site, state in states.items()
        for arc, reported_gbps, capacity_gbps in zip(
            outgoing_arcs[site],
            state.slice_load_gbps.sum(axis=0),
            state.capacity_gbps,
            strict=False,
        )
        if capacity_gbps
    )


def run_test(cluster):
    links = [LINKS[0], ("AMS-FRA-2", "ams", "fra", 100), *LINKS[2:]]
    rates_gbps = {(a, b): 20.0 for a in SITES for b in SITES if a != b}
    rates_gbps |= {("osl", "fra"): 150.0, ("mil", "ams"): 150.0}
    cluster.start_cluster(has_own_directories=False, links=links, rates_gbps=rates_gbps)
    topology = cluster.read_active_network().topology
    outgoing_arcs = [topology.find_outgoing_arcs(site) for site in range(len(SITES))]
    peaks = []
    for _ in range(TRIAL_COUNT):
        if IS_CONTROL:
            cluster.require_success("drain", "cluster", "--link=AMS-FRA-1")
            time.sleep(5)
        command = cluster.start_command("circuit", "retire", "cluster", "AMS-FRA-1")
        samples, deadline_s = {}, time.monotonic() + 150
        while time.monotonic() < deadline_s:
            samples[time.monotonic()] = measure_utilization(cluster, outgoing_arcs)
            if command.poll() is not None:
                deadline_s = min(deadline_s, time.monotonic() + 3)
            time.sleep(0.1)
        cluster.finish_command(command)
        peaks.append(max(samples.values()))
        times_s = [time_s for time_s, (reported, _) in samples.items() if reported > 1.05] or [0]
        print_log(f"peak {peaks[-1][0]:.0%}, above 105% for {np.ptp(times_s):.1f} s")
        cluster.require_success("circuit", "resize", "cluster", "AMS-FRA-1", "--capacity-gbps=400")
        cluster.require_success("undrain", "cluster", "--link=AMS-FRA-1")
        time.sleep(4)
    output = cluster.run_command("verify", "cluster").stdout
    verdict = " ".join(
        next(line for line in output.splitlines() if line.startswith("overload")).split()
    )
    return (
        max(peaks)[0] > 1.05 or "violated" in verdict,
        "no router reports a link above 105%",
        f"peaks of {[round(100 * each[0]) for each in peaks]}%; at the highest, the policies in "
        "force "
        f"give {max(peaks)[1]:.0%}; verify: {verdict}",
    )


run_reproduction(run_test, CircuitCluster)
