"""A day at peak load, with random faults of machines, regions and controllers that can overlap.

Each slice has two controller instances. A fault of a machine affects one to six nearby routers, a
partition cuts off up to a tenth of the sites, and a controller's fault affects the active instance.
"""

import argparse
import random
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from tabulate import tabulate

from benchmarks.designs import Design
from benchmarks.fault_events import (
    FAULT_KINDS,
    describe_events,
    find_boundary_links,
    find_nearest_sites,
)
from benchmarks.faults import summarize_safety
from benchmarks.workloads import WORKLOADS, build_workload
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.lab.evaluation.schema import Report
from geltrun.model.node import Role
from geltrun.model.scenario import Fault, Scenario

KINDS = [kind for kind in FAULT_KINDS if kind not in ("bundle", "group", "region-outage")]
INSTANCE_COUNT = 2
MAX_DURATION_CYCLES = 6  # longer than a lease
# No two events are closer, so that each one's cost can be measured.
MIN_EVENT_SPACING_S = 20.0


class FaultDay:
    """One fault starts in each cycle after the first."""

    def __init__(self, scenario: Scenario, seed: int) -> None:
        self._scenario = scenario
        self._generator = random.Random(seed)
        self.faults: list[Fault] = []
        self._events: dict[float, tuple[str, str]] = {}  # the kind and phase, by time
        for cycle in range(1, scenario.cycle_count):
            self._add_fault(self._generator.choice(KINDS), cycle)

    def find_event(self, cycle: int, offset_s: float) -> tuple[str, str]:
        time_s = cycle * self._scenario.cycle_s + offset_s
        return self._events[min(self._events, key=lambda each: abs(each - time_s))]

    def _add_fault(self, kind: str, cycle: int) -> None:
        generator, cycle_s = self._generator, self._scenario.cycle_s
        end_cycle = cycle + (kind != "reboot") * generator.randint(1, MAX_DURATION_CYCLES)
        while True:
            offset_s = round(generator.uniform(0, cycle_s - MIN_EVENT_SPACING_S), 2)
            start_s, end_s = cycle * cycle_s + offset_s, end_cycle * cycle_s + offset_s
            gaps_s = (abs(each - time_s) for each in self._events for time_s in (start_s, end_s))
            if all(gap_s >= MIN_EVENT_SPACING_S for gap_s in gaps_s):
                break
        fault = Fault(FAULT_KINDS[kind], 0, cycle, end_cycle, offset_s=offset_s)
        if faults := self._draw_targets(kind, fault):
            self.faults += faults
            self._events |= {end_s: (kind, "end"), start_s: (kind, "start")}

    def _draw_targets(self, kind: str, fault: Fault) -> list[Fault]:
        generator, topology = self._generator, self._scenario.topology
        if fault.kind.role is Role.CONTROLLER:
            index = generator.randrange(self._scenario.slice_count)
            earlier = [
                f for f in self.faults if f.kind.role is Role.CONTROLLER and f.target == index
            ]
            if any(each.is_active(fault.start_cycle, fault.offset_s) for each in earlier):
                return []  # The slice has no standby now.
            return [replace(fault, target=index, instance=len(earlier) % INSTANCE_COUNT)]
        max_count = max(topology.site_count // (10 if kind == "partition" else 30), 1)
        site = generator.randrange(topology.site_count)
        targets = find_nearest_sites(topology, site, generator.randint(1, max_count))
        if kind == "partition":
            targets = find_boundary_links(topology, targets)
        if kind == "clock-step":  # from a second to four months
            fault = replace(fault, step_s=generator.choice([-1, 1]) * 10 ** generator.uniform(0, 7))
        return [replace(fault, target=target) for target in targets]


def print_results(day: FaultDay, report: Report) -> None:
    summary = {
        "cycles": report.cycle_count,
        "of the optimum": f"{report.throughput_vs_optimum:.2%}",
    } | summarize_safety(report)
    cases, cycle_events = defaultdict(list), defaultdict(list)
    for event in report.network_events:
        case = day.find_event(event.cycle, event.offset_s)
        cases[case].append(event)
        cycle_events[event.cycle].append(f"{' '.join(case)} at {event.offset_s:.0f} s")
    ratios = sorted((c.delivered_gbps / c.optimum_gbps, c.cycle) for c in report.cycles)
    worst_cycles = [
        {"cycle": cycle, "of the optimum": f"{ratio:.2%}", "events": ", ".join(cycle_events[cycle])}
        for ratio, cycle in ratios[:5]
    ]
    kinds = [
        describe_events(kind, phase, cases[kind, phase])
        for kind in KINDS
        for phase in ("start", "end")
        if cases[kind, phase]
    ]
    for rows in [summary], worst_cycles, kinds:
        print(tabulate(rows, "keys", "github", disable_numparse=True), "\n")


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", choices=WORKLOADS, default="peak", metavar="NAME")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--cycles", type=int, default=288)
    parser.add_argument(
        "--constant-traffic",
        action="store_true",
        help="otherwise an event's figures include the loss at each cycle's change of traffic",
    )
    Design.add_arguments(parser)
    arguments = parser.parse_args(argv)
    design = Design.from_arguments(arguments)
    scenario = build_workload(arguments.workload, arguments.seed, arguments.cycles)
    if arguments.constant_traffic:
        scenario.traffic.rate_gbps[:] = scenario.traffic.rate_gbps[0]
    day = FaultDay(scenario, arguments.seed)
    scenario = replace(scenario, faults=tuple(day.faults), controllers_per_slice=INSTANCE_COUNT)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=design.worker_count)
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        deployment = Path(arguments.deployments or root, f"{arguments.workload}-{arguments.seed}")
        design.provision_scenario(scenario, deployment)
        with design.simulate_scenario(scenario, deployment) as directory:
            print_results(day, compute_report(directory, write_trace=False, options=options))


if __name__ == "__main__":
    main()
