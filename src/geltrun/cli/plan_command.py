"""``geltrun plan``: splits and link loads for one matrix, with what-if questions."""

import argparse
import heapq
from functools import partial
from pathlib import Path

import msgspec
from tabulate import tabulate

from geltrun import api
from geltrun.cli.argument_types import parse_count, parse_index, parse_positive_number
from geltrun.cli.exit_status import ExitStatus
from geltrun.cli.import_options import add_file_options, build_topology_options
from geltrun.ops.formats.topology_csv import read_topology

# Field of PlanSummary: (label, format).
SUMMARY_ROWS = {
    "offered_gbps": ("offered Gbps", ",.2f"),
    "carried_gbps": ("carried Gbps", ",.2f"),
    "unreachable_gbps": ("unreachable Gbps", ",.2f"),
    "upper_bound_gbps": ("upper bound Gbps", ",.2f"),
    "max_utilization": ("max utilization", ".1%"),
    "latency_stretch": ("latency stretch", ".3f"),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("network", type=Path, metavar="NETWORK", help="a topology file or a scenario directory")
    add("--cycle", type=parse_index, metavar="N", help="the matrix to plan (default: the busiest)")
    add(
        "--max-utilization",
        type=float,
        default=1.0,
        metavar="FRACTION",
        help="keep every link at or below this (default: 1)",
    )
    add("--top", type=parse_count, default=10, metavar="N", help="links and demands to list")
    add("--json", action="store_true", help="print every link, demand and path as JSON")
    add = parser.add_argument_group(
        "what-if options; each --fail option may be repeated"
    ).add_argument
    add("--fail-link", action="append", default=[], metavar="ID", help="a circuit ID or a row")
    add("--fail-group", action="append", default=[], metavar="SRLG", help="a shared-risk group")
    add("--fail-bundle", action="append", default=[], nargs=2, metavar="SITE", help="shared links")
    add("--fail-site", action="append", default=[], nargs=1, metavar="SITE", help="all its links")
    add("--load", type=parse_positive_number, default=1.0, metavar="FACTOR", help="1.2 adds 20%%")
    add_file_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    topology, demands = _read_inputs(arguments)
    down_links = list(arguments.fail_link)
    for group in arguments.fail_group:
        down_links += topology.get_group_links(group)
    for sites in arguments.fail_bundle + arguments.fail_site:
        down_links += api.find_links(topology, *sites)
    plan_matrix = partial(
        api.plan_traffic, topology, demands, max_utilization=arguments.max_utilization
    )
    plan = plan_matrix(down_links=down_links, load=arguments.load)
    is_what_if = bool(down_links) or arguments.load != 1
    baseline = plan_matrix().summary if is_what_if else None
    if arguments.json:
        document = {"summary": plan.summary, "links": plan.links, "demands": plan.demands}
        print(msgspec.json.encode({"baseline": baseline, **document}).decode())
    else:
        summaries = (
            {"baseline": baseline, "what-if": plan.summary} if baseline else {"plan": plan.summary}
        )
        print(_format_summaries(summaries), end="\n\n")
        print(_format_links(plan, arguments.top), end="\n\n")
        print(_format_demands(plan, arguments.top))
    return ExitStatus.SUCCESS


def _read_inputs(arguments: argparse.Namespace) -> tuple[api.Topology, api.Demands]:
    if arguments.network.is_dir():
        topology = read_topology(arguments.network)
    else:
        topology = api.import_topology(arguments.network, build_topology_options(arguments))
        if arguments.traffic is None:
            raise api.InputError(f"{arguments.network} holds no traffic; pass --traffic FILE")
    traffic_path = arguments.traffic or arguments.network / "traffic.npz"
    traffic = api.import_traffic(traffic_path, topology, arguments.traffic_unit)
    cycle = traffic.rate_gbps.sum(axis=1).argmax() if arguments.cycle is None else arguments.cycle
    if cycle >= traffic.row_count:
        raise api.InputError(f"--cycle is {cycle}; {traffic_path} has 0 to {traffic.row_count - 1}")
    return topology, traffic.get_demands(int(cycle))


def _format_summaries(summaries: dict[str, api.PlanSummary]) -> str:
    rows = [
        [label, *(format(getattr(summary, name), spec) for summary in summaries.values())]
        for name, (label, spec) in SUMMARY_ROWS.items()
    ]
    return _format_table(rows, {"": "left"} | dict.fromkeys(summaries, "right"))


def _format_links(plan: api.TrafficPlan, row_count: int) -> str:
    rows = [
        [
            f"{link.source} > {link.target}",
            f"{link.capacity_gbps:,.2f}",
            f"{link.load_gbps:,.2f}",
            f"{link.utilization:.1%}" if link.capacity_gbps else "down",
        ]
        for link in heapq.nlargest(row_count, plan.links, key=lambda link: link.utilization)
    ]
    columns = dict.fromkeys(["capacity Gbps", "load Gbps", "utilization"], "right")
    return _format_table(rows, {"busiest links": "left"} | columns)


def _format_demands(plan: api.TrafficPlan, row_count: int) -> str:
    rows = [
        [
            f"{demand.source} > {demand.target}",
            f"{demand.offered_gbps:,.2f}",
            f"{demand.carried_gbps:,.2f}",
            "\n".join(f"{' > '.join(path.sites)} ({path.fraction:.1%})" for path in demand.paths),
        ]
        for demand in plan.find_limited_demands(row_count)
    ]
    columns = {"demand": "left", "offered Gbps": "right", "carried Gbps": "right", "paths": "left"}
    return _format_table(rows, columns)


def _format_table(rows: list[list[str]], alignment: dict[str, str]) -> str:
    if not rows:
        return ""
    return tabulate(rows, list(alignment), colalign=list(alignment.values()), disable_numparse=True)
