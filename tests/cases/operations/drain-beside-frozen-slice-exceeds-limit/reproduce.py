"""O20, O23: with dynamic shares and a frozen slice, an unforced drain must lose at most 1%.

With --control no slice is frozen. With --retire the load is higher, and a circuit is retired.
"""

import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction


def print_limited_traffic(cluster):
    site_slice = cluster.read_active_network().site_slice
    for site, state in cluster.read_router_states().items():
        admitted_gbps = state.policies.compute_path_flow(state.offered_gbps).sum()
        limited_gbps = state.offered_gbps.sum() - admitted_gbps
        print_log(f"{SITES[site]} of slice {site_slice[site]} limits {limited_gbps:.1f} Gbps")


def run_test(cluster):
    generator, is_retirement = random.Random(1), "--retire" in sys.argv
    links = [(*link[:3], generator.choice([100, 200, 400, 400])) for link in LINKS]
    links += [("LON-FRA", "lon", "fra", 200), ("OSL-MIL", "osl", "mil", 100)]
    links += [("AMS-PAR", "ams", "par", 200)]
    rates_gbps = {
        (source, target): generator.choice([3, 10, 30, 60, 110]) * (1.7 if is_retirement else 1)
        for source in SITES
        for target in SITES
        if source != target
    }
    cluster.start_cluster(cycle_s=60, links=links, rates_gbps=rates_gbps, slice_count=3)
    if not IS_CONTROL:
        cluster.require_success("freeze", "cluster", "--slice=1")
    previous_fraction = min(cluster.measure_settled_fraction(5, 3), 1)
    command = ["circuit", "retire", "cluster", "AMS-PAR"]
    command = command if is_retirement else ["drain", "cluster", "--link=AMS-LON"]
    exit_status = cluster.run_command(*command).returncode
    lost_fraction = previous_fraction - cluster.measure_settled_fraction(30)
    print_limited_traffic(cluster)
    cluster.require_success("shares", "cluster", "static")
    print_log(f"static shares deliver {cluster.measure_settled_fraction(10, 3):.1%}")
    return (
        exit_status == 0 and lost_fraction > 0.012,
        "the command is refused, or loses at most 1%",
        f"it exits with {exit_status}, and loses {lost_fraction:.1%}",
    )


run_reproduction(run_test, CircuitCluster)
