"""Simulate and evaluate independent scenarios, on one machine or in shards on several."""

import argparse
import json
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path

import msgspec
from joblib import Parallel, delayed

from benchmarks.designs import Design
from benchmarks.faults import summarize_safety
from benchmarks.workloads import WORKLOADS, build_workload, get_provisioning_workload
from geltrun.lab.evaluation.network_events import NetworkEvent
from geltrun.lab.evaluation.report import EvaluationOptions, compute_report
from geltrun.model.scenario import Scenario


@dataclass(frozen=True)
class RunResult:
    cycle_ratios: list[float]  # of the optimum
    events: list[NetworkEvent]
    safety: dict[str, str]


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--workload", choices=WORKLOADS, default="peak", metavar="NAME")
    add("--seed", type=int, default=101)
    add("--results", type=Path, help="keep each run's result in this directory, and reuse it")
    add(
        "--shard",
        type=int,
        nargs=2,
        default=(0, 1),
        metavar=("INDEX", "COUNT"),
        help="measure only the runs INDEX, INDEX + COUNT and so on",
    )
    Design.add_arguments(parser)


def measure_runs(
    scenarios: dict[str, Scenario], arguments: argparse.Namespace
) -> dict[str, RunResult]:
    """Return the results of the selected shard of ``scenarios``, by name."""
    design, (shard_index, shard_count) = Design.from_arguments(arguments), arguments.shard
    workload, seed = get_provisioning_workload(arguments.workload), arguments.seed
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        deployment = Path(arguments.deployments or root, f"{workload}-{seed}")
        result_directory = Path(arguments.results or root)
        result_directory.mkdir(parents=True, exist_ok=True)
        paths = {
            name: result_directory / f"{arguments.workload}-{seed}-{arguments.shares}-{name}.json"
            for name in list(scenarios)[shard_index::shard_count]
        }
        if missing_names := [name for name, path in paths.items() if not path.exists()]:
            design.provision_scenario(build_workload(workload, seed), deployment)
            Parallel(arguments.jobs, batch_size=1)(
                delayed(write_result)(design, scenarios[name], deployment, paths[name])
                for name in missing_names
            )
        decoder = msgspec.json.Decoder(RunResult)
        return {name: decoder.decode(path.read_text()) for name, path in paths.items()}


def write_result(design: Design, scenario: Scenario, deployment: Path, result_path: Path) -> None:
    options = EvaluationOptions(breakdown_cycle_count=0, worker_count=design.worker_count)
    with design.simulate_scenario(scenario, deployment) as directory:
        report = compute_report(directory, write_trace=False, options=options)
    ratios = [cycle.delivered_gbps / cycle.optimum_gbps for cycle in report.cycles]
    result = RunResult(ratios, report.network_events, summarize_safety(report))
    result_path.write_text(json.dumps(asdict(result)))
