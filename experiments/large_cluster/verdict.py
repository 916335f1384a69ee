"""The drill's figures, from its report."""

import json
from collections import Counter
from pathlib import Path

import numpy as np
from tabulate import tabulate

from experiments.large_cluster.drill import CYCLE_S
from experiments.large_cluster.machines import USAGE_DIRECTORY_NAME

MAX_INCIDENT_GAP_S = 5.0
ROUTER_MEMORY_TARGET_MIB = 128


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
    incidents = map(summarize_incident, group_events(report["network_events"]))
    print(tabulate(cycles, "keys", floatfmt=".4f"), end="\n\n")
    print(tabulate([each for each in incidents if each["below 99%, s"]], "keys", floatfmt=".1f"))
    print_usage(run_directory)


def print_usage(run_directory: Path) -> None:
    paths = (run_directory / USAGE_DIRECTORY_NAME).glob("*.json")
    nodes = [json.loads(path.read_text()) for path in paths]
    for role in sorted({node["role"] for node in nodes}):
        cores, peak_mib = np.array(
            [(node["cores"], node["peak_mib"]) for node in nodes if node["role"] == role]
        ).T
        print(
            f"{len(cores)} of role {role}: median {np.median(cores):.3f} and at most "
            f"{cores.max():.3f} cores; median {np.median(peak_mib):.0f} and at most "
            f"{peak_mib.max():.0f} MiB, {np.sum(peak_mib > ROUTER_MEMORY_TARGET_MIB)} above "
            f"{ROUTER_MEMORY_TARGET_MIB}"
        )


def get_event_time(event: dict) -> float:
    return event["cycle"] * CYCLE_S + event["offset_s"]


def group_events(events: list[dict]) -> list[list[dict]]:
    """A region's routers stop and return at different times, and so are many events."""
    groups: list[list[dict]] = []
    for event in events:
        if not groups or groups[-1][-1]["window_s"] > MAX_INCIDENT_GAP_S:
            groups.append([])
        groups[-1].append(event)
    return groups


def summarize_incident(events: list[dict]) -> dict:
    """The duration ends with the last instant at which throughput was 1% below the optimum."""
    start_s, changes = get_event_time(events[0]), [c for each in events for c in each["changes"]]
    ends_s = [
        get_event_time(each) + (each["near_optimum_s"] or each["window_s"])
        for each in events
        if each["near_optimum_s"] != 0
    ]
    counts = Counter(" ".join(change.split()[:2]) for change in changes)
    return {
        "start, s": start_s,
        "last change, s": get_event_time(events[-1]),
        "below 99%, s": max(ends_s, default=start_s) - start_s,
        "has recovered": events[-1]["near_optimum_s"] is not None,
        "lost, Tb": sum(each["lost_gigabits"] for each in events) / 1000,
        "changes": ", ".join(f"{count} {name}" for name, count in counts.most_common(3)),
    }
