"""Binds each call to its cluster, and names the caller in a cluster without certificates.

A token is the HMAC of the caller's and the callee's names under the cluster key, which only the
owner of the cluster directory can read. Whoever listens on a stopped node's port receives tokens,
so on loopback a token counts only from the user who computed it. Likewise, another user who listens
must show a token. See journal/authentication.md.
"""

import hmac
import os
import secrets
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partialmethod
from pathlib import Path
from typing import Any, Self

import grpc

from geltrun.model.errors import InputError
from geltrun.model.node import NodeId
from geltrun.storage.files import read_file, stage_files, write_private_file
from geltrun.storage.run_directory import RunDirectory

# Names of clients that are not nodes. An observer can only read.
OBSERVER = "observer"
OPERATOR = "operator"

CLUSTER_METADATA_KEY = "geltrun-cluster"
CALLER_METADATA_KEY = "geltrun-caller"
TOKEN_METADATA_KEY = "geltrun-token"
USER_TOKEN_METADATA_KEY = "geltrun-user-token"
MIN_KEY_BYTES = 32
MAX_KEY_BYTES = 1024

Metadata = tuple[tuple[str, str], ...]


def write_cluster_key(path: Path) -> None:
    with stage_files(path.parent) as staging_directory:
        write_private_file(staging_directory / path.name, secrets.token_hex(32).encode())


@dataclass(frozen=True)
class Authenticator:
    """The identity ``name`` in one cluster."""

    cluster_id: str
    name: str
    key: bytes = field(default=b"", repr=False)  # empty for an observer, and with certificates
    key_owner_id: int | None = None  # the user who owns the key's file

    @classmethod
    def from_directory(cls, directory: RunDirectory, name: str) -> Self:
        has_key = name != OBSERVER and not directory.certificate_directory.exists()
        cluster_id = directory.read_manifest().get_cluster_id()
        if not has_key:
            return cls(cluster_id, name)
        key = _read_cluster_key(directory.key_path)
        return cls(cluster_id, name, key, directory.key_path.stat().st_uid)

    def build_metadata(self, callee: NodeId) -> Metadata:
        metadata = {CLUSTER_METADATA_KEY: self.cluster_id}
        if self.key:
            metadata[CALLER_METADATA_KEY] = self.name
            metadata[TOKEN_METADATA_KEY] = _compute_token(self.key, self.name, str(callee))
            metadata[USER_TOKEN_METADATA_KEY] = _compute_token(
                self.key, self.name, str(callee), f"uid={os.geteuid()}"
            )
        return tuple(metadata.items())

    def compute_server_token(self, server: str, user_id: int | None) -> str:
        """It shows that ``user_id`` has the key. The token of another user is of no use to it."""
        return _compute_token(self.key, "server", server, f"listener={user_id}")

    def check_cluster(self, metadata: Mapping[str, str]) -> None:
        """Third-party clients send no cluster ID."""
        cluster_id = metadata.get(CLUSTER_METADATA_KEY, self.cluster_id)
        if cluster_id != self.cluster_id:
            raise InputError(
                f"the call is for cluster {cluster_id[:40]!r}, but this {self.name} belongs to"
                f" cluster {self.cluster_id!r}"
            )

    def identify_caller(self, metadata: Mapping[str, str]) -> str:
        """Return the name that the token proves, or ``OBSERVER`` if it proves none."""
        if not self.key or TOKEN_METADATA_KEY not in metadata:
            return OBSERVER
        caller = metadata.get(CALLER_METADATA_KEY, "")
        expected_token = _compute_token(self.key, caller, self.name)
        if not hmac.compare_digest(metadata[TOKEN_METADATA_KEY].encode(), expected_token.encode()):
            raise InputError(f"the token of {caller[:40]!r} does not match this cluster's key")
        return caller

    def check_user(self, metadata: Mapping[str, str], user_id: int | None) -> None:
        """Raise ``InputError`` if ``user_id``, who has the connection, may be replaying a token."""
        if user_id in (0, os.geteuid()):  # They can read the key.
            return
        caller = metadata.get(CALLER_METADATA_KEY, "")
        expected_token = _compute_token(self.key, caller, self.name, f"uid={user_id}")
        token = metadata.get(USER_TOKEN_METADATA_KEY, "")
        if not hmac.compare_digest(token.encode(), expected_token.encode()):
            raise InputError(
                f"the call of {caller[:40]!r} is from user {user_id}, and has no"
                f" {USER_TOKEN_METADATA_KEY} for that user"
            )


def _read_cluster_key(path: Path) -> bytes:
    if not path.exists():
        raise InputError(
            f"{path.parent} has neither certificates nor {path.name}; copy the key from another "
            "machine of the cluster, or run `geltrun certify`"
        )
    key = read_file(path, MAX_KEY_BYTES).strip()
    if len(key) < MIN_KEY_BYTES:
        raise InputError(f"{path} has {len(key)} bytes; expected at least {MIN_KEY_BYTES}")
    return key


def _compute_token(key: bytes, *fields: str) -> str:
    return hmac.digest(key, " ".join(fields).encode(), "sha256").hex()


class MetadataChannel:
    """A ``grpc.aio.Channel`` that adds metadata to each call.

    gRPC's call credentials require TLS, and its interceptors add a task and a queue to each stream.
    """

    def __init__(self, channel: grpc.aio.Channel, metadata: Metadata) -> None:
        self._channel = channel
        self._metadata = metadata

    def __getattr__(self, name: str) -> Any:
        return getattr(self._channel, name)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._channel.close(None)

    def _bind_method(self, cardinality: str, *arguments: Any, **options: Any) -> Callable[..., Any]:
        method = getattr(self._channel, cardinality)(*arguments, **options)

        def start_call(*request: Any, metadata: Iterable[Any] | None = None, **options: Any) -> Any:
            all_metadata = (*(metadata or ()), *self._metadata)
            return method(*request, metadata=all_metadata, **options)

        return start_call

    unary_unary = partialmethod(_bind_method, "unary_unary")
    unary_stream = partialmethod(_bind_method, "unary_stream")
    stream_unary = partialmethod(_bind_method, "stream_unary")
    stream_stream = partialmethod(_bind_method, "stream_stream")
