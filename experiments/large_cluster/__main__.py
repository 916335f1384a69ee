"""The drill of a large cluster: a shift, a cut, power losses, a lost disk, reboots and a region.

On one machine, which needs over 64 GiB:

    python -m experiments.large_cluster prepare DIRECTORY
    geltrun run DIRECTORY/scenario --deployment DIRECTORY/deployment --cycle-seconds 60 --output RUN
    python -m experiments.large_cluster verdict RUN

On many machines, give ``prepare`` a file of hosts. It then writes ``inventory.csv`` for
``geltrun configure``, and leaves the steps that ``steps.json`` marks as machine faults to you.
After the last cycle, run ``usage`` on each machine, stop its nodes and start ``serve``. Then run
``collect``, ``geltrun report`` and ``verdict`` on one.

``timeline`` writes all nodes' events into one table. It includes the traces of ``instrumentation/``
if the nodes have written them to the cluster directory's ``usage/``.
"""

import argparse
import json
from dataclasses import asdict
from pathlib import Path

from benchmarks.commands import run_geltrun
from experiments.large_cluster import drill, machines, timeline, verdict
from geltrun.ops.formats.scenario import read_scenario, write_scenario
from geltrun.storage.deployment import read_network


def prepare_drill(arguments: argparse.Namespace) -> None:
    directory = arguments.directory
    generated, deployment = directory / "generated", directory / "deployment"
    cycle_count = drill.SHORT_CYCLE_COUNT if arguments.short else drill.CYCLE_COUNT
    options = "--cycles", cycle_count, "--rows-per-cycle", drill.ROWS_PER_CYCLE
    options += "--seed", arguments.seed, "--hold-peak", "--classes"
    options += ("--routers", arguments.routers) if arguments.routers else ()
    run_geltrun("generate", arguments.preset, generated, *options)
    if not deployment.exists():
        run_geltrun("provision", generated, deployment)
    scenario, network = read_scenario(generated), read_network(deployment)
    steps = drill.list_steps(scenario.topology, arguments.seed)
    shift_row = drill.SHIFT_ROW
    if arguments.short:
        steps, shift_row = drill.select_short_steps(steps), 0
    (directory / "steps.json").write_text(json.dumps([asdict(step) for step in steps]))
    if arguments.hosts:
        inventory_path = directory / "inventory.csv"
        machines.write_inventory(
            network, steps, arguments.hosts, arguments.data_root, inventory_path
        )
        steps = [step for step in steps if not step.is_machine_fault]
    scenario = drill.build_scenario(scenario, network, steps, shift_row)
    write_scenario(scenario, directory / "scenario")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = ["prepare", "usage", "serve", "collect", "verdict", "timeline"]
    parser.add_argument("command", choices=commands)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--preset", default="fleet")
    parser.add_argument("--routers", type=int)
    parser.add_argument("--seed", type=int, default=9301)
    parser.add_argument("--short", action="store_true", help="only the regions' faults")
    parser.add_argument("--hosts", type=Path, help="CSV with host,region,role")
    parser.add_argument("--data-root", default="nodes", help="holds each node's data directory")
    parser.add_argument("--output", type=Path, default=Path("collected"), help="of collect")
    arguments = parser.parse_args()
    match arguments.command:
        case "prepare":
            prepare_drill(arguments)
        case "usage":
            machines.write_usage(arguments.directory)
        case "serve":
            machines.serve_logs(arguments.directory)
        case "collect":
            machines.collect_logs(arguments.directory, arguments.output)
        case "verdict":
            verdict.print_verdict(arguments.directory)
        case "timeline":
            timeline.write_timeline(arguments.directory)


if __name__ == "__main__":
    main()
