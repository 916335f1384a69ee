"""The shadow report takes a drained router out of both routings.

With --control, the router's links are drained instead.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.prometheus import Exporter, Prometheus
from harness.workspace import GELTRUN, IS_CONTROL, print_log, require_condition, run_reproduction

# Without b1, the 80 Gbps from a to b need the link a1 > b2, which is 80% full in any routing.
LINKS = [("a", "a1", "b", "b1", 40, 1), ("a", "a1", "b", "b2", 100, 10)]
LINKS += [("b", "b1", "b", "b2", 400, 0.01)]
RATE_GBPS = 80


def check_promise(workspace):
    def list_series(time_s):
        yield {"source": "a", "target": "b"}, RATE_GBPS * time_s

    prometheus = Prometheus.scrape_exporter(workspace, Exporter(workspace, list_series))
    header = "source,source_router,target,target_router,capacity_gbps,latency_ms"
    workspace.write_csv("links.csv", header, LINKS)
    options = "--query=policy_bytes_total --slices=1 --cycle-seconds=4 --poll-seconds=1"
    options += f" --history-hours=0.002 --output=shadow --prometheus={prometheus.url}"
    workspace.start_process("shadow", [GELTRUN, "shadow", "links.csv", *options.split()])
    require_condition(lambda: "Gbps offered" in workspace.read_output("shadow"), 120, "a sample")
    equipment = ("--link", "row:0") if IS_CONTROL else ("--router", "b1")
    print_log(workspace.run_geltrun("drain", "shadow", *equipment).stdout)
    time.sleep(20)
    workspace.run_geltrun("report", "shadow")
    print_log(workspace.run_geltrun("report", "shadow", "--since=10s").stdout)
    cycle = json.loads((workspace.root / "shadow/shadow-report.json").read_text())["cycles"][-2]
    baseline = cycle["shortest_path"]
    return (
        "b1" in baseline["busiest_link"] or baseline["throughput_vs_offered"] < 0.99,
        "shortest-path routing delivers 100% over a1 > b2",
        f"{baseline['throughput_vs_offered']:.0%}, with {' > '.join(baseline['busiest_link'])} at"
        f" {baseline['max_utilization']:.0%}; geltrun's latency stretch is"
        f" {cycle['geltrun']['latency_stretch']:.1f}",
    )


run_reproduction(check_promise)
