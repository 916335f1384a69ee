"""In a file with decimal commas, the capacity ``100.000`` Mbps is 100 Gbps or is refused.

With --control the decimal comma is in the latency column, not in an ignored one.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, print_log, run_reproduction


def check_promise(workspace):
    cells = "4,5;1234" if IS_CONTROL else "4;1234,50"
    (workspace.root / "links.csv").write_text(
        f"source;target;capacity_mbps;latency_ms;monthly cost\na;b;100.000;{cells}\n"
    )
    (workspace.root / "traffic.csv").write_text("source,target,rate_gbps\na,b,50\n")
    options = "--traffic", "traffic.csv", "--json"
    result = workspace.run_geltrun("plan", "links.csv", *options, check=False)
    print_log(result.stderr)
    if result.returncode == 2 and "100.000" in result.stderr:
        return False, "the capacity is refused"
    carried_gbps = json.loads(result.stdout)["summary"]["carried_gbps"]
    return carried_gbps < 49, f"expected 50 Gbps carried or a refusal; observed {carried_gbps:g}"


run_reproduction(check_promise)
