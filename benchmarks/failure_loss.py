"""Loss and recovery time when the busiest bundles, sites and regions fail, and when they heal.

The traffic is one peak matrix. Each fault starts in mid-cycle, lasts one cycle, and is followed by
one cycle of recovery. Unless the controllers are up, every slice's active instance is paused for as
long as the fault, with or without a standby.
"""

import argparse
import itertools
import math
import sys
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from tabulate import tabulate

from benchmarks.fault_events import FAULT_KINDS, find_boundary_links, find_nearest_routers
from benchmarks.fault_runs import add_run_arguments, measure_runs
from benchmarks.workloads import CUT_OFFSET_S, build_workload
from geltrun.lab.evaluation.network_events import NetworkEvent
from geltrun.lab.simulation.flooding import DETECTION_DELAY_S, PAUSE_DETECTION_DELAY_S
from geltrun.model.ingress import split_demands
from geltrun.model.node import Role
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.solver.throughput import maximize_throughput

REGION_KINDS = "partition", "region-outage"
FAILURES_PER_RUN = 5  # a region's failure takes longer to simulate, and has a run of its own
CLOCK_STEPS_S = 20.0, -20.0, 1.5, -3600.0, 1e7  # one for each failure of a run
TARGET_RECOVERY_S = 5.0


@dataclass(frozen=True)
class Run:
    kind: str
    controllers: str
    targets: dict[str, tuple[int, ...]]  # the links, sites or slices of each failure, by name

    def build_scenario(self, scenario: Scenario) -> Scenario:
        kind = FAULT_KINDS[self.kind]
        instance_count = 2 if self.controllers == "standby" or kind.role is Role.CONTROLLER else 1
        paused_slices = range(0 if self.controllers == "up" else scenario.slice_count)
        faults = []
        for number, targets in enumerate(self.targets.values()):
            cycle = 2 * number + 1
            fault = Fault(kind, 0, cycle, cycle + (self.kind != "reboot"), offset_s=CUT_OFFSET_S)
            pause = replace(
                fault, kind=FaultKind.CONTROLLER_PAUSE, instance=number % instance_count
            )
            if kind is FaultKind.CLOCK_STEP:
                fault = replace(fault, step_s=CLOCK_STEPS_S[number])
            faults += [replace(pause, target=index) for index in paused_slices]
            faults += [replace(fault, target=index) for index in targets]
        rate_gbps = scenario.traffic.rate_gbps[:1].repeat(2 * len(self.targets) + 1, axis=0)
        traffic = replace(scenario.traffic, rate_gbps=rate_gbps)
        return replace(
            scenario, traffic=traffic, faults=tuple(faults), controllers_per_slice=instance_count
        )

    def list_event_labels(self) -> list[tuple[str, str]]:
        """Return the target's name and the phase of each event."""
        phases = ["start"] if self.kind == "reboot" else ["start", "end"]
        return list(itertools.product(self.targets, phases))


def rank_targets(scenario: Scenario, kind: str) -> list[tuple[str, tuple[int, ...]]]:
    """Order by load under the optimal routing, which depends on no design.

    A region is the quarter of the sites that is nearest to a busy one.
    """
    if FAULT_KINDS[kind].role is Role.CONTROLLER:
        return [(f"slice {index}", (index,)) for index in range(scenario.slice_count)]
    topology = scenario.topology
    demands = split_demands(scenario.traffic.get_demands(0), topology)
    solution = maximize_throughput(topology, topology.compute_arc_capacity(), demands)
    load_gbps = solution.paths.compute_arc_load(solution.flow_gbps, topology.arc_count)
    names, link_bundle = topology.router_names, topology.link_bundle
    if kind in ("bundle", "group"):
        link_gbps = (load_gbps.reshape(-1, 2).sum(axis=1) / np.bincount(link_bundle))[link_bundle]
        bundles = {
            f"{names[tail]}-{names[head]}": tuple(np.flatnonzero(link_bundle == bundle).tolist())
            for bundle, (tail, head) in enumerate(topology.arc_tail.reshape(-1, 2))
        }
        targets = bundles if kind == "bundle" else topology.group_links
        return sorted(targets.items(), key=lambda item: -link_gbps[list(item[1])].sum())
    site_gbps = np.bincount(topology.router_site[topology.arc_tail], load_gbps, topology.site_count)
    site_count = topology.site_count // 4 if kind in REGION_KINDS else 1
    regions: dict[tuple[int, ...], str] = {}
    for site in np.argsort(-site_gbps):
        regions.setdefault(
            find_nearest_routers(topology, site, site_count), topology.site_names[site]
        )
    return [
        (name, find_boundary_links(topology, sites) if kind == "partition" else sites)
        for sites, name in regions.items()
    ]


def build_runs(scenario: Scenario, arguments: argparse.Namespace) -> dict[str, Run]:
    runs = {}
    for kind in arguments.kinds:
        targets = rank_targets(scenario, kind)[: arguments.count]
        step = 1 if kind in REGION_KINDS else FAILURES_PER_RUN
        for state, start in itertools.product(arguments.controllers, range(0, len(targets), step)):
            run = Run(kind, state, dict(targets[start : start + step]))
            runs[f"{kind}-{state}-{start}-{start + len(run.targets)}"] = run
    return runs


def describe_events(kind: str, phase: str, events: Sequence[NetworkEvent]) -> dict[str, object]:
    """``phase`` is "start" or "end". Times count from the neighbours' detection, if any."""
    detection_s = DETECTION_DELAY_S
    if (kind, phase) == ("pause", "start"):
        detection_s = PAUSE_DETECTION_DELAY_S
    times_s = [math.inf if e.near_optimum_s is None else e.near_optimum_s for e in events]
    quantiles_s = np.quantile(times_s, [0.5, 0.99], method="inverted_cdf") - detection_s
    avoidable_gigabits = [event.avoidable_gigabits for event in events]
    return {
        "fault": kind,
        "at its": phase,
        "count": len(events),
        "mean Gb": f"{np.mean(avoidable_gigabits):,.0f}",
        "worst Gb": f"{max(avoidable_gigabits):,.0f}",
        "s to 99%: p50, p99": ", ".join(
            f"{max(each, 0.0):.2f}" if each < math.inf else "never" for each in quantiles_s
        ),
        f"over {TARGET_RECOVERY_S:g} s": sum(t - detection_s > TARGET_RECOVERY_S for t in times_s),
    }


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--kinds", nargs="+", choices=FAULT_KINDS, default=list(FAULT_KINDS))
    add("--controllers", nargs="+", choices=["up", "standby", "down"], default=["up"])
    add("--count", type=int, default=20, help="failures of each kind")
    add_run_arguments(parser)
    arguments = parser.parse_args(argv)
    scenario = build_workload(arguments.workload, arguments.seed, 1)
    runs, cases = build_runs(scenario, arguments), defaultdict(list)
    scenarios = {name: run.build_scenario(scenario) for name, run in runs.items()}
    for name, result in measure_runs(scenarios, arguments).items():
        print(name, result.safety, file=sys.stderr)
        run = runs[name]
        for (target, phase), event in zip(run.list_event_labels(), result.events, strict=True):
            figures = f"{event.avoidable_gigabits:,.0f} Gb, within 1% after {event.near_optimum_s}"
            print(name, target, phase, figures, file=sys.stderr)
            cases[run.controllers, run.kind, phase].append(event)
    rows = [
        {"controllers": controllers} | describe_events(kind, phase, events)
        for (controllers, kind, phase), events in cases.items()
    ]
    print(tabulate(rows, "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
