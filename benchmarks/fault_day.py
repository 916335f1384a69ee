"""A day at peak load, with random faults of machines, regions and controllers that can overlap.

Each slice has two controller instances. A fault of a machine affects one to six nearby routers, a
partition cuts off up to a tenth of the sites, and a controller's fault affects the active instance.
The day is simulated in independent parts, because one simulation of the shares uses one core.
"""

import argparse
import json
import random
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path

import msgspec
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
from benchmarks.workloads import WORKLOADS, build_workload, select_cycles
from geltrun.lab.evaluation.network_events import NetworkEvent
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.model.node import Role
from geltrun.model.scenario import Fault, Scenario

KINDS = [kind for kind in FAULT_KINDS if kind not in ("bundle", "group", "region-outage")]
INSTANCE_COUNT = 2
MAX_DURATION_CYCLES = 6  # longer than a lease
# No two events are closer, so that each one's cost can be measured.
MIN_EVENT_SPACING_S = 20.0


class RandomFaults:
    """One fault starts in each cycle after the first."""

    def __init__(self, scenario: Scenario) -> None:
        self._scenario = scenario
        self._generator = random.Random(scenario.seed)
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


@dataclass(frozen=True)
class PartResult:
    cycle_ratios: dict[int, float]  # of the optimum, by cycle of the day
    events: list[tuple[str, str, NetworkEvent]]  # each with its kind and phase
    safety: dict[str, str]


def measure_part(
    arguments: argparse.Namespace, first_cycle: int, deployment: Path, result_path: Path
) -> None:
    design = Design.from_arguments(arguments)
    scenario = build_workload(arguments.workload, arguments.seed, arguments.cycles)
    scenario = select_cycles(scenario, first_cycle, first_cycle + arguments.part_cycles)
    if arguments.constant_traffic:
        scenario.traffic.rate_gbps[:] = scenario.traffic.rate_gbps[0]
    faults = RandomFaults(scenario)
    scenario = replace(scenario, faults=tuple(faults.faults), controllers_per_slice=INSTANCE_COUNT)
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=design.worker_count)
    with design.simulate_scenario(scenario, deployment) as directory:
        report = compute_report(directory, write_trace=False, options=options)
    result = PartResult(
        {first_cycle + c.cycle: c.delivered_gbps / c.optimum_gbps for c in report.cycles},
        [
            (*faults.find_event(e.cycle, e.offset_s), replace(e, cycle=first_cycle + e.cycle))
            for e in report.network_events
        ],
        summarize_safety(report),
    )
    result_path.write_text(json.dumps(asdict(result)))


def print_results(parts: list[PartResult]) -> None:
    cases, cycle_events = defaultdict(list), defaultdict(list)
    for kind, phase, event in (each for part in parts for each in part.events):
        cases[kind, phase].append(event)
        cycle_events[event.cycle].append(f"{kind} {phase} at {event.offset_s:.0f} s")
    ratios = {cycle: ratio for part in parts for cycle, ratio in part.cycle_ratios.items()}
    summary = {
        "cycles": len(ratios),
        "mean, of the optimum": f"{statistics.mean(ratios.values()):.2%}",
        "cycles below 98.5%": sum(ratio < 0.985 for ratio in ratios.values()),
    }
    safety = [{"first cycle": min(part.cycle_ratios)} | part.safety for part in parts]
    worst_cycles = [
        {"cycle": c, "of the optimum": f"{ratios[c]:.2%}", "events": ", ".join(cycle_events[c])}
        for c in sorted(ratios, key=ratios.get)[:5]
    ]
    kinds = [
        describe_events(kind, phase, cases[kind, phase])
        for kind in KINDS
        for phase in ("start", "end")
        if cases[kind, phase]
    ]
    for rows in [summary], safety, worst_cycles, kinds:
        print(tabulate(rows, "keys", "github", disable_numparse=True), "\n")


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--workload", choices=WORKLOADS, default="peak", metavar="NAME")
    add("--seed", type=int, default=101)
    add("--cycles", type=int, default=288)
    add("--part-cycles", type=int, default=8, help="per simulation")
    add("--parts", type=int, nargs="+", metavar="INDEX", help="simulate only these")
    add("--results", type=Path, help="keep each part's result in this directory, and reuse it")
    add("--constant-traffic", action="store_true", help="so that only faults cause a loss")
    Design.add_arguments(parser)
    arguments = parser.parse_args(argv)
    first_cycles = range(0, arguments.cycles, arguments.part_cycles)
    name = f"{arguments.workload}-{arguments.seed}"
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        deployment = Path(arguments.deployments or root, name)
        result_directory = Path(arguments.results or root)
        result_directory.mkdir(parents=True, exist_ok=True)
        paths = {
            cycle: result_directory / f"{name}-{cycle}.json"
            for index, cycle in enumerate(first_cycles)
            if not arguments.parts or index in arguments.parts
        }
        if missing_cycles := [cycle for cycle, path in paths.items() if not path.exists()]:
            scenario = build_workload(arguments.workload, arguments.seed)
            Design.from_arguments(arguments).provision_scenario(scenario, deployment)
            Parallel(arguments.jobs, batch_size=1)(
                delayed(measure_part)(arguments, c, deployment, paths[c]) for c in missing_cycles
            )
        print_results([msgspec.json.decode(p.read_text(), type=PartResult) for p in paths.values()])


if __name__ == "__main__":
    main()
