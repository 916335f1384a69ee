"""Numeric IDs that are saved as floats must give the same plan as integers, or an error.

With --control, both files of each check have integers.
"""

import json
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, run_checks

HEADER = "source,target,capacity_gbps,latency_ms"
LINKS = [(2, 1, 400, 1), (1, 0, 10, 1)]
convert_id = int if IS_CONTROL else float


def compare_plan(workspace, expected_gbps, *options):
    arguments = "plan", "links.csv", "--traffic=traffic.txt", "--json", *options
    result = workspace.run_geltrun(*arguments, expected_statuses=(0, 2))
    if result.returncode:
        return True, result.stderr
    carried_gbps = json.loads(result.stdout)["summary"]["carried_gbps"]
    message = f"{carried_gbps:.0f} Gbps carried; expected {expected_gbps}; stderr {result.stderr!r}"
    return round(carried_gbps) == expected_gbps, message


def check_matrix_order(workspace):
    """The matrix has 100 Gbps from site 0 to site 1."""
    rows = [(convert_id(source), convert_id(target), *rest) for source, target, *rest in LINKS]
    workspace.write_csv("links.csv", HEADER, rows)
    workspace.write_file("traffic.txt", "0 100 0 0 0 0 0 0 0\n")
    return compare_plan(workspace, 10, "--traffic-unit=gbps")


def check_site_list(workspace):
    workspace.write_csv("links.csv", HEADER, LINKS)
    workspace.write_csv("sites.csv", "site,lat,lon", [(convert_id(e), 50, e) for e in (2, 1, 0)])
    workspace.write_csv("traffic.txt", "source,target,rate_gbps", [(0, 1, 100)])
    return compare_plan(workspace, 10, "--sites=sites.csv")


def check_decimal_comma_groups(workspace):
    """pandas writes the group 7 as 7,0 with ``sep=";", decimal=","``."""
    suffix = "" if IS_CONTROL else ",0"
    rows = [("a", "b", 100, "1,5", f"7{suffix}"), ("a", "c", 100, "1,5", f"8{suffix}")]
    rows.append(("c", "b", 100, "1,5", ""))
    workspace.write_csv("links.csv", f"{HEADER},srlg".replace(",", ";"), rows, ";")
    workspace.write_csv("traffic.csv", "source,target,rate_gbps", [("a", "b", 50)])
    arguments = "plan", "links.csv", "--traffic=traffic.csv", "--json", "--sweep", "group"
    result = workspace.run_geltrun(*arguments, expected_statuses=(0, 2))
    if result.returncode:
        return True, result.stderr
    losses = {e["name"]: round(e["lost_gbps"]) for e in json.loads(result.stdout)["failures"]}
    return not any(losses.values()), f"lost Gbps by group: {losses}; stderr {result.stderr!r}"


run_checks(check_matrix_order, check_site_list, check_decimal_comma_groups)
