"""--upgrades must list a bundle whose upgrade removes the only loss of the network."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import csv

import numpy as np

from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks


def check_upgrades(workspace):
    """The backbone preset, plus one site with a single link of 100 Gbps."""
    rate_gbps = 190 if IS_CONTROL else 150
    workspace.run_geltrun("generate", "backbone", "base", "--cycles", 1)
    with (workspace.root / "base/links.csv").open() as file:
        links = [row[:4] for row in csv.reader(file)][1:]
    arrays = np.load(workspace.root / "base/traffic.npz")
    rates = list(
        zip(arrays["source"], arrays["target"], arrays["rate_gbps"][0].tolist(), strict=False)
    )
    neighbour = links[0][0]
    workspace.write_csv(
        "links.csv", "source,target,capacity_gbps,latency_ms", [*links, ("spur", neighbour, 100, 2)]
    )
    workspace.write_csv(
        "traffic.csv", "source,target,rate_gbps", [*rates, ("spur", neighbour, rate_gbps)]
    )
    plan, _ = run_plan(workspace, "links.csv", "--traffic", "traffic.csv", "--upgrades")
    gained_gbps = sum(
        each["gained_gbps"]
        for each in plan["upgrades"]
        if each["source"] == "spur" and not each["series"]
    )
    return gained_gbps >= 0.8 * (rate_gbps - 100), (
        f"expected an upgrade of spur's link that gains {rate_gbps - 100} Gbps; "
        f"observed {len(plan['upgrades'])} upgrades, and a gain of {gained_gbps:.1f} Gbps for it"
    )


run_checks(check_upgrades)
