"""`events` must list each migration step and each revocation, and none in the time between them.

A migration is prepared and cancelled, and a router is restarted. Both are repeated 20 s later, in
the same cycle of 300 s. With --control they are not repeated.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from datetime import UTC, datetime

from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

KINDS = "migration", "revocation", "grants_lapsed"


def cause_events(cluster):
    cluster.run_step("prepare", "next")
    cluster.run_step("finish", "first")
    cluster.kill_node("router-5")
    time.sleep(8)
    cluster.start_node("router-5")
    cluster.wait_for_plans()


def format_now():
    return datetime.now(UTC).isoformat()


def list_events(cluster, *options):
    entries = cluster.read_json("events", "cluster", *options)["events"]
    return [each for each in entries if each["kind"] in KINDS]


def run_test(cluster):
    cluster.start_cluster(has_own_directories=False, cycle_s=300)
    cluster.require_success(
        "provision", "scenario", "next", "--from=cluster", "--training-samples=8"
    )
    cluster.sleep_until(32)  # Earlier lapses of grants are not listed.
    cause_events(cluster)
    time.sleep(10)
    period = [f"--since={format_now()}"]
    time.sleep(5)
    period.append(f"--until={format_now()}")
    time.sleep(5)
    if not IS_CONTROL:
        cause_events(cluster)
    time.sleep(8)
    entries = list_events(cluster)
    for each in entries:
        print_log(each["start"], each["end"], each["kind"], each["slice"], each["detail"])
    count = sum(each["slice"] == 0 and each["detail"].startswith("prepare") for each in entries)
    quiet_kinds = sorted({each["kind"] for each in list_events(cluster, *period)})
    expected_count = 1 if IS_CONTROL else 2
    return (
        count != expected_count or bool(quiet_kinds),
        f"{expected_count} prepare steps of slice 0, and no event in 5 quiet seconds",
        f"{count}, and {quiet_kinds}",
    )


run_reproduction(run_test, CircuitCluster)
