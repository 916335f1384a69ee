"""Passes the emulated routers' flow generations through a controller or an operator's command.

Emulated traffic is slower than control messages. So that no arc adds a withdrawn flow to the one
that has replaced it, a plan must tell its router which generations were acknowledged before it
(rule 2 of ``forwarder``), and so must the step of a migration that removes capacity. They travel in
the calls' metadata, as a tracing context does, and the caller never sees them.
"""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any

import grpc
import numpy as np

from geltrun.node.context import NodeContext

CONTEXT_METADATA_KEY = "geltrun-causal-context-bin"
CONTEXT_ENTRY = np.dtype([("site", "<u4"), ("generation", "<i8")])
# gRPC refuses metadata above 8 KiB, so only the most recent entries are sent.
MAX_ENTRY_COUNT = 256
_WRITE_METHODS = b"/SendRequest", b"/WriteIntent"


class ContextInterceptor(grpc.aio.UnaryUnaryClientInterceptor):
    """Sends the entries of all routers' latest replies with each request."""

    def __init__(self) -> None:
        self.entries: dict[int, bytes] = {}  # by site, oldest first

    async def intercept_unary_unary(
        self, continuation: Any, client_call_details: Any, request: Any
    ) -> Any:
        method = client_call_details.method
        if not method.endswith((*_WRITE_METHODS, b"/GetOperationalState")):
            return await continuation(client_call_details, request)
        if self.entries and method.endswith(_WRITE_METHODS):
            content = b"".join(list(self.entries.values())[-MAX_ENTRY_COUNT:])
            client_call_details.metadata.add(CONTEXT_METADATA_KEY, content)
        call = await continuation(client_call_details, request)
        await call
        entry = get_causal_context(await call.trailing_metadata())
        if len(entry) == CONTEXT_ENTRY.itemsize:
            site = int(np.frombuffer(entry, CONTEXT_ENTRY)["site"][0])
            self.entries.pop(site, None)
            self.entries[site] = entry
        return call


def add_context_interceptor(context: NodeContext) -> NodeContext:
    connector = replace(context.connector, interceptors=(ContextInterceptor(),))
    return replace(context, connector=connector)


def get_causal_context(metadata: Iterable[Any] | None) -> bytes:
    return b"".join(value for key, value in metadata or () if key == CONTEXT_METADATA_KEY)
