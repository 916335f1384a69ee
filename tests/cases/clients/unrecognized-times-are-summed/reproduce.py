"""Hourly polls are read separately or refused, and are never summed to one matrix.

With --control their times are ISO 8601.
"""

import json
import sys
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_links
from harness.workspace import IS_CONTROL, run_reproduction

RATE_GBPS = 10
TIME_COLUMNS = (
    [("time", "%Y-%m-%d %H:%M")]
    if IS_CONTROL
    else [
        ("time", "%Y%m%d%H"),
        ("Date", "%d-%b-%Y %H:%M"),
        ("Date", '"%b %d, %Y @ %H:%M"'),
        ("Date", "%s.0"),
    ]
)


def check_promise(workspace):
    write_links(workspace.root / "links.csv", [("a", "b", 100)])
    times = [datetime(2026, 1, 5, hour, tzinfo=UTC) for hour in range(14, 22)]
    wrong_gbps = {}
    for header, time_format in TIME_COLUMNS:
        rows = "".join(f"{time.strftime(time_format)},a,b,{RATE_GBPS}\n" for time in times)
        (workspace.root / "traffic.csv").write_text(f"{header},source,target,rate_gbps\n{rows}")
        options = "--traffic", "traffic.csv", "--json"
        result = workspace.run_geltrun("plan", "links.csv", *options, check=False)
        if result.returncode == 2 and not IS_CONTROL:
            continue
        offered_gbps = json.loads(result.stdout)["summary"]["offered_gbps"]
        if round(offered_gbps) != RATE_GBPS:
            wrong_gbps[times[0].strftime(time_format)] = offered_gbps
    return bool(wrong_gbps), f"expected {RATE_GBPS} Gbps or a refusal; wrong rates: {wrong_gbps}"


run_reproduction(check_promise)
