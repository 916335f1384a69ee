"""Non-blocking TCP, TLS and Unix sockets."""

import asyncio
import errno
import hashlib
import logging
import os
import resource
import socket
import ssl
import struct
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache

from geltrun.node.frames.resolver import resolve_host
from geltrun.node.socket_owner import TCP_ESTABLISHED
from geltrun.node.transport import Credentials

LISTEN_BACKLOG = 4096
ACCEPT_RETRY_DELAY_S = 0.5
MAX_ACCEPTS_PER_WAKEUP = 64
ADDRESS_TIMEOUT_S = 1.5  # unless it is a host's last address; it allows one repeated SYN
MAX_SOCKET_PATH_BYTES = 107
PEER_CREDENTIALS = struct.Struct("iII")  # struct ucred: process, user and group ID
# Linux 6.15 can bound TCP's backoff, which otherwise delays a heal by up to half of the outage.
TCP_RTO_MAX_MS, MAX_RETRANSMISSION_INTERVAL_MS = 44, 1000  # the option, and its minimum
# The kernel ends a silent connection after 20 s, without waking the process.
_TCP_OPTIONS = (
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2),
    (socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 20_000),
    # A sender replaces its unsent state, which it could not do in the kernel's buffer.
    (socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 2**16),
)

logger = logging.getLogger(__name__)


def get_socket_path(cluster_id: str, address: str) -> str:
    """Return a name in Linux's abstract namespace, which is released when its process exits.

    A node of another cluster finds no socket for ``address``, and its calls over TCP are refused.
    """
    path = f"\0geltrun1/{cluster_id}/{address}"
    if len(path.encode()) > MAX_SOCKET_PATH_BYTES:
        return f"\0geltrun1/{hashlib.sha256(path.encode()).hexdigest()}"
    return path


def get_process_path(cluster_id: str, address: str) -> str:
    """Return the name of a socket whose connections only show the node's process ID."""
    return get_socket_path(cluster_id, f"{address}/process")


def raise_descriptor_limit() -> None:
    """The usual soft limit is 1,024. A supervisor holds six per node, and a node one per call."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def create_socket(family: int) -> socket.socket:
    stream = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    if family != socket.AF_UNIX:  # An accepted socket inherits the options.
        for option in _TCP_OPTIONS:
            stream.setsockopt(*option)
        with suppress(OSError):
            stream.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, MAX_RETRANSMISSION_INTERVAL_MS)
    return stream


def find_peer_process(stream: socket.socket) -> int | None:
    """Return the ID of the process at the other end of a Unix socket, if this user runs it."""
    credentials = stream.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, PEER_CREDENTIALS.size)
    process_id, user_id, _ = PEER_CREDENTIALS.unpack(credentials)
    if user_id == os.geteuid():
        return int(process_id)
    logger.warning("closed a stream of user %d; expected user %d", user_id, os.geteuid())
    return None


def connect_unix(path: str) -> tuple[socket.socket, int] | None:
    """Return the socket and the ID of the listening process, if this user listens at ``path``."""
    stream = create_socket(socket.AF_UNIX)
    if stream.connect_ex(path) == 0 and (process_id := find_peer_process(stream)) is not None:
        return stream, process_id
    stream.close()
    return None


async def connect_tcp(host: str, port: int) -> socket.socket:
    """Resolve ``host`` anew, and return a connection to the first of its addresses that accepts."""
    addresses = await resolve_host(host, port)
    while True:
        family, address = addresses.pop(0)
        try:
            with close_on_error(create_socket(family)) as stream:
                if stream.connect_ex(address) == errno.EINPROGRESS:
                    async with asyncio.timeout(ADDRESS_TIMEOUT_S if addresses else None):
                        await _wait_until_ready(stream, is_write=True)
                if code := stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    raise OSError(code, os.strerror(code))
                stream.getpeername()  # It raises if ``connect_ex`` has failed at once.
                return stream
        except OSError:
            if not addresses:
                raise


async def listen_tcp(host: str, port: int) -> list[socket.socket]:
    """Listen on each address of ``host`` that this machine has. A wildcard covers both families."""
    addresses = {address: family for family, address in await resolve_host(host, port)}
    if is_wildcard := host in ("0.0.0.0", "::"):
        addresses = {("::", port): socket.AF_INET6, ("0.0.0.0", port): socket.AF_INET}
    listeners, errors = [], []
    for address, family in addresses.items():
        try:
            with close_on_error(create_socket(family)) as listener:
                listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                if family == socket.AF_INET6:
                    listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, is_wildcard)
                listener.bind(address)
                listener.listen(LISTEN_BACKLOG)
                listeners.append(listener)
        except OSError as error:
            errors.append(error)
    if not listeners or any(error.errno == errno.EADDRINUSE for error in errors):
        for listener in listeners:
            listener.close()
        raise errors[-1]
    return listeners


def listen_unix(path: str) -> socket.socket:
    with close_on_error(create_socket(socket.AF_UNIX)) as listener:
        listener.bind(path)
        listener.listen(LISTEN_BACKLOG)
        return listener


@contextmanager
def accept_connections(
    listener: socket.socket, handle_socket: Callable[[socket.socket], None]
) -> Iterator[None]:
    """Close ``listener`` after the block."""

    def accept_all() -> None:
        for _ in range(MAX_ACCEPTS_PER_WAKEUP):
            try:
                stream = listener.accept()[0]
            except BlockingIOError:
                return
            except OSError as error:  # The process may be out of file descriptors.
                logger.warning("cannot accept a connection: %s", error)
                loop.remove_reader(listener.fileno())
                loop.call_later(ACCEPT_RETRY_DELAY_S, resume_accepting)
                return
            stream.setblocking(False)
            handle_socket(stream)

    def resume_accepting() -> None:
        if listener.fileno() >= 0:
            loop.add_reader(listener.fileno(), accept_all)

    loop = asyncio.get_running_loop()
    with listener:
        resume_accepting()
        try:
            yield
        finally:
            loop.remove_reader(listener.fileno())


async def read_exactly(stream: socket.socket, expected: bytes) -> bytes:
    """Read up to the length of ``expected``, a difference from it, or the end of the stream."""
    content = b""
    while content != expected and expected.startswith(content):
        try:
            if not (chunk := stream.recv(len(expected) - len(content))):
                break
            content += chunk
        except BlockingIOError:
            await _wait_until_ready(stream, is_write=False)
        except ConnectionResetError:
            break
    return content


async def start_tls(
    stream: socket.socket, credentials: Credentials, server_name: str | None
) -> ssl.SSLSocket:
    """Take over ``stream``. It is the server's end without ``server_name``."""
    if is_server := server_name is None:  # A client that has given up is not worth a signature.
        await _wait_until_ready(stream, is_write=False)
        if stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != TCP_ESTABLISHED:
            raise ConnectionResetError("the client has closed the connection")
    context = _build_tls_context(credentials, is_server)
    secure = context.wrap_socket(stream, is_server, False, server_hostname=server_name)
    with close_on_error(secure):
        while True:
            try:
                secure.do_handshake()
                return secure
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                is_write = isinstance(error, ssl.SSLWantWriteError)
            await _wait_until_ready(secure, is_write)


@cache
def _build_tls_context(credentials: Credentials, is_server: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.verify_mode, context.minimum_version = ssl.CERT_REQUIRED, ssl.TLSVersion.TLSv1_3
    if is_server:
        context.num_tickets = 0  # Each connection verifies the certificates.
    context.load_verify_locations(cadata=credentials.authority.decode())
    # The ssl module loads a key only from a file, and the node's own may have been replaced.
    with os.fdopen(os.memfd_create("credentials"), "wb", buffering=0) as file:
        file.write(credentials.certificate + b"\n" + credentials.private_key)
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return context


@contextmanager
def close_on_error(stream: socket.socket) -> Iterator[socket.socket]:
    with ExitStack() as stack:
        yield stack.enter_context(stream)
        stack.pop_all()


async def _wait_until_ready(stream: socket.socket, is_write: bool) -> None:
    loop, descriptor = asyncio.get_running_loop(), stream.fileno()
    is_ready = loop.create_future()

    def set_ready() -> None:
        with suppress(asyncio.InvalidStateError):
            is_ready.set_result(None)

    (loop.add_writer if is_write else loop.add_reader)(descriptor, set_ready)
    try:
        await is_ready
    finally:
        (loop.remove_writer if is_write else loop.remove_reader)(descriptor)
