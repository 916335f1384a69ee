"""K34, K38: a pair whose series is missing keeps its last rate for 3 cycles, in the controllers
too.

The series of a > b disappears, while a's other series stays. With --control both disappear.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.cluster import fetch_metrics
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("a", "c", 100)]
CYCLE_S = 15


def check_promise(workspace):
    is_missing = False

    def list_series(time_s):
        yield {"source": "c", "target": "b"}, 15 * time_s
        if not is_missing:
            yield {"source": "a", "target": "b"}, 80 * time_s
        if not (is_missing and IS_CONTROL):
            yield {"source": "a", "target": "c"}, 5 * time_s

    def fetch_node_metrics(node):
        entries = json.loads((shadow.directory / "inventory.json").read_text())["entries"]
        return fetch_metrics(entries[node]["metrics_port"])

    exporter = Exporter(workspace, list_series)
    shadow = Shadow(workspace, LINKS, Prometheus.scrape_exporter(workspace, exporter), CYCLE_S)
    time.sleep(5)
    is_missing = True
    require_condition(
        lambda: fetch_node_metrics("replayer-0")["geltrun_shadow_held_pairs"], 30, "a held pair"
    )
    time.sleep(2.3 * CYCLE_S)
    estimated_gbps = (
        fetch_node_metrics("controller-0")["geltrun_controller_estimated_demand_bytes_per_second"]
        * 8e-9
    )
    status = json.loads(workspace.run_geltrun("status", "shadow", "--json").stdout)
    print_log(workspace.run_geltrun("report", "shadow").stdout)
    return estimated_gbps < 0.9 * status["offered_gbps"] or status["limited_gbps"] > 2, (
        f"expected an estimate of the {status['offered_gbps']:.0f} Gbps offered, and no loss;"
        f" observed an estimate of {estimated_gbps:.0f} Gbps, and {status['limited_gbps']:.1f} "
        "Gbps dropped"
    )


run_reproduction(check_promise)
