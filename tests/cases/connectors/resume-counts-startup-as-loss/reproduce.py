"""K28, K38: stopping and resuming `shadow` adds no loss to the report.

With --control, shadow is not restarted.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100)]


def check_promise(workspace):
    exporter = Exporter(workspace, lambda time_s: [({"source": "a", "target": "c"}, 80 * time_s)])
    shadow = Shadow(workspace, LINKS, Prometheus.scrape_exporter(workspace, exporter), 10)
    for _ in range(3):
        time.sleep(12)
        if not IS_CONTROL:
            shadow.process.terminate()
            shadow.process.wait(30)
            shadow.start()
    time.sleep(12)
    print_log(workspace.run_geltrun("report", "shadow").stdout)
    report = json.loads((shadow.directory / "shadow-report.json").read_text())
    worst = min(cycle["geltrun"]["throughput_vs_offered"] for cycle in report["cycles"])
    return worst < 0.99, (
        f"expected 100% delivered, as by shortest path "
        f"({report['shortest_path']['throughput_vs_offered']:.1%});"
        f" observed {report['geltrun']['throughput_vs_offered']:.1%}, and {worst:.1%} in the "
        "worst cycle"
    )


run_reproduction(check_promise)
