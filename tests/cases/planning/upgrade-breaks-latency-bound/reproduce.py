"""The network that ``plan --policy --sweep --upgrades --output`` writes is valid for that policy.

With --control the cheaper circuit is as fast as the other one.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

HEADER = "circuit_id,source,target,capacity_gbps,latency_ms,cost"
LINKS = [("first", "A", "B", 100, 30, 100), ("spur", "A", "C", 400, 1, 100)]
CANDIDATES = [
    ("fast", "A", "B", 100, 30, 100),
    ("cheap", "A", "B", 100, 30 if IS_CONTROL else 60, 10),
]
TRAFFIC = [("A", "B", "interactive", 30), ("A", "B", "default", 250)]
POLICY = '[[latency_bounds]]\nbetween = ["A", "B"]\nmax_latency_ms = 46\n'


def check_promise(workspace):
    workspace.write_csv("links.csv", HEADER, LINKS)
    workspace.write_csv("candidates.csv", HEADER, CANDIDATES)
    workspace.write_csv("traffic.csv", "source,target,class,rate_gbps", TRAFFIC)
    policy = "--policy", workspace.write_file("policy.toml", POLICY)
    options = "--sweep=site", "--upgrades", "--candidates=candidates.csv", "--output=upgraded"
    plan, error = run_plan(workspace, "links.csv", "--traffic", "traffic.csv", *policy, *options)
    if plan is None or plan["upgrade_plan"]["baseline_lost_gbps"]:
        raise HarnessError(f"plan selected no sufficient upgrade: {error}")
    print_log(plan["upgrade_plan"], "stderr:", error)
    result = workspace.run_geltrun(
        "provision", "upgraded", "deployment", *policy, "--workers=1", expected_statuses=(0, 2)
    )
    observed = (
        f"status {result.returncode} {result.stderr.strip()[-200:] * bool(result.returncode)}"
    )
    return result.returncode != 0, "provision accepts the upgraded network", observed


run_reproduction(check_promise)
