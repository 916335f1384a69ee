"""List the benchmarks, or run some or all of them, each in its own process."""

import argparse
import importlib
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from tabulate import tabulate

from benchmarks.commands import run_geltrun


class Arguments(NamedTuple):
    """``{scenario}``, ``{deployment}`` and ``{run}`` are inputs, created in ``{root}``."""

    full: str
    quick: str


BENCHMARKS = {
    "ceilings": Arguments("", "demo --kinds soft --faults none --cycles 2 --workers 1"),
    "class_planning": Arguments("", "--workload demo --repeats 1"),
    "classes": Arguments("", "demo --faults links"),
    "cycle_latency": Arguments("{root}/cycles", "{root}/cycles --preset demo"),
    "data_plane": Arguments("{run}", "{run}"),
    "device_limits": Arguments("", "demo --cycles 2 --limits buckets-16 --workers 1"),
    "durability": Arguments("{deployment}", "{deployment} --kills 5"),
    "evaluation": Arguments("{root}/evaluation", "{root}/evaluation --preset demo --workers 1"),
    "exclusions": Arguments("", "demo --policies by-class --faults links --workers 1"),
    "failure_loss": Arguments("", "--workload demo --count 1 --kinds bundle reboot"),
    "fault_day": Arguments("--workers 16", "--workload demo --cycles 6"),
    "fault_schedules": Arguments("", "--schedules 20 --workers 1"),
    "faults": Arguments("", "--workload demo --workers 1"),
    "inspection": Arguments("{run}", "{run} --repeats 1"),
    "integration": Arguments("{scenario} {deployment}", "{scenario} {deployment}"),
    "reservation_table": Arguments("", ""),
    "local_repair": Arguments(
        "{scenario} --deployment {deployment} --output {root}/repair",
        "{scenario} --deployment {deployment} --output {root}/repair --cycles 2",
    ),
    "offline_commands": Arguments("", "small --repeats 1"),
    "operations": Arguments("", "--cycle-seconds 5"),
    "circuit_changes": Arguments("", "--seeds 101"),
    "overload": Arguments("", "--workload demo --seeds 101 --cycles 4 --workers 1"),
    "packets": Arguments(
        "demo maintenance size install --scenario {scenario} --deployment {deployment}",
        "demo --cycles 2 --cycle-seconds 4",
    ),
    "predicted_loads": Arguments("", "--seeds 101 --cycles 2 --runs 1"),
    "prediction": Arguments(
        "{scenario} {deployment}", "{scenario} {deployment} --count 2 --workers 1"
    ),
    "process_recovery": Arguments("", "--seconds 4"),
    "provisioning": Arguments("", "--tables deployments --workloads demo --workers 1"),
    "random_networks": Arguments("--jobs 16", "--first-seed 6 --networks 1"),
    "regularization": Arguments("", "demo --cycles 10"),
    "roofline": Arguments("", "--workload demo --repeats 1"),
    "router_maintenance": Arguments("", "--preset demo --routers 20 --count 1"),
    "router_memory": Arguments("{deployment}", "{deployment} --relay --flows 1000"),
    "router_steps": Arguments("{scenario} {deployment}", "{scenario} {deployment} --cycles 1"),
    "scaling": Arguments("", "--sizes demo --cycles 2"),
    "scarce_cpu": Arguments(
        "{scenario} {deployment} {root}/scarce --cores 2",
        "{scenario} {deployment} {root}/scarce --start-delay 15 --cycle-seconds 6"
        " --starve-at 3 --starve-seconds 2 --recovery-seconds 11",
    ),
    "shadow": Arguments(
        "--scenario {scenario} --deployment {deployment}",
        "--duration-seconds 2 --scrape-ms 500 --cycle-seconds 2",
    ),
    "share_guarantee": Arguments("", "--tables isolation --cases everything"),
    "share_protocol": Arguments("{deployment}", "{deployment} --workloads demo --depth 3"),
    "share_settling": Arguments("{deployment}", "{deployment} --workloads demo --failures 1"),
    "simulated_day": Arguments("", "--workload demo --workers 1"),
    "solver_peers": Arguments("", "--workload demo --repeats 1 --methods clarabel"),
    "throughput": Arguments("", "demo"),
    "upgrades": Arguments("", "--seeds 1000 1003"),
}
INPUT_NAMES = ("scenario", "deployment", "run")


def create_inputs(template: str, root: Path, is_quick: bool) -> dict[str, Path]:
    """Create the inputs that ``template`` needs, unless an earlier benchmark did."""
    scenario, deployment, run = paths = [root / name for name in INPUT_NAMES]
    if "{" in template and not deployment.exists():
        run_geltrun("generate", "small" if is_quick else "backbone", scenario, "--seed", 101)
        run_geltrun("provision", scenario, deployment)
    if "{run}" in template and not run.exists():
        options = "--deployment", deployment, "--output", run, "--cycles", 2 if is_quick else 12
        run_geltrun("run", scenario, *options)
    return dict(zip(INPUT_NAMES, paths, strict=True))


def run_benchmark(name: str, root: Path, is_quick: bool) -> int:
    """Return the benchmark's exit status."""
    template = BENCHMARKS[name].quick if is_quick else BENCHMARKS[name].full
    inputs = create_inputs(template, root, is_quick)
    arguments = [word.format(root=root, **inputs) for word in template.split()]
    print(f"\n## {name}\n", flush=True)
    return subprocess.call([sys.executable, "-m", f"benchmarks.{name}", *arguments])


def read_summary(name: str) -> str:
    return importlib.import_module(f"benchmarks.{name}").__doc__.splitlines()[0]


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="or 'all'; default: list them")
    parser.add_argument("--quick", action="store_true", help="a smoke test on the demo network")
    arguments = parser.parse_args(argv)
    names = list(BENCHMARKS) if arguments.names == ["all"] else arguments.names
    if unknown_names := set(names) - BENCHMARKS.keys():
        parser.error(f"NAME is {min(unknown_names)!r}; expected one of {', '.join(BENCHMARKS)}")
    if not names:
        print(tabulate([(name, read_summary(name)) for name in BENCHMARKS], tablefmt="plain"))
        return
    with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
        failed_names = [name for name in names if run_benchmark(name, Path(root), arguments.quick)]
    if failed_names:
        sys.exit(f"failed: {', '.join(failed_names)}")


if __name__ == "__main__":
    main()
