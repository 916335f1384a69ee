"""Delivered throughput on the shared workloads, through the simulation and the evaluation."""

import argparse
import fnmatch
import sys
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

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
)
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.lab.evaluation.schema import Report
from geltrun.model.deployment import Deployment
from geltrun.storage.deployment import read_network

OPTIONAL_WORKLOADS = "growth", "kdl"
PROMISED_FRACTION = 0.95


def provision_workload(name: str, seed: int, worker_count: int) -> Deployment:
    return provision_scenario(build_workload(get_provisioning_workload(name), seed), worker_count)


@dataclass
class Result:
    name: str
    seed: int
    report: Report
    step_response_s: float | None = None
    # Before and after the first link failure of a stored case.
    detoured_pair_count: int | None = None
    min_pair_satisfaction: float | None = None


def run_workload(name: str, seed: int, design: Design, deployment_directory: Path) -> Result:
    scenario = build_workload(name, seed, site_slice=read_network(deployment_directory).site_slice)
    options = EvaluationOptions(
        breakdown_cycle_count=max(scenario.cycle_count // 24, 3), worker_count=design.worker_count
    )
    with design.simulate_scenario(scenario, deployment_directory) as directory:
        result = Result(name, seed, compute_report(directory, write_trace=False, options=options))
        if getattr(WORKLOADS[name], "change", None) in (Change.STEP, Change.BURST):
            period_s = round(STEP_PERIOD_CYCLES * scenario.cycle_s)
            result.step_response_s = max(
                measure_step_response(scenario, directory, count * period_s) for count in (1, 2)
            )
        if name == "conduit-cut":
            cut_cycle = min(fault.start_cycle for fault in scenario.faults)
            cut_s, cycles = cut_cycle * scenario.cycle_s, result.report.cycles[cut_cycle:]
            result.detoured_pair_count = count_needless_detours(scenario, directory, cut_s - 5)
            result.min_pair_satisfaction = min(cycle.min_pair_satisfaction for cycle in cycles)
    print(name, seed, *describe_throughput(result.report).values(), sep=" | ", file=sys.stderr)
    return result


def list_measures(result: Result) -> Iterator[tuple[str, float | None]]:
    """Yield what one result contributes to each row of the summary."""
    name, report = result.name, result.report
    if report.worst_cycle_vs_central is None:
        yield "safe plans, of offered", report.throughput_vs_servable
    else:
        yield "every workload, of central", report.throughput_vs_central
        yield "worst cycle, of central", report.worst_cycle_vs_central
        group = "on/off transfers" if Change.ON_OFF in name else "every other workload"
        yield f"{group}, of the optimum", report.throughput_vs_optimum
    if name == "ordinary-day":
        yield "ordinary day, of the optimum", report.throughput_vs_optimum
    if name == "half-load":
        yield "half load, of offered", report.throughput_vs_servable
    if name == "ring":
        yield "ring with a new pair, of central", report.throughput_vs_central
    yield "worst pair after the conduit cut, of offered", result.min_pair_satisfaction
    yield (
        "pairs detoured by over half before it, although there is room",
        result.detoured_pair_count,
    )
    yield "seconds from a step to within 1% of settled", result.step_response_s
    yield "cycles with a link above 100%", report.overloaded_cycle_count
    yield "starved pairs", report.starved_pair_count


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


def describe_throughput(report: Report) -> dict[str, object]:
    missed_count = sum(
        cycle.delivered_gbps < PROMISED_FRACTION * cycle.central_gbps for cycle in report.cycles
    )
    return {
        "of offered": f"{report.throughput_vs_servable:.2%}",
        "of optimum": f"{report.throughput_vs_optimum:.2%}",
        "worst cycle, of optimum": f"{report.worst_of_all_cycles_vs_optimum:.1%}",
        "of central": f"{report.throughput_vs_central:.2%}",
        "worst cycle, of central": f"{report.worst_of_all_cycles_vs_central:.1%}",
        "cycles below 95%": f"{missed_count}/{report.cycle_count}",
        "worst link": f"{report.max_utilization:.1%}",
        "stretch": f"{report.latency_stretch:.3f}",
        "p1 satisfaction": f"{report.pair_satisfaction_p1:.0%}",
        "starved pairs": report.starved_pair_count,
    }


def describe_costs(report: Report) -> dict[str, object]:
    return {
        "churn between cycles": f"{report.churn:.1%}",
        "churn of all changes": f"{report.total_churn:.1%}",
        **{key.replace("_", " "): f"{count:.1f}" for key, count in vars(report.activity).items()},
    }


def describe_losses(report: Report) -> dict[str, object]:
    breakdown = report.loss_breakdown
    return {
        cause: f"{lost_gbps / breakdown.offered_gbps:.2%}"
        for cause, lost_gbps in breakdown.lost_gbps.items()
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
    return parallel(delayed(run_workload)(*case, design, paths[key]) for case, key in cases.items())


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "workloads", nargs="*", help=f"names or patterns; default: all but {OPTIONAL_WORKLOADS}"
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[101])
    Design.add_arguments(parser)
    arguments = parser.parse_args(argv)
    names = []
    for pattern in arguments.workloads:
        names += fnmatch.filter(WORKLOADS, pattern) or parser.error(f"no workload is {pattern!r}")
    names = names or [name for name in WORKLOADS if name not in OPTIONAL_WORKLOADS]
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        results = run_workloads(names, arguments, arguments.deployments or Path(root))
    for describe_report in describe_throughput, describe_costs, describe_losses:
        rows = [
            {"workload": each.name, "seed": each.seed, **describe_report(each.report)}
            for each in results
        ]
        print(tabulate(rows, "keys", "github", disable_numparse=True), end="\n\n")
    print(tabulate(summarize_results(results), "keys", "github", disable_numparse=True))


if __name__ == "__main__":
    main()
