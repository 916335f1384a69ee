"""A migration that changes a circuit's latency must not change the verdict of earlier cycles.

With --control the new deployment has other traffic, and the same latencies.
"""

import re
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster, write_scenario
from harness.scenario_files import list_site_pairs, write_rates, write_settings, write_table
from harness.workspace import IS_CONTROL, run_reproduction

CIRCUIT = "FRA-PAR"
POLICY = '[[latency_bounds]]\nbetween = ["fra", "par"]\nmax_latency_ms = 8\n'


def write_class_scenario(directory, latency_ms, rate_gbps):
    write_scenario(directory)
    write_settings(directory, 2)
    rows = [(*link, latency_ms if link[0] == CIRCUIT else 2) for link in LINKS]
    write_table(directory / "links.csv", "circuit_id,source,target,capacity_gbps,latency_ms", rows)
    demands = [
        (*pair, name) for pair in list_site_pairs(SITES) for name in ("interactive", "default")
    ]
    for name, row_count, start_s in ("traffic", 120, 1_700_100_000), ("history", 12, 1_700_000_000):
        write_rates(
            directory / name, demands, [[rate_gbps] * len(demands)] * row_count, start_s, 300
        )


def run_test(cluster):
    write_class_scenario(cluster.root / "scenario", 2, 10.0)
    write_class_scenario(cluster.root / "rerouted", 2 if IS_CONTROL else 30, 11.0)
    cluster.workspace.write_file("policy.toml", POLICY)
    options = ["--policy=policy.toml"]
    cluster.start_cluster(has_own_directories=False, cycle_s=8, provision_options=options)
    cluster.sleep_until_cycle(5.2)
    before = cluster.run_command("verify", "cluster")
    cluster.require_success("provision", "rerouted", "next", "--from=cluster")
    cluster.run_migration("next")
    time.sleep(8)
    after = cluster.run_command("verify", "cluster", is_quiet=True)
    print(after.stdout)
    verdicts = [re.search(r"latency_bounds +(\w+)", each.stdout)[1] for each in (before, after)]
    return (
        verdicts == ["held", "violated"],
        "latency_bounds is held before and after the migration",
        f"it is {verdicts}",
    )


run_reproduction(run_test, CircuitCluster)
