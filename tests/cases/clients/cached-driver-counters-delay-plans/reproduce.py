"""Plans follow a step of traffic if a driver caches its counters for half a second.

With --short-readings the driver also takes those. With --control it caches nothing.
"""

import json
import os
import sys
from pathlib import Path

import numpy as np

CASE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

CYCLE_S, STEP_AT_S, SAMPLE_INTERVAL_S = 300, 340, 20
BEFORE_GBPS, AFTER_GBPS = (60, 35), (35, 60)  # from sites a and b to c, over one link of 100 Gbps


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace,
        [("a", "b", 100), ("b", "c", 100)],
        [dict(zip([("a", "c"), ("b", "c")], BEFORE_GBPS, strict=True))] * 4,
        cycle_s=CYCLE_S,
        options=["--gnmi-reads"],
        has_replayers=False,
    )
    periods = (-1e9, STEP_AT_S, BEFORE_GBPS), (STEP_AT_S, 1e9, AFTER_GBPS)
    schedule = {
        "traffic": [(*span, site, 2, rates[site]) for *span, rates in periods for site in (0, 1)],
        "is_cached": not IS_CONTROL,
        "has_short_readings": "--short-readings" in sys.argv,
    }
    (workspace.root / "schedule.json").write_text(json.dumps(schedule))
    environment = {
        "PYTHONPATH": f"{CASE_DIRECTORY}{os.pathsep}{CASE_DIRECTORY.parent}",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    cluster.start_node("controller-0")
    for name in cluster.routers:
        driver = "cached_device:CachedDevice"
        cluster.start_node(name, "--data-plane", driver, environment=environment)
    cluster.wait_for_plans()
    byte_counts = []
    for elapsed_s in range(CYCLE_S, 2 * CYCLE_S + 1, SAMPLE_INTERVAL_S):
        cluster.sleep_until(elapsed_s)
        byte_counts.append(cluster.fetch_byte_counts())
    offered, admitted = np.diff(byte_counts, axis=0).T
    print_log(f"admitted of offered, per {SAMPLE_INTERVAL_S} s:", (admitted / offered).round(2))
    cluster.sleep_until(2 * CYCLE_S + 6)
    print_log(workspace.run_geltrun("verify", "cluster", check=False).stdout)
    fraction = admitted.sum() / offered.sum()
    return (
        fraction < 0.95,
        f"expected 95% of the traffic, all of which fits; observed {fraction:.1%}",
    )


run_reproduction(check_promise)
