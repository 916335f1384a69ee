"""``geltrun show``: one router, link or demand."""

import argparse
from collections.abc import Callable
from functools import partial

from geltrun.cli import inspection_options
from geltrun.inspection.demand import describe_demand
from geltrun.inspection.equipment import describe_link, describe_router
from geltrun.inspection.snapshot import Snapshot
from geltrun.model.errors import InputError
from geltrun.model.topology import Topology

SUBJECTS = {
    "router": (["site"], "its plan, lease, links and limited demands"),
    "link": (["source", "target"], "a bundle's members, and its load by slice and by demand"),
    "demand": (["source", "target"], "its paths, and the link that limits it"),
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    inspection_options.add_directory_argument(parser)
    subparsers = parser.add_subparsers(dest="subject", required=True)
    for subject, (site_arguments, summary) in SUBJECTS.items():
        subparser = subparsers.add_parser(subject, help=summary)
        for name in site_arguments:
            subparser.add_argument(name, help="a site's name")
        inspection_options.add_view_arguments(subparser)


def run_command(arguments: argparse.Namespace) -> int:
    cluster = inspection_options.read_cluster(arguments)
    describe_subject = _select_view(cluster.network.topology, arguments)
    snapshot = inspection_options.take_snapshot(cluster, arguments)
    inspection_options.print_view(describe_subject(snapshot), arguments)
    return 0


def _select_view(topology: Topology, arguments: argparse.Namespace) -> Callable[[Snapshot], object]:
    if arguments.subject == "router":
        site = topology.get_site_index(arguments.site)
        return partial(describe_router, site=site, row_count=arguments.top)
    source, target = map(topology.get_site_index, (arguments.source, arguments.target))
    if arguments.subject == "demand":
        return partial(describe_demand, source=source, target=target)
    is_selected = (topology.arc_tail == source) & (topology.arc_head == target)
    if not is_selected.any():
        raise InputError(f"no link joins {arguments.source!r} and {arguments.target!r}")
    return partial(describe_link, arc=int(is_selected.argmax()), row_count=arguments.top)
