"""``geltrun show``: one router, link or demand."""

import argparse
from dataclasses import dataclass

from geltrun.cli import inspection_options
from geltrun.cli.inspection_options import take_snapshot
from geltrun.ops.inspection.demand import Cause, DemandDetail, describe_demand
from geltrun.ops.inspection.equipment import (
    LinkDetail,
    RouterDetail,
    describe_link,
    describe_router,
)
from geltrun.ops.inspection.search import Match, find_arc, find_matches
from geltrun.ops.inspection.snapshot import Cluster


@dataclass(frozen=True)
class _SearchResult:
    matches: list[Match]


def add_arguments(parser: argparse.ArgumentParser) -> None:
    inspection_options.add_directory_argument(parser)
    subparsers = parser.add_subparsers(dest="subject", required=True)
    for subject, read_view, site_arguments, summary in (
        ("router", _read_router, ["site"], "its plan, lease, links and limited demands"),
        ("link", _read_link, ["source", "target"], "its members, and its load by slice and demand"),
        ("demand", _read_demand, ["source", "target"], "its paths, and the link that limits it"),
    ):
        subparser = subparsers.add_parser(subject, help=summary)
        subparser.set_defaults(read_view=read_view)
        for name in site_arguments:
            subparser.add_argument(name, help="a site's name")
        inspection_options.add_view_arguments(subparser)
    subparser = subparsers.add_parser("find", help="routers, links and demands by part of a name")
    subparser.set_defaults(read_view=_read_matches)
    subparser.add_argument("text", help="part of one or two site names, a circuit ID or a group")
    inspection_options.add_view_arguments(subparser)


def run_command(arguments: argparse.Namespace) -> None:
    cluster = inspection_options.read_cluster(arguments)
    inspection_options.print_view(arguments.read_view(cluster, arguments), arguments)


def _read_matches(cluster: Cluster, arguments: argparse.Namespace) -> _SearchResult:
    network = take_snapshot(cluster, arguments).cluster.network
    return _SearchResult(find_matches(network, arguments.text, arguments.top))


def _read_router(cluster: Cluster, arguments: argparse.Namespace) -> RouterDetail:
    snapshot = take_snapshot(cluster, arguments, {arguments.site})
    site = snapshot.cluster.network.topology.get_site_index(arguments.site)
    return describe_router(snapshot, site, arguments.top)


def _read_link(cluster: Cluster, arguments: argparse.Namespace) -> LinkDetail:
    snapshot = take_snapshot(cluster, arguments)
    arc = find_arc(snapshot.cluster.network.topology, arguments.source, arguments.target)
    return describe_link(snapshot, arc, arguments.top)


def _read_demand(cluster: Cluster, arguments: argparse.Namespace) -> DemandDetail:
    end_names = arguments.source, arguments.target
    snapshot = take_snapshot(cluster, arguments, end_names)
    source, target = map(snapshot.cluster.network.topology.get_site_index, end_names)
    if snapshot.is_live:
        # The headend knows the paths, and the routers along them know the links' loads.
        paths = describe_demand(snapshot, source, target).paths
        site_names = set(end_names).union(*(path.sites for path in paths))
        snapshot = take_snapshot(cluster, arguments, site_names)
        # The cause of a loss also depends on other paths, and on the slice's other routers.
        if describe_demand(snapshot, source, target).limited_by is not Cause.NONE:
            snapshot = take_snapshot(cluster, arguments)
    return describe_demand(snapshot, source, target)
