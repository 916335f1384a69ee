"""Compare two releases alternately on one idle machine of 32 cores, as real processes.

    python -m experiments.release_comparison DIRECTORY OLD_GELTRUN NEW_GELTRUN [--seed N]

Each round runs both releases on a new `backbone`: once on all cores, and then three clusters side
by side on 10 cores each (see `experiments.fault_costs`). `fleet` follows with the run
`late-machine` of `benchmarks.cycle_latency`, on the same network in every round. OLD_GELTRUN
generates and provisions the networks. This checkout evaluates all runs, after the last has ended.

Three rounds take about 45 minutes. The exit status is 1 if a promise is violated or a run has no
result.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks import cycle_latency
from geltrun.model.events import PlanAcknowledged, RolloutFinished
from geltrun.storage.event_log import read_events

RELEASES = "old", "new"
# By name: the faults, and the index of its set of 10 cores, or None for all cores.
BACKBONE_CLUSTERS = {
    "32": ("router-outage:12 region-outage:11", None),
    "outage": ("region-outage:28", 0),
    "cut": ("region-cut:28", 1),
    "restart": ("full-restart:43", 2),
}
SET_CORE_COUNT = 10
FLEET_CYCLE_S = 60
FLEET_RUN = "late-machine"
FLEET_TIMEOUT_S = 420
OWN_EXECUTABLE = str(Path(sys.executable).with_name("geltrun"))


def run_concurrently(jobs: Sequence[Callable[[], object]], worker_count: int = 32) -> None:
    with ThreadPoolExecutor(worker_count) as executor:
        for future in [executor.submit(job) for job in jobs]:
            future.result()


def run_logged(command: Sequence[object], log_path: Path) -> None:
    """The exit status is ignored, because a failed command leaves no result."""
    log_path.parent.mkdir(parents=True, exist_ok=True)
    with log_path.open("a") as file:
        subprocess.run(list(map(str, command)), stdout=file, stderr=file, check=False)


def run_backbone_stage(
    options: argparse.Namespace, executable: str, index: int, output: Path, stage: str
) -> None:
    """`index` is that of the round, and the name of `output` is a key of BACKBONE_CLUSTERS."""
    faults, core_set = BACKBONE_CLUSTERS[output.name]
    command = [sys.executable, "-m", "experiments.fault_costs", executable, options.seed + index]
    command += [output, "--stage", stage]
    command += ["--fixture-directory", options.directory / f"backbone-{index}"]
    command += ["--faults", *faults.split(), *["region-cut"] * (stage == "prepare")]
    # Each event follows a cycle's start, so that its CPU time excludes that cycle's.
    if core_set is None:
        command += ["--cycle-seconds", 12, "--warm-up-seconds", 13, "--start-delay", 10]
        command += ["--first-port", 14000]
    else:
        command += ["--cycle-seconds", 15, "--warm-up-seconds", 17, "--start-delay", 15]
        command += ["--first-port", 11000 + 1000 * core_set]
        cores = sorted(os.sched_getaffinity(0))[SET_CORE_COUNT * core_set :][:SET_CORE_COUNT]
        command[:0] = ["taskset", "-c", ",".join(map(str, cores))] * (stage == "run")
    run_logged(command, output.with_suffix(".txt"))


def prepare_inputs(options: argparse.Namespace) -> None:
    """The runs of the demo compile each release's kernels, so that no measured run does."""
    old, new = options.executables
    root = options.directory / "preparation"
    jobs = [
        partial(run_logged, [new, "run", "--cycles", 2, "--output", root / "demo"], root / "log")
    ]
    for index in range(options.rounds):
        output = root / str(index) / "32"
        jobs.append(partial(run_backbone_stage, options, old, index, output, "prepare"))
    if options.has_fleet:
        arguments = old, options.directory / "fleet", options.seed, "fleet"
        jobs.append(partial(cycle_latency.prepare_scenarios, *arguments))
    run_concurrently(jobs)
    run_concurrently(
        [
            partial(run_backbone_stage, options, each, index, root / f"{index}/32", "prepare")
            for each in options.executables
            for index in range(options.rounds)
        ]
    )


def run_fleet(options: argparse.Namespace, executable: str, output: Path) -> None:
    """End `geltrun run` before its report, and save samples of the cores' busy time."""
    inputs, samples = options.directory / "fleet", []
    command = [executable, "run", inputs / FLEET_RUN, "--deployment", inputs / "deployment"]
    command += ["--output", output, "--cycle-seconds", FLEET_CYCLE_S]
    command += ["--cycles", cycle_latency.CYCLE_COUNTS[FLEET_RUN]]
    deadline_s = time.time() + FLEET_TIMEOUT_S
    with output.with_suffix(".txt").open("w") as file:
        process = subprocess.Popen(list(map(str, command)), stdout=file, stderr=file)
    while process.poll() is None and time.time() < deadline_s:
        samples.append((time.time(), cycle_latency.read_busy_time()))
        has_ended = (output / "resources.json").exists()
        time.sleep(cycle_latency.SAMPLE_INTERVAL_S)
        if has_ended:
            break
    process.terminate()
    process.wait()
    output.with_suffix(".json").write_text(json.dumps(samples))


def get_output_directory(options: argparse.Namespace, release: str, index: int) -> Path:
    return options.directory / f"{release}-{index}"


def run_round(options: argparse.Namespace, release: str, index: int) -> None:
    executable = options.executables[RELEASES.index(release)]
    root = get_output_directory(options, release, index)
    jobs = [
        partial(run_backbone_stage, options, executable, index, root / name, "run")
        for name in BACKBONE_CLUSTERS
    ]
    jobs[0]()
    run_concurrently(jobs[1:])
    if options.has_fleet:
        run_fleet(options, executable, root / "fleet")


def evaluate_runs(options: argparse.Namespace) -> None:
    fleet_jobs, jobs = [], []
    for index in range(options.rounds):
        for release in RELEASES:
            root = get_output_directory(options, release, index)
            if (root / "fleet").exists():
                command = [OWN_EXECUTABLE, "report", root / "fleet", "--breakdown-cycles", 0]
                fleet_jobs.append(partial(run_logged, command, root / "fleet.txt"))
            jobs += [
                partial(run_backbone_stage, options, OWN_EXECUTABLE, index, root / name, "analyze")
                for name in BACKBONE_CLUSTERS
                if (root / name).exists()
            ]
    run_concurrently(fleet_jobs + jobs, len(fleet_jobs) + 8)


def describe_backbone(output: Path) -> tuple[str, list[str]]:
    """Return the seconds and CPU seconds of each event, and the violated promises."""
    summary = json.loads((output / "summary.json").read_text())
    cells = [f"{event['recovery s']}/{float(event['CPU s']):.0f}" for event in summary["events"]]
    violated = [name for name, (status, _) in summary["verdicts"].items() if status == "violated"]
    return " ".join(cells[1:]), violated


def list_cycle_latencies(output: Path) -> np.ndarray:
    """Return rows of a rollout's cycle and its seconds, as in the report's `cycle_latency_s`."""
    rows = []
    for path in (output / "logs").glob("controller-*.events"):
        acknowledged_s = -np.inf
        for event in read_events(path, [PlanAcknowledged, RolloutFinished]):
            if isinstance(event, PlanAcknowledged):
                acknowledged_s = event.time_s
            elif event.trigger == "telemetry":
                end_s = acknowledged_s if acknowledged_s >= event.planned_at_s else event.time_s
                rows.append((event.cycle, end_s - event.triggered_at_s))
    return np.array(rows)


def describe_fleet(output: Path) -> tuple[str, list[str]]:
    """The CPU time of cycle 1 is that of the 60 s before the fault."""
    epoch_s = json.loads((output / "run.json").read_text())["settings"]["epoch_s"]
    samples = np.transpose(json.loads(output.with_suffix(".json").read_text()))
    starts_s = epoch_s + FLEET_CYCLE_S * np.arange(3)
    starts_s[1:] -= FLEET_CYCLE_S * (1 - cycle_latency.MACHINE_OFFSET_S / 300)
    cpu_s = np.interp(starts_s + FLEET_CYCLE_S, *samples) - np.interp(starts_s, *samples)
    cycle, latency_s = list_cycle_latencies(output).T
    selections = cycle < 2, cycle == 0, cycle == 1, cycle == 2
    p99_s = [np.percentile(latency_s[is_selected], 99) for is_selected in selections]
    text = "p99 {:.2f} ({:.2f} {:.2f}) fault {:.2f}".format(*p99_s)
    text += " CPU {:.0f} {:.0f} {:.0f}".format(*cpu_s)
    if not (output / "report.json").exists():
        return text, ["no report"]
    report = json.loads((output / "report.json").read_text())
    ratios = [cycle["delivered_gbps"] / cycle["central_gbps"] for cycle in report["cycles"]]
    text += " central " + " ".join(f"{100 * ratio:.1f}" for ratio in ratios)
    text += f" incomplete {report['incomplete_rollout_count']}"
    return text, [name for name, each in report["promises"].items() if each["status"] == "violated"]


def print_results(options: argparse.Namespace, release: str) -> bool:
    """Return whether every run has a result and no violated promise."""
    has_passed = True
    for index in range(options.rounds):
        root = get_output_directory(options, release, index)
        for name in [*BACKBONE_CLUSTERS, *["fleet"] * options.has_fleet]:
            try:
                text, violated = (describe_fleet if name == "fleet" else describe_backbone)(
                    root / name
                )
            except (OSError, ValueError, IndexError) as error:
                text, violated = repr(error)[:60], ["no result"]
            print(release, index, f"{name}:", text, *(f"FAILED: {each}" for each in violated))
            has_passed &= not violated
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("executables", nargs=2, metavar="GELTRUN", help="the old, then the new")
    parser.add_argument("--seed", type=int, default=9811, help="of round 0; each round adds 1")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--no-fleet", dest="has_fleet", action="store_false")
    parser.add_argument(
        "--stage", choices=["prepare", "run", "evaluate", "print"], help="only this"
    )
    parser.add_argument("--release", choices=RELEASES, help="run or print only this")
    parser.add_argument("--round", type=int, help="run only this")
    options = parser.parse_args()
    options.directory.mkdir(parents=True, exist_ok=True)
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    releases = [options.release] if options.release else RELEASES
    if options.stage in (None, "prepare"):
        prepare_inputs(options)
    if options.stage in (None, "run"):
        for index in range(options.rounds) if options.round is None else [options.round]:
            for release in releases:
                run_round(options, release, index)
    if options.stage in (None, "evaluate"):
        evaluate_runs(options)
    if options.stage not in (None, "print"):
        return 0
    print("backbone: seconds/CPU s of each event; fleet: seconds and CPU s, by cycle")
    results = [print_results(options, release) for release in releases]
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
