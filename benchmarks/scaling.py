"""Provisioning time, cycle latency and memory from 180 to 1,000 sites, as real processes."""

import argparse
import json
import os
import sys
import tempfile
import time
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np
from tabulate import tabulate

from benchmarks.commands import run_geltrun
from geltrun.lab.generator.presets import PRESETS, Preset, generate_scenario
from geltrun.ops.formats.scenario import write_scenario

DEFAULT_SIZES = ("180:8", "400:14", "700:23", "1000:32", "1000:4")
PLOTTED_COLUMNS = ("cycle p99 (s)", "controller (MiB)", "router (MiB)", "provisioning (CPU s)")


def interpolate_preset(site_count: int, slice_count: int) -> Preset:
    """Return ``backbone`` at 180 sites, ``growth`` at 1,000, and a linear blend in between."""
    small, large = PRESETS["backbone"], PRESETS["growth"]

    def interpolate(*values: float) -> int:
        return round(
            np.interp(site_count, (small.shape.site_count, large.shape.site_count), values)
        )

    shape = replace(
        small.shape,
        site_count=site_count,
        bundle_count=interpolate(small.shape.bundle_count, large.shape.bundle_count),
        link_count=interpolate(small.shape.link_count, large.shape.link_count),
    )
    return Preset(
        shape,
        interpolate(small.max_pair_count, large.max_pair_count),
        interpolate(small.peak_gbps, large.peak_gbps),
        slice_count,
        small.traffic if shape == small.shape else large.traffic,
    )


def measure_size(preset: Preset, seed: int, cycle_count: int, root: Path) -> dict[str, float]:
    scenario, deployment, output = root / "scenario", root / "deployment", root / "output"
    write_scenario(generate_scenario(preset, seed, cycle_count), scenario)
    start_s, start_cpu_s = time.perf_counter(), sum(os.times()[2:4])
    run_geltrun("provision", scenario, deployment)
    wall_s, cpu_s = time.perf_counter() - start_s, sum(os.times()[2:4]) - start_cpu_s
    run_geltrun("run", scenario, "--deployment", deployment, "--output", output)
    report, usage, manifest = (
        json.loads((output / f"{name}.json").read_text()) for name in ("report", "resources", "run")
    )
    return {
        "sites": preset.shape.site_count,
        "slices": preset.slice_count,
        "demands": preset.max_pair_count,
        "provisioning (s)": round(wall_s),
        "provisioning (CPU s)": round(cpu_s),
        "cycle length (s)": manifest["settings"]["cycle_s"],
        "cycle p50 (s)": round(report["cycle_latency_s"]["p50"], 2),
        "cycle p99 (s)": round(report["cycle_latency_s"]["p99"], 2),
        "controller (MiB)": round(usage["controller"]["max_resident_mib"]),
        "router (MiB)": round(usage["router"]["max_resident_mib"]),
        "all nodes (GiB)": round(sum(role["max_total_mib"] for role in usage.values()) / 1024, 1),
        "of central": round(report["throughput_vs_central"], 4),
        "worst link": round(report["max_utilization"], 4),
        "violations": sum(each["status"] == "violated" for each in report["promises"].values()),
    }


def plot_scaling(rows: Sequence[dict[str, float]], path: Path) -> None:
    """Plot the first row of each site count, beside growth in proportion to the demands."""
    rows = list({row["sites"]: row for row in reversed(rows)}.values())[::-1]
    sites = [row["sites"] for row in rows]
    job_growth = np.array([row["demands"] for row in rows]) / rows[0]["demands"]
    figure, panels = plt.subplots(1, len(PLOTTED_COLUMNS), figsize=(12, 3), layout="constrained")
    for panel, column in zip(panels, PLOTTED_COLUMNS, strict=True):
        panel.plot(sites, [row[column] for row in rows], "o-", label="measured")
        panel.plot(sites, rows[0][column] * job_growth, "k:", label="proportional to demands")
        panel.set(title=column, xlabel="sites", xticks=sites, ylim=(0, None))
    panels[0].legend(frameon=False)
    figure.savefig(path, dpi=90)


def main(argv: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--sizes", nargs="+", default=DEFAULT_SIZES, help="SITES:SLICES, or a preset"
    )
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--cycles", type=int, default=4)
    parser.add_argument("--plot", type=Path, metavar="FILE")
    arguments = parser.parse_args(argv)
    rows = []
    for size in arguments.sizes:
        preset = PRESETS.get(size) or interpolate_preset(*map(int, size.split(":")))
        with tempfile.TemporaryDirectory(prefix="geltrun-benchmark-") as root:
            rows.append(measure_size(preset, arguments.seed, arguments.cycles, Path(root)))
        print(rows[-1], file=sys.stderr, flush=True)
    print(tabulate(rows, "keys", "github"))
    if arguments.plot:
        plot_scaling(rows, arguments.plot)


if __name__ == "__main__":
    main()
