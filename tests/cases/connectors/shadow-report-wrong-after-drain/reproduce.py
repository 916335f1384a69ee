"""K38, K28: where both routings must use the same paths, the shadow report gives them equal
figures.

One of two links from a to b is drained, and so is site m on the short path from b to c.
With --control that link and m's link to c are absent from the topology instead.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, run_reproduction


def check_promise(workspace):
    def list_series(time_s):
        yield {"source": "a", "target": "b"}, 90 * time_s
        yield {"source": "b", "target": "c"}, 30 * time_s

    links = [(source, target, 100) for source, target in ("ab", "bx", "xy", "yz", "zc", "bm")]
    links += [] if IS_CONTROL else [("a", "b", 100), ("m", "c", 100)]
    exporter = Exporter(workspace, list_series)
    shadow = Shadow(workspace, links, Prometheus.scrape_exporter(workspace, exporter), 5)
    if not IS_CONTROL:
        workspace.run_geltrun("drain", "shadow", "--link", "c6")
        workspace.run_geltrun("drain", "shadow", "--site", "m")
    time.sleep(18)
    print_log(workspace.run_geltrun("report", "shadow", "--since", "8s").stdout)
    workspace.run_geltrun("report", "shadow")
    cycle = json.loads((shadow.directory / "shadow-report.json").read_text())["cycles"][-1]
    utilization, stretch = (
        [round(cycle[routing][key], 3) for routing in ("geltrun", "shortest_path")]
        for key in ("max_utilization", "latency_stretch")
    )
    return abs(utilization[0] - utilization[1]) > 0.02 or abs(stretch[0] - stretch[1]) > 0.02, (
        "expected equal [geltrun, shortest path] figures;"
        f" observed peak utilization {utilization} and latency stretch {stretch}"
    )


run_reproduction(check_promise)
