"""Runs one scenario with a policy and faults on processes, with cycles of several lengths.

    python -m experiments.promises.cycle_lengths OUTPUT_DIRECTORY --seed 1501 --cycle-seconds 4 20

It prints each cycle's throughput over that of the central baseline. The simulation has no CPU cost.
"""

import argparse
import json
import subprocess
from dataclasses import replace
from pathlib import Path

from tabulate import tabulate

from experiments.promises.commands import GELTRUN
from experiments.promises.policies import add_tags, write_policies
from geltrun.lab.generator.classes import assign_classes
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.scenario import Fault, FaultKind
from geltrun.ops.formats.scenario import write_scenario

CYCLE_COUNT = 14


def build_scenario(seed):
    scenario = add_tags(
        assign_classes(generate_scenario("demo", seed, CYCLE_COUNT, hold_peak=True))
    )
    topology = scenario.topology
    redundant_router = int(topology.site_router_count[topology.router_site].argmax())
    groups = list(topology.group_links.values())
    faults = [
        Fault(FaultKind.ROUTER_POWER_LOSS, redundant_router, 1, 2, offset_s=100.0),
        Fault(FaultKind.ROUTER_POWER_LOSS, seed % topology.router_count, 3),
        Fault(FaultKind.SHARE_OUTAGE, 0, 5, 8),
        Fault(FaultKind.ROUTER_DISK_LOSS, (seed + 1) % topology.router_count, 6),
        *(Fault(FaultKind.LINK_DOWN, link, 9, 10) for link in groups[seed % len(groups)]),
        Fault(FaultKind.CONTROLLER_ROGUE, 1, 11, 13),
    ]
    return replace(scenario, faults=tuple(faults))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1501)
    parser.add_argument("--cycle-seconds", type=int, nargs="*", default=[4, 20])
    arguments = parser.parse_args()
    root, scenario = arguments.output_directory, build_scenario(arguments.seed)
    write_scenario(scenario, root / "scenario")
    write_policies(scenario, root / "policy.toml", root / "unused.toml")
    command = [*GELTRUN, "provision", "scenario", "deployment", "--policy=policy.toml"]
    subprocess.run(command, cwd=root, check=True, stdout=subprocess.DEVNULL)
    commands = {"simulated": ["simulate"]}
    commands |= {f"{each}s": ["run", f"--cycle-seconds={each}"] for each in arguments.cycle_seconds}
    columns = {}
    for name, command in commands.items():
        options = "scenario", "--deployment=deployment", f"--output={name}"
        subprocess.run([*GELTRUN, *command, *options], cwd=root, stdout=subprocess.DEVNULL)
        print(f"\n{name}:", flush=True)
        subprocess.run([*GELTRUN, "verify", name], cwd=root)
        cycles = json.loads((root / name / "report.json").read_text())["cycles"]
        columns[name] = [cycle["delivered_gbps"] / cycle["central_gbps"] for cycle in cycles]
    print(tabulate(columns, "keys", "github", floatfmt=".1%", showindex=True))


if __name__ == "__main__":
    main()
