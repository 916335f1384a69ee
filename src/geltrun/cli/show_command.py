"""``geltrun show``: one router, link or demand, or the policy."""

import argparse

from geltrun.cli import inspection_options
from geltrun.cli.inspection_options import print_view, take_snapshot
from geltrun.ops.inspection.demand import Cause, describe_demand
from geltrun.ops.inspection.equipment import describe_subject
from geltrun.ops.inspection.policy import describe_policies
from geltrun.ops.inspection.search import find_matches

# Subject: (arguments, summary).
SUBJECTS: dict[str, tuple[list[str], str]] = {
    "router": (["site"], "its plan, lease, links and limited demands"),
    "link": (["source", "target"], "its members, and its load by slice and demand"),
    "demand": (["source", "target"], "its paths, and the link that limits it"),
    "policy": ([], "the operator's policy in force, and its rules"),
    "find": (["text"], "routers, links and demands by part of a name"),
}
TEXT_HELP = "part of one or two site names, a circuit ID or a group"
NAME_HELP = "a router's name; the target of a demand is a site"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    inspection_options.add_directory_argument(parser)
    subparsers = parser.add_subparsers(dest="subject", required=True)
    for subject, (argument_names, summary) in SUBJECTS.items():
        subparser = subparsers.add_parser(subject, help=summary)
        for name in argument_names:
            subparser.add_argument(name, help=TEXT_HELP if name == "text" else NAME_HELP)
        inspection_options.add_view_arguments(subparser)


def run_command(arguments: argparse.Namespace) -> None:
    cluster, subject = inspection_options.read_cluster(arguments), arguments.subject
    names = [getattr(arguments, name) for name in SUBJECTS[subject][0]]
    snapshot = take_snapshot(cluster, arguments, names[:1] if subject == "demand" else ())
    if subject == "demand" and snapshot.is_live:
        # The headend knows the paths, and the routers along them know the links' loads.
        source = snapshot.topology.get_router_index(names[0])
        target = snapshot.topology.get_site_index(names[1])
        paths = describe_demand(snapshot, source, target).paths
        site_names = set(names[:1]).union(*(path.sites for path in paths))
        snapshot = take_snapshot(cluster, arguments, site_names)
        # The cause of a loss also depends on other paths, and on the slice's other routers.
        if describe_demand(snapshot, source, target).limited_by is not Cause.NONE:
            snapshot = take_snapshot(cluster, arguments)
    if subject == "find":
        matches = find_matches(snapshot.network, arguments.text, arguments.top)
        print_view({"matches": matches}, arguments)
    elif subject == "policy":
        print_view(describe_policies(snapshot), arguments)
    else:
        print_view(describe_subject(snapshot, subject, names, arguments.top), arguments)
