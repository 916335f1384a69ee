"""plan must use a backup link of high latency before it drops traffic."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import run_plan, solve_max_throughput, sum_arc_capacity
from harness.workspace import IS_CONTROL, run_checks


def check_backup_link(workspace):
    """A metro ring with spans of 0.2 ms, and a leased backup link through another city."""
    backup_latency_ms = 10 if IS_CONTROL else 25
    ring = [("A", "B", 100, 0.2), ("B", "C", 100, 0.2), ("C", "D", 100, 0.2), ("D", "A", 100, 0.2)]
    links = [*ring, ("A", "C", 40, backup_latency_ms)]
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms", links)
    workspace.write_csv("traffic.csv", "source,target,rate_gbps", [("A", "C", 130)])
    expected_gbps = solve_max_throughput(sum_arc_capacity(links[1:]), {("A", "C"): 130})
    plan, _ = run_plan(
        workspace, "links.csv", "--traffic", "traffic.csv", "--fail-bundle", "A", "B"
    )
    sweep, _ = run_plan(workspace, "links.csv", "--traffic", "traffic.csv", "--sweep", "bundle")
    carried_gbps, lost_gbps = plan["summary"]["carried_gbps"], sweep["failures"][0]["lost_gbps"]
    return carried_gbps >= 0.999 * expected_gbps and lost_gbps < 0.1, (
        f"expected {expected_gbps:.1f} Gbps carried and a worst sweep loss of 0.0; observed "
        f"{carried_gbps:.1f} (upper bound {plan['summary']['upper_bound_gbps']:.1f}) and "
        f"{lost_gbps:.1f}"
    )


run_checks(check_backup_link)
