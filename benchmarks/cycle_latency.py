"""The cycle's latency, the CPU time of a run, and the replan after a failure, as real processes.

    python benchmarks/cycle_latency.py DIRECTORY [--executable GELTRUN] [--seed N]

It imports nothing from geltrun, so it can measure any release since 0.5.0. It runs one cycle
of 15 s of `backbone` in which the largest bundle fails, and then four without faults.
It reuses DIRECTORY's inputs. Nothing else may run on its cores.
"""

import argparse
import csv
import json
import os
import shutil
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

CYCLE_COUNTS = {"failure": 1, "steady": 4}  # by run
CYCLE_S = 15
FAILURE_OFFSET_S = 200  # in scenario seconds, of 300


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


def prepare_scenarios(executable: str, directory: Path, seed: int, preset: str) -> None:
    """The short run compiles the solver, so that no measured run does."""
    steady, failure = directory / "steady", directory / "failure"
    run_geltrun(executable, "generate", preset, steady, "--seed", seed)
    run_geltrun(executable, "provision", steady, directory / "deployment")
    shutil.copytree(steady, failure, dirs_exist_ok=True)
    text = (steady / "scenario.toml").read_text()
    text = text.replace("format_version = 1", "format_version = 3")
    for link in find_largest_bundle(steady):
        text += f'\n[[events]]\nkind = "link_down"\nlink = {link}\n'
        text += f"start_cycle = 0\noffset_s = {FAILURE_OFFSET_S}\n"
    (failure / "scenario.toml").write_text(text)
    run_geltrun(executable, "run", "--cycles", 2, "--output", directory / "demo-run")


def run_scenario(executable: str, directory: Path, name: str, cycle_count: int) -> dict[str, Any]:
    """Return the report, with the CPU time of the whole command and of its nodes."""
    output_directory, start_cpu_s = directory / f"{name}-run", read_busy_time()
    arguments = "--cycles", cycle_count, "--cycle-seconds", CYCLE_S, "--output", output_directory
    run_geltrun(
        executable, "run", directory / name, "--deployment", directory / "deployment", *arguments
    )
    report: dict[str, Any] = json.loads((output_directory / "report.json").read_text())
    usage = json.loads((output_directory / "resources.json").read_text())
    return report | {
        "cpu_s": read_busy_time() - start_cpu_s,
        "node_cpu_s": sum(role["cpu_s"] for role in usage.values()),
    }


def print_measurements(executable: str, directory: Path, name: str) -> None:
    report = run_scenario(executable, directory, name, CYCLE_COUNTS[name])
    statuses = [promise["status"] for promise in report["promises"].values()]
    print(f"{name}: violated promises {statuses.count('violated')}")
    print(f"{name}: throughput of central {report['throughput_vs_central']:.4f}")
    print(f"{name}: CPU time of the nodes {report['node_cpu_s']:.0f} s")
    print(f"{name}: CPU time of the run {report['cpu_s']:.0f} s")
    for failure in report["link_failures"]:
        print(f"{name}: failure to last acknowledgment {failure['last_acknowledgment_s']:.3f} s")
    for percentile in "p50", "p99":
        print(f"{name}: cycle {percentile} {report['cycle_latency_s'][percentile]:.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--executable", default=str(Path(sys.executable).with_name("geltrun")))
    parser.add_argument("--seed", type=int, default=7311)
    parser.add_argument("--preset", default="backbone")
    parser.add_argument("--runs", nargs="+", choices=CYCLE_COUNTS, default=list(CYCLE_COUNTS))
    parser.add_argument("--prepare-only", action="store_true", help="only create the inputs")
    options = parser.parse_args()
    if not (options.directory / "demo-run").exists():
        options.directory.mkdir(parents=True, exist_ok=True)
        prepare_scenarios(options.executable, options.directory, options.seed, options.preset)
    for name in [] if options.prepare_only else options.runs:
        print_measurements(options.executable, options.directory, name)


if __name__ == "__main__":
    main()
