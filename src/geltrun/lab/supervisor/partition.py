"""TCP proxies through which a controller connects, so that its connections can be cut."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from geltrun.model.node import NodeId
from geltrun.node.inventory import Inventory, InventoryEntry

CHUNK_BYTES = 2**18


class PartitionProxy:
    def __init__(self) -> None:
        self._is_cut = False
        self._servers: list[asyncio.Server] = []
        self._connections: set[asyncio.StreamWriter] = set()

    async def start(self, inventory: Inventory, peers: Iterable[NodeId]) -> Inventory:
        """Return ``inventory`` with a proxy's address in place of each peer's."""
        entries = dict(inventory.entries)
        for peer in peers:
            entry = inventory.get_entry(peer)
            server = await asyncio.start_server(partial(self._relay_connection, entry), "127.0.0.1")
            self._servers.append(server)
            host, port = server.sockets[0].getsockname()
            entries[str(peer)] = replace(entry, host=host, port=port)
        return Inventory(entries)

    def set_cut(self, is_cut: bool) -> None:
        self._is_cut = is_cut
        if is_cut:
            for writer in self._connections:
                writer.transport.abort()

    def close(self) -> None:
        self.set_cut(True)
        for server in self._servers:
            server.close()

    async def _relay_connection(
        self, peer: InventoryEntry, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._connections.add(writer)
        # asyncio logs a connection task that ends cancelled as an error.
        with suppress(OSError, asyncio.CancelledError):
            if not self._is_cut:
                peer_reader, peer_writer = await asyncio.open_connection(peer.host, peer.port)
                await asyncio.gather(
                    _copy_stream(reader, peer_writer), _copy_stream(peer_reader, writer)
                )
        self._connections.remove(writer)
        writer.transport.abort()


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while chunk := await reader.read(CHUNK_BYTES):
            writer.write(chunk)
            await writer.drain()
    finally:
        writer.close()
