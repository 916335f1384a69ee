"""A drain that predicts no loss must lose at most 1% of all traffic (O20, O23, B5)."""

import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

ALL_SITES = [*SITES, "rom", "waw"]
ALL_LINKS = [
    *LINKS,
    ("ROM-MIL", "rom", "mil", 400),
    ("ROM-PAR", "rom", "par", 100),
    ("WAW-FRA", "waw", "fra", 400),
    ("WAW-OSL", "waw", "osl", 100),
    ("WAW-ROM", "waw", "rom", 400),
    ("LON-PAR-2", "lon", "par", 100),
]


def run_test(cluster):
    generator = random.Random(2)
    pairs = [(a, b) for a in ALL_SITES for b in ALL_SITES if a != b]
    rates_gbps = {pair: generator.expovariate(1 / 22) for pair in pairs}
    cluster.start_cluster(sites=ALL_SITES, links=ALL_LINKS, rates_gbps=rates_gbps, slice_count=3)
    cluster.require_success("circuit", "retire", "cluster", "FRA-MIL")
    if not IS_CONTROL:
        cluster.require_success("drain", "cluster", "--site", "mil")
    exit_status = cluster.run_command("drain", "cluster", "--link", "PAR-MIL").returncode
    fraction = cluster.measure_settled_fraction(30)
    return (
        fraction < 0.99,
        "at least 99% is delivered, whether the drain is refused or not",
        f"it exits with {exit_status}, and at most {fraction:.1%} is delivered 30 to 40 s later",
    )


run_reproduction(run_test, CircuitCluster)
