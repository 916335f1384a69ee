"""A drain must stay with its circuit if an export without IDs has its rows in another order.

ams and fra have links of 400 and 100 Gbps, and the first is drained. With --control the export
keeps the order.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster, write_scenario
from harness.scenario_files import list_site_pairs, write_table
from harness.workspace import IS_CONTROL, run_reproduction

ROWS = [("ams", "fra", 400, 2), ("ams", "fra", 100, 2), *((*e[1:], 2) for e in LINKS[2:])]
RATES_GBPS = dict.fromkeys(list_site_pairs(SITES), 5.0) | {("ams", "fra"): 250.0}


def write_export(directory, rows):
    write_scenario(directory, rates_gbps=RATES_GBPS)
    write_table(directory / "links.csv", "source,target,capacity_gbps,latency_ms", rows)


def run_test(cluster):
    write_export(cluster.root / "scenario", ROWS)
    cluster.start_cluster()
    cluster.require_success("drain", "cluster", "--link=0")
    write_export(cluster.root / "export", ROWS if IS_CONTROL else ROWS[::-1])
    for words in (
        ("provision", "export", "next", "--from=cluster", "--training-samples=8"),
        ("migrate", "prepare", "cluster", "--to=next"),
    ):
        if cluster.run_command(*words).returncode == 2:
            return False, f"`{words[0]}` refuses the export"
    for step in "commit", "finish":
        cluster.run_step(step, "next")
    time.sleep(8)
    link = cluster.read_json("show", "cluster", "link", "ams", "fra")
    drained_gbps = [each["capacity_gbps"] for each in link["members"] if each["is_drained"]]
    load_gbps = link["directions"][0]["load_gbps"]
    return (
        drained_gbps != [400],
        "the link of 400 Gbps stays drained, so the bundle carries at most 100 Gbps",
        f"the drained links have {drained_gbps} Gbps, and it carries {load_gbps:.0f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
