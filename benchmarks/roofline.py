"""Time the planning cycle and the solver's entry points, and compare the kernels with their floors.

A kernel's floor is the larger of two times at this machine's measured peak rates: to stream its
arrays once, and to do its indexed reads and updates without a branch or any other arithmetic.
"""

from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from tabulate import tabulate

from benchmarks.solver_instances import PlanningCycle, build_parser, format_times, measure_time
from geltrun.model.arrays import build_offsets
from geltrun.solver import paths as path_functions
from geltrun.solver import sweeps
from geltrun.solver.blocks import PADDING_ARC_COUNT
from geltrun.solver.compilation import compile_kernel
from geltrun.solver.throughput import maximize_throughput

PEAK_REPEAT_COUNT = 30
BYTES_PER_DEMAND, BYTES_PER_TIER, BYTES_PER_BLOCK, BYTES_PER_HOP = 16, 8, 68, 2
THROUGHPUT_GAP = 2e-4


class Work(NamedTuple):
    """Counts, or the seconds for one of each."""

    streamed_bytes: float
    indexed_reads: float
    indexed_updates: float


@compile_kernel
def read_indexed(index, value):
    first = second = third = fourth = 0.0
    for row in range(len(index)):
        first, second = first + value[index[row, 0]], second + value[index[row, 1]]
        third, fourth = third + value[index[row, 2]], fourth + value[index[row, 3]]
    return first + second + third + fourth


@compile_kernel
def update_indexed(index, value):
    for hop in range(len(index)):
        value[index[hop]] += 1.0


def measure_unit_times(hop_count: int, arc_count: int) -> Work:
    """The arrays have the problem's sizes, so that they occupy the same cache levels."""
    index = np.random.default_rng(0).integers(arc_count, size=(hop_count // 4, 4), dtype=np.uint32)
    value, stream = np.ones(arc_count), np.ones(3 * hop_count, np.int32)

    def measure_best(function, *arguments):
        return min(measure_time(partial(function, *arguments)) for _ in range(PEAK_REPEAT_COUNT))

    return Work(
        measure_best(stream.max) / stream.nbytes,
        measure_best(read_indexed, index, value) / index.size,
        measure_best(update_indexed, index.ravel(), value) / index.size,
    )


def count_demand_work(demands, blocks, arc_table, order, is_updated) -> Work:
    """Padding is not counted. ``is_updated`` is ``[block, lane]``."""
    is_hop = blocks.arc[: blocks.hop_end.max()] < len(arc_table) - PADDING_ARC_COUNT
    earlier_hops = np.pad(is_hop.cumsum(axis=0), [(1, 0), (0, 0)])
    path_hops = earlier_hops[blocks.hop_end] - earlier_hops[blocks.hop_start]
    first, last = demands.block_start[order], demands.block_end[order]
    hop_offset = build_offsets(path_hops.sum(axis=1))
    hop_count = np.sum(hop_offset[last] - hop_offset[first])
    byte_count = len(first) * (BYTES_PER_DEMAND + BYTES_PER_TIER * demands.tier_gbps.shape[1])
    byte_count += BYTES_PER_BLOCK * np.sum(last - first) + BYTES_PER_HOP * hop_count
    return Work(byte_count, 2 * hop_count, np.sum(path_hops * is_updated))


# Each counter is called before its kernel, and returns a function to call after it.
def count_sweep(demands, blocks, arcs, order, *_):
    old_flow, order = blocks.flow.copy(), order.copy()
    return lambda: count_demand_work(demands, blocks, arcs.state, order, blocks.flow != old_flow)


def count_bounds(demands, blocks, arc_table, *_):
    return lambda: count_demand_work(demands, blocks, arc_table, slice(None), False)


def count_search(graph, drain_group, max_hops, source, *_):
    """Any shortest path algorithm reads each arc once per source."""
    return lambda: Work(0, len(np.unique(source)) * len(graph.arc), 0)


@dataclass
class KernelProfile:
    kernel: Callable
    count_work: Callable
    unit_s: Work
    call_count: int = 0
    time_s: float = 0.0
    floor_s: float = 0.0

    def __call__(self, *arguments):
        get_work, results = self.count_work(*arguments), []
        self.time_s += measure_time(lambda: results.append(self.kernel(*arguments)))
        stream_s, read_s, update_s = np.multiply(get_work(), self.unit_s)
        self.floor_s += max(stream_s, read_s + update_s)
        self.call_count += 1
        return results[0]


def profile_cycle(cycle: PlanningCycle, unit_s: Work) -> list[list[object]]:
    cycle_s = measure_time(cycle.prepare_cycle(is_warm=True))
    run_cycle, profiles = cycle.prepare_cycle(is_warm=True), {}
    with ExitStack() as stack:
        for module, name, count_work in (
            (sweeps, "sweep_demands", count_sweep),
            (sweeps, "compute_demand_bounds", count_bounds),
            (path_functions, "search_shortest_paths", count_search),
        ):
            profiles[name] = KernelProfile(getattr(module, name), count_work, unit_s)
            stack.enter_context(patch.object(module, name, profiles[name]))
        run_cycle()
    rows = [(name, row.call_count, row.time_s, row.floor_s) for name, row in profiles.items()]
    rows.append(("warm cycle", 1, cycle_s, sum(row.floor_s for row in profiles.values())))
    return [
        [name, count, 1e3 * time_s, 1e3 * floor_s, time_s / floor_s]
        for name, count, time_s, floor_s in rows
    ]


def measure_operations(cycle: PlanningCycle, repeat_count: int) -> dict[str, list[float]]:
    topology, traffic = cycle.scenario.topology, cycle.scenario.traffic
    maximize = partial(
        maximize_throughput, topology, cycle.capacity_gbps, gap_tolerance=THROUGHPUT_GAP
    )
    search = topology, topology.arc_latency_ms, traffic.source, traffic.target
    operations = {
        "maximize_throughput, cold": partial(maximize, traffic.get_demands(1)),
        "maximize_throughput, warm": partial(
            maximize, traffic.get_demands(1), maximize(traffic.get_demands(0))
        ),
        "find_shortest_paths": partial(path_functions.find_shortest_paths, *search),
        "find_diverse_paths, 4 each": partial(path_functions.find_diverse_paths, *search, 4),
    }
    return {
        name: [measure_time(operation) for _ in range(repeat_count)]
        for name, operation in operations.items()
    }


def main(argv: Sequence[str] | None = None) -> None:
    arguments = build_parser(__doc__).parse_args(argv)
    cycle = PlanningCycle(arguments.workload, arguments.seed, arguments.workers)
    cycle_times = cycle.measure_cycles(arguments.repeats)
    unit_s = measure_unit_times(
        len(cycle.config.planning_model.paths.arc), len(cycle.capacity_gbps)
    )
    print(
        f"Peak rates: {1e-9 / unit_s.streamed_bytes:.0f} GB/s, {1e9 * unit_s.indexed_reads:.2f} ns"
        f" per indexed read, {1e9 * unit_s.indexed_updates:.2f} ns per indexed update\n"
    )
    profiles = [profile_cycle(cycle, unit_s) for _ in range(arguments.repeats)]
    rows = [min(runs) for runs in zip(*profiles, strict=True)]
    print(
        tabulate(rows, ["kernel", "calls", "best ms", "floor ms", "ratio"], "github", ".1f"), "\n"
    )
    times = {f"cycle, {name}": times_s for name, times_s in cycle_times.items()}
    times |= measure_operations(cycle, arguments.repeats)
    rows = [[name, format_times(times_s)] for name, times_s in times.items()]
    print(tabulate(rows, ["operation", "CPU s: median (worst)"], "github"))


if __name__ == "__main__":
    main()
