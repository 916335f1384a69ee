"""A node that was restarted during a scheduled pause outlives `geltrun run` after SIGTERM.

The control has the pauses without the restarts.
"""

import json
import sys
import time
from pathlib import Path

import psutil

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import SITE_NAMES, is_alive, run_experiment, wait_until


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
    command = [
        cluster.program,
        "run",
        "scenario",
        "--deployment",
        "deployment",
        "--cycle-seconds",
        3,
    ]
    process = cluster.start_process("run", command)
    wait_until(lambda: "cycle   2" in cluster.read_output("run", 100), 120, "no line for cycle 2")
    children = psutil.Process(process.pid).children(recursive=True)
    cluster.known_processes += children
    process.terminate()
    process.wait(30)
    time.sleep(5)
    survivors = [child.status() for child in children if is_alive(child)]
    return survivors, f"expected: no process outlives the command; observed: {survivors}"


run_experiment(check_survivors)
