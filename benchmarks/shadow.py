"""The start time, CPU, memory and disk growth of ``geltrun shadow``, with a real Prometheus."""

import argparse
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import psutil
from tabulate import tabulate

from benchmarks.prometheus import Exporter, start_prometheus
from geltrun.lab.generator.presets import generate_scenario
from geltrun.ops.formats.scenario import read_scenario
from geltrun.ops.formats.topology_csv import write_topology

GELTRUN = (sys.executable, "-m", "geltrun")


def measure_cluster(options: list[str], output: Path, duration_s: float) -> dict[str, float]:
    def read_totals() -> tuple[float, int]:
        cpu_s = sum(sum(each.cpu_times()[:2]) for each in processes)
        return cpu_s, sum(path.stat().st_size for path in (output / "logs").iterdir())

    figures, started_at_s = {}, time.monotonic()
    command = [*GELTRUN, "shadow", *options, "--output", str(output)]
    with psutil.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            next(line for line in process.stdout if "emulated routers" in line)
            figures["until the nodes start (s)"] = time.monotonic() - started_at_s
            next(line for line in process.stdout if "geltrun delivers" in line)
            figures["until the first sample (s)"] = time.monotonic() - started_at_s
            processes = [process, *process.children(recursive=True)]
            start_cpu_s, start_bytes = read_totals()
            time.sleep(duration_s)
            cpu_s, byte_count = read_totals()
            figures["CPU (cores)"] = (cpu_s - start_cpu_s) / duration_s
            figures["memory (MiB)"] = sum(p.memory_full_info().pss for p in processes) / 2**20
            figures["event logs (MiB/h)"] = (byte_count - start_bytes) / 2**20 * 3600 / duration_s
            for name in ("status", "report"):
                started_at_s = time.monotonic()
                subprocess.run([*GELTRUN, name, str(output)], stdout=sys.stderr, check=True)
                figures[f"{name} (s)"] = time.monotonic() - started_at_s
        finally:
            process.terminate()
    return figures


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to shadow.")
    parser.add_argument("--scenario", type=Path, help="its first row is exported (default: demo)")
    parser.add_argument("--duration-seconds", type=float, default=300)
    parser.add_argument("--scrape-ms", type=int, default=15_000)
    arguments, options = parser.parse_known_args(argv)
    path = arguments.scenario
    scenario = read_scenario(path) if path else generate_scenario("small")
    demands, names = scenario.traffic.merge_classes().get_demands(0), scenario.topology.site_names
    pairs = zip(demands.source, demands.target, demands.rate_gbps.tolist(), strict=True)
    exporter = Exporter(
        {(names[source], names[target], ""): rate for source, target, rate in pairs}
    )
    with (
        tempfile.TemporaryDirectory() as name,
        start_prometheus(Path(name), exporter, arguments.scrape_ms) as prometheus,
    ):
        write_topology(scenario.topology, Path(name))
        options += [f"{name}/links.csv", "--sites", f"{name}/sites.csv"]
        options += prometheus.list_shadow_options()
        figures = measure_cluster(options, Path(name) / "output", arguments.duration_seconds)
    print(tabulate(figures.items(), ["", f"{len(names)} sites"], "github", floatfmt=",.2f"))


if __name__ == "__main__":
    main()
