"""A router's pause must be dated from its start, also if a supervisor adopts the router in it."""

import json
import os
import signal
import sys
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction

RATES_GBPS = {(a, b): 40.0 for a in SITES for b in SITES if a != b}


def run_test(cluster):
    def start_supervisor():
        supervisor = cluster.start_command("start", "cluster", f"--host={cluster.host}")
        time.sleep(12)
        return supervisor

    cluster.has_own_directories = False
    cluster.configure_cluster(cycle_s=8, slice_count=1, rates_gbps=RATES_GBPS)
    supervisor, processes = start_supervisor(), []
    try:
        cluster.wait_for_plans()
        processes = psutil.Process(supervisor.pid).children(recursive=True)
        rows = json.loads((cluster.directory / "processes.json").read_text())
        router_pid = next(row["pid"] for row in rows if row["node"] == "router-1")
        supervisor.kill()
        supervisor.wait()
        os.kill(router_pid, signal.SIGSTOP)
        paused_at_s = time.time()
        time.sleep(12)
        if not IS_CONTROL:
            supervisor = start_supervisor()
        os.kill(router_pid, signal.SIGCONT)
        if IS_CONTROL:
            supervisor = start_supervisor()
        time.sleep(10)
        supervisor.terminate()
        supervisor.wait()
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.kill()
    lines = cluster.require_success("events", "cluster").stdout.splitlines()
    pause = next(line for line in lines if "router_pause" in line and " fra " in line)
    error_s = datetime.fromisoformat(pause.split()[0]).timestamp() - paused_at_s
    lines = cluster.run_command("verify", "cluster", is_quiet=True).stdout.splitlines()
    verdict = " ".join(next(line for line in lines if line.startswith("overload")).split())
    return (
        error_s > 3 or "violated" in verdict,
        "`events` dates the pause from its start, and overload held",
        f"it starts {error_s:.1f} s late, and {verdict}",
    )


run_reproduction(run_test, CircuitCluster)
