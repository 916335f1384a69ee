"""K41: every line that `geltrun node` logs is a JSON object, and a crash adds `exception`.

The router's driver raises an error. With --control it does not, and the router is stopped by
SIGTERM.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import itertools
import json

from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction

LINKS = [("a", "b", 100)]
DRIVER = f"""
import asyncio
from geltrun.router.data_plane import DataPlane


class Device(DataPlane):
    async def run(self, listener):
        await asyncio.sleep(1)
        if not {IS_CONTROL}:
            raise ConnectionResetError("the device closed the session")
"""


def check_promise(workspace):
    (workspace.root / "device.py").write_text(DRIVER)
    cluster = MonitoredCluster(
        workspace, LINKS, [dict.fromkeys(itertools.permutations("ab", 2), 3.0)] * 5
    )
    cluster.start_node(
        "router-0", "--data-plane", "device:Device", environment={"PYTHONPATH": str(workspace.root)}
    )
    output = workspace.root / "router-0.out"
    require_condition(lambda: "RouterStarted" in output.read_text(), 60, "the router's start")
    time.sleep(6)
    cluster.processes["router-0"].terminate()
    cluster.processes["router-0"].wait(20)
    lines = output.read_text().splitlines()
    records = [json.loads(line) for line in lines if line.startswith("{")]
    exception_count = sum("exception" in record for record in records)
    return len(records) < len(lines) or (not IS_CONTROL and not exception_count), (
        f"expected only JSON lines, with `exception` after a crash; observed "
        f"{len(lines) - len(records)}"
        f" other lines and {exception_count} with `exception`"
    )


run_reproduction(check_promise)
