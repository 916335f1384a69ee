"""Run the clusters of a suite side by side on separate cores, and print one line per event.

    python -m experiments.fault_costs.table GELTRUN_EXECUTABLE SEED OUTPUT_DIRECTORY CLUSTER ...

A CLUSTER is a name of CLUSTERS, with the suffix +two-hosts for that option. The analysis starts
once all have ended. A line has the seconds until recovery and the lost Tb, each from the start of
the phase and from its processes being up; the loss in seconds of the affected routers' own traffic;
and the messages and CPU seconds, each with its minimum.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

# The faults of each cluster, and its cycle in seconds. A release that has not recovered from one
# event before the next needs the clusters that have one event of a region.
CLUSTERS = {
    "events": (
        "router-outage:10 region-pause:20 region-outage:20 region-cut:20 full-restart:35",
        30,
    ),
    "pause-after-outage": ("region-outage:20 region-pause:20", 30),
    "rolling": ("rolling-restart:10", 60),
    "outages": ("router-outage:25 region-outage:20", 30),
    "pause": ("region-pause:45", 30),
    "cut": ("region-cut:45", 30),
    "restart": ("full-restart:45", 30),
    "long-outages": ("router-outage:15 region-outage:150", 30),
    "long-pause": ("region-pause:195", 30),
    "long-cut": ("region-cut:195", 30),
    "long-restart": ("full-restart:165", 30),
}
WARM_UP_S = 15
START_CORE_S = 150  # the delay before cycle 0 is this over the number of cores, and at least 15 s


def build_command(options, index: int, stage: str) -> list[str]:
    name, _, host_option = options.clusters[index].partition("+")
    faults, cycle_s = CLUSTERS[name]
    arguments = {
        "--stage": stage,
        "--fixture-directory": options.fixture_directory,
        "--cycle-seconds": cycle_s,
        "--warm-up-seconds": WARM_UP_S,
        "--start-delay": max(START_CORE_S // options.cores, 15),
        "--first-port": 11000 + 1000 * index,
    }
    return [
        *(sys.executable, "-m", "experiments.fault_costs", options.executable, str(options.seed)),
        str(options.output_directory / options.clusters[index]),
        *(str(word) for item in arguments.items() for word in item),
        *("--faults", *faults.split()),
        *([f"--{host_option}"] if host_option else []),
    ]


def run_clusters(options) -> None:
    def run_cluster(index: int) -> None:
        cores = free_cores.get()
        subprocess.run(["taskset", "-c", cores, *build_command(options, index, "run")])
        free_cores.put(cores)

    available, free_cores = sorted(os.sched_getaffinity(0)), SimpleQueue()
    for start in range(0, len(available) - options.cores + 1, options.cores):
        free_cores.put(",".join(map(str, available[start : start + options.cores])))
    with ThreadPoolExecutor(free_cores.qsize()) as executor:
        list(executor.map(run_cluster, range(len(options.clusters))))


def analyze_cluster(options, index: int) -> str:
    directory = options.output_directory / options.clusters[index]
    with (directory / "report.txt").open("w") as report_file:
        subprocess.run(build_command(options, index, "analyze"), stdout=report_file)
    if not (directory / "summary.json").exists():
        return f"{directory.name}: no result"
    summary = json.loads((directory / "summary.json").read_text())
    verdicts = summary["verdicts"]
    violations = [name for name, (status, _) in verdicts.items() if status == "violated"]
    worst_cycle = verdicts["throughput"][1].partition(" of")[0]
    lines = [
        f"{directory.name}: {summary['phases'][0]['final %']}% before, {worst_cycle},"
        f" violated: {', '.join(violations) or 'none'}"
    ]
    lines += (
        "{event} {recovery s}/{from up s} s {loss Tb}/{from up Tb} Tb {own s} own"
        " {messages}/{min messages} {CPU s}/{min CPU s}".format_map(event)
        for event in summary["events"][1:]
    )
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("executable", help="path of the geltrun executable")
    parser.add_argument("seed", type=int)
    parser.add_argument("output_directory", type=Path)
    choices = [name + suffix for name in CLUSTERS for suffix in ("", "+two-hosts")]
    parser.add_argument("clusters", nargs="*", metavar="CLUSTER", help="none only prepares")
    parser.add_argument("--cores", type=int, default=10, help="of each cluster")
    parser.add_argument("--fixture-directory", type=Path, help="default: OUTPUT_DIRECTORY/fixture")
    options = parser.parse_args()
    if unknown := set(options.clusters).difference(choices):
        parser.error(f"clusters has {sorted(unknown)}; expected any of {choices}")
    options.fixture_directory = options.fixture_directory or options.output_directory / "fixture"
    if not (options.fixture_directory / "simulation").exists() or not options.clusters:
        # This cluster has every failure whose optimum the others need.
        preparation = argparse.Namespace(**vars(options) | {"clusters": ["events"]})
        subprocess.run(build_command(preparation, 0, "prepare"), check=True)
    run_clusters(options)
    with ThreadPoolExecutor() as executor:
        indexes = range(len(options.clusters))
        texts = list(executor.map(analyze_cluster, [options] * len(indexes), indexes))
    print(f"seed {options.seed}, {options.cores} cores", *texts, sep="\n")


if __name__ == "__main__":
    main()
