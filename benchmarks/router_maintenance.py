"""What a router's drain, reboot and unplanned loss cost, in seconds of its ingress traffic.

The traffic is one matrix. Each cycle affects one batch of routers of different sites, for the
``PERIODS`` of the cycle. The first table has the report's avoidable loss of each step, and all that
the cycles lost below the optimum. The second has the loss beyond that of a run without the step.
"""

import argparse
import json
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np
from joblib import Parallel, delayed
from tabulate import tabulate

from benchmarks.commands import run_geltrun
from geltrun.lab.generator.presets import PRESETS, generate_scenario
from geltrun.model.arrays import FloatArray
from geltrun.model.ingress import split_demands
from geltrun.model.scenario import Fault, FaultKind, Scenario
from geltrun.ops.formats.scenario import write_scenario

WARM_UP_CYCLES = 1
WHOLE_CYCLE = "whole cycle"
# The start and the end of each step, in cycles.
PERIODS = {FaultKind.ROUTER_DRAIN: (0.08, 0.82), FaultKind.ROUTER_POWER_LOSS: (0.32, 0.46)}
RUNS = {
    "none": [],
    "drain": [FaultKind.ROUTER_DRAIN],
    "reboot": [FaultKind.ROUTER_DRAIN, FaultKind.ROUTER_POWER_LOSS],
    "loss": [FaultKind.ROUTER_POWER_LOSS],
}
STEPS = {"drain": "drain", "fail": "reboot", "heal": "reboot", "undrain": "undrain"}  # by verb
COMPARISONS = {
    "drain and undrain": ("drain", "none"),
    "reboot of a drained router": ("reboot", "drain"),
    "drain, reboot and undrain": ("reboot", "none"),
    "unplanned loss and return": ("loss", "none"),
}


def draw_batches(scenario: Scenario, count: int, batch_size: int) -> list[list[int]]:
    """Return ``count`` random routers that have a sibling."""
    topology = scenario.topology
    routers = np.flatnonzero(topology.site_router_count[topology.router_site] > 1)
    batches: list[list[int]] = []
    routers = np.random.default_rng(scenario.seed).permutation(routers)[:count]
    # Those of large sites come first, so that the last batches are full too.
    sibling_count = topology.site_router_count[topology.router_site[routers]]
    for router in routers[np.argsort(-sibling_count, kind="stable")].tolist():
        site = topology.router_site[router]
        open_batches = (
            batch
            for batch in batches
            if len(batch) < batch_size and site not in topology.router_site[batch]
        )
        if (batch := next(open_batches, None)) is None:
            batches.append(batch := [])
        batch.append(router)
    return batches


def build_run(
    scenario: Scenario, batches: list[list[int]], kinds: list[FaultKind], cycle_s: float
) -> Scenario:
    faults = []
    for cycle, batch in enumerate(batches, WARM_UP_CYCLES):
        for kind in kinds:
            start_s, end_s = (round(each * cycle_s, 1) for each in PERIODS[kind])
            fault = Fault(kind, 0, cycle, cycle, offset_s=start_s, end_offset_s=end_s)
            faults += [replace(fault, target=router) for router in batch]
    rate_gbps = scenario.traffic.rate_gbps[:1].repeat(WARM_UP_CYCLES + len(batches), axis=0)
    traffic = replace(scenario.traffic, rate_gbps=rate_gbps, interval_s=cycle_s)
    return replace(scenario, traffic=traffic, faults=tuple(faults))


def measure_losses(root: Path, name: str, arguments: argparse.Namespace) -> dict[str, FloatArray]:
    """Return the gigabits of each cycle after the warm-up: by step, and for the whole cycle."""
    command = ["simulate"]
    if arguments.processes:
        command = ["run", "--cycle-seconds", arguments.cycle_seconds]
    output = root / f"{name}-output"
    if not (output / "report.json").exists():
        run_geltrun(*command, root / name, "--output", output, "--deployment", root / "deployment")
    report = json.loads((output / "report.json").read_text())
    violated = [key for key, each in report["promises"].items() if each["status"] == "violated"]
    print(
        f"{name}: {report['throughput_vs_offered']:.4%} of offered, worst link "
        f"{report['max_utilization']:.1%}, violated: {', '.join(violated) or 'no promise'}"
    )
    lost_gbps = [cycle["optimum_gbps"] - cycle["delivered_gbps"] for cycle in report["cycles"]]
    gigabits = defaultdict(lambda: np.zeros(len(lost_gbps)))
    for event in report["network_events"]:
        step = STEPS.get(event["changes"][0].split()[0], "other")
        gigabits[step][event["cycle"]] += event["avoidable_gigabits"]
    gigabits[WHOLE_CYCLE] = np.array(lost_gbps) * arguments.cycle_seconds
    return {step: each[WARM_UP_CYCLES:] for step, each in gigabits.items()}


def print_losses(gigabits: dict[str, FloatArray], batch_gbps: FloatArray) -> None:
    rows = [
        [label, each.sum() / batch_gbps.sum(), np.median(each / batch_gbps), max(each / batch_gbps)]
        for label, each in gigabits.items()
    ]
    print(tabulate(rows, ["lost seconds", "mean", "median", "worst"], "github", floatfmt=".3f"))


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--preset", choices=PRESETS, default="longhaul")
    add("--routers", type=int, default=200)
    add("--seed", type=int, default=101)
    add("--load", type=float, default=0.5, help="of the peak; links must have room for a drain")
    add("--count", type=int, default=10, help="routers to take out")
    add("--batch-size", type=int, default=1)
    add("--cycle-seconds", type=float, default=60.0)
    add("--runs", nargs="+", choices=RUNS, default=list(RUNS))
    add("--processes", action="store_true", help="use `geltrun run` in real time")
    add("--jobs", type=int, default=1, help="runs at a time")
    add("--output", type=Path, help="keep the deployment and the runs here, and reuse them")
    arguments = parser.parse_args(argv)
    scenario = generate_scenario(
        arguments.preset,
        arguments.seed,
        cycle_count=1,
        load=arguments.load,
        hold_peak=True,
        router_count=arguments.routers,
    )
    batches = draw_batches(scenario, arguments.count, arguments.batch_size)
    demands = split_demands(scenario.traffic.get_demands(0), scenario.topology)
    router_gbps = np.bincount(demands.source, demands.rate_gbps)
    batch_gbps = np.array([router_gbps[batch].sum() for batch in batches])
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as name:
        root = arguments.output or Path(name)
        for run in arguments.runs:
            write_scenario(
                build_run(scenario, batches, RUNS[run], arguments.cycle_seconds), root / run
            )
        if not (root / "deployment").exists():
            run_geltrun("provision", root / arguments.runs[0], root / "deployment")
        jobs = (delayed(measure_losses)(root, run, arguments) for run in arguments.runs)
        results = Parallel(arguments.jobs, prefer="threads")(jobs)
    losses = dict(zip(arguments.runs, results, strict=True))
    steps = {f"{run}: {step}": each for run in losses for step, each in losses[run].items()}
    print_losses(steps, batch_gbps)
    differences = {
        label: losses[run][WHOLE_CYCLE] - losses[reference][WHOLE_CYCLE]
        for label, (run, reference) in COMPARISONS.items()
        if run in losses and reference in losses
    }
    print_losses(differences, batch_gbps)


if __name__ == "__main__":
    main()
