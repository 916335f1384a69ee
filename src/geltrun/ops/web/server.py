"""Serves the page, and the responses to its queries."""

import asyncio
import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from urllib.parse import parse_qsl

import msgspec

from geltrun.node.http_server import TIMEOUT_S, Request, Response
from geltrun.ops.web.follower import READ_ERRORS, DirectoryFollower
from geltrun.ops.web.source import PageState, Phase, Query, RunSource

# DNS rebinding needs a name whose records another party controls, which these are not.
ALLOWED_HOST = re.compile(r"(localhost|[0-9.]+|\[[0-9a-f:.]+\])(:[0-9]+)?", re.IGNORECASE)
HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
QUERY_TIMEOUT_S = TIMEOUT_S - 5
HANDLERS: dict[str, Callable[[RunSource, Query], object]] = {
    "/state.json": RunSource.build_state,
    "/link-history.json": RunSource.read_link_history,
}


class PageServer:
    def __init__(self, document: bytes, follower: DirectoryFollower) -> None:
        self._document = document
        self._follower = follower
        # With one thread per path, a repeated query waits for the first and hits the cache.
        self._executors = {path: ThreadPoolExecutor(1) for path in HANDLERS}

    async def build_response(self, request: Request) -> Response:
        if not ALLOWED_HOST.fullmatch(request.host):
            detail = b"the Host header must be localhost or an IP address"
            return Response(detail, status=HTTPStatus.FORBIDDEN)
        if request.path == "/":
            return Response(self._document, "text/html; charset=utf-8", headers=HEADERS)
        if request.path not in HANDLERS:
            detail = f"the paths are /, {', '.join(HANDLERS)}".encode()
            return Response(detail, status=HTTPStatus.NOT_FOUND)
        try:
            query = _parse_query(request.query)
        except msgspec.ValidationError as error:
            return Response(str(error).encode(), status=HTTPStatus.BAD_REQUEST, headers=HEADERS)
        response = await self._run_query(request.path, query)
        return Response(msgspec.json.encode(response), "application/json", headers=HEADERS)

    async def _run_query(self, path: str, query: Query) -> object:
        try:
            source = self._follower.get_source()
            future = self._executors[path].submit(HANDLERS[path], source, query)
            response = await asyncio.wait_for(asyncio.wrap_future(future), QUERY_TIMEOUT_S)
            if self._follower.get_source() is source:
                return response
            return PageState(Phase.WAITING, "the directory changed during the query")
        except TimeoutError:
            return PageState(Phase.WAITING, "the logs are still being read")
        except READ_ERRORS as error:
            return PageState(Phase.WAITING, str(error))


def _parse_query(text: str) -> Query:
    fields = parse_qsl(text)
    site_names = [value for name, value in fields if name == "site"]
    return msgspec.convert({**dict(fields), "site": site_names}, Query, strict=False)
