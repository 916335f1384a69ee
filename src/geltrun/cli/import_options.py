"""The options that ``import``, ``plan`` and ``shadow`` share for reading a user's files."""

import argparse
import re
from pathlib import Path

from geltrun.cli.argument_types import parse_positive_number
from geltrun.cli.parser import REPEATABLE, Options
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats import sndlib
from geltrun.ops.formats.poll_intervals import MAX_JITTER
from geltrun.ops.formats.poll_matrix import ABSENT_RATE_MODES, REPEATED_ROW_MODES, PollOptions
from geltrun.ops.formats.table import read_text
from geltrun.ops.formats.topology_import import TopologyOptions
from geltrun.ops.formats.traffic_import import DEFAULT_INTERVAL_S, import_traffic
from geltrun.ops.formats.units import GBPS_PER_UNIT, MS_PER_UNIT, TRAFFIC_UNITS

_POLL_OPTION = re.compile(r"--(?:traffic-(?=interval)|(?=repeated-rows|absent-rates))")
_UNIT_HELP = "if the file states none: %(choices)s"


def add_file_options(parser: argparse.ArgumentParser) -> None:
    add = Options(parser.add_argument_group("input files")).add
    add("--traffic FILE", Path, "CSV, text matrices, REPETITA, SNDlib or .npz")
    add("--sites FILE", Path, "CSV with site,latitude,longitude")
    add("--routers FILE", Path, "CSV with router,site, for a topology whose links join routers")
    add("--one-router-per-site", bool, "ignore the topology's device columns")
    add("--traffic-unit UNIT", str, _UNIT_HELP, choices=TRAFFIC_UNITS)
    add(
        "--traffic-interval S",
        parse_positive_number,
        "between each router's polls (default: the usual step between a pair's times)",
    )
    add(
        "--repeated-rows MODE",
        str,
        "for a pair's several rows in one poll: sum them, or keep the last once",
        choices=REPEATED_ROW_MODES,
    )
    add(
        "--absent-rates MODE",
        str,
        "for a pair without a row in a poll: %(choices)s (default: by the gap's length)",
        choices=ABSENT_RATE_MODES,
    )
    add("--capacity-unit UNIT", str, _UNIT_HELP, choices=GBPS_PER_UNIT)
    add("--latency-unit UNIT", str, _UNIT_HELP, choices=MS_PER_UNIT)
    add(
        "--default-capacity-gbps GBPS",
        parse_positive_number,
        "for links without a speed, which are otherwise an error",
    )
    add(
        "--default-latency-ms MS",
        parse_positive_number,
        "for links with neither a latency nor coordinates",
        default=TopologyOptions.default_latency_ms,
    )
    add(
        "--directed",
        bool,
        "whether each row of the topology is one direction of a link",
        action=argparse.BooleanOptionalAction,
    )
    for usage, summary in {
        "--column FIELD=HEADER": "a column of the topology, as in capacity_kbps=CIR",
        "--traffic-column FIELD=HEADER": "a column of the traffic, as in rate_mbps=p95",
        "--traffic-class LABEL=CLASS": "a label in the class column, as in voice=interactive",
    }.items():
        add(usage, _parse_mapping, summary, **REPEATABLE)
    add(
        "--active-status STATUS",
        str,
        "keep only the circuits with one of these statuses (default: those in service)",
        **REPEATABLE,
    )


def add_history_options(parser: argparse.ArgumentParser) -> None:
    add = Options(parser.add_argument_group("the file of --history")).add
    add("--history-interval S", parse_positive_number, "like --traffic-interval")
    add("--history-repeated-rows MODE", str, "like --repeated-rows", choices=REPEATED_ROW_MODES)
    add("--history-absent-rates MODE", str, "like --absent-rates", choices=ABSENT_RATE_MODES)


def build_topology_options(arguments: argparse.Namespace) -> TopologyOptions:
    return TopologyOptions(
        arguments.sites,
        arguments.capacity_unit,
        arguments.latency_unit,
        arguments.default_capacity_gbps,
        arguments.default_latency_ms,
        arguments.directed,
        build_mapping(arguments.column),
        arguments.active_status,
        arguments.routers,
        arguments.one_router_per_site,
    )


def find_traffic_file(arguments: argparse.Namespace, topology_path: Path) -> Path | None:
    """Return ``--traffic``, or else a topology file that also holds demands."""
    if arguments.traffic:
        return Path(arguments.traffic)
    return topology_path if sndlib.has_demands(read_text(topology_path)) else None


def read_traffic_file(
    arguments: argparse.Namespace,
    path: Path,
    topology: Topology,
    interval_s: float = DEFAULT_INTERVAL_S,
    polls: PollOptions | None = None,
) -> TrafficSeries:
    columns, classes = map(build_mapping, (arguments.traffic_column, arguments.traffic_class))
    unit = arguments.traffic_unit
    polls = polls or PollOptions(
        arguments.traffic_interval, arguments.repeated_rows, arguments.absent_rates
    )
    return import_traffic(
        path, topology, unit, interval_s, columns=columns, classes=classes, polls=polls
    )


def read_history_file(arguments: argparse.Namespace, topology: Topology) -> TrafficSeries:
    """``--history`` has its own poll options, because another collector may have written it."""
    path, interval_s = arguments.history, arguments.history_interval
    polls = PollOptions(interval_s, arguments.history_repeated_rows, arguments.history_absent_rates)
    try:
        history = read_traffic_file(arguments, path, topology, arguments.interval_seconds, polls)
    except InputError as error:
        raise InputError(_POLL_OPTION.sub("--history-", str(error))) from error
    is_inferred = not interval_s and history.row_count > 1 and path.suffix.lower() != ".npz"
    if is_inferred and history.interval_s < (1 - MAX_JITTER) * (arguments.traffic_interval or 0):
        raise InputError(
            f"{path} has rows more often than --traffic-interval, which does not apply to it; "
            f"pass --history-interval {history.interval_s:g} "
            f"or --history-interval {arguments.traffic_interval:g}"
        )
    return history


def _parse_mapping(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not separator:
        raise argparse.ArgumentTypeError(f"{text!r} has no '='")
    return name.strip(), value.strip()


def build_mapping(items: list[tuple[str, str]]) -> dict[str, str]:
    mapping = dict(items)
    for name, value in items:
        if mapping[name] != value:
            raise InputError(f"{name!r} is mapped to {value!r} and {mapping[name]!r}; expected one")
    return mapping
