"""A day at peak load, with random faults of machines, regions and controllers that can overlap.

Each slice has two controller instances. A fault of a machine affects one to six nearby routers, a
partition cuts off up to a tenth of the sites, and a controller's fault affects the active instance.
The day is simulated in independent parts, because one simulation of the shares uses one core.
"""

import argparse
import random
import statistics
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

from tabulate import tabulate

from benchmarks.fault_events import FAULT_KINDS, find_boundary_links, find_nearest_routers
from benchmarks.fault_runs import RunResult, add_run_arguments, measure_runs
from benchmarks.workloads import build_workload, select_cycles
from geltrun.model.node import Role
from geltrun.model.scenario import Fault, Scenario

KINDS = [kind for kind in FAULT_KINDS if kind not in ("bundle", "group", "region-outage")]
INSTANCE_COUNT = 2
MAX_DURATION_CYCLES = 6  # longer than a lease
# No two events are closer, so that each one's cost can be measured.
MIN_EVENT_SPACING_S = 20.0


class DayPart:
    """One fault starts in each cycle but the first and the last, and every fault ends."""

    def __init__(self, day: Scenario, first_cycle: int, cycle_count: int) -> None:
        self.first_cycle = first_cycle
        self._scenario = select_cycles(day, first_cycle, first_cycle + cycle_count)
        self._generator = random.Random(self._scenario.seed)
        self.faults: list[Fault] = []
        self._events: dict[float, tuple[str, str]] = {}  # the kind and phase, by time
        for cycle in range(1, self._scenario.cycle_count - 1):
            self._add_fault(self._generator.choice(KINDS), cycle)

    def build_scenario(self) -> Scenario:
        faults = tuple(self.faults)
        return replace(self._scenario, faults=faults, controllers_per_slice=INSTANCE_COUNT)

    def find_event(self, cycle: int, offset_s: float) -> tuple[str, str]:
        time_s = cycle * self._scenario.cycle_s + offset_s
        return self._events[min(self._events, key=lambda each: abs(each - time_s))]

    def _add_fault(self, kind: str, cycle: int) -> None:
        generator, cycle_s = self._generator, self._scenario.cycle_s
        max_duration = min(MAX_DURATION_CYCLES, self._scenario.cycle_count - 1 - cycle)
        end_cycle = cycle + (kind != "reboot") * generator.randint(1, max_duration)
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
        targets = find_nearest_routers(topology, site, generator.randint(1, max_count))
        if kind == "partition":
            targets = find_boundary_links(topology, targets)
        if kind == "clock-step":  # from a second to four months
            fault = replace(fault, step_s=generator.choice([-1, 1]) * 10 ** generator.uniform(0, 7))
        return [replace(fault, target=target) for target in targets]


def print_results(results: dict[DayPart, RunResult]) -> None:
    cases, cycle_events, ratios = defaultdict(list), defaultdict(list), {}
    for part, result in results.items():
        ratios.update(enumerate(result.cycle_ratios, part.first_cycle))
        for event in result.events:
            kind, phase = part.find_event(event.cycle, event.offset_s)
            cases[kind, phase].append(result.cycle_ratios[event.cycle])
            description = f"{kind} {phase} at {event.offset_s:.0f} s"
            cycle_events[part.first_cycle + event.cycle].append(description)
    summary = {
        "cycles": len(ratios),
        "mean, of the optimum": f"{statistics.mean(ratios.values()):.2%}",
        "cycles below 98.5%": sum(ratio < 0.985 for ratio in ratios.values()),
    }
    safety = [{"first cycle": part.first_cycle} | each.safety for part, each in results.items()]
    worst_cycles = [
        {"cycle": c, "of the optimum": f"{ratios[c]:.2%}", "events": ", ".join(cycle_events[c])}
        for c in sorted(ratios, key=ratios.get)[:5]
    ]
    kinds = [
        {"fault": kind, "at its": phase, "count": len(each), "worst cycle": f"{min(each):.2%}"}
        for kind in KINDS
        for phase in ("start", "end")
        if (each := cases[kind, phase])
    ]
    for rows in [summary], safety, worst_cycles, kinds:
        print(tabulate(rows, "keys", "github", disable_numparse=True), "\n")


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cycles", type=int, default=288)
    parser.add_argument("--part-cycles", type=int, default=12, help="per simulation")
    add_run_arguments(parser)
    arguments = parser.parse_args(argv)
    day = build_workload(arguments.workload, arguments.seed, arguments.cycles)
    length = arguments.part_cycles
    parts = {
        f"day-{arguments.cycles}-cycles-{cycle}-{cycle + length}": DayPart(day, cycle, length)
        for cycle in range(0, arguments.cycles, length)
    }
    results = measure_runs({name: part.build_scenario() for name, part in parts.items()}, arguments)
    print_results({parts[name]: result for name, result in results.items()})


if __name__ == "__main__":
    main()
