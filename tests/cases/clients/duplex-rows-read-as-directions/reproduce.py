"""A row that states ``reverse_capacity_gbps`` is a full-duplex link.

With --control both circuits between a and b are written as a,b.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, print_log, run_reproduction


def check_promise(workspace):
    ends = "a,b", "a,b" if IS_CONTROL else "b,a", "b,c"
    (workspace.root / "links.csv").write_text(
        "source,target,capacity_gbps,reverse_capacity_gbps,latency_ms\n"
        + "".join(f"{each},100,100,1\n" for each in ends)
    )
    (workspace.root / "traffic.csv").write_text("source,target,rate_gbps\na,b,150\nc,a,50\n")
    result = workspace.run_geltrun("plan", "links.csv", "--traffic", "traffic.csv", "--json")
    print_log(result.stderr)
    summary = json.loads(result.stdout)["summary"]
    return summary["carried_gbps"] < 199, (
        f"expected 200 Gbps carried; observed {summary['carried_gbps']:.0f},"
        f" and {summary['unreachable_gbps']:.0f} unreachable"
    )


run_reproduction(check_promise)
