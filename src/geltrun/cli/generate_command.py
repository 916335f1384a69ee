"""``geltrun generate``: write a synthetic scenario."""

import argparse
from pathlib import Path

from geltrun.cli.argument_types import parse_count, parse_index, parse_positive_number
from geltrun.cli.parser import Options
from geltrun.lab.generator.classes import DEFAULT_CLASS_MIX, assign_classes
from geltrun.lab.generator.dynamics import add_transfers, divide_cycles
from geltrun.lab.generator.presets import PRESETS, generate_scenario
from geltrun.lab.generator.traffic import HEAVY_DRIFT, ORDINARY_DRIFT
from geltrun.model.formatting import format_number
from geltrun.model.scenario import Scenario
from geltrun.ops.formats.scenario import write_scenario


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("preset", choices=PRESETS)
    add("SCENARIO_DIRECTORY", Path)
    add("--seed N", parse_index, default=1)
    add("--cycles N", parse_count, "default: 12, the peak hour; a day is 288")
    add(
        "--load FACTOR",
        parse_positive_number,
        "multiply the traffic, but not the history or the capacity",
        default=1.0,
    )
    add("--routers N", parse_count, "spread the sites' links over this many routers in all")
    add("--hold-peak", bool, "keep every cycle at the daily peak")
    add("--rows-per-cycle N", parse_count, "vary traffic inside each cycle; 10 gives rows of 30 s")
    add(
        "--on-off FRACTION",
        parse_positive_number,
        "switch this fraction of the pairs on and off every 1 to 6 minutes",
    )
    add("--heavy-drift", bool, "move the traffic further from the history")
    add(
        "--classes MIX",
        _parse_class_mix,
        "divide the traffic into interactive, default and bulk; without MIX, as 15,45,40",
        nargs="?",
        const=DEFAULT_CLASS_MIX,
    )


def _parse_class_mix(text: str) -> tuple[float, ...]:
    try:
        return tuple(map(float, text.split(",")))
    except ValueError:
        raise argparse.ArgumentTypeError(f"{text!r} is not three numbers, as in 15,45,40") from None


def run_command(arguments: argparse.Namespace) -> None:
    scenario = generate_scenario(
        arguments.preset,
        arguments.seed,
        arguments.cycles,
        arguments.load,
        drift=HEAVY_DRIFT if arguments.heavy_drift else ORDINARY_DRIFT,
        hold_peak=arguments.hold_peak,
        router_count=arguments.routers,
    )
    if arguments.rows_per_cycle:
        scenario = divide_cycles(scenario, arguments.rows_per_cycle)
    if arguments.on_off:
        scenario = add_transfers(scenario, arguments.on_off)
    if arguments.classes:
        scenario = assign_classes(scenario, arguments.classes)
    write_scenario(scenario, arguments.scenario_directory)
    print_summary(scenario, arguments.scenario_directory)


def print_summary(scenario: Scenario, directory: Path) -> None:
    topology, traffic = scenario.topology, scenario.traffic
    routers = f"{topology.router_count:,} routers, " if topology.has_routers else ""
    print(
        f"Wrote {directory}: {topology.site_count:,} sites, {routers}"
        f"{topology.link_count:,} links in "
        f"{topology.arc_count // 2:,} bundles, {scenario.slice_count} slices, "
        f"{len(traffic.source):,} demands, {scenario.cycle_count:,} cycles, "
        f"peak {format_number(float(traffic.rate_gbps.sum(axis=1).max()), 1)} Gbps"
    )
