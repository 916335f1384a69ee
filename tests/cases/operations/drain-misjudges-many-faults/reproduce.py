"""Beside many faults, a harmless drain must pass, and one that a partial recovery harms must not.

With --control, only the two circuits of site osl have failed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.scenario_files import format_link_failure
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction, wait_until

SPARE_LINKS = [(f"SPARE-{index}", "fra", "par", 10) for index in range(8)]
# Site osl sends 100 Gbps. If only OSL-LON heals, it needs the transit through lon.
OSL_LINKS = [("OSL-FRA", "osl", "fra", 20)]
RATES_GBPS = {(a, b): 1.0 if b == "osl" else 20.0 for a in SITES for b in SITES if a != b}


def run_test(cluster):
    def count_down_links():
        states = cluster.read_router_states().values()
        entries = (each for state in states for each in state.status.advertisements)
        return len({link for each in entries for link in getattr(each, "down_links", ())})

    failed_ids = ["OSL-AMS", "OSL-LON", *(each[0] for each in SPARE_LINKS if not IS_CONTROL)]
    links, settings = (
        [*LINKS, *OSL_LINKS, *SPARE_LINKS],
        "".join(format_link_failure(circuit_id, 2) for circuit_id in failed_ids),
    )
    cluster.start_cluster(cycle_s=10, links=links, rates_gbps=RATES_GBPS, settings=settings)
    if not wait_until(lambda: count_down_links() == len(failed_ids), 60):
        raise HarnessError(f"{count_down_links()} links are down; expected {len(failed_ids)}")
    exit_statuses = [
        cluster.run_command("drain", "cluster", option).returncode
        for option in ("--link=AMS-FRA-1", "--site=lon")
    ]
    return exit_statuses != [0, 2], "the drains exit with [0, 2]", f"they exit with {exit_statuses}"


run_reproduction(run_test, CircuitCluster)
