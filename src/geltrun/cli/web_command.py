"""``geltrun web``: serve the page, or write it as one file."""

import argparse
import asyncio
import ipaddress
from collections.abc import Awaitable, Callable
from pathlib import Path

from geltrun.cli import inspection_options
from geltrun.cli.argument_types import build_range_parser
from geltrun.cli.exit_status import ExitStatus
from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_PORT
from geltrun.node.http_server import serve_http
from geltrun.ops.inspection.recording import Recording
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.web.content import NamedReport, build_recorded_state, read_report
from geltrun.ops.web.layout import build_layout
from geltrun.ops.web.page import Page, write_page
from geltrun.ops.web.server import PageServer, poll_pages
from geltrun.storage.run_directory import RunDirectory

REPORT_POLL_INTERVAL_S = 0.5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    inspection_options.add_directory_argument(parser)
    inspection_options.add_source_arguments(parser)
    parser.add_argument(
        "--output", type=Path, metavar="FILE", help="write a finished run's page, and exit"
    )
    parser.add_argument(
        "--compare",
        type=Path,
        nargs="+",
        default=[],
        metavar="DIRECTORY",
        help="finished runs on the same topology, such as the other modes",
    )
    parser.add_argument(
        "--listen",
        type=ipaddress.ip_address,
        default="127.0.0.1",
        metavar="ADDRESS",
        help="IP address to bind (default: %(default)s)",
    )
    parser.add_argument(
        "--port",
        type=build_range_parser(0, MAX_PORT),
        default=8470,
        help="0 for any free one (default: %(default)s)",
    )
    parser.add_argument(
        "--insecure", action="store_true", help="allow --listen beyond loopback, with no login"
    )


def run_command(arguments: argparse.Namespace) -> int:
    if not arguments.listen.is_loopback and not arguments.insecure:
        raise InputError(
            f"{arguments.listen} is beyond loopback and the page has no login;"
            " use an SSH tunnel, or pass --insecure"
        )
    cluster = inspection_options.read_cluster(arguments)
    reports = [read_report(RunDirectory(path), cluster) for path in arguments.compare]
    if inspection_options.is_live(cluster, arguments):
        if arguments.output:
            raise InputError(f"--output needs a finished run, and {arguments.directory} is live")
        asyncio.run(_serve_live_page(cluster, reports, arguments))
    elif arguments.output:
        write_page(_build_recorded_page(cluster, reports, arguments), arguments.output)
        print(f"Wrote {arguments.output}.")
    else:
        server = PageServer(_build_recorded_page(cluster, reports, arguments))
        asyncio.run(_serve_page(server, arguments))
    return ExitStatus.SUCCESS


def _build_recorded_page(
    cluster: Cluster, compared_reports: list[NamedReport], arguments: argparse.Namespace
) -> Page:
    own_report = read_report(cluster.directory, cluster)
    recording = Recording(cluster)
    snapshot = recording.read_snapshot(inspection_options.choose_time(recording, arguments))
    state = build_recorded_state(snapshot, own_report.report)
    return Page(
        own_report.name, build_layout(cluster.network), [own_report, *compared_reports], state
    )


async def _serve_page(
    server: PageServer,
    arguments: argparse.Namespace,
    update_page: Callable[[], Awaitable[None]] = asyncio.Future,
) -> None:
    address = arguments.listen
    with serve_http(str(address), arguments.port, server.build_response) as port:
        host = f"[{address}]" if address.version == 6 else address
        print(f"Serving http://{host}:{port}/", flush=True)
        await update_page()
        await asyncio.Future()


async def _serve_live_page(
    cluster: Cluster, reports: list[NamedReport], arguments: argparse.Namespace
) -> None:
    """Poll until the run has finished, then display its report."""

    async def update_page() -> None:
        async for page in pages:
            server.page = page
        while not cluster.directory.report_path.exists():
            await asyncio.sleep(REPORT_POLL_INTERVAL_S)
        server.page = _build_recorded_page(cluster, reports, arguments)

    def has_finished() -> bool:
        return not inspection_options.is_live(cluster, arguments)

    pages = poll_pages(cluster, reports, arguments.timeout, has_finished)
    server = PageServer(await anext(pages))
    await _serve_page(server, arguments, update_page)
