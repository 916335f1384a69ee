"""A24, A29, A12 with K52: `verify` and past states of a --data-plane cluster do not invent traffic.

The driver reports 40 Gbps offered per pair, and links at 130%. With --control it reports the
scenario's 3 Gbps per pair and per link. A refusal, not_exercised or an unknown value counts as
right.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import itertools
import json
import re

from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
TRAFFIC = [dict.fromkeys(itertools.permutations("abc", 2), 3.0)] * 20
OFFERED_GBPS, LOAD_GBPS = (3.0, 3.0) if IS_CONTROL else (40.0, 130.0)
DRIVER = f"""
import asyncio
from dataclasses import replace
import numpy as np
from geltrun.router.data_plane import DataPlane


class Device(DataPlane):
    def get_rates(self):
        return {OFFERED_GBPS} * (np.arange(3) != self.config.site)

    async def run(self, listener):
        while True:
            listener.set_conditions(self.get_rates(), ())
            listener.receive_reading(self.get_rates())
            await asyncio.sleep(1)

    def read_state(self, status, allowance, now_s):
        state = super().read_state(status, allowance, now_s)
        elapsed_s = now_s - self.context.settings.epoch_s + 1000
        byte_count = (self.get_rates() * 1.25e8 * elapsed_s).astype(np.uint64)
        return replace(
            state, offered_gbps=self.get_rates(), offered_byte_count=byte_count,
            admitted_byte_count=byte_count, slice_load_gbps=state.slice_load_gbps + {LOAD_GBPS},
        )
"""


def check_promise(workspace):
    (workspace.root / "device.py").write_text(DRIVER)
    cluster = MonitoredCluster(workspace, LINKS, TRAFFIC, options=["--gnmi-reads"])
    cluster.start_node("controller-0")
    for name in cluster.routers:
        cluster.start_node(
            name, "--data-plane", "device:Device", environment={"PYTHONPATH": str(workspace.root)}
        )
    cluster.wait_for_plans()
    time.sleep(22)
    live = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    time.sleep(22)
    result = workspace.run_geltrun(
        "status", "cluster", "--json", "--cycle", live["cycle"], check=False
    )
    past = {} if result.returncode else json.loads(result.stdout)
    verdicts = workspace.run_geltrun("verify", "cluster", check=False).stdout
    print_log(verdicts)
    is_held = bool(re.search(r"^overload +held", verdicts, re.MULTILINE))
    figures = [(each.get("offered_gbps"), each.get("max_utilization")) for each in (live, past)]
    is_past_wrong = figures[1][0] is not None and abs(figures[1][0] - figures[0][0]) > 1
    return is_past_wrong or (is_held and live["max_utilization"] > 1.05), (
        f"expected the live (offered Gbps, max utilization) {figures[0]} for that past cycle, and "
        "no"
        f" verdict of held above 105%; observed {figures[1]}, and overload held: {is_held}"
    )


run_reproduction(check_promise)
