"""A shadow report has the measured traffic after a migration to a deployment with classes.

With --control the new deployment has no classes.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.prometheus import Exporter, Prometheus, Shadow
from harness.workspace import IS_CONTROL, print_log, run_reproduction

OFFERED_GBPS = 60


def check_promise(workspace):
    def list_series(time_s):
        yield {"source": "a", "target": "b"}, 40 * time_s
        yield {"source": "b", "target": "c"}, 20 * time_s

    exporter = Exporter(workspace, list_series)
    prometheus = Prometheus.scrape_exporter(workspace, exporter)
    links = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
    shadow = Shadow(workspace, links, prometheus, 5)
    class_name = "default" if IS_CONTROL else "bulk"
    (workspace.root / "traffic.csv").write_text(
        f"source,target,rate_gbps,class\na,b,40,default\nb,c,20,default\nc,a,5,{class_name}\n"
    )
    workspace.run_geltrun("import", "links.csv", "recent", "--traffic", "traffic.csv")
    options = "--from", "shadow", "--workers", 1, "--training-samples", 8
    workspace.run_geltrun("provision", "recent", "new", *options)
    result = workspace.run_geltrun("migrate", "prepare", "shadow", "--to", "new", check=False)
    if result.returncode == 2 and "class" in result.stderr and not IS_CONTROL:
        return False, f"the migration was refused: {result.stderr}"
    for step in "commit", "finish":
        workspace.run_geltrun("migrate", step, "shadow", "--to", "new")
    time.sleep(10)
    print_log(workspace.run_geltrun("report", "shadow").stdout)
    report = json.loads((shadow.directory / "shadow-report.json").read_text())
    rates_gbps = [round(each["offered_gbps"], 1) for each in (report, report["cycles"][-1])]
    return any(abs(each / OFFERED_GBPS - 1) > 0.1 for each in rates_gbps), (
        f"expected {OFFERED_GBPS} Gbps offered; the total and the last cycle have {rates_gbps}"
    )


run_reproduction(check_promise)
