"""What a node's service receives from the process that hosts it."""

from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any, cast

import grpc

from geltrun.model.errors import InputError, RunError
from geltrun.model.node import NodeId, strip_instance
from geltrun.model.settings import ClusterSettings
from geltrun.node.call_errors import ErrorInterceptor
from geltrun.node.inventory import Inventory, is_loopback_host, read_inventory
from geltrun.node.metrics import SampleSource
from geltrun.node.request_reader import RequestReader
from geltrun.node.socket_owner import can_find_peer_user, find_peer_user
from geltrun.node.transport import OBSERVER, OPERATOR, SERVER_OPTIONS, Connector
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.run_directory import RunDirectory, write_json
from geltrun.storage.selection import DeploymentCatalog

STORE_FILE_NAME = "store.sqlite"
MAX_CONCURRENT_RPCS = 4096
# No caller may use up the calls of the others. Many programs can share a client's name.
MAX_CALLS_PER_NODE = 128
MAX_CALLS_PER_CLIENT = 1024

Call = grpc.aio.ServicerContext[Any, Any]


@dataclass(frozen=True)
class NodeContext:
    node: NodeId
    settings: ClusterSettings
    deployment_directory: Path
    data_directory: Path
    event_log: EventLogWriter
    connector: Connector
    listen_address: str
    sample_sources: list[SampleSource] = field(default_factory=list)  # called at each scrape
    unix_peers: frozenset[NodeId] = frozenset()  # see protocols.rpc.unix_streams
    call_counts: Counter[str] = field(default_factory=Counter)  # of the open calls, by caller

    @property
    def store_path(self) -> Path:
        return self.data_directory / STORE_FILE_NAME

    @property
    def cluster_directory(self) -> RunDirectory:
        return RunDirectory(self.deployment_directory.parent)

    @property
    def _is_on_loopback(self) -> bool:
        return is_loopback_host(self.listen_address.rpartition(":")[0].strip("[]"))

    def reload_inventory(self) -> "NodeContext":
        """Return this context with the inventory file's entries for the routers of added sites."""
        path = self.cluster_directory.inventory_path
        if not path.exists():
            return self
        catalog, entries = (
            DeploymentCatalog(self.deployment_directory),
            self.connector.inventory.entries,
        )
        entries = entries | {
            name: entry
            for name, entry in read_inventory(path).entries.items()
            if name not in entries or catalog.is_added_router(NodeId.from_name(name))
            if entry.is_loopback or not self.connector.is_loopback_only
        }
        return replace(self, connector=replace(self.connector, inventory=Inventory(entries)))

    def store_addresses(self, inventory: Inventory, replaces_entries: bool) -> None:
        """Copy the entries for the routers of added sites to the inventory file."""
        catalog, path = (
            DeploymentCatalog(self.deployment_directory),
            self.cluster_directory.inventory_path,
        )
        added = {
            name: entry
            for name, entry in inventory.entries.items()
            if catalog.is_added_router(NodeId.from_name(name))
        }
        self.connector.check_addresses(Inventory(added))
        known = read_inventory(path).entries if added else {}
        entries = known | added if replaces_entries else added | known
        if entries != known:
            write_json(Inventory(entries), path)

    def open_channel(self, node: NodeId) -> grpc.aio.Channel:
        return self.connector.open_channel(node)

    def is_remote(self, node: NodeId) -> bool:
        """Return whether the inventory assigns ``node`` to another host than this node's."""
        inventory = self.connector.inventory
        return inventory.get_entry(node).host != inventory.get_entry(self.node).host

    @asynccontextmanager
    async def serve(self, add_services: Callable[[grpc.aio.Server], None]) -> AsyncIterator[None]:
        """Listen for the duration of the ``async with`` block."""
        server = grpc.aio.server(
            interceptors=[ErrorInterceptor(partial(self._read_request, RequestReader()))],
            options=list(SERVER_OPTIONS.items()),
            maximum_concurrent_rpcs=MAX_CONCURRENT_RPCS,
        )
        add_services(server)
        try:
            self._add_port(server)
        except RuntimeError as error:
            raise RunError(f"{self.node} cannot listen on {self.listen_address}") from error
        await server.start()
        try:
            yield
        finally:
            await server.stop(grace=None)

    async def authorize(self, call: Call, allowed: Collection[NodeId | str]) -> str:
        """Return the caller; abort ``call`` unless it is for this cluster, by one of ``allowed``.

        A slice's controllers all have the rights of its first one.
        """
        try:
            caller = self._identify_caller(call)
        except InputError as error:
            await call.abort(grpc.StatusCode.PERMISSION_DENIED, str(error))
        if strip_instance(caller) not in map(str, allowed):
            detail = f"{caller!r} may not make this call on {self.node}"
            await call.abort(grpc.StatusCode.PERMISSION_DENIED, detail)
        limit = _get_call_limit(caller)
        if self.call_counts[caller] >= limit:
            detail = f"{caller!r} has the maximum of {limit} open calls on {self.node}"
            await call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, detail)
        self.call_counts[caller] += 1
        call.add_done_callback(cast(Any, lambda _: self.call_counts.subtract([caller])))
        return caller

    async def _read_request(self, reader: RequestReader, call: Call) -> Any:
        caller = ""  # ``authorize`` refuses an invalid identity, with the reason.
        with suppress(InputError):
            caller = self._identify_caller(call)
        return await reader.read_request(call, caller, _get_call_limit(caller))

    def _identify_caller(self, call: Call) -> str:
        authenticator = self.connector.authenticator
        metadata = {key: str(value) for key, value in call.invocation_metadata() or ()}
        authenticator.check_cluster(metadata)
        peer_name = b",".join(call.auth_context().get("x509_common_name", ())).decode()
        if peer_name or self.connector.credentials:
            return peer_name
        caller = authenticator.identify_caller(metadata)
        if caller != OBSERVER and self._is_on_loopback and can_find_peer_user():
            authenticator.check_user(metadata, find_peer_user(call.peer(), self.listen_address))
        return caller

    def _add_port(self, server: grpc.aio.Server) -> None:
        credentials = self.connector.credentials
        if credentials is None:
            server.add_insecure_port(self.listen_address)
            return
        server_credentials = grpc.ssl_server_credentials(
            [(credentials.private_key, credentials.certificate)],
            credentials.authority,
            require_client_auth=True,
        )
        server.add_secure_port(self.listen_address, server_credentials)


def _get_call_limit(caller: str) -> int:
    return MAX_CALLS_PER_CLIENT if caller in (OBSERVER, OPERATOR) else MAX_CALLS_PER_NODE
