"""Serves the page. One poller feeds all browsers, so viewers add no load to the nodes."""

import asyncio
import re
import time
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from functools import cache
from http import HTTPStatus

import msgspec

from geltrun.node.http_server import Request, Response
from geltrun.ops.inspection.polling import open_poller
from geltrun.ops.inspection.snapshot import Cluster
from geltrun.ops.web.content import NamedReport
from geltrun.ops.web.layout import build_layout
from geltrun.ops.web.live_history import LiveHistory
from geltrun.ops.web.page import Page, render_page

# DNS rebinding needs a name whose records another party controls, which these are not.
ALLOWED_HOST = re.compile(r"(localhost|[0-9.]+|\[[0-9a-f:.]+\])(:[0-9]+)?", re.IGNORECASE)
HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
MIN_POLL_INTERVAL_S = 0.5
MAX_POLL_INTERVAL_S = 10.0
POLLS_PER_CYCLE = 3
MAX_CPU_FRACTION = 0.25  # of one core; it lengthens the interval for a large cluster


@dataclass
class PageServer:
    page: Page

    async def build_response(self, request: Request) -> Response:
        if not ALLOWED_HOST.fullmatch(request.host):
            detail = b"the Host header must be localhost or an IP address"
            return Response(detail, status=HTTPStatus.FORBIDDEN)
        if request.path == "/":
            return Response(render_page(self.page), "text/html; charset=utf-8", headers=HEADERS)
        if request.path == "/state.json":
            body = msgspec.json.encode(self.page.state)
            return Response(body, "application/json", headers=HEADERS)
        return Response(b"the paths are / and /state.json", status=HTTPStatus.NOT_FOUND)


async def poll_pages(
    cluster: Cluster,
    reports: list[NamedReport],
    timeout_s: float | None,
    has_finished: Callable[[], bool],
) -> AsyncIterator[Page]:
    """Yield at least one page."""
    interval_s = cluster.manifest.settings.cycle_s / POLLS_PER_CYCLE
    interval_s = min(max(interval_s, MIN_POLL_INTERVAL_S), MAX_POLL_INTERVAL_S)
    name, history = cluster.directory.root.resolve().name, LiveHistory()
    get_layout = cache(build_layout)
    async with open_poller(cluster, timeout_s) as poller:
        while True:
            start_cpu_s = time.process_time()
            snapshot = await poller.poll_snapshot()
            layout = get_layout(snapshot.cluster.network)
            yield Page(name, layout, reports, history.add_snapshot(snapshot))
            if has_finished():
                return
            cpu_s = time.process_time() - start_cpu_s
            await asyncio.sleep(max(interval_s, cpu_s / MAX_CPU_FRACTION))
