"""Raw samples from the HTTP API of Prometheus.

A range selector returns each sample with the time of its scrape. An instant query would return the
time of the query instead, and ``rate()`` takes the recovery from a stray zero for traffic.
"""

import asyncio
import ssl
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Literal
from urllib.parse import urlencode, urlsplit

import msgspec
from tornado.httpclient import AsyncHTTPClient, HTTPClientError

from geltrun.model.errors import InputError, RunError, shorten_message
from geltrun.model.limits import MAX_FILE_BYTES
from geltrun.storage.files import read_file

QUERY_TIMEOUT_S = 30.0
MAX_AUTHORIZATION_BYTES = 16 * 2**10
RETRY_DELAYS_S = (0.5, 2.0)  # after a transient error


class _TransientError(RunError):
    """No response, or status 429 or 5xx."""


class Series(msgspec.Struct, gc=False):
    metric: dict[str, str]  # the labels
    values: list[tuple[float, float]] = []  # (Unix time, value), oldest first


class _Matrix(msgspec.Struct, rename="camel"):
    result_type: Literal["matrix"]
    result: list[Series]


class _Response(msgspec.Struct, rename="camel"):
    data: _Matrix
    warnings: list[str] = []  # for a plain selector, each is a store that did not respond
    is_partial: bool = False  # the same, from VictoriaMetrics


@dataclass(frozen=True)
class CounterQuery:
    url: str
    selector: str
    authorization_path: str | None = None  # holds the value of the Authorization header
    headers: dict[str, str] = field(default_factory=dict)
    ca_path: str | None = None  # replaces the system's certificate authorities

    def __post_init__(self) -> None:
        try:
            parts = urlsplit(self.url)
            is_valid = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
        except ValueError:
            is_valid = False
        if not is_valid or "@" in parts.netloc or parts.query or parts.fragment:
            raise InputError(
                "--prometheus must be http[s]://HOST[:PORT][/PATH];"
                " credentials belong in --authorization-file"
            )
        try:
            ssl.create_default_context(cafile=self.ca_path)
        except OSError as error:
            raise InputError(f"cannot load --ca-file {self.ca_path}: {error}") from error

    async def fetch_series(
        self, window_s: float, time_s: float | None = None
    ) -> tuple[list[Series], list[str]]:
        """Return the samples of ``window_s`` up to ``time_s`` (default: now), and any warnings.

        Raise ``InputError`` if the server refuses the selector, and ``RunError`` if it fails.
        """
        parameters = {"query": f"{self.selector}[{round(window_s * 1000)}ms]"}
        if time_s is not None:
            parameters["time"] = f"{time_s:.3f}"
        for delay_s in RETRY_DELAYS_S:
            with suppress(_TransientError):
                return await self._send_query(parameters)
            await asyncio.sleep(delay_s)
        return await self._send_query(parameters)

    async def _send_query(self, parameters: dict[str, str]) -> tuple[list[Series], list[str]]:
        client = AsyncHTTPClient(max_buffer_size=MAX_FILE_BYTES)
        try:
            response = await client.fetch(
                f"{self.url.rstrip('/')}/api/v1/query",
                method="POST",
                body=urlencode(parameters),
                headers=self.headers | self._read_authorization(),
                ca_certs=self.ca_path,
                request_timeout=QUERY_TIMEOUT_S,
                follow_redirects=False,
                raise_error=False,
            )
            if response.code == HTTPStatus.OK:
                # A value is a string. The lax mode converts it, unless it has a plus sign.
                body = response.body.replace(b'"+Inf"]', b'"Inf"]')
                reply = msgspec.json.decode(body, type=_Response, strict=False)
                return reply.data.result, ["isPartial"] if reply.is_partial else reply.warnings
        except (OSError, HTTPClientError, msgspec.DecodeError) as error:
            raise _TransientError(f"cannot query Prometheus at {self.url}: {error}") from error
        detail = ascii(shorten_message(response.body.decode(errors="replace").strip()))
        if response.code == HTTPStatus.BAD_REQUEST:
            raise InputError(
                f"Prometheus refused {parameters['query']!r}: {detail};"
                ' expected --query to be a series selector, such as name{job="routers"}'
            )
        is_transient = response.code in (HTTPStatus.TOO_MANY_REQUESTS, *range(500, 600))
        error_type = _TransientError if is_transient else RunError
        raise error_type(f"Prometheus at {self.url} returned status {response.code}: {detail}")

    def _read_authorization(self) -> dict[str, str]:
        """The file is read for each query, so that a token can be rotated."""
        if self.authorization_path is None:
            return {}
        content = read_file(Path(self.authorization_path), MAX_AUTHORIZATION_BYTES)
        value = content.decode("latin-1").strip()
        if not value.isprintable() or " " not in value:
            raise InputError(f"{self.authorization_path} must be one line, such as 'Bearer TOKEN'")
        return {"Authorization": value}
