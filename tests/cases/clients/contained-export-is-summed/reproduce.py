"""The polls that two exports with the same start share count once.

With --control the second export starts one poll later.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, run_reproduction

POLL_INDEXES = [*range(18), *range(int(IS_CONTROL), 24)]
PEAK_GBPS = 10 + max(POLL_INDEXES)


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    rows = "".join(f"2026-01-05 {index:02}:00,a,b,{10 + index}\n" for index in POLL_INDEXES)
    (workspace.root / "traffic.csv").write_text(f"time,source,target,rate_gbps\n{rows}")
    result = workspace.run_geltrun("plan", "links.csv", "--traffic", "traffic.csv", "--json")
    offered_gbps = json.loads(result.stdout)["summary"]["offered_gbps"]
    return offered_gbps > PEAK_GBPS + 1, f"expected {PEAK_GBPS} Gbps; observed {offered_gbps:.1f}"


run_reproduction(check_promise)
