"""Delivered throughput on the shared workloads, through the simulation and the evaluation.

A workload of more than 12 cycles is simulated as independent windows, which can run concurrently.
Each starts two cycles early. Those cycles count only in the activity and the causes of loss.
"""

import argparse
import fnmatch
import itertools
import math
import sys
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from statistics import fmean

from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.designs import Design
from benchmarks.logged_policies import count_needless_detours, measure_step_response
from benchmarks.simulated_run import provision_scenario
from benchmarks.workloads import (
    STEP_PERIOD_CYCLES,
    WORKLOADS,
    Change,
    build_workload,
    get_provisioning_workload,
    select_cycles,
)
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.lab.evaluation.schema import Report
from geltrun.lab.verification.traffic import CycleSummary, compute_ratio
from geltrun.model.deployment import Deployment
from geltrun.storage.deployment import read_network

OPTIONAL_WORKLOADS = "growth", "fleet", "kdl"
PROMISED_FRACTION = 0.95
MIN_WINDOW_CYCLES = 12
MAX_WINDOW_COUNT = 24
OVERLAP_CYCLES = 2


def provision_workload(name: str, seed: int, worker_count: int) -> Deployment:
    return provision_scenario(build_workload(get_provisioning_workload(name), seed), worker_count)


@dataclass
class Result:
    name: str
    seed: int
    reports: list[Report]  # one per window
    cycles: list[CycleSummary]  # without the overlaps
    step_response_s: float | None = None
    # Before and after the first link failure of a stored case.
    detoured_pair_count: int | None = None
    min_pair_satisfaction: float | None = None

    def compute_throughput(self, reference: str) -> float:
        return compute_throughput(self.cycles, reference)

    def find_worst_throughput(self, reference: str) -> float:
        return min(compute_throughput([cycle], reference) for cycle in self.cycles)


def compute_throughput(cycles: list[CycleSummary], reference: str) -> float:
    """``reference`` is central, optimum or offered, which excludes unservable traffic."""
    reference_gbps = sum(getattr(cycle, f"{reference}_gbps") for cycle in cycles)
    if reference == "offered":
        reference_gbps -= sum(cycle.unservable_gbps for cycle in cycles)
    return compute_ratio(sum(cycle.delivered_gbps for cycle in cycles), reference_gbps)


def list_windows(name: str, max_cycle_count: int | None = None) -> list[tuple[int, int | None]]:
    """Return the first cycle and the end of each window. None is the end of the workload."""
    cycle_count = WORKLOADS[name].cycle_count or 1
    has_steps = getattr(WORKLOADS[name], "change", None) in (Change.STEP, Change.BURST)
    if max_cycle_count and max_cycle_count < cycle_count and not has_steps:
        return [(0, max_cycle_count)]
    length = max(MIN_WINDOW_CYCLES, math.ceil(cycle_count / MAX_WINDOW_COUNT))
    return list(itertools.pairwise([*range(0, cycle_count, length), None]))


def run_window(
    name: str, seed: int, window: tuple[int, int | None], design: Design, deployment_directory: Path
) -> Result:
    scenario = build_workload(
        name, seed, site_slice=read_network(deployment_directory).router_slice
    )
    overlap_count = min(window[0], OVERLAP_CYCLES)
    scenario = select_cycles(scenario, window[0] - overlap_count, window[1])
    options = EvaluationOptions(breakdown_cycle_count=3, worker_count=design.worker_count)
    with design.simulate_scenario(scenario, deployment_directory) as directory:
        report = compute_report(directory, write_trace=False, options=options)
        result = Result(name, seed, [report], report.cycles[overlap_count:])
        if getattr(WORKLOADS[name], "change", None) in (Change.STEP, Change.BURST):
            period_s = round(STEP_PERIOD_CYCLES * scenario.cycle_s)
            result.step_response_s = max(
                measure_step_response(scenario, directory, count * period_s) for count in (1, 2)
            )
        if name == "conduit-cut":
            cut_cycle = min(fault.start_cycle for fault in scenario.faults)
            cut_s, cycles = cut_cycle * scenario.cycle_s, report.cycles[cut_cycle:]
            result.detoured_pair_count = count_needless_detours(scenario, directory, cut_s - 5)
            result.min_pair_satisfaction = min(cycle.min_pair_satisfaction for cycle in cycles)
    print(name, seed, window, *describe_throughput(result).values(), sep=" | ", file=sys.stderr)
    return result


def merge_windows(results: list[Result]) -> Result:
    reports = [report for result in results for report in result.reports]
    cycles = [cycle for result in results for cycle in result.cycles]
    return replace(results[0], reports=reports, cycles=cycles)


def list_measures(result: Result) -> Iterator[tuple[str, float | None]]:
    """Yield what one result contributes to each row of the summary."""
    name, cycles = result.name, result.cycles
    if not any(cycle.are_controllers_up for cycle in cycles):
        yield "safe plans, of offered", result.compute_throughput("offered")
    else:
        yield "every workload, of central", result.compute_throughput("central")
        yield "worst cycle, of central", result.find_worst_throughput("central")
        group = "on/off transfers" if Change.ON_OFF in name else "every other workload"
        yield f"{group}, of the optimum", result.compute_throughput("optimum")
    if name == "ordinary-day":
        yield "ordinary day, of the optimum", result.compute_throughput("optimum")
    if name == "half-load":
        yield "half load, of offered", result.compute_throughput("offered")
    if name == "ring":
        yield "ring with a new pair, of central", result.compute_throughput("central")
    yield "worst pair after the conduit cut, of offered", result.min_pair_satisfaction
    yield (
        "pairs detoured by over half before it, although there is room",
        result.detoured_pair_count,
    )
    yield "seconds from a step to within 1% of settled", result.step_response_s
    yield "cycles with a link above 100%", sum(cycle.is_overloaded for cycle in cycles)
    yield "starved pairs", max(cycle.starved_pair_count for cycle in cycles)


def summarize_results(results: list[Result]) -> Iterator[dict[str, str]]:
    values: dict[str, list[tuple[float, str]]] = {}
    for result in results:
        for measure, value in list_measures(result):
            if value is not None:
                values.setdefault(measure, []).append((value, f"{result.name}, seed {result.seed}"))
    for measure, cases in values.items():
        select_worst, format_spec = (min, ".2%") if ", of " in measure else (max, ".0f")
        value, case = select_worst(cases)
        yield {"measure": measure, "worst": format(value, format_spec), "in": case if value else ""}


def describe_throughput(result: Result) -> dict[str, object]:
    cycles = result.cycles
    missed_count = sum(
        cycle.delivered_gbps < PROMISED_FRACTION * cycle.central_gbps for cycle in cycles
    )
    return {
        "of offered": f"{result.compute_throughput('offered'):.2%}",
        "of optimum": f"{result.compute_throughput('optimum'):.2%}",
        "worst cycle, of optimum": f"{result.find_worst_throughput('optimum'):.1%}",
        "of central": f"{result.compute_throughput('central'):.2%}",
        "worst cycle, of central": f"{result.find_worst_throughput('central'):.1%}",
        "cycles below 95%": f"{missed_count}/{len(cycles)}",
        "worst link": f"{max(cycle.max_utilization for cycle in cycles):.1%}",
        "stretch": f"{fmean(cycle.latency_stretch for cycle in cycles):.3f}",
        "p1 satisfaction": f"{fmean(cycle.pair_satisfaction_p1 for cycle in cycles):.0%}",
        "starved pairs": max(cycle.starved_pair_count for cycle in cycles),
    }


def describe_costs(result: Result) -> dict[str, object]:
    cycles, activities = result.cycles[1:], [vars(report.activity) for report in result.reports]
    return {
        "churn between cycles": f"{fmean(cycle.churn for cycle in cycles):.1%}",
        "churn of all changes": f"{fmean(cycle.total_churn for cycle in cycles):.1%}",
    } | {
        key.replace("_", " "): f"{fmean(each[key] for each in activities):.1f}"
        for key in activities[0]
    }


def describe_losses(result: Result) -> dict[str, object]:
    breakdowns = [report.loss_breakdown for report in result.reports]
    offered_gbps = sum(each.offered_gbps for each in breakdowns)
    return {
        cause: f"{sum(each.lost_gbps[cause] for each in breakdowns) / offered_gbps:.2%}"
        for cause in breakdowns[0].lost_gbps
    }


def run_workloads(names: list[str], arguments: argparse.Namespace, root: Path) -> list[Result]:
    design, parallel = Design.from_arguments(arguments), Parallel(arguments.jobs, batch_size=1)
    cases = {
        (name, seed): (get_provisioning_workload(name), seed)
        for name in names
        for seed in arguments.seeds
    }
    paths = {(name, seed): root / f"{name}-{seed}" for name, seed in cases.values()}
    parallel(delayed(design.provision_scenario)(build_workload(*key), paths[key]) for key in paths)
    results = parallel(
        delayed(run_window)(name, seed, window, design, paths[key])
        for (name, seed), key in cases.items()
        for window in list_windows(name, arguments.cycles)
    )
    groups = itertools.groupby(results, lambda result: (result.name, result.seed))
    return [merge_windows(list(windows)) for _, windows in groups]


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "workloads", nargs="*", help=f"names or patterns; default: all but {OPTIONAL_WORKLOADS}"
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[101])
    parser.add_argument("--cycles", type=int, help="at most; steps and bursts keep all of theirs")
    Design.add_arguments(parser)
    arguments = parser.parse_args(argv)
    names = []
    for pattern in arguments.workloads:
        names += fnmatch.filter(WORKLOADS, pattern) or parser.error(f"no workload is {pattern!r}")
    names = names or [name for name in WORKLOADS if name not in OPTIONAL_WORKLOADS]
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        results = run_workloads(names, arguments, arguments.deployments or Path(root))
    for describe_result in describe_throughput, describe_costs, describe_losses:
        rows = [
            {"workload": each.name, "seed": each.seed, **describe_result(each)} for each in results
        ]
        print(tabulate(rows, "keys", "github", disable_numparse=True), end="\n\n")
    print(tabulate(summarize_results(results), "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
