"""Wall time and peak memory of ``generate``, ``import`` and ``plan``, each as a new process."""

import argparse
import csv
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tabulate import tabulate

from benchmarks.commands import GELTRUN
from geltrun.lab.generator.presets import generate_scenario
from geltrun.ops.formats.scenario import write_scenario

COMMANDS = {
    "generate": "generate {preset} output --seed {seed}",
    "import, one CSV matrix": "import links.csv output --traffic matrix.csv",
    "import, synthetic traffic": "import links.csv output",
    "plan": "plan .",
    "plan, +30% and a failure": "plan . --load 1.3 --fail-link 0",
    "plan --lowest-peak": "plan . --lowest-peak",
}


def write_inputs(preset: str, seed: int, directory: Path) -> None:
    scenario = generate_scenario(preset, seed)
    write_scenario(scenario, directory)
    if scenario.topology.has_routers:
        raise ValueError(f"preset {preset!r} has several routers per site; expected one per site")
    names, demands = scenario.topology.site_names, scenario.traffic.get_demands(0)
    rows = zip(demands.source, demands.target, demands.rate_gbps, strict=True)
    with (directory / "matrix.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["source", "target", "rate_gbps"])
        writer.writerows((names[source], names[target], rate) for source, target, rate in rows)


def measure_command(command: str, directory: Path) -> tuple[float, float]:
    """Return (wall seconds, peak resident MiB)."""
    start_s = time.perf_counter()
    with subprocess.Popen(
        [*GELTRUN, *command.split()],
        cwd=directory,
        stdout=subprocess.DEVNULL,
    ) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(f"geltrun {command} ended with wait status {status}")
    return time.perf_counter() - start_s, usage.ru_maxrss / 1024


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("presets", nargs="*", default=["small", "backbone", "growth"])
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args(argv)
    rows = []
    for preset in arguments.presets:
        with tempfile.TemporaryDirectory() as directory:
            # A child's peak memory starts at its parent's, so this process must stay small.
            with ProcessPoolExecutor(1) as executor:
                executor.submit(write_inputs, preset, arguments.seed, Path(directory)).result()
            for name, template in COMMANDS.items():
                command = template.format(preset=preset, seed=arguments.seed)
                runs = [measure_command(command, Path(directory)) for _ in range(arguments.repeats)]
                wall_s, peak_mib = zip(*runs, strict=True)
                rows.append(
                    [preset, name, statistics.median(wall_s), max(wall_s), round(max(peak_mib))]
                )
    headers = ["preset", "command", "median s", "worst s", "peak MiB"]
    print(tabulate(rows, headers, "github", floatfmt=".1f"))


if __name__ == "__main__":
    main()
