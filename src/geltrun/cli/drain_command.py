"""``geltrun drain`` and ``undrain``: move traffic off links, sites or routers, or let it return."""

import argparse

from geltrun.cli.operation_options import (
    add_cluster_arguments,
    add_preview_arguments,
    print_operation,
)
from geltrun.cli.parser import Options
from geltrun.ops.operations.intent_commands import drain_equipment, undrain_equipment


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_arguments(parser)
    add = Options(parser.add_mutually_exclusive_group(required=True)).add
    add("--link ID", str, "circuit IDs, or rows of links.csv", nargs="+", default=[])
    add("--group SRLG", str, "every link of these shared-risk groups", nargs="+", default=[])
    add("--site NAME", str, "applies to transit traffic only", nargs="+", default=[])
    add(
        "--router NAME",
        str,
        "also its own traffic, to its site's other routers",
        nargs="+",
        default=[],
    )
    if parser.get_default("command") == "drain":
        add_preview_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    names = {f"{kind}s": getattr(arguments, kind) for kind in ("link", "group", "site", "router")}
    if arguments.command == "undrain":
        print_operation(arguments, undrain_equipment, **names)
    else:
        flags = {"force": arguments.force, "dry_run": arguments.dry_run}
        print_operation(arguments, drain_equipment, **names, **flags)
