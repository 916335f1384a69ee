"""A cell that lists two shared-risk groups puts its link in both, or is refused.

With --control semicolons separate the groups.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, run_reproduction

RATE_GBPS = 50
CELLS = (
    [("rhine-duct;main-bridge", "main-bridge"), ("10;20", "20")]
    if IS_CONTROL
    else [("rhine-duct\nmain-bridge", "main-bridge"), ("[10, 20]", "[20]"), ("{10,20}", "{20}")]
)


def check_promise(workspace):
    (workspace.root / "traffic.csv").write_text(f"source,target,rate_gbps\na,b,{RATE_GBPS}\n")
    wrong_losses = []
    for two_groups, one_group in CELLS:
        (workspace.root / "links.csv").write_text(
            "source,target,capacity_gbps,latency_ms,srlg\n"
            f'a,b,100,1,"{two_groups}"\na,c,100,1,{one_group}\nc,b,100,1,\n'
        )
        options = "--traffic", "traffic.csv", "--sweep", "group", "--json"
        result = workspace.run_geltrun("plan", "links.csv", *options, check=False)
        if result.returncode == 2 and "srlg" in result.stderr and not IS_CONTROL:
            continue
        failures = json.loads(result.stdout)["failures"]
        lost_gbps = {each["name"]: round(each["lost_gbps"]) for each in failures}
        if max(lost_gbps.values()) != RATE_GBPS:
            wrong_losses.append(lost_gbps)
    return bool(wrong_losses), f"expected a loss of {RATE_GBPS} Gbps; wrong: {wrong_losses}"


run_reproduction(check_promise)
