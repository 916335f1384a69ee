"""A node that was restarted during a scheduled pause outlives `geltrun run` after SIGTERM.

The control has the pauses without the restarts.
"""

import json
import sys
import time
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.installed_cluster import SITE_NAMES, run_experiment
from harness.workspace import is_alive, require_condition


def check_survivors(cluster, arguments):
    cluster.provision(cycle_count=8)
    with (cluster.root / "scenario" / "scenario.toml").open("r+") as file:
        text = file.read().replace("format_version = 1", "format_version = 3")
        for site in SITE_NAMES[:4]:
            for kind, cycle in [("router_pause", 1), ("router_restart", 2)][
                : 2 - arguments.control
            ]:
                text += f"\n[[events]]\nkind = {json.dumps(kind)}\nsite = {json.dumps(site)}\n"
                text += f"start_cycle = {cycle}\n"
        file.seek(0)
        file.write(text)
    options = "--deployment=deployment", "--cycle-seconds=3"
    process = cluster.start_process("run", "run", "scenario", *options)
    require_condition(
        lambda: "cycle   2" in cluster.read_last_lines("run", 100), 120, "no line for cycle 2"
    )
    children = psutil.Process(process.pid).children(recursive=True)
    cluster.workspace.known_processes += children
    process.terminate()
    process.wait(30)
    time.sleep(5)
    survivors = [child.status() for child in children if is_alive(child)]
    return survivors, f"expected: no process outlives the command; observed: {survivors}"


run_experiment(check_survivors)
