"""Without --force, `drain` must not cut a site off from other sites (O20)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction


def run_test(cluster):
    # A ring has a diameter of 3 hops, and of 5 hops without one link. Site osl is small.
    links = [(f"RING-{i}", site, SITES[(i + 1) % 6], 400) for i, site in enumerate(SITES)]
    rates_gbps = {(a, b): 1.0 if "osl" in (a, b) else 15.0 for a in SITES for b in SITES if a != b}
    write_scenario(cluster.root / "scenario", links=links, rates_gbps=rates_gbps)
    cluster.start_cluster(provision_options=[f"--max-segment-depth={5 if IS_CONTROL else 4}"])
    result = cluster.run_command("drain", "cluster", "--link", "RING-5")  # between osl and ams
    time.sleep(35)
    cluster.run_command("show", "cluster", "demand", "osl", "ams")
    samples = [time.sleep(2) or cluster.read_router_states()[5] for _ in range(2)]
    byte_count = int(samples[1].admitted_byte_count[0]) - int(samples[0].admitted_byte_count[0])
    return (
        byte_count == 0,
        "drain exits with 2, or osl still sends to ams",
        f"drain exits with {result.returncode}, and osl admits {byte_count} bytes for ams in 2 s",
    )


run_reproduction(run_test, CircuitCluster)
