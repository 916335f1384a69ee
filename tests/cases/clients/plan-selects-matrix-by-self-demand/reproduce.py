"""A site's traffic to itself does not change which matrix `plan` routes.

With --control the file has no such traffic.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, run_reproduction

BACKBONE_GBPS = {0: 30, 4: 20, 8: 90, 12: 130, 16: 160, 20: 110}  # by hour
LOCAL_GBPS = {0: 50, 4: 300, 8: 40, 12: 45, 16: 40, 20: 42}  # a nightly backup inside site a


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    rows = ["time,source,target,rate_gbps"]
    for hour, rate_gbps in BACKBONE_GBPS.items():
        rows.append(f"2026-01-05T{hour:02}:00Z,a,b,{rate_gbps}")
        if not IS_CONTROL:
            rows.append(f"2026-01-05T{hour:02}:00Z,a,a,{LOCAL_GBPS[hour]}")
    (workspace.root / "traffic.csv").write_text("\n".join(rows))
    options = "--traffic", "traffic.csv", "--lowest-peak", "--upgrades", "--json"
    plan = json.loads(workspace.run_geltrun("plan", "links.csv", *options).stdout)
    offered_gbps, peak = plan["summary"]["offered_gbps"], plan["lowest_peak_utilization"]
    return offered_gbps != 160, (
        "expected 160 Gbps, a peak of 160% and 1 upgrade; "
        f"observed {offered_gbps:g} Gbps, {peak:.0%} and {len(plan['upgrades'])}"
    )


run_reproduction(check_promise)
