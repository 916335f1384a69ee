"""A cluster must carry 95% of central, also if that needs a link of high latency."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.workspace import IS_CONTROL, run_checks


def check_throughput(workspace):
    """A metro ring with spans of 0.2 ms, and a backup link through another city. One span fails."""
    backup_latency_ms = 2 if IS_CONTROL else 10
    ring = [("A", "B", 100, 0.2), ("B", "C", 100, 0.2), ("C", "D", 100, 0.2), ("D", "A", 100, 0.2)]
    workspace.write_csv(
        "links.csv",
        "source,target,capacity_gbps,latency_ms",
        [*ring, ("A", "C", 100, backup_latency_ms)],
    )
    rows = [(1767600000 + 300 * cycle, *pair, 170) for cycle in range(4) for pair in ("AC", "CA")]
    workspace.write_csv("traffic.csv", "time,source,target,rate_gbps", rows)
    workspace.run_geltrun(
        "import", "links.csv", "scenario", "--traffic", "traffic.csv", "--slices", 2
    )
    with (workspace.root / "scenario/scenario.toml").open("a") as file:
        file.write('\n[[events]]\nkind = "link_down"\nlink = 0\nstart_cycle = 1\n')
    result = workspace.run_geltrun(
        "run", "scenario", "--cycle-seconds", 30, "--output", "output", check=False
    )
    if result.returncode > 1:
        raise RuntimeError(result.stderr)
    cycles = json.loads((workspace.root / "output/report.json").read_text())["cycles"]
    ratios = [round(cycle["delivered_gbps"] / cycle["central_gbps"], 3) for cycle in cycles]
    return (
        min(ratios[2:]) >= 0.95,
        f"expected at least 0.95 of central in cycles 2 and 3; observed {ratios} in cycles 0 to 3",
    )


run_checks(check_throughput)
