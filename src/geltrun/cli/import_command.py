"""``geltrun import``: convert topology and traffic files to a scenario."""

import argparse
import logging
from dataclasses import replace
from pathlib import Path

from geltrun.cli.argument_types import parse_count, parse_index, parse_positive_number
from geltrun.cli.generate_command import print_summary
from geltrun.cli.import_options import (
    add_file_options,
    add_history_options,
    build_topology_options,
    find_traffic_file,
    read_history_file,
    read_traffic_file,
)
from geltrun.cli.parser import Options
from geltrun.lab.generator.imported import synthesize_traffic
from geltrun.lab.generator.scaling import scale_to_utilization
from geltrun.lab.generator.traffic import TrafficSettings
from geltrun.model.errors import InputError
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.scenario import get_default_slice_count, write_scenario
from geltrun.ops.formats.topology_csv import parse_link_costs
from geltrun.ops.formats.topology_import import import_topology_rows
from geltrun.ops.formats.traffic_import import DEFAULT_INTERVAL_S

GRAVITY_UTILIZATION = 0.8

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("TOPOLOGY", Path, "CSV, GraphML, GML, node-link JSON, REPETITA, SNDlib or Abilene's links")
    add("SCENARIO_DIRECTORY", Path)
    add_file_options(parser)
    history = Options(parser.add_mutually_exclusive_group())
    history.add("--history FILE", Path, "earlier traffic (default: --traffic)")
    history.add("--vary", bool, "synthesize traffic around the mean of --traffic")
    add(
        "--utilization FRACTION",
        parse_positive_number,
        "scale traffic so that the best routing's busiest link has this utilization in the "
        f"median cycle (default: unscaled; {GRAVITY_UTILIZATION} without --traffic)",
    )
    add("--interval-seconds S", parse_count, "between untimed matrices", default=DEFAULT_INTERVAL_S)
    add("--cycles N", parse_count, "default: every matrix, or 12 if synthetic")
    add("--slices N", parse_count, "default: 8, at most one per site")
    add("--seed N", parse_index, default=1)
    add_history_options(parser)


def run_command(arguments: argparse.Namespace) -> None:
    topology, link_rows = import_topology_rows(
        arguments.topology, build_topology_options(arguments)
    )
    try:
        link_cost = parse_link_costs(link_rows)
    except InputError as error:  # Only `plan --upgrades` needs the column.
        logger.warning("leaving out the column cost: %s", error)
        link_cost = None
    slice_count = arguments.slices or get_default_slice_count(topology)
    if slice_count > topology.site_count:
        raise InputError(f"--slices is {slice_count}; expected at most {topology.site_count}")
    arguments.traffic = find_traffic_file(arguments, arguments.topology)
    history, traffic = _load_traffic(arguments, topology)
    scenario = Scenario(topology, traffic, history, slice_count, seed=arguments.seed)
    if arguments.utilization or not arguments.traffic:
        scenario = scale_to_utilization(scenario, arguments.utilization or GRAVITY_UTILIZATION)
    write_scenario(scenario, arguments.scenario_directory, link_cost)
    print_summary(scenario, arguments.scenario_directory)


def _load_traffic(
    arguments: argparse.Namespace, topology: Topology
) -> tuple[TrafficSeries, TrafficSeries]:
    """Return (history, traffic)."""
    settings = TrafficSettings(arguments.cycles or TrafficSettings.cycle_count)
    if arguments.traffic is None:
        if arguments.history:
            raise InputError("--history requires --traffic")
        logger.warning("no --traffic: synthesizing gravity traffic")
        return synthesize_traffic(topology, arguments.seed, settings)

    interval_s = arguments.interval_seconds
    history = traffic = read_traffic_file(arguments, arguments.traffic, topology, interval_s)
    if arguments.vary:
        mean = traffic.build_demands(traffic.rate_gbps.mean(axis=0, dtype=float))
        return synthesize_traffic(topology, arguments.seed, settings, mean)
    if (arguments.cycles or 0) > traffic.row_count:
        raise InputError(
            f"--cycles is {arguments.cycles}, but {arguments.traffic} ends after "
            f"{traffic.row_count}; pass --vary to synthesize any number of cycles"
        )
    if arguments.history:
        history = read_history_file(arguments, topology)
        if traffic.start_time_s == 0:
            traffic = replace(traffic, start_time_s=history.end_time_s)
    else:
        logger.warning("no --history: provisioning will see the traffic, a perfect forecast")
    return history, replace(traffic, rate_gbps=traffic.rate_gbps[: arguments.cycles])
