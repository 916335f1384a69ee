"""Fails links in a cluster of processes, and times local repair and replanning."""

import argparse
import math
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from tabulate import tabulate

from benchmarks.commands import run_geltrun
from benchmarks.data_plane import RouterHistory
from geltrun.model.events import ControllerStarted, PlanAcknowledged
from geltrun.model.plan import PolicyTable
from geltrun.model.policer import POLICER_TOLERANCE
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import ClusterSettings
from geltrun.model.topology import Topology
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

HEADERS = [
    *("cycle", "failure", "headends", "median repair (ms)", "last repair (ms)"),
    *("readings fit (ms)", "last acknowledgment (ms)"),
]


@dataclass(frozen=True)
class Failure:
    cycle: int
    bundle: int
    links: list[int]
    is_whole_bundle: bool


def choose_failures(topology: Topology, cycle_count: int, seed: int) -> list[Failure]:
    """In every odd cycle, fail a whole bundle or one member, from the largest tenth of bundles."""
    bundle_gbps = topology.compute_arc_capacity()[::2]
    largest = np.flatnonzero(bundle_gbps >= np.quantile(bundle_gbps, 0.9))
    failures = []
    for index, bundle in enumerate(np.random.default_rng(seed).choice(largest, cycle_count // 2)):
        members = np.flatnonzero(topology.link_bundle == bundle).tolist()
        links = members[:1] if index % 2 else members
        failures.append(Failure(2 * index + 1, int(bundle), links, links == members))
    return failures


def uses_bundle(policies: PolicyTable, bundle: int) -> bool:
    paths = policies.paths
    return bool(policies.weight[paths.hop_path[paths.arc // 2 == bundle]].any())


def compute_recovery_time(states: list[tuple[float, bool]], start_s: float, end_s: float) -> float:
    """Return the delay from ``start_s`` to the end of the last faulty state before ``end_s``."""
    state_end_s = [time_s for time_s, _ in states[1:]] + [math.inf]
    delays_s = (
        min(until_s, end_s) - start_s
        for (since_s, is_faulty), until_s in zip(states, state_end_s, strict=True)
        if is_faulty and since_s < end_s
    )
    return max([0.0, *delays_s])


def measure_failure(
    failure: Failure, histories: list[RouterHistory], topology: Topology, settings: ClusterSettings
) -> list[object]:
    window_s = settings.get_cycle_start(failure.cycle), settings.get_cycle_start(failure.cycle + 1)
    overload_s = 0.0
    for arc in (2 * failure.bundle, 2 * failure.bundle + 1):
        site = topology.arc_tail[arc]
        port = np.searchsorted(topology.find_outgoing_arcs(site), arc)
        states = []
        for reading in histories[site].readings:
            limit_gbps = reading.capacity_gbps[port] * (1 + POLICER_TOLERANCE)
            states.append((reading.time_s, reading.slice_load_gbps[:, port].sum() > limit_gbps))
        overload_s = max(overload_s, compute_recovery_time(states, *window_s))
    if not failure.is_whole_bundle:
        return [failure.cycle, "one member", None, None, None, overload_s * 1e3]
    repair_ms = []
    for history in histories:
        states = [
            (each.time_s, uses_bundle(each.policies, failure.bundle)) for each in history.changes
        ]
        if delay_s := compute_recovery_time(states, *window_s):
            repair_ms.append(delay_s * 1e3)
    summary_ms = np.quantile(repair_ms or [0.0], [0.5, 1.0])
    return [failure.cycle, "whole bundle", len(repair_ms), *summary_ms, overload_s * 1e3]


def read_event_times(directory: RunDirectory, event_type: type) -> list[np.ndarray]:
    """Return the times of ``event_type`` in each controller's log."""
    return [
        np.array([event.time_s for event in read_events(path, [event_type])])
        for path in sorted(directory.log_directory.glob("controller-*"))
    ]


def measure_replanning(
    failure: Failure, acknowledged_s: list[np.ndarray], settings: ClusterSettings
) -> float:
    """Return the milliseconds from the failure to the last acknowledgment of its cycle."""
    delay_s = np.concatenate(acknowledged_s) - settings.get_cycle_start(failure.cycle)
    return delay_s[delay_s < settings.cycle_s].max() * 1e3


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options are passed to `geltrun run`."
    )
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--cycles", type=int, default=12)
    parser.add_argument("--seed", type=int, default=101)
    arguments, run_options = parser.parse_known_args(argv)
    scenario = read_scenario(arguments.scenario_directory)
    failures = choose_failures(scenario.topology, arguments.cycles, arguments.seed)
    faults = tuple(
        Fault(FaultKind.LINK_DOWN, link, failure.cycle, failure.cycle + 1)
        for failure in failures
        for link in failure.links
    )
    with tempfile.TemporaryDirectory() as name:
        write_scenario(replace(scenario, faults=scenario.faults + faults), Path(name))
        options = [
            name,
            f"--output={arguments.output}",
            f"--cycles={arguments.cycles}",
            *run_options,
        ]
        run_geltrun("run", *options)
    directory, topology = RunDirectory(arguments.output), scenario.topology
    settings = directory.read_manifest().settings
    histories = [RouterHistory.from_log(directory, site) for site in range(topology.router_count)]
    acknowledged_s = read_event_times(directory, PlanAcknowledged)
    rows = [
        [
            *measure_failure(failure, histories, topology, settings),
            measure_replanning(failure, acknowledged_s, settings),
        ]
        for failure in failures
    ]
    print(tabulate(rows, HEADERS, "github", floatfmt=".0f"))
    started_s = read_event_times(directory, ControllerStarted)
    for slice_index, times_s in enumerate(acknowledged_s):
        for start_s in started_s[slice_index][1:]:
            delay_s = times_s[times_s > start_s].min(initial=math.inf) - start_s
            print(f"Controller {slice_index}: {delay_s:.2f} s from its restart to its first plan.")


if __name__ == "__main__":
    main()
