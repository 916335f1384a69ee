"""gRPC channels and servers with bounded messages, keepalives, backoff and mutual TLS."""

from abc import abstractmethod
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, cast

import grpc

from geltrun.model.errors import InputError
from geltrun.model.limits import MAX_MESSAGE_BYTES
from geltrun.model.node import NodeId
from geltrun.node.authentication import OBSERVER as OBSERVER
from geltrun.node.authentication import OPERATOR as OPERATOR
from geltrun.node.authentication import Authenticator, MetadataChannel
from geltrun.node.inventory import Inventory, read_inventory
from geltrun.storage.run_directory import RunDirectory

_CONNECTION_OPTIONS = {
    "grpc.max_receive_message_length": MAX_MESSAGE_BYTES,
    "grpc.keepalive_time_ms": 10_000,
    "grpc.keepalive_timeout_ms": 10_000,
    "grpc.http2.ping_timeout_ms": 10_000,
    "grpc.keepalive_permit_without_calls": 1,
    "grpc.http2.max_pings_without_data": 0,
    # A fixed flow-control window. Probing for it costs a fifth of a router's CPU time in pings.
    "grpc.http2.bdp_probe": 0,
    "grpc.http2.lookahead_bytes": 8 * 2**20,
    # A connection otherwise retains a read buffer as large as its largest message.
    "grpc.experimental.tcp_max_read_buffer_size": 2**13,
}
SERVER_OPTIONS = _CONNECTION_OPTIONS | {
    "grpc.http2.min_ping_interval_without_data_ms": 5_000,
    "grpc.max_concurrent_streams": 64,
    # Each call that waits for its turn buffers this much. gRPC widens it for a request being read.
    "grpc.http2.lookahead_bytes": 2**17,
}
CHANNEL_OPTIONS = _CONNECTION_OPTIONS | {
    # gRPC multiplies the backoff by 1.6 after each attempt, with 20% jitter.
    "grpc.initial_reconnect_backoff_ms": 100,
    "grpc.max_reconnect_backoff_ms": 1_000,
    # Despite its name, this option is the timeout of one connection attempt.
    "grpc.min_reconnect_backoff_ms": 8_000,
    # By default a channel retries the old address of a replaced host for up to 30 s.
    "grpc.dns_min_time_between_resolutions_ms": 2_000,
    "grpc.enable_http_proxy": 0,
    # A new channel would otherwise inherit the backoff of another one to the same address.
    "grpc.use_local_subchannel_pool": 1,
    # Every caller retries by itself. For its own retries gRPC would retain 256 KiB of each stream.
    "grpc.enable_retries": 0,
}

BinaryMetadata = tuple[tuple[str, bytes], ...]


@dataclass(frozen=True)
class Credentials:
    """PEM contents."""

    authority: bytes
    certificate: bytes
    private_key: bytes = field(repr=False)


def list_credential_paths(directory: Path, name: str) -> list[Path]:
    return [directory / file_name for file_name in ("authority.pem", f"{name}.pem", f"{name}.key")]


def read_credentials(directory: Path, name: str) -> Credentials | None:
    """Return the credentials issued to ``name``, or None if the cluster has no certificates."""
    if not directory.exists():
        return None
    try:
        return Credentials(*(path.read_bytes() for path in list_credential_paths(directory, name)))
    except OSError as error:
        raise InputError(f"cannot read the credentials of {name}: {error}") from error


class MetadataInterceptor(grpc.aio.UnaryUnaryClientInterceptor):
    """Adds binary metadata to calls and reads that of their replies, on either transport."""

    @abstractmethod
    def build_metadata(self, method: str) -> BinaryMetadata: ...

    @abstractmethod
    def record_trailing_metadata(self, metadata: BinaryMetadata) -> None: ...

    async def intercept_unary_unary(
        self, continuation: Any, client_call_details: Any, request: Any
    ) -> Any:
        for key, value in self.build_metadata(client_call_details.method.decode()):
            client_call_details.metadata.add(key, value)
        call = await continuation(client_call_details, request)
        await call
        self.record_trailing_metadata(tuple(await call.trailing_metadata() or ()))
        return call


@dataclass(frozen=True)
class Connector:
    """Opens channels to the nodes of one cluster, under one identity."""

    inventory: Inventory
    credentials: Credentials | None
    authenticator: Authenticator
    interceptors: tuple[MetadataInterceptor, ...] = ()
    is_loopback_only: bool = False  # for a node with neither certificates nor --insecure

    @classmethod
    def from_directory(cls, directory: RunDirectory, name: str) -> "Connector":
        return cls(
            read_inventory(directory.inventory_path),
            read_credentials(directory.certificate_directory, name),
            Authenticator.from_directory(directory, name),
        )

    def check_addresses(self, inventory: Inventory) -> None:
        """Raise ``InputError`` if ``inventory`` has an address that this connector may not call."""
        if self.is_loopback_only:
            inventory.check_loopback()

    def open_channel(self, node: NodeId) -> grpc.aio.Channel:
        """Return a channel that connects on first use and reconnects until it is closed."""
        metadata = self.authenticator.build_metadata(node)
        return cast(grpc.aio.Channel, MetadataChannel(self._create_channel(node), metadata))

    def _create_channel(self, node: NodeId) -> grpc.aio.Channel:
        entry = self.inventory.get_entry(node)
        self.check_addresses(Inventory({str(node): entry}))
        address = entry.address
        options: list[tuple[str, int | str]] = list(CHANNEL_OPTIONS.items())
        if self.credentials is None:
            return grpc.aio.insecure_channel(address, options, interceptors=self.interceptors)
        # The server must prove that it is this node, on whichever host it runs.
        options.append(("grpc.default_authority", str(node)))
        credentials = grpc.ssl_channel_credentials(
            self.credentials.authority, self.credentials.private_key, self.credentials.certificate
        )
        return grpc.aio.secure_channel(
            address, credentials, options, interceptors=self.interceptors
        )
