"""Repeating `shares dynamic` must lose no traffic (O17)."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from operations.added_site import start_borrowing_cluster


def run_test(cluster):
    start_borrowing_cluster(cluster)
    cluster.require_success("shares", "cluster", "dynamic")
    time.sleep(12)
    if not IS_CONTROL:
        cluster.require_success("shares", "cluster", "dynamic")
    fractions = [time.sleep(0.5) or cluster.measure_delivered_fraction() for _ in range(20)]
    low_count = sum(each < 0.9 for each in fractions)
    return (
        low_count >= 3,
        "all traffic is delivered",
        f"{low_count} samples, 0.5 s apart, are below 90%; the lowest is {min(fractions):.1%}",
    )


run_reproduction(run_test, CircuitCluster)
