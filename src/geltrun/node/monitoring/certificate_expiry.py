"""When a node's certificate chain expires, and whether it names the node.

The ssl module decodes only a peer's certificate, so the node connects to itself in memory.
Importing cryptography instead would cost a router 11 MiB.
"""

import logging
import ssl
from contextlib import suppress
from typing import Any

X509_V_ERR_HOSTNAME_MISMATCH = 62  # a verification result of OpenSSL

logger = logging.getLogger(__name__)


def compute_expiry(server_context: ssl.SSLContext, authority: bytes, name: str) -> int:
    """Return the earlier Unix time of the node's certificate and ``authority``, which is PEM.

    Return 0 if they are invalid for ``name``. The node still starts then, because its clock may be
    the cause, and its Unix streams need no certificate.
    """
    try:
        certificates = _verify_chain(server_context, authority, name)
    except ssl.SSLCertVerificationError as error:
        logger.error("peers will refuse this node: %s", error.verify_message)
        return 0
    return min(ssl.cert_time_to_seconds(each["notAfter"]) for each in certificates)


def has_name_mismatch(server_context: ssl.SSLContext, authority: bytes, name: str) -> bool:
    try:
        _verify_chain(server_context, authority, name)
    except ssl.SSLCertVerificationError as error:
        return error.verify_code == X509_V_ERR_HOSTNAME_MISMATCH
    return False


def _verify_chain(server_context: ssl.SSLContext, authority: bytes, name: str) -> list[Any]:
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.load_verify_locations(cadata=authority.decode())
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=name)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    # In TLS 1.3 the client has verified the server after one round trip.
    for peer in (client, server):
        with suppress(ssl.SSLWantReadError):
            peer.do_handshake()
    client.do_handshake()
    return [client.getpeercert(), *client_context.get_ca_certs()]
