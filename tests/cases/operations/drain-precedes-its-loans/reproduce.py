"""A drain that predicts no loss must lose none while its detour's loans are transferred.

With --control there is one slice, so no loan is needed.
With --retire the circuit is retired instead, and with --static the shares are static too.
With --stop-solvers the relays' solvers get no CPU time until the command has ended.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np
import psutil

from harness.circuit_cluster import SITES, CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

# A ring. The traffic from ams to fra has one detour, on which the history has only other sources.
LINKS = [(f"{a}-{b}", a, b, 400) for a, b in zip(SITES, [*SITES[1:], SITES[0]], strict=True)]
RATES_GBPS = {(a, b): 1.0 for a in SITES for b in SITES if a != b} | {("ams", "fra"): 300.0}
HISTORY_GBPS = RATES_GBPS | {("mil", "par"): 380.0, ("par", "lon"): 380.0}
MAX_LOST_S = 0.05  # of all traffic
SOLVER_MODULE = "geltrun.te.shares.worker"
MAX_STOPPED_S = 90.0


def stop_solvers(cluster):
    """Return the stopped processes."""
    routers = (psutil.Process(cluster.processes[node].pid) for node in cluster.routers)
    children = (child for router in routers for child in router.children(recursive=True))
    if not (solvers := [each for each in children if SOLVER_MODULE in each.cmdline()]):
        raise HarnessError(f"no router has a child process of {SOLVER_MODULE}")
    for solver in solvers:
        solver.suspend()
    return solvers


def run_test(cluster):
    is_static = "--static" in sys.argv
    slice_count = 1 if IS_CONTROL or is_static else 3
    directory = write_scenario(cluster.root / "scenario", SITES, LINKS, HISTORY_GBPS, slice_count)
    traffic_directory = write_scenario(cluster.root / "traffic", SITES, LINKS, RATES_GBPS)
    (traffic_directory / "traffic.npz").replace(directory / "traffic.npz")
    options = ["--shares=static"] * is_static
    cluster.start_cluster(cycle_s=300, slice_count=slice_count, options=options)
    time.sleep(10)
    arguments = "drain", "cluster", "--link=ams-fra"
    if is_static or "--retire" in sys.argv:
        arguments = "circuit", "retire", "cluster", "ams-fra"
    solvers = stop_solvers(cluster) if "--stop-solvers" in sys.argv and not IS_CONTROL else []
    process, samples, end_s = cluster.start_command(*arguments), [], np.inf
    while (now_s := time.monotonic()) < end_s:
        states = cluster.read_router_states().values()
        admitted_gbps = sum(e.policies.compute_path_flow(e.offered_gbps).sum() for e in states)
        samples.append((now_s, admitted_gbps / sum(RATES_GBPS.values())))
        end_s = min(end_s, np.inf if process.poll() is None else now_s + 10)
        while solvers and (end_s < np.inf or now_s > process.started_at_s + MAX_STOPPED_S):
            solvers.pop().resume()
        time.sleep(0.05)
    if exit_status := cluster.finish_command(process).returncode:
        raise HarnessError(f"the command exited with {exit_status}; expected 0")
    time_s, fraction = np.transpose(samples)
    lost_s = np.diff(time_s) @ (1 - fraction[:-1])
    return (
        lost_s > MAX_LOST_S,
        f"under {MAX_LOST_S} s of the traffic is lost",
        f"{lost_s:.2f} s is lost; as little as {fraction.min():.0%} is admitted, and "
        f"{fraction[-1]:.0%} in the end",
    )


run_reproduction(run_test, CircuitCluster)
