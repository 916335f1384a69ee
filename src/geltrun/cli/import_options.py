"""The options that ``import`` and ``plan`` share for reading a user's files."""

import argparse
from pathlib import Path

from geltrun.cli.argument_types import parse_positive_number
from geltrun.ops.formats.topology_import import TopologyOptions
from geltrun.ops.formats.units import GBPS_PER_UNIT, MS_PER_UNIT


def add_file_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("input files").add_argument
    add("--traffic", type=Path, metavar="FILE", help="CSV, text matrices, REPETITA or .npz")
    add("--sites", type=Path, metavar="FILE", help="CSV with site,latitude,longitude")
    for option, units in [
        ("--traffic-unit", GBPS_PER_UNIT),
        ("--capacity-unit", GBPS_PER_UNIT),
        ("--latency-unit", MS_PER_UNIT),
    ]:
        add(option, choices=units, help="required if the file does not state it")
    add(
        "--default-capacity-gbps",
        type=parse_positive_number,
        metavar="GBPS",
        help="for links without a speed, which are otherwise an error",
    )
    add(
        "--default-latency-ms",
        type=parse_positive_number,
        default=TopologyOptions.default_latency_ms,
        metavar="MS",
        help="for links with neither a latency nor coordinates (default: %(default)s)",
    )
    add("--directed", action="store_true", help="the topology has one row per direction of a link")


def build_topology_options(arguments: argparse.Namespace) -> TopologyOptions:
    return TopologyOptions(
        arguments.sites,
        arguments.capacity_unit,
        arguments.latency_unit,
        arguments.default_capacity_gbps,
        arguments.default_latency_ms,
        arguments.directed,
    )
