"""O23: a migration that adds a site is refused only for a loss that would occur.

With --control the migration replaces the same circuit, but adds no site.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

ADDED_LINKS = [("MIL-ROM", "mil", "rom", 400)]


def run_test(cluster):
    cluster.start_cluster(cycle_s=60, links=[each for each in LINKS if each[0] != "PAR-MIL"])
    sites, links, options = SITES, [each for each in LINKS if each[0] != "FRA-MIL"], []
    if not IS_CONTROL:
        sites, links = [*sites, "rom"], links + ADDED_LINKS
        options = ["--inventory", cluster.write_inventory([*cluster.nodes, "router-6"], "new.csv")]
    cluster.provision_next("new", sites=sites, links=links)
    result = cluster.run_command("migrate", "prepare", "cluster", "--to=new", *options)
    cluster.run_step("prepare", "new", *options, "--force")
    cluster.run_step("commit", "new")
    fractions = [time.sleep(1) or cluster.measure_delivered_fraction() for _ in range(20)]
    print_log(" ".join(f"{each:.0%}" for each in fractions))
    fraction = min(fractions[10:])
    return (
        result.returncode == 2 and fraction >= 0.99,
        "prepare succeeds, or over 1% is lost while the added router has not started",
        f"it exits with {result.returncode}; {fraction:.1%} is delivered 10 s after the commit",
    )


run_reproduction(run_test, CircuitCluster)
