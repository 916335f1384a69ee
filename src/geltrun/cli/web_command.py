"""``geltrun web``: serve the page, or write it as one file."""

import argparse
import asyncio
import ipaddress
from pathlib import Path

from geltrun.cli import inspection_options
from geltrun.cli.argument_types import build_range_parser
from geltrun.cli.parser import Options
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_PORT
from geltrun.node.http_server import serve_http
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.web.export import build_export
from geltrun.ops.web.follower import DirectoryFollower
from geltrun.ops.web.page import check_page_path, render_page
from geltrun.ops.web.reports import ComparedRun, has_same_topology, read_compared_run
from geltrun.ops.web.server import PageServer
from geltrun.ops.web.source import Query, RunSource
from geltrun.storage.files import replace_file
from geltrun.storage.run_directory import RunDirectory


def add_arguments(parser: argparse.ArgumentParser) -> None:
    inspection_options.add_directory_argument(parser)
    inspection_options.add_source_arguments(parser)
    add = Options(parser).add
    add("--output FILE", Path, "write a finished run's page, and exit")
    add("--compare DIRECTORY", Path, "finished runs on the same topology", nargs="+", default=[])
    add("--listen ADDRESS", ipaddress.ip_address, "IP address to bind", default="127.0.0.1")
    add("--port PORT", build_range_parser(0, MAX_PORT), "0 for any free one", default=8470)
    add("--insecure", bool, "allow --listen beyond loopback, with no login")


def run_command(arguments: argparse.Namespace) -> None:
    if not arguments.listen.is_loopback and not arguments.insecure:
        raise InputError(
            f"{arguments.listen} is beyond loopback and the page has no login;"
            " use an SSH tunnel, or pass --insecure"
        )
    cluster = inspection_options.read_cluster(arguments)
    name, query = cluster.directory.root.resolve().name, _choose_first_query(cluster, arguments)
    runs = [_read_compared_run(path, cluster) for path in arguments.compare]
    if not arguments.output:
        follower = DirectoryFollower(cluster.directory, runs, arguments.timeout, arguments.live)
        asyncio.run(_serve_page(render_page(name, query), follower, arguments))
    elif inspection_options.is_live(cluster, arguments):
        raise InputError(f"--output needs a finished run, and {arguments.directory} is live")
    else:
        check_page_path(arguments.output)
        export = build_export(RunSource(cluster, is_live=False, compared_runs=runs), query)
        replace_file(arguments.output, render_page(name, query, export))
        print(f"Wrote {arguments.output}.")


def _choose_first_query(cluster: Cluster, arguments: argparse.Namespace) -> Query:
    """Raise ``InputError`` unless the logs cover ``--cycle`` or ``--time``."""
    if arguments.cycle is None and arguments.time is None:
        return Query()
    recording = Recording(cluster)
    time = recording.calendar.format_time(inspection_options.choose_time(recording, arguments))
    return Query(time=time) if arguments.cycle is None else Query(arguments.cycle)


def _read_compared_run(path: Path, cluster: Cluster) -> ComparedRun:
    run = read_compared_run(Cluster.from_directory(RunDirectory(path)))
    if not has_same_topology(run, cluster):
        raise InputError(f"{path} has another topology than {cluster.directory.root}")
    return run


async def _serve_page(
    document: bytes, follower: DirectoryFollower, arguments: argparse.Namespace
) -> None:
    address, server = arguments.listen, PageServer(document, follower)
    with serve_http(str(address), arguments.port, server.build_response) as port:
        host = f"[{address}]" if address.version == 6 else address
        print(f"Serving http://{host}:{port}/", flush=True)
        await follower.follow_directory()
