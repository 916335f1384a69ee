"""Loss and recovery time when the busiest bundles, sites and regions fail, and when they heal.

The traffic is one peak matrix. Each fault starts in mid-cycle, lasts one cycle, and is followed by
one cycle of recovery. Unless the controllers are up, every slice's active instance is paused for as
long as the fault, with or without a standby.
"""

import argparse
import itertools
import sys
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.designs import Design
from benchmarks.fault_events import (
    FAULT_KINDS,
    describe_events,
    find_boundary_links,
    find_nearest_sites,
)
from benchmarks.faults import summarize_safety
from benchmarks.workloads import CUT_OFFSET_S, build_workload, get_provisioning_workload
from geltrun.lab.evaluation.network_events import NetworkEvent
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.solver.throughput import maximize_throughput

KINDS = "bundle", "group", "power-loss", "pause", "partition", "region-outage"
REGION_KINDS = KINDS[-2:]
FAILURES_PER_RUN = 5  # a region's failure takes minutes to simulate, and has a run of its own


@dataclass(frozen=True)
class Run:
    workload: str
    seed: int
    kind: str
    controllers: str
    targets: dict[str, tuple[int, ...]]  # the links or sites of each failure, by name

    def build_scenario(self) -> Scenario:
        scenario = build_workload(self.workload, self.seed, 1)
        instance_count = 2 if self.controllers == "standby" else 1
        paused_slices = range(0 if self.controllers == "up" else scenario.slice_count)
        faults = []
        for number, targets in enumerate(self.targets.values()):
            fault = Fault(
                FAULT_KINDS[self.kind], 0, 2 * number + 1, 2 * number + 2, offset_s=CUT_OFFSET_S
            )
            pause = replace(
                fault, kind=FaultKind.CONTROLLER_PAUSE, instance=number % instance_count
            )
            faults += [replace(pause, target=index) for index in paused_slices]
            faults += [replace(fault, target=index) for index in targets]
        rate_gbps = scenario.traffic.rate_gbps[:1].repeat(2 * len(self.targets) + 1, axis=0)
        traffic = replace(scenario.traffic, rate_gbps=rate_gbps)
        return replace(
            scenario, traffic=traffic, faults=tuple(faults), controllers_per_slice=instance_count
        )

    def measure_events(self, design: Design, deployment: Path) -> list[NetworkEvent]:
        """Return the start and the end of each failure in turn."""
        options = EvaluationOptions(breakdown_cycle_count=0, worker_count=design.worker_count)
        with design.simulate_scenario(self.build_scenario(), deployment) as directory:
            report = compute_report(directory, write_trace=False, options=options)
        case = f"{self.workload}, controllers {self.controllers}, {self.kind}"
        print(case, summarize_safety(report), file=sys.stderr)
        labels = itertools.product(self.targets, ("start", "end"))
        for label, event in zip(labels, report.network_events, strict=True):
            figures = f"{event.avoidable_gigabits:,.0f} Gb, within 1% after {event.near_optimum_s}"
            print(case, *label, figures, file=sys.stderr)
        return report.network_events


def rank_targets(scenario: Scenario, kind: str) -> list[tuple[str, tuple[int, ...]]]:
    """Order by load under the optimal routing, which depends on no design.

    A region is the quarter of the sites that is nearest to a busy one.
    """
    topology, demands = scenario.topology, scenario.traffic.get_demands(0)
    solution = maximize_throughput(topology, topology.compute_arc_capacity(), demands)
    load_gbps = solution.paths.compute_arc_load(solution.flow_gbps, topology.arc_count)
    names, link_bundle = topology.site_names, topology.link_bundle
    if kind in ("bundle", "group"):
        link_gbps = (load_gbps.reshape(-1, 2).sum(axis=1) / np.bincount(link_bundle))[link_bundle]
        bundles = {
            f"{names[tail]}-{names[head]}": tuple(np.flatnonzero(link_bundle == bundle).tolist())
            for bundle, (tail, head) in enumerate(topology.arc_tail.reshape(-1, 2))
        }
        targets = bundles if kind == "bundle" else topology.group_links
        return sorted(targets.items(), key=lambda item: -link_gbps[list(item[1])].sum())
    site_gbps = np.bincount(topology.arc_tail, load_gbps, topology.site_count)
    site_count = topology.site_count // 4 if kind in REGION_KINDS else 1
    regions: dict[tuple[int, ...], str] = {}
    for site in np.argsort(-site_gbps):
        regions.setdefault(find_nearest_sites(topology, site, site_count), names[site])
    return [
        (name, find_boundary_links(topology, sites) if kind == "partition" else sites)
        for sites, name in regions.items()
    ]


def list_runs(arguments: argparse.Namespace) -> list[Run]:
    runs = []
    for workload, kind in itertools.product(arguments.workloads, arguments.kinds):
        targets = rank_targets(build_workload(workload, arguments.seed, 1), kind)[: arguments.count]
        step = 1 if kind in REGION_KINDS else FAILURES_PER_RUN
        runs += [
            Run(workload, arguments.seed, kind, state, dict(targets[i : i + step]))
            for state in arguments.controllers
            for i in range(0, len(targets), step)
        ]
    return runs


def measure_runs(
    runs: list[Run], arguments: argparse.Namespace, root: Path
) -> list[list[NetworkEvent]]:
    design, deployments = Design.from_arguments(arguments), {}
    for workload in dict.fromkeys(run.workload for run in runs):
        name = get_provisioning_workload(workload)
        deployments[workload] = root / f"{name}-{arguments.seed}"
        design.provision_scenario(build_workload(name, arguments.seed), deployments[workload])
    return Parallel(arguments.jobs, batch_size=1)(
        delayed(run.measure_events)(design, deployments[run.workload]) for run in runs
    )


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("workloads", nargs="*", default=["peak", "longhaul"])
    add("--seed", type=int, default=101)
    add("--kinds", nargs="+", choices=KINDS, default=KINDS)
    add("--controllers", nargs="+", choices=["up", "standby", "down"], default=["up"])
    add("--count", type=int, default=20, help="failures of each kind")
    Design.add_arguments(parser)
    arguments = parser.parse_args(argv)
    runs, cases = list_runs(arguments), defaultdict(list)
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        results = measure_runs(runs, arguments, arguments.deployments or Path(root))
    for run, events in zip(runs, results, strict=True):
        cases[run.workload, run.controllers, run.kind, "start"] += events[::2]
        cases[run.workload, run.controllers, run.kind, "end"] += events[1::2]
    rows = [
        {"workload": workload, "controllers": controllers} | describe_events(kind, phase, events)
        for (workload, controllers, kind, phase), events in cases.items()
    ]
    print(tabulate(rows, "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
