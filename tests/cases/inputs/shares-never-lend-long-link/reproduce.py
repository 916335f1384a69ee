"""A cluster must carry 95% of central, also if that needs a link of high latency."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import json

from harness import IS_CONTROL, run_reproduction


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
    workspace.run_command(
        "import", "links.csv", "scenario", "--traffic", "traffic.csv", "--slices", 2, check=True
    )
    with (workspace.directory / "scenario/scenario.toml").open("a") as file:
        file.write('\n[[events]]\nkind = "link_down"\nlink = 0\nstart_cycle = 1\n')
    result = workspace.run_command("run", "scenario", "--cycle-seconds", 30, "--output", "output")
    if result.returncode > 1:
        raise RuntimeError(result.stderr)
    cycles = json.loads((workspace.directory / "output/report.json").read_text())["cycles"]
    ratios = [round(cycle["delivered_gbps"] / cycle["central_gbps"], 3) for cycle in cycles]
    return (
        min(ratios[2:]) >= 0.95,
        f"expected at least 0.95 of central in cycles 2 and 3; observed {ratios} in cycles 0 to 3",
    )


run_reproduction(check_throughput)
