"""K28, K33: after `circuit resize`, a shadow cluster accepts traffic that fits the new capacity.

With --control the links have the larger capacity from the start.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction


def check_promise(workspace):
    raised_at_s = float("inf")

    def list_series(time_s):
        yield {"source": "a", "target": "b"}, 80 * time_s + 120 * max(time_s - raised_at_s, 0)
        yield {"source": "b", "target": "c"}, 10 * time_s

    exporter = Exporter(workspace, list_series)
    links = [("a", "b", 400 if IS_CONTROL else 100), ("b", "c", 100)]
    shadow = Shadow(workspace, links, Prometheus.scrape_exporter(workspace, exporter))
    if not IS_CONTROL:
        print_log(
            workspace.run_geltrun(
                "circuit", "resize", "shadow", "c0", "--capacity-gbps", 400
            ).stdout
        )
    require_condition(
        lambda: shadow.fetch_state("router-0").capacity_gbps.sum() == 400, 20, "400 Gbps at a"
    )
    raised_at_s = exporter.read_time()
    time.sleep(35)
    offered_gbps = shadow.fetch_offered_gbps(0, 1)
    print_log((workspace.root / "shadow.out").read_text().splitlines()[-1])
    lines = (shadow.directory / "nodes/replayer-0/node.log").read_text().splitlines()
    print_log("replayer log:", [json.loads(line)["message"] for line in lines][-1:])
    return abs(offered_gbps - 200) > 10, (
        f"expected 200 Gbps from a to b on a link of 400 Gbps; observed {offered_gbps:.1f}"
    )


run_reproduction(check_promise)
