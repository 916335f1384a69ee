"""How closely ``plan --deployment`` predicts the link loads at the end of ``simulate``."""

import argparse
import contextlib
import io
import json
from collections.abc import Sequence
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario, simulate_in_directory
from geltrun.cli.main import main as run_command
from geltrun.lab.generator.classes import DEFAULT_CLASS_MIX, assign_classes
from geltrun.lab.generator.presets import PRESETS, generate_scenario
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Deployment
from geltrun.model.scenario import Fault, FaultKind, Scenario

BUSY_FRACTION = 0.75  # of the peak utilization; the mean error covers the links above it
TOLERANCE = 0.03
FAILURE_OFFSET_S = 60.0  # in the last cycle


class Utilizations(NamedTuple):
    predicted: FloatArray  # [arc]
    simulated: FloatArray  # [arc]


def read_json(*arguments: object) -> Any:
    with contextlib.redirect_stdout(io.StringIO()) as output:
        if status := run_command([*map(str, arguments), "--json"]):
            raise SystemExit(status)
    return json.loads(output.getvalue())


def compare_loads(
    scenario: Scenario, deployment: Deployment, down_links: Sequence[int] = ()
) -> Utilizations:
    """Both are for the last cycle of ``scenario``, in which ``down_links`` fail."""
    topology, last_cycle = scenario.topology, scenario.cycle_count - 1
    faults = (
        Fault(FaultKind.LINK_DOWN, link, last_cycle, offset_s=FAILURE_OFFSET_S)
        for link in down_links
    )
    scenario, cycle = replace(scenario, faults=tuple(faults)), f"--cycle={last_cycle}"
    with simulate_in_directory(scenario, deployment, worker_count=1) as directory:
        status = read_json("status", directory.root, cycle, f"--top={topology.arc_count}")
        options = [f"--fail-link={link}" for link in down_links]
        options.append(f"--deployment={directory.deployment_directory}")
        plan = read_json("plan", directory.scenario_directory, cycle, *options)
    utilization = np.zeros((2, topology.arc_count))
    for row, links in zip(utilization, (plan["links"], status["busiest_links"]), strict=True):
        for link in links:
            row[topology.find_arc(link["source"], link["target"])] = link["utilization"]
    return Utilizations(*utilization)


def compare_network(arguments: argparse.Namespace, seed: int) -> list[Utilizations]:
    """The runs differ only in the noise of the counters."""
    scenario = generate_scenario(arguments.preset, seed, arguments.cycles, arguments.load)
    if arguments.classes:
        scenario = assign_classes(scenario, DEFAULT_CLASS_MIX)
    deployment, topology = provision_scenario(scenario, 1), scenario.topology
    bundle = int(np.random.default_rng(seed).integers(topology.arc_count // 2))
    down_links = topology.find_bundle_links(bundle) if arguments.fail_bundle else []
    return [
        compare_loads(replace(scenario, seed=seed + run), deployment, down_links)
        for run in range(arguments.runs)
    ]


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--preset", choices=PRESETS, default="small")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(101, 109))
    parser.add_argument("--load", type=float, default=0.75)
    parser.add_argument("--cycles", type=int, default=8)
    parser.add_argument("--classes", action="store_true")
    parser.add_argument("--fail-bundle", action="store_true", help="a random one")
    parser.add_argument("--runs", type=int, default=2, help="simulations of each network")
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args(argv)
    results = Parallel(arguments.jobs)(
        delayed(compare_network)(arguments, seed) for seed in arguments.seeds
    )
    rows, errors, match_count = [], [], 0
    for seed, runs in zip(arguments.seeds, results, strict=True):
        predicted, simulated = runs[0].predicted, np.array([run.simulated for run in runs])
        errors += list(np.abs(simulated.max(axis=1) - predicted.max()))
        match_count += sum(simulated.argmax(axis=1) == predicted.argmax())
        is_busy = simulated > BUSY_FRACTION * simulated.max()
        peaks = ", ".join(f"{peak:.1%}" for peak in simulated.max(axis=1))
        mean_error = np.abs(simulated - predicted)[is_busy].mean()
        rows.append([seed, f"{predicted.max():.1%}", peaks, f"{mean_error:.1%}"])
    headers = "seed", "predicted peak", "simulated peaks", "mean error of busy links"
    print(tabulate(rows, headers, "github", disable_numparse=True))
    print(
        f"\nError of the peak: mean {np.mean(errors):.1%}, worst {max(errors):.1%}. Of "
        f"{len(errors)} runs, {sum(np.array(errors) <= TOLERANCE)} are within {TOLERANCE:.0%}, "
        f"and {match_count} have the predicted busiest link."
    )


if __name__ == "__main__":
    main()
