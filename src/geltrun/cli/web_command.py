"""``geltrun web``: serve the page, or write it as one file."""

import argparse
import asyncio
import ipaddress
import time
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
from geltrun.ops.web.follower import WATCH_INTERVAL_S, DirectoryFollower, is_being_written
from geltrun.ops.web.page import check_page_path, render_page
from geltrun.ops.web.reports import ComparedRun, has_same_topology, read_compared_run
from geltrun.ops.web.server import PageServer
from geltrun.ops.web.source import Query, RunSource
from geltrun.storage.files import replace_file
from geltrun.storage.run_directory import RunDirectory

DIRECTORY_TIMEOUT_S = 10.0  # for `run` or `simulate` to create its output directory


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
    directory = RunDirectory(arguments.directory)
    name = directory.root.resolve().name
    needs_run = arguments.output or arguments.cycle is not None or arguments.time is not None
    if not needs_run and _is_starting(directory):
        runs = [
            read_compared_run(Cluster.from_directory(RunDirectory(path)))
            for path in arguments.compare
        ]
        asyncio.run(_serve_page(render_page(name, Query()), runs, arguments))
        return
    cluster = inspection_options.read_cluster(arguments)
    query = _choose_first_query(cluster, arguments)
    runs = [_read_compared_run(path, cluster) for path in arguments.compare]
    if not arguments.output:
        asyncio.run(_serve_page(render_page(name, query), runs, arguments))
    elif inspection_options.is_live(cluster, arguments):
        raise InputError(f"--output needs a finished run, and {arguments.directory} is live")
    else:
        check_page_path(arguments.output)
        export = build_export(RunSource(cluster, is_live=False, compared_runs=runs), query)
        replace_file(arguments.output, render_page(name, query, export))
        print(f"Wrote {arguments.output}.")


def _is_starting(directory: RunDirectory) -> bool:
    """Return whether a command that was started just before this one is writing the directory."""
    deadline_s = time.monotonic() + DIRECTORY_TIMEOUT_S
    while not (is_being_written(directory) or directory.manifest_path.exists()):
        if time.monotonic() > deadline_s:
            return False
        time.sleep(WATCH_INTERVAL_S)
    try:
        manifest = Cluster.from_directory(directory).manifest
    except InputError:
        return is_being_written(directory)
    return not manifest.is_simulated and manifest.settings.epoch_s == 0


def _choose_first_query(cluster: Cluster, arguments: argparse.Namespace) -> Query:
    """Raise ``InputError`` unless the logs cover ``--cycle`` or ``--time``."""
    if arguments.cycle is None and arguments.time is None:
        return Query()
    recording = Recording(cluster)
    text = recording.calendar.format_time(inspection_options.choose_time(recording, arguments))
    return Query(time=text) if arguments.cycle is None else Query(arguments.cycle)


def _read_compared_run(path: Path, cluster: Cluster) -> ComparedRun:
    run = read_compared_run(Cluster.from_directory(RunDirectory(path)))
    if not has_same_topology(run, cluster):
        raise InputError(f"{path} has another topology than {cluster.directory.root}")
    return run


async def _serve_page(
    document: bytes, runs: list[ComparedRun], arguments: argparse.Namespace
) -> None:
    directory = RunDirectory(arguments.directory)
    follower = DirectoryFollower(directory, runs, arguments.timeout, arguments.live)
    address, server = arguments.listen, PageServer(document, follower)
    with serve_http(str(address), arguments.port, server.build_response) as port:
        host = f"[{address}]" if address.version == 6 else address
        print(f"Serving http://{host}:{port}/", flush=True)
        await follower.follow_directory()
