"""The drill's figures, from its report."""

import json
from collections import Counter
from pathlib import Path

from tabulate import tabulate

from experiments.large_cluster.drill import CYCLE_S


def print_verdict(run_directory: Path) -> None:
    report = json.loads((run_directory / "report.json").read_text())
    for name, verdict in report["promises"].items():
        print(f"{name}: {verdict['status']}; {verdict['detail']}")
    for key in "cycle_latency_s", "activity", "refusal_counts", "log_gap_counts", "measured":
        print(f"{key}: {report[key]}")
    cycles = [
        {
            "cycle": each["cycle"],
            "of offered": each["delivered_gbps"] / each["offered_gbps"],
            "of central": each["central_gbps"] and each["delivered_gbps"] / each["central_gbps"],
            "of optimum": each["optimum_gbps"] and each["delivered_gbps"] / each["optimum_gbps"],
            "counters, of offered": each["measured_gbps"] / each["offered_gbps"],
            "worst link": each["max_utilization"],
            "controllers up": each["are_controllers_up"],
        }
        for each in report["cycles"]
    ]
    events = [
        {
            "time, s": each["cycle"] * CYCLE_S + each["offset_s"],
            "changes": dict(Counter(change.split()[0] for change in map(str, each["changes"]))),
            "window, s": each["window_s"],
            "within 1%, s": each["near_optimum_s"],
            "avoidable, Tb": each["avoidable_gigabits"] / 1000,
        }
        for each in report["network_events"]
    ]
    print(
        tabulate(cycles, "keys", floatfmt=".4f"),
        tabulate(events, "keys", floatfmt=".1f"),
        sep="\n\n",
    )
