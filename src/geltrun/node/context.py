"""What a node's service receives from the process that hosts it."""

import os
import socket
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from contextlib import ExitStack, aclosing, asynccontextmanager, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, cast

import grpc

from geltrun.model.errors import InputError, RunError
from geltrun.model.node import NodeId, Role, strip_instance
from geltrun.model.settings import ClusterSettings
from geltrun.node.call_handlers import LimitInterceptor
from geltrun.node.caller_limits import CPU_FRACTION, CallerLimits
from geltrun.node.frames.channel import NodeChannel
from geltrun.node.frames.grpc_relay import GrpcRelay
from geltrun.node.frames.server import FrameCall, FrameServer
from geltrun.node.frames.sockets import (
    accept_connections,
    get_process_path,
    get_socket_path,
    listen_tcp,
    listen_unix,
)
from geltrun.node.inventory import Inventory, is_loopback_host, read_inventory
from geltrun.node.metrics import SampleSource
from geltrun.node.socket_owner import can_find_peer_user, find_peer_user
from geltrun.node.transport import OBSERVER, SERVER_OPTIONS, Connector
from geltrun.storage.event_log import EventLogWriter
from geltrun.storage.run_directory import RunDirectory, write_json
from geltrun.storage.selection import DeploymentCatalog

STORE_FILE_NAME = "store.sqlite"
MAX_CONCURRENT_RPCS = 4096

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
    unix_peers: frozenset[NodeId] = frozenset()  # whose streams use Unix sockets
    solver_server_path: str = ""  # see lab.supervisor.solver_server
    # The TCP peer of each relayed gRPC connection, by the name that gRPC gives that connection.
    relayed_peers: dict[str, str] = field(default_factory=dict)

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
            for name, entry in read_inventory(path, is_shared=True).entries.items()
            if entry != entries.get(name)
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

    def open_channel(self, node: NodeId) -> NodeChannel:
        return NodeChannel(self.connector, node, node in self.unix_peers)

    def is_remote(self, node: NodeId) -> bool:
        """Return whether the inventory assigns ``node`` to another host than this node's."""
        inventory = self.connector.inventory
        return inventory.get_entry(node).host != inventory.get_entry(self.node).host

    @asynccontextmanager
    async def serve(
        self,
        add_services: Callable[[grpc.aio.Server], None],
        get_max_plan_bytes: Callable[[], int] = lambda: 0,
    ) -> AsyncIterator[None]:
        """Listen for the duration of the ``async with`` block."""

        def build_grpc_server() -> grpc.aio.Server:
            grpc_server = grpc.aio.server(
                interceptors=[LimitInterceptor(limits)],
                options=list(SERVER_OPTIONS.items()),
                maximum_concurrent_rpcs=MAX_CONCURRENT_RPCS,
            )
            add_services(grpc_server)
            return grpc_server

        def identify_caller(call: Call) -> str:
            caller = ""  # ``authorize`` refuses an invalid identity, with the reason.
            with suppress(InputError):
                caller = self._identify_caller(call)
            if not isinstance(call, FrameCall):
                relay.record_call(call.peer(), caller)
            return caller

        credentials = self.connector.credentials
        # A replayer's work is to answer its one controller.
        is_replayer = self.node.role is Role.REPLAYER
        limits = CallerLimits(
            identify_caller, 1.0 if is_replayer else CPU_FRACTION, get_max_plan_bytes
        )
        relay = GrpcRelay(build_grpc_server, credentials, self.relayed_peers)
        token = self.connector.authenticator.compute_server_token(str(self.node), os.geteuid())
        server = FrameServer(credentials, self._identify_peer, limits, relay, token)
        add_services(cast(grpc.aio.Server, server))
        host, _, port = self.listen_address.rpartition(":")
        cluster_id = self.connector.authenticator.cluster_id
        address = self.connector.inventory.get_entry(self.node).address
        async with aclosing(server):
            with ExitStack() as stack:
                try:
                    if self.node in self.unix_peers:  # Peers that find only the port use it.
                        listener = listen_unix(get_socket_path(cluster_id, address))
                        stack.enter_context(accept_connections(listener, server.accept_socket))
                    listener = listen_unix(get_process_path(cluster_id, address))
                    stack.enter_context(accept_connections(listener, socket.socket.close))
                    for listener in await listen_tcp(host.strip("[]"), int(port)):
                        stack.enter_context(accept_connections(listener, server.accept_socket))
                except OSError as error:
                    detail = f"{self.node} cannot listen on {self.listen_address}: {error}"
                    raise RunError(detail) from error
                yield

    async def authorize(self, call: Call, allowed: Collection[NodeId | str]) -> str:
        """Return the caller; abort ``call`` unless it is for this cluster, by one of ``allowed``.

        A slice's controllers all have the rights of its first one.
        """
        caller = await self.identify_caller(call)
        if strip_instance(caller) not in map(str, allowed):
            detail = f"{caller!r} may not make this call on {self.node}"
            await call.abort(grpc.StatusCode.PERMISSION_DENIED, detail)
        return caller

    async def identify_caller(self, call: Call) -> str:
        """Abort ``call`` if its identity is invalid, or is for another cluster."""
        try:
            return self._identify_caller(call)
        except InputError as error:
            await call.abort(grpc.StatusCode.PERMISSION_DENIED, str(error))

    def _identify_caller(self, call: Call) -> str:
        if isinstance(call, FrameCall):
            return call.caller or ""
        metadata = {key: str(value) for key, value in call.invocation_metadata() or ()}
        peer_name = b",".join(call.auth_context().get("x509_common_name", ())).decode()
        return self._identify_peer(metadata, peer_name, self.relayed_peers.get(call.peer(), ""))

    def _identify_peer(self, metadata: Mapping[str, str], peer_name: str, peer: str) -> str:
        """``peer_name`` is the name in its certificate, and ``peer`` its address."""
        authenticator = self.connector.authenticator
        authenticator.check_cluster(metadata)
        if peer_name or self.connector.credentials:
            return peer_name
        caller = authenticator.identify_caller(metadata)
        if caller != OBSERVER and self._is_on_loopback and can_find_peer_user():
            authenticator.check_user(metadata, find_peer_user(peer, self.listen_address))
        return caller
