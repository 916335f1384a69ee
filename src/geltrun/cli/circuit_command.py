"""``geltrun circuit``: add, resize or retire a circuit of a running cluster."""

import argparse
from functools import partial

from geltrun.cli.argument_types import build_range_parser, parse_positive_number
from geltrun.cli.operation_options import (
    add_cluster_arguments,
    add_preview_arguments,
    print_operation,
)
from geltrun.cli.parser import Options
from geltrun.model.limits import MAX_LATENCY_MS, MAX_RATE_GBPS
from geltrun.ops.operations.circuit_commands import add_circuit, resize_circuit, retire_circuit
from geltrun.ops.operations.runner import MIGRATION_TIMEOUT_S


def add_arguments(parser: argparse.ArgumentParser) -> None:
    subparsers = parser.add_subparsers(dest="change", required=True)
    for name, summary in {
        "add": "use a circuit that has been turned up",
        "resize": "change a circuit's capacity: after it is raised, or before it is lowered",
        "retire": "stop using a circuit",
    }.items():
        subparser = subparsers.add_parser(name, help=summary, description=summary)
        add_cluster_arguments(subparser, MIGRATION_TIMEOUT_S)
        add = Options(subparser).add
        add("CIRCUIT", str, "its circuit ID, or the row of an existing link")
        if name == "add":
            add("sites ROUTER", str, "its ends; a site's name if there is no routers.csv", nargs=2)
            add("--latency-ms MS", build_range_parser(0.0, MAX_LATENCY_MS), required=True)
            add("--srlg NAME", str, "its shared-risk groups", nargs="+", default=[])
        if name != "retire":
            add("--capacity-gbps GBPS", parse_positive_number, "per direction", required=True)
            add(
                "--reverse-capacity-gbps GBPS",
                build_range_parser(0.0, MAX_RATE_GBPS),
                "from its second site to its first, if the directions differ",
            )
        add("--tags TAG", str, "replace its tags, which the policy can name", nargs="*")
        add_preview_arguments(subparser)


def run_command(arguments: argparse.Namespace) -> None:
    print_change = partial(
        print_operation,
        arguments,
        force=arguments.force,
        dry_run=arguments.dry_run,
        tags=arguments.tags,
    )
    if arguments.change == "retire":
        print_change(retire_circuit, arguments.circuit)
        return
    capacities = {
        "capacity_gbps": arguments.capacity_gbps,
        "reverse_capacity_gbps": arguments.reverse_capacity_gbps,
    }
    if arguments.change == "resize":
        print_change(resize_circuit, arguments.circuit, **capacities)
    else:
        properties = {"latency_ms": arguments.latency_ms, "groups": arguments.srlg}
        print_change(add_circuit, arguments.circuit, *arguments.sites, **capacities, **properties)
