"""Drains that have ended must not delay `shares static` or cause takeovers (O29, C81).

This script needs about 5 idle cores. With --control, no link has been drained before.
With --standby, there is one slice of 22 routers, and it has a standby controller.
"""

import json
import resource
import subprocess
import sys
import time
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.model.events import GrantsChanged
from geltrun.storage.event_log import read_events
from harness.circuit_cluster import CircuitCluster
from harness.workspace import GELTRUN, IS_CONTROL, HarnessError, run_reproduction

STANDBYS = ["controller-0-1"] if "--standby" in sys.argv else []
SLICE_COUNT = 1 if STANDBYS else 3
SITE_COUNT, LINK_COUNT = 22 * SLICE_COUNT, 2400  # the slice size and the link count of the brief
MAX_SWITCH_S = 5.0


def count_takeovers(cluster):
    paths = (cluster.directory / "data").glob("controller-*/node.log")
    lines = (line for path in paths for line in path.read_text().splitlines())
    return sum("LeadershipChanged" in line and '"is_standby":false' in line for line in lines)


def measure_idle_cores(cluster, duration_s=10):
    """Return the cores that the busiest controller uses, and those that all nodes use."""
    rows = json.loads((cluster.directory / "processes.json").read_text())
    processes = {row["node"]: psutil.Process(row["pid"]) for row in rows}
    for process in processes.values():
        process.cpu_percent()
    time.sleep(duration_s)
    cores = {node: process.cpu_percent() / 100 for node, process in processes.items()}
    return max(cores[node] for node in cores if node.startswith("controller")), sum(cores.values())


def time_command(cluster, *arguments):
    """Return the exit status, the wall time and the command's own CPU time."""
    started_at_s, cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    exit_status = cluster.run_command(*arguments).returncode
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu_s
    return exit_status, time.monotonic() - started_at_s, cpu_s


def read_switch_time(cluster):
    """Return when the last router logged static shares."""
    times_s = []
    for site in range(SITE_COUNT):
        records = read_events(cluster.directory / "logs" / f"router-{site}.events")
        changes = (each for each in records if isinstance(each, GrantsChanged))
        times_s.append(next(each.time_s for each in changes if each.mode == "static"))
    return max(times_s)


def run_test(cluster):
    sites = [f"site-{index}" for index in range(SITE_COUNT)]
    ends = [
        (sites[i], sites[(i + step) % SITE_COUNT]) for i in range(SITE_COUNT) for step in (1, 5)
    ]
    links = [(f"L{link}", *ends[link % len(ends)], 100) for link in range(LINK_COUNT)]
    cluster.has_own_directories = False
    cluster.configure_cluster(
        cycle_s=300, sites=sites, links=links, slice_count=SLICE_COUNT, standbys=STANDBYS,
        rates_gbps={(a, b): 50.0 / SLICE_COUNT**3 for a in sites for b in sites if a != b},
    )  # fmt: skip
    supervisor = subprocess.Popen(
        [GELTRUN, "start", cluster.directory, "--host=127.0.0.1"], stdout=subprocess.DEVNULL
    )
    try:
        cluster.wait_for_plans()
        if (
            not IS_CONTROL
        ):  # An undrain leaves the same two records per link as a drain and undrain.
            arguments = "undrain", "cluster", "--timeout=60", "--link", *(each[0] for each in links)
            if cluster.run_command(*arguments, is_quiet=True).returncode:
                raise HarnessError("undrain failed")
        time.sleep(25)
        earlier_count = count_takeovers(cluster)
        controller_cores, total_cores = measure_idle_cores(cluster)
        drain_status, drain_s, drain_cpu_s = time_command(cluster, "drain", "cluster", "--link=L7")
        time.sleep(10)
        started_at_s = time.time()
        _, shares_s, shares_cpu_s = time_command(cluster, "shares", "cluster", "static")
        time.sleep(10)
        takeover_count = count_takeovers(cluster) - earlier_count
    finally:
        supervisor.terminate()
        supervisor.wait()
    switch_s = read_switch_time(cluster) - started_at_s
    return (
        takeover_count > 0 or switch_s > MAX_SWITCH_S or drain_status != 0,
        f"static shares within {MAX_SWITCH_S} s, a drain that exits with 0, and no takeover",
        f"static shares after {switch_s:.1f} s (command: {shares_s:.1f} s, {shares_cpu_s:.1f} s of "
        f"CPU); drain exits with {drain_status} after {drain_s:.1f} s ({drain_cpu_s:.1f} s of "
        "CPU); "
        f"{takeover_count} takeovers; an idle controller uses {controller_cores:.2f} cores, and "
        f"all nodes {total_cores:.2f}",
    )


run_reproduction(run_test, CircuitCluster)
