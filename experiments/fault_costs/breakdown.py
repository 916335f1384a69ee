"""Print where the time of a recorded run went: in each cycle without a fault, and in each event.

    python -m experiments.fault_costs.breakdown OUTPUT_DIRECTORY

For each stage it prints when half, 90% and all of the routers had finished it. Up to the 90% of
the last stage it divides the nodes' time, and it compares the last tenth with the other routers.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from experiments.fault_costs.schedule import Network, read_epoch, read_json_lines
from experiments.fault_costs.verdicts import print_table
from geltrun.model import events
from geltrun.storage.event_log import RefitSummary, read_events

EVENT_TYPES = [
    events.RouterStarted,
    events.LinkStatusChanged,
    events.FenceAccepted,
    events.PlanAccepted,
    events.ForwardingChanged,
    events.GrantsChanged,
    events.SharesChanged,
    events.PlanSent,
    events.PlanAcknowledged,
    events.RolloutFinished,
]
FIRST, LAST = 0, -1
# Each stage ends at a router's first or last milestone of one kind.
CYCLE_STAGES = [("solved", FIRST), ("sent", FIRST), ("accepted", FIRST), ("acknowledged", FIRST)]
EVENT_STAGES = [
    ("link", LAST),
    ("refit", FIRST),
    ("shares", FIRST),
    ("solved", FIRST),
    ("acknowledged", FIRST),
]
RETURN_STAGES = [
    ("started", FIRST),
    ("link", LAST),
    ("fenced", FIRST),
    ("granted", FIRST),
    ("admits", FIRST),
    ("acknowledged", FIRST),
]
MILESTONE_NAMES = {
    events.RouterStarted: "started",
    events.LinkStatusChanged: "link",
    events.FenceAccepted: "fenced",
    events.PlanAccepted: "accepted",
    events.SharesChanged: "shares",
    events.PlanSent: "sent",
    events.PlanAcknowledged: "acknowledged",
}


def read_milestones(path: Path, router_slice: np.ndarray) -> list[tuple[str, int, float]]:
    """Return (milestone, router, time_s). A slice's milestone counts for each of its routers."""
    rows, index = [], int(path.stem.split("-")[1])
    for event in read_events(path, EVENT_TYPES, has_refit_arrays=False):
        match event:
            case events.RolloutFinished():
                routers = np.flatnonzero(router_slice == index).tolist()
                rows += [("solved", router, event.planned_at_s) for router in routers]
            case events.PlanSent() | events.PlanAcknowledged():
                rows.append((MILESTONE_NAMES[type(event)], event.headend, event.time_s))
            case RefitSummary() | events.ForwardingChanged():
                rows.append(("refit", index, event.time_s))
                is_summary = isinstance(event, RefitSummary)
                if event.admits_traffic if is_summary else event.policies.rate_limit_gbps.any():
                    rows.append(("admits", index, event.time_s))
            case events.GrantsChanged(ungranted_arc_count=0):
                rows.append(("granted", index, event.time_s))
            case _ if type(event) in MILESTONE_NAMES:
                rows.append((MILESTONE_NAMES[type(event)], index, event.time_s))
    return rows


class Recording:
    """A run's milestones, timed calls and scheduler samples, in seconds since cycle 0."""

    def __init__(self, options, network: Network) -> None:
        self.network, epoch_s = network, read_epoch(options)
        self._times_s = defaultdict(list)  # by milestone and router
        paths = sorted((options.cluster_directory / "logs").glob("[rc]o*.events"))
        with ProcessPoolExecutor() as executor:
            for rows in executor.map(read_milestones, paths, [network.site_slice] * len(paths)):
                for name, router, time_s in rows:
                    self._times_s[name, router].append(time_s - epoch_s)
        self._samples, self._node_by_process = defaultdict(list), {}
        records = read_json_lines(options.output_directory / "record.jsonl")
        self._usage = [record for record in records if record["kind"] == "usage"]
        for record in (record for record in records if record["kind"] == "scheduler"):
            for node, (process_id, *times_s) in record["nodes"].items():
                self._node_by_process[process_id] = node
                self._samples[node].append((record["time_s"], process_id, *times_s))
        lines = (options.output_directory / "spans").read_text().splitlines()
        self._spans = [
            (kind, int(process_id), float(start_s) - epoch_s, float(wall_s), float(cpu_s))
            for kind, process_id, start_s, wall_s, cpu_s in map(str.split, lines)
        ]

    def list_times(self, name: str, router: int, start_s: float, end_s: float) -> list[float]:
        times_s = self._times_s[name, router]
        return sorted(time_s - start_s for time_s in times_s if start_s <= time_s < end_s)

    def list_spans(self, kind: str, start_s: float, end_s: float) -> list[tuple]:
        """Return (node, wall_s, cpu_s). A relay's solver is no node, and has None."""
        return [
            (self._node_by_process.get(process_id), wall_s, cpu_s)
            for span_kind, process_id, time_s, wall_s, cpu_s in self._spans
            if span_kind == kind and start_s <= time_s < end_s
        ]

    def compute_scheduler_times(self, node: str, start_s: float, end_s: float) -> np.ndarray:
        """Return the node's CPU, kernel and run queue seconds, over all of its processes."""
        samples = np.array(self._samples[node])
        is_same_process = (np.diff(samples[:, 1]) == 0)[:, None]
        steps_s = np.where(is_same_process, np.diff(samples[:, 2:], axis=0), samples[1:, 2:])
        totals_s = np.vstack([np.zeros(3), steps_s.cumsum(axis=0)])
        return np.array(
            [np.diff(np.interp([start_s, end_s], samples[:, 0], each))[0] for each in totals_s.T]
        )

    def compute_usage(self, column: str, start_s: float, end_s: float) -> float:
        times_s, values = ([each[key] for each in self._usage] for key in ("time_s", column))
        return np.diff(np.interp([start_s, end_s], times_s, values))[0]


def format_quantiles(values, quantiles=(50, 90, 100), digit_count=2) -> str:
    if not len(values):
        return "-"
    return " / ".join(f"{each:.{digit_count}f}" for each in np.percentile(values, quantiles))


def divide_time(recording: Recording, nodes: list[str], start_s: float, end_s: float) -> dict:
    """Return the percentages of the nodes' time. A save's wait overlaps its main thread's time."""
    cpu_s, kernel_s, queued_s = sum(
        recording.compute_scheduler_times(node, start_s, end_s) for node in nodes
    )
    spans = recording.list_spans("save", start_s, end_s)
    save_s = sum(wall_s - span_cpu_s for node, wall_s, span_cpu_s in spans if node in nodes)
    total_s = len(nodes) * (end_s - start_s)
    parts_s = {
        "computing": cpu_s - kernel_s,
        "kernel": kernel_s,
        "in a save": save_s,
        "awaits a core": queued_s,
        "awaits messages": max(total_s - cpu_s - queued_s - save_s, 0),
    }
    percentages = {name: f"{100 * part_s / total_s:.1f}" for name, part_s in parts_s.items()}
    return {"CPU s": f"{cpu_s:.1f}"} | percentages


def describe_routers(
    recording: Recording, routers: list[int], start_s: float, end_s: float
) -> dict:
    network = recording.network
    cpu_s, _, queued_s = np.mean(
        [recording.compute_scheduler_times(f"router-{each}", start_s, end_s) for each in routers], 0
    )
    slice_counts = Counter(network.site_slice[routers].tolist()).most_common(3)
    return {
        "neighbours": f"{np.bincount(network.arc_tail)[routers].mean():.1f}",
        "Gbps": f"{network.demand_gbps[routers].sum(axis=1).mean():.0f}",
        "CPU s": f"{cpu_s:.2f}",
        "awaits a core s": f"{queued_s:.2f}",
        "slices": " ".join(f"{index}:{count}" for index, count in slice_counts),
    }


def print_window(
    recording: Recording, title: str, stages: list, routers: list[int], start_s: float, end_s: float
) -> None:
    print(f"## {title}: {start_s:g} to {end_s:g} s, {len(routers)} routers\n")
    rows = []
    for name, position in stages:
        times = {each: recording.list_times(name, each, start_s, end_s) for each in routers}
        finish_s = {router: times_s[position] for router, times_s in times.items() if times_s}
        rows.append(
            {
                "stage": f"{'first' if position == FIRST else 'last'} {name}",
                "routers": str(len(finish_s)),
                "50% / 90% / last, s": format_quantiles(list(finish_s.values())),
                "count in the window": str(sum(map(len, times.values()))),
            }
        )
    print_table(rows)
    if not finish_s:
        return
    # The scheduler's times are sampled once per second.
    bulk_end_s = start_s + math.ceil(np.percentile(list(finish_s.values()), 90))
    print(f"Up to {bulk_end_s - start_s:g} s, in % of the nodes' time:")
    slices = range(recording.network.slice_count)
    groups = {
        "routers": [f"router-{router}" for router in routers],
        "controllers": [f"controller-{index}" for index in slices],
        "replayers": [f"replayer-{index}" for index in slices],
    }
    print_table(
        [
            {"nodes": name} | divide_time(recording, nodes, start_s, bulk_end_s)
            for name, nodes in groups.items()
        ]
    )
    columns = "router", "controller", "other", "link_state", "share", "request"
    print_table(
        [
            {"CPU s and messages": f"first {stop_s - start_s:g} s"}
            | {name: f"{recording.compute_usage(name, start_s, stop_s):.0f}" for name in columns}
            for stop_s in (bulk_end_s, end_s)
        ]
    )
    spans = {kind: recording.list_spans(kind, start_s, end_s) for kind in ("plan", "bid", "save")}
    print_table(
        [
            {
                "call": kind,
                "count": str(len(calls)),
                "wall s: 50% / 99%": format_quantiles([call[1] for call in calls], (50, 99), 3),
                "CPU s: 50% / 99%": format_quantiles([call[2] for call in calls], (50, 99), 3),
            }
            for kind, calls in spans.items()
        ]
    )
    order, last_end_s = sorted(finish_s, key=finish_s.get), start_s + max(finish_s.values())
    tail_count = math.ceil(len(order) / 10)
    print_table(
        [
            {"means": name} | describe_routers(recording, group, start_s, last_end_s)
            for name, group in (("first 90%", order[:-tail_count]), ("last", order[-tail_count:]))
            if group
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--fixture-directory", type=Path, help="default: OUTPUT_DIRECTORY/fixture")
    options = parser.parse_args()
    options.cluster_directory = options.output_directory / "cluster"
    network = Network(options.fixture_directory or options.output_directory / "fixture")
    schedule = json.loads((options.output_directory / "schedule.json").read_text())
    recording, cycle_s = Recording(options, network), schedule["cycle_s"]
    for phase in schedule["phases"]:
        name, start_s, end_s = phase["name"], phase["start_s"], phase["end_s"]
        routers = sorted(set(range(network.site_count)) - set(phase["down_sites"]))
        if name in ("no fault", "idle"):
            for cycle in range(math.ceil(start_s / cycle_s), int(end_s // cycle_s)):
                window_s = cycle * cycle_s, (cycle + 1) * cycle_s
                print_window(recording, f"cycle {cycle}", CYCLE_STAGES, routers, *window_s)
            continue
        print_window(recording, name, EVENT_STAGES, routers, start_s, end_s)
        if name.endswith("return"):
            title, affected = f"{name}, its own routers", phase["affected_sites"]
            print_window(recording, title, RETURN_STAGES, affected, start_s, end_s)


if __name__ == "__main__":
    main()
