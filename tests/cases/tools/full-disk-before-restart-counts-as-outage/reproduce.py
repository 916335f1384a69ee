"""V26: a period without records is unknown, and no outage. This needs root.

A router's XFS is full for ten cycles, in which all traffic is delivered. The router is then
restarted, and its disk is freed. With --control, the disk is never full.
"""

import json
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import CircuitCluster
from harness.faults import fill_disk
from harness.workspace import (
    IS_CONTROL,
    enter_private_namespaces,
    print_log,
    run_program,
    run_reproduction,
)

ROUTER, SITE_NAME = "router-0", "ams"
CYCLE_S, CYCLE_COUNT = 10, 10


def mount_disk(cluster):
    mount_point, image_path = cluster.root / "machines" / ROUTER, cluster.root / "disk.img"
    mount_point.mkdir(parents=True)
    run_program("truncate", "--size=300M", image_path)
    run_program("mkfs.xfs", "-q", image_path)
    run_program("mount", "-o", "loop", image_path, mount_point)
    cluster.workspace.cleanup_callbacks.append(lambda: run_program("umount", "-l", mount_point))
    return mount_point


def run_test(cluster):
    mount_point = mount_disk(cluster)
    cluster.start_delay_s = 30
    cluster.start_cluster(cycle_s=CYCLE_S)
    for _ in range(CYCLE_COUNT):
        if not IS_CONTROL:
            fill_disk(mount_point)
        time.sleep(CYCLE_S)
        print_log(f"cycle {cluster.get_cycle():.1f}: {cluster.measure_delivered_fraction():.1%}")
    stopped_cycle = cluster.get_cycle()
    cluster.kill_node(ROUTER, signal.SIGTERM)
    if not IS_CONTROL:
        fill_disk(mount_point)
    cluster.start_node(ROUTER)
    time.sleep(CYCLE_S)
    (mount_point / "filler").unlink(missing_ok=True)
    time.sleep(CYCLE_S)
    (cluster.directory / "logs").mkdir(exist_ok=True)
    for path in cluster.root.glob("machines/*/logs/*"):
        shutil.copy(path, cluster.directory / "logs")
    print(cluster.run_geltrun("report", "cluster", check=False).stdout)
    entries = json.loads(cluster.run_geltrun("events", "cluster", "--json").stdout)["events"]
    outages = [
        (round(entry["start_cycle"], 1), round(entry["end_cycle"], 1))
        for entry in entries
        if entry["kind"] == "router_restart" and entry["sites"] == [SITE_NAME]
    ]
    return (
        any(start < stopped_cycle - 1 and end > stopped_cycle for start, end in outages),
        f"an outage from cycle {stopped_cycle:.1f}",
        f"outages in the cycles {outages}",
    )


enter_private_namespaces()
run_reproduction(run_test, CircuitCluster)
