"""--lowest-peak and import --utilization must account for the link of a small site."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import csv

import numpy as np

from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks


def write_network(workspace, preset, capacity_gbps, rate_gbps):
    """Write a preset's first matrix, plus a site with one link and one demand."""
    workspace.run_geltrun("generate", preset, "base", "--cycles", 1)
    with (workspace.root / "base/links.csv").open() as file:
        links = [row[:4] for row in csv.reader(file)][1:]
    arrays = np.load(workspace.root / "base/traffic.npz")
    rates = list(
        zip(arrays["source"], arrays["target"], arrays["rate_gbps"][0].tolist(), strict=False)
    )
    neighbour = links[0][0]
    links.append(("spur", neighbour, capacity_gbps, 2))
    rates.append(("spur", neighbour, rate_gbps))
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms", links)
    workspace.write_csv("traffic.csv", "source,target,rate_gbps", rates)


def check_peak(workspace, preset, capacity_gbps, utilization):
    capacity_gbps = 4000 if IS_CONTROL else capacity_gbps  # the same utilization on a large link
    write_network(workspace, preset, capacity_gbps, capacity_gbps * utilization)
    plan, _ = run_plan(workspace, "links.csv", "--traffic", "traffic.csv", "--lowest-peak")
    peak = plan["lowest_peak_utilization"]
    return peak >= 0.99 * utilization, f"expected at least {utilization:.1%}; observed {peak:.1%}"


def check_backbone_with_100_gbps_link(workspace):
    return check_peak(workspace, "backbone", 100, 1.02)


def check_backbone_with_10_gbps_link(workspace):
    return check_peak(workspace, "backbone", 10, 1.3)


def check_demo_with_1_gbps_link(workspace):
    return check_peak(workspace, "small", 1, 1.1)


def check_import_utilization(workspace):
    capacity_gbps = 4000 if IS_CONTROL else 10
    write_network(workspace, "backbone", capacity_gbps, 1.3 * capacity_gbps)
    arguments = "links.csv", "scaled", "--traffic", "traffic.csv", "--utilization", 0.8
    workspace.run_geltrun("import", *arguments)
    arrays = np.load(workspace.root / "scaled/traffic.npz")
    peak = arrays["rate_gbps"][0, arrays["source"] == "spur"].sum() / capacity_gbps
    return peak <= 0.81, f"expected the site's only link at 80.0% or less; observed {peak:.1%}"


run_checks(
    check_backbone_with_100_gbps_link,
    check_backbone_with_10_gbps_link,
    check_demo_with_1_gbps_link,
    check_import_utilization,
)
