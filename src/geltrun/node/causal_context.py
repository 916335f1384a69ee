"""Passes the emulated routers' flow generations through a controller or an operator's command.

Emulated traffic is slower than control messages. So that no arc adds a withdrawn flow to the one
that has replaced it, a plan must tell its router which generations were acknowledged before it
(rule 2 of ``forwarder``), and so must the step of a migration that removes capacity. They travel in
the calls' metadata, as a tracing context does, and the caller never sees them.
"""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any

import numpy as np

from geltrun.node.context import NodeContext
from geltrun.node.transport import BinaryMetadata, MetadataInterceptor

CONTEXT_METADATA_KEY = "geltrun-causal-context-bin"
CONTEXT_ENTRY = np.dtype([("site", "<u4"), ("generation", "<i8")])
# gRPC refuses metadata above 8 KiB, so only the most recent entries are sent.
MAX_ENTRY_COUNT = 256
_WRITE_METHODS = "/SendRequest", "/WriteIntent"


class ContextInterceptor(MetadataInterceptor):
    """Sends the entries of all routers' latest replies with each request."""

    def __init__(self) -> None:
        self.entries: dict[int, bytes] = {}  # by router, oldest first

    def build_metadata(self, method: str) -> BinaryMetadata:
        if not (self.entries and method.endswith(_WRITE_METHODS)):
            return ()
        return ((CONTEXT_METADATA_KEY, b"".join(list(self.entries.values())[-MAX_ENTRY_COUNT:])),)

    def record_trailing_metadata(self, metadata: BinaryMetadata) -> None:
        if len(entry := get_causal_context(metadata)) == CONTEXT_ENTRY.itemsize:
            router = int(np.frombuffer(entry, CONTEXT_ENTRY)["site"][0])
            self.entries.pop(router, None)
            self.entries[router] = entry


def add_context_interceptor(context: NodeContext) -> NodeContext:
    connector = replace(context.connector, interceptors=(ContextInterceptor(),))
    return replace(context, connector=connector)


def get_causal_context(metadata: Iterable[Any] | None) -> bytes:
    return b"".join(value for key, value in metadata or () if key == CONTEXT_METADATA_KEY)
