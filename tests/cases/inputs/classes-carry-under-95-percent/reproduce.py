"""With traffic classes, a cluster must carry 95% of central."""

import json
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import solve_max_throughput, sum_arc_capacity
from harness.workspace import IS_CONTROL, run_checks

LINKS = [
    ("s1", "s0", 400, 46.5),
    ("s2", "s1", 100, 18.7),
    ("s3", "s2", 100, 58.7),
    ("s4", "s3", 100, 40.3),
    ("s5", "s3", 100, 70.2),
    ("s0", "s3", 100, 60.8),
    ("s1", "s2", 100, 18.7),
    ("s3", "s2", 1, 58.7),
    ("s2", "s4", 1, 30.2),
    ("s3", "s4", 400, 40.3),
]
CLASS_NAMES = ("interactive", "default", "bulk")
RATE_GBPS = {
    ("s1", "s2"): (2.3, 2.9, 8.5),
    ("s1", "s3"): (9.1, 10.5, 6.2),
    ("s1", "s4"): (6.4, 35.3, 8.2),
    ("s0", "s3"): (1.4, 7.5, 3.6),
    ("s0", "s5"): (0.3, 5.2, 2.5),
    ("s2", "s4"): (6.1, 13.4, 18.3),
    ("s2", "s5"): (0.4, 34.4, 22.8),
    ("s3", "s0"): (1.3, 7.8, 6.4),
    ("s3", "s2"): (6.8, 12.0, 9.1),
    ("s3", "s4"): (0.8, 4.5, 1.8),
    ("s3", "s5"): (1.1, 4.5, 1.5),
    ("s4", "s1"): (0.6, 8.2, 13.3),
    ("s5", "s0"): (0.1, 2.3, 3.1),
    ("s5", "s3"): (0.5, 5.5, 2.7),
    ("s5", "s4"): (0.3, 4.1, 2.2),
}
# Every controller sees the exact matrix, so the central baseline equals the optimum.
SETTINGS = """format_version = 2
slice_count = 3
[telemetry]
model = "uniform"
max_divergence = 0.0
peak_read_loss = 0.0
"""


def check_throughput(workspace):
    rows = [
        (1767600000 + 300 * cycle, *pair, "default" if IS_CONTROL else name, rate_gbps)
        for cycle in range(4)
        for pair, rates in RATE_GBPS.items()
        for name, rate_gbps in zip(CLASS_NAMES, rates, strict=False)
    ]
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms", LINKS)
    workspace.write_csv("traffic.csv", "time,source,target,class,rate_gbps", rows)
    workspace.run_geltrun("import", "links.csv", "scenario", "--traffic", "traffic.csv")
    workspace.write_file("scenario/scenario.toml", SETTINGS)
    result = workspace.run_geltrun(
        "run", "scenario", "--cycle-seconds", 20, "--output", "output", check=False
    )
    if result.returncode > 1:
        raise RuntimeError(result.stderr)
    report = json.loads((workspace.root / "output/report.json").read_text())
    capacity_gbps = sum_arc_capacity(LINKS)
    central_gbps = solve_max_throughput(
        capacity_gbps, {pair: sum(rates) for pair, rates in RATE_GBPS.items()}
    )
    ratios = [round(cycle["delivered_gbps"] / central_gbps, 3) for cycle in report["cycles"][2:]]
    print(
        "lost Gbps by cause:",
        {key: round(value, 1) for key, value in report["loss_breakdown"]["lost_gbps"].items()},
    )
    return min(ratios) >= 0.95, (
        f"expected at least 0.95 of {central_gbps:.0f} Gbps in cycles 2 and 3; observed {ratios}, "
        f"and the verdict {report['promises']['throughput']['status']!r}"
    )


run_checks(check_throughput)
