"""The cycle's latency, the CPU time of a run, and the replan after a failure, as real processes.

    python benchmarks/cycle_latency.py DIRECTORY [--executable GELTRUN] [--seed N]

It imports nothing from geltrun, so it can measure any release since 0.5.0. It runs one cycle
of 15 s of `backbone` in which the largest bundle fails, and then four without faults. In the two
cycles of `machine`, every 30th router and one controller fail just before the second rollout.
`late-machine` has that fault one cycle later, so that one run also has two cycles without faults.
It reuses DIRECTORY's inputs. Nothing else may run on its cores.
"""

import argparse
import csv
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import numpy as np

CYCLE_COUNTS = {"failure": 1, "steady": 4, "machine": 2, "late-machine": 3}  # by run
DEFAULT_RUNS = "failure", "steady", "machine"
CYCLE_S = 15
FAILURE_OFFSET_S, MACHINE_OFFSET_S = 200, 295  # in scenario seconds, of 300
MACHINE_COUNT = 30
SAMPLE_INTERVAL_S = 0.2


def run_geltrun(executable: str, *arguments: object) -> None:
    """Exit status 1 is a violated promise, which the result shows."""
    result = subprocess.run([executable, *map(str, arguments)], stdout=sys.stderr, check=False)
    if result.returncode != 1:
        result.check_returncode()


def read_busy_time() -> float:
    """Return the CPU seconds of this process's cores. A child's usage would omit the nodes."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    # The columns are user, nice, system, idle, iowait, irq and softirq.
    tick_count = sum(int(tick) for row in rows if row[0] in names for tick in row[1:4] + row[6:8])
    return tick_count / os.sysconf("SC_CLK_TCK")


def find_largest_bundle(scenario_directory: Path) -> list[int]:
    bundles: dict[frozenset[str], dict[int, float]] = defaultdict(dict)  # capacity, by link
    with (scenario_directory / "links.csv").open() as file:
        for link, row in enumerate(csv.DictReader(file)):
            bundles[frozenset([row["source"], row["target"]])][link] = float(row["capacity_gbps"])
    return list(max(bundles.values(), key=lambda bundle: sum(bundle.values())))


def format_machine_failure(scenario_directory: Path, cycle: int) -> str:
    with (scenario_directory / "sites.csv").open() as file:
        sites = [row["site"] for row in csv.DictReader(file)][::MACHINE_COUNT]
    faults = [f'kind = "router_power_loss"\nsite = "{site}"' for site in sites]
    faults.append('kind = "controller_kill"\nslice = 0')
    period = f"start_cycle = {cycle}\noffset_s = {MACHINE_OFFSET_S}\nend_cycle = {cycle + 2}"
    return "".join(f"\n[[events]]\n{fault}\n{period}\n" for fault in faults)


def prepare_scenarios(executable: str, directory: Path, seed: int, preset: str) -> None:
    """The short run compiles the solver, so that no measured run does."""
    steady, failure = directory / "steady", directory / "failure"
    run_geltrun(executable, "generate", preset, steady, "--seed", seed)
    run_geltrun(executable, "provision", steady, directory / "deployment")
    shutil.copytree(steady, failure, dirs_exist_ok=True)
    text = (steady / "scenario.toml").read_text()
    text = text.replace("format_version = 1", "format_version = 3")
    for cycle, name in enumerate(["machine", "late-machine"]):
        machine = shutil.copytree(steady, directory / name, dirs_exist_ok=True)
        (machine / "scenario.toml").write_text(text + format_machine_failure(steady, cycle))
    for link in find_largest_bundle(steady):
        text += f'\n[[events]]\nkind = "link_down"\nlink = {link}\n'
        text += f"start_cycle = 0\noffset_s = {FAILURE_OFFSET_S}\n"
    (failure / "scenario.toml").write_text(text)
    run_geltrun(executable, "run", "--cycles", 2, "--output", directory / "demo-run")


def run_scenario(options: argparse.Namespace, name: str) -> dict[str, Any]:
    """Return the report, with the CPU time of the whole command, its cycles and its nodes."""
    directory, cycle_count = options.directory, options.cycles or CYCLE_COUNTS[name]
    output_directory, has_ended = directory / f"{name}-run", threading.Event()
    samples = [(time.time(), read_busy_time())]

    def sample_busy_time() -> None:
        while not has_ended.wait(SAMPLE_INTERVAL_S):
            samples.append((time.time(), read_busy_time()))

    threading.Thread(target=sample_busy_time, daemon=True).start()
    arguments = "--deployment", directory / "deployment", "--output", output_directory
    arguments += "--cycles", cycle_count, "--cycle-seconds", options.cycle_seconds
    run_geltrun(options.executable, "run", directory / name, *arguments)
    has_ended.set()
    report, usage, manifest = (
        json.loads((output_directory / f"{each}.json").read_text())
        for each in ("report", "resources", "run")
    )
    starts_s = manifest["settings"]["epoch_s"] + options.cycle_seconds * np.arange(cycle_count + 1)
    return report | {
        "cpu_s": read_busy_time() - samples[0][1],
        "cycle_cpu_s": np.diff(np.interp(starts_s, *np.transpose(samples))).round().tolist(),
        "node_cpu_s": sum(role["cpu_s"] for role in usage.values()),
        "node_gib": sum(role["max_total_mib"] for role in usage.values()) / 1024,
    }


def print_measurements(options: argparse.Namespace, name: str) -> None:
    report = run_scenario(options, name)
    violated = [key for key, each in report["promises"].items() if each["status"] == "violated"]
    print(f"{name}: violated promises {violated}")
    print(f"{name}: throughput of central {report['throughput_vs_central']:.4f}")
    print(f"{name}: nodes {report['node_cpu_s']:.0f} CPU s, {report['node_gib']:.1f} GiB")
    print(f"{name}: CPU time of the run {report['cpu_s']:.0f} s; by cycle {report['cycle_cpu_s']}")
    for failure in report["link_failures"] if name == "failure" else ():
        print(f"{name}: failure to last acknowledgment {failure['last_acknowledgment_s']:.3f} s")
    latency_s = report["cycle_latency_s"]
    print(f"{name}: cycle p50 {latency_s['p50']:.3f} s, p99 {latency_s['p99']:.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--executable", default=str(Path(sys.executable).with_name("geltrun")))
    parser.add_argument("--seed", type=int, default=7311)
    parser.add_argument("--preset", default="backbone")
    parser.add_argument("--runs", nargs="+", choices=CYCLE_COUNTS, default=DEFAULT_RUNS)
    parser.add_argument("--prepare-only", action="store_true", help="only create the inputs")
    parser.add_argument("--cycles", type=int, help="default: by run")
    parser.add_argument("--cycle-seconds", type=float, default=CYCLE_S)
    parser.add_argument("--round-trip-ms", type=float, help="of a controller's calls; since 0.6.0")
    options = parser.parse_args()
    if options.round_trip_ms:
        os.environ["PYTHONPATH"] = str(Path(__file__).resolve().with_name("round_trip_hook"))
        os.environ["GELTRUN_ROUND_TRIP_S"] = str(options.round_trip_ms / 1000)
    if not (options.directory / "demo-run").exists():
        options.directory.mkdir(parents=True, exist_ok=True)
        prepare_scenarios(options.executable, options.directory, options.seed, options.preset)
    for name in [] if options.prepare_only else options.runs:
        print_measurements(options, name)


if __name__ == "__main__":
    main()
