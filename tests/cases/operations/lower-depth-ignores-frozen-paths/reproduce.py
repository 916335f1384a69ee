"""Without --force, a lower segment depth must lose at most 1%, also in a frozen slice (O35)."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

SITES = ["ams", "fra", "lon", "par", "mil"]
# From ams to fra: a narrow direct circuit, two hops through mil, and three through lon and par.
LINKS = [
    ("AMS-FRA", "ams", "fra", 20),
    ("AMS-MIL", "ams", "mil", 400),
    ("MIL-FRA", "mil", "fra", 400),
    ("AMS-LON", "ams", "lon", 400),
    ("LON-PAR", "lon", "par", 400),
    ("PAR-FRA", "par", "fra", 400),
]
SCENARIO = {
    "sites": SITES,
    "links": LINKS,
    "slice_count": 1,
    "rates_gbps": {(a, b): 1.0 for a in SITES for b in SITES if a != b} | {("ams", "fra"): 100.0},
}


def run_test(cluster):
    cluster.start_cluster(cycle_s=20, **SCENARIO)
    cluster.require_success("drain", "cluster", "--site=mil")
    if not IS_CONTROL:
        cluster.require_success("freeze", "cluster", "--slice=0")
    cluster.require_success("undrain", "cluster", "--site=mil")
    cluster.require_success(
        "provision", "scenario", "new", "--from=cluster", "--max-segment-depth=2"
    )
    result = cluster.run_command("migrate", "prepare", "cluster", "--to=new")
    if not result.returncode:
        cluster.run_step("commit", "new")
        cluster.run_step("finish", "new")
    fraction = cluster.measure_settled_fraction(20, 10)
    return (
        fraction < 0.99,
        "prepare exits with 2, or at least 99% is delivered",
        f"it exits with {result.returncode}, and {fraction:.1%} is delivered",
    )


run_reproduction(run_test, CircuitCluster)
