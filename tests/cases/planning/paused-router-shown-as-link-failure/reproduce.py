"""``events`` lists the pause of a router, and no failure of its circuits.

Each pause is one trial of a race. With --control no router is paused.
"""

import json
import os
import signal
import sys
import time
from itertools import cycle
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.four_site_cluster import CYCLE_S, ROUTERS, write_scenario
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

PAUSE_S, CYCLE_COUNT = 4.5, 9


def check_promise(workspace):
    write_scenario(workspace.root / "scenario", True, "")
    options = "--output=run", f"--cycle-seconds={CYCLE_S}", f"--cycles={CYCLE_COUNT}"
    run = workspace.start_process("run", [workspace.program, "run", "scenario", *options])

    def read_json(name):
        return json.loads((workspace.root / "run" / name).read_text())

    epoch_s = require_condition(
        lambda: read_json("run.json")["settings"]["epoch_s"], 120, "a start"
    )
    time.sleep(max(epoch_s + 3 - time.time(), 0))
    pids = {each["name"]: each["pid"] for each in read_json("processes.json")}
    for router in cycle(ROUTERS * (not IS_CONTROL)):
        if time.time() + 2 * PAUSE_S > epoch_s + CYCLE_COUNT * CYCLE_S:
            break
        os.kill(pids[router], signal.SIGSTOP)
        time.sleep(PAUSE_S)
        os.kill(pids[router], signal.SIGCONT)
        time.sleep(1.37)
    run.wait(300)
    entries = json.loads(workspace.run_geltrun("events", "run", "--json").stdout)["events"]
    failures = [
        (each["link"], round(((each["end_cycle"] or 0) - each["start_cycle"]) * CYCLE_S, 1))
        for each in entries
        if each["kind"] == "link_down"
    ]
    print_log(sum(each["kind"] == "router_pause" for each in entries), "pauses", failures)
    failures = [each for each in failures if each[1] >= PAUSE_S]
    return bool(failures), "no link_down", f"(circuit, seconds) of {failures}"


run_reproduction(check_promise)
