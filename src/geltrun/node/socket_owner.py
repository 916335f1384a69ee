"""Finds the user at the other end of a loopback TCP connection, with sock_diag(7)."""

import ipaddress
import logging
import socket
import struct
from functools import cache
from urllib.parse import unquote

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
TCP_ESTABLISHED, TCP_LISTEN = 1, 10
MAX_REPLY_BYTES = 8192

_HEADER = struct.Struct("=IHHII")  # nlmsghdr: length, type, flags, sequence number, port ID
_REQUEST = struct.Struct("=BBxxI")  # inet_diag_req_v2 up to its ID: family, protocol, states
_SOCKET_ID = struct.Struct("!HH16s16s4x8s")  # inet_diag_sockid: ports, addresses, cookie
_REPLY = struct.Struct("=xB62xI4x")  # inet_diag_msg: state, user ID
_NO_COOKIE = b"\xff" * 8

_Address = ipaddress.IPv4Address | ipaddress.IPv6Address

logger = logging.getLogger(__name__)


def find_peer_user(peer: str, listen_address: str) -> int | None:
    """Return the user ID that has the connection of gRPC's ``peer``, or None if it is closed."""
    if not peer.startswith(("ipv4:", "ipv6:")):  # A connection that was not relayed has none.
        return None
    peer_host, peer_port = _split_address(unquote(peer).partition(":")[2])
    host, port = _split_address(listen_address)
    source = _parse_ip(peer_host)
    if host == "localhost":
        host = "127.0.0.1" if source.version == 4 else "::1"
    return _find_user(source, peer_port, _parse_ip(host), port, TCP_ESTABLISHED)


def find_listening_user(host: str, port: int) -> int | None:
    """Return the user ID that listens at an IP address of this machine, if any."""
    return _find_user(address := _parse_ip(host), port, address, 0, TCP_LISTEN)


def _find_user(
    address: _Address, port: int, remote_address: _Address, remote_port: int, expected_state: int
) -> int | None:
    family = socket.AF_INET if address.version == 4 else socket.AF_INET6
    request = _REQUEST.pack(family, socket.IPPROTO_TCP, 1 << expected_state)
    request += _SOCKET_ID.pack(port, remote_port, address.packed, remote_address.packed, _NO_COOKIE)
    header = _HEADER.pack(_HEADER.size + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        reply = kernel.recv(MAX_REPLY_BYTES)
    if _HEADER.unpack_from(reply)[1] != SOCK_DIAG_BY_FAMILY:
        return None
    # The kernel also finds a listening socket, and a closed one, whose user it gives as root.
    state, user_id = _REPLY.unpack_from(reply, _HEADER.size)
    return int(user_id) if state == expected_state else None


@cache
def can_find_peer_user() -> bool:
    """A kernel without ``tcp_diag`` answers every query as if the connection were closed."""
    try:
        with (
            socket.create_server(("127.0.0.1", 0)) as server,
            socket.create_connection(server.getsockname()) as client,
        ):
            peer, address = (f"127.0.0.1:{each.getsockname()[1]}" for each in (client, server))
            if find_peer_user(f"ipv4:{peer}", address) is not None:
                return True
    except OSError as error:
        logger.debug("sock_diag failed: %s", error)
    logger.warning("this kernel lacks sock_diag, so another local user can replay a token")
    return False


def _split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def _parse_ip(host: str) -> _Address:
    address = ipaddress.ip_address(host)
    return getattr(address, "ipv4_mapped", None) or address
