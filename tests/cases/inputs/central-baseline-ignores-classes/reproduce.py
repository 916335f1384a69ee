"""With traffic classes, the central baseline must plan for all of the estimated traffic."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.oracles import solve_max_throughput, sum_arc_capacity
from harness.workspace import IS_CONTROL, run_checks

LINKS = [("B", "D", 100, 1), ("B", "A", 400, 1), ("A", "D", 400, 1)]
HEADER = "time,source,target,class,rate_gbps"
RATE_GBPS = {("B", "D"): 400, ("A", "D"): 20}
# Every controller sees the exact matrix, so the central baseline equals the optimum.
SETTINGS = (
    'slice_count = 2\n[telemetry]\nmodel = "uniform"\nmax_divergence = 0.0\npeak_read_loss = 0.0\n'
)


def check_verdict(workspace):
    """Static shares from an outdated history make the cluster carry far less than central."""
    label = "default" if IS_CONTROL else "bulk"
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms", LINKS)
    workspace.write_csv(
        "history.csv",
        HEADER,
        [(1767500000, "B", "D", label, 150), (1767500000, "A", "D", label, 300)],
    )
    rows = [
        (1767600000 + 300 * cycle, *pair, label, rate)
        for cycle in range(3)
        for pair, rate in RATE_GBPS.items()
    ]
    workspace.write_csv("traffic.csv", HEADER, rows)
    workspace.run_geltrun(
        "import", "links.csv", "scenario", "--traffic", "traffic.csv", "--history", "history.csv"
    )
    workspace.write_file("scenario/scenario.toml", f"format_version = 2\n{SETTINGS}")
    result = workspace.run_geltrun(
        "run",
        "scenario",
        "--shares",
        "static",
        "--cycle-seconds",
        10,
        "--output",
        "output",
        check=False,
    )
    if result.returncode > 1:
        raise RuntimeError(result.stderr)
    report = json.loads((workspace.root / "output/report.json").read_text())
    verify_status = workspace.run_geltrun("verify", "output", check=False).returncode
    cycle, verdict = report["cycles"][1], report["promises"]["throughput"]
    central_gbps = solve_max_throughput(sum_arc_capacity(LINKS), RATE_GBPS)
    expected_status = "held" if cycle["delivered_gbps"] >= 0.95 * central_gbps else "violated"
    return cycle["central_gbps"] >= 0.99 * central_gbps and verdict["status"] == expected_status, (
        f"delivered {cycle['delivered_gbps']:.0f} Gbps; expected central {central_gbps:.0f} and "
        f"'{expected_status}'; observed "
        f"central {cycle['central_gbps']:.0f} and '{verdict['status']}' ({verdict['detail']}); "
        f"verify exits with {verify_status}"
    )


run_checks(check_verdict)
