"""When a node's certificate chain expires.

The ssl module decodes only a peer's certificate, so the node connects to itself in memory.
Importing cryptography instead would cost a router 11 MiB.
"""

import logging
import ssl
from contextlib import suppress
from typing import Any

logger = logging.getLogger(__name__)


def compute_expiry(server_context: ssl.SSLContext, authority: bytes) -> int:
    """Return the earlier Unix time of the node's certificate and ``authority``, which is PEM.

    Return 0 if they are invalid. The node still starts then, because its clock may be the cause.
    """
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.check_hostname = False
    client_context.load_verify_locations(cadata=authority.decode())
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    # In TLS 1.3 the client has verified the server after one round trip.
    for peer in (client, server):
        with suppress(ssl.SSLWantReadError):
            peer.do_handshake()
    try:
        client.do_handshake()
    except ssl.SSLCertVerificationError as error:
        logger.error("peers will refuse this node: %s", error.verify_message)
        return 0
    certificates: list[Any] = [client.getpeercert(), *client_context.get_ca_certs()]
    return min(ssl.cert_time_to_seconds(each["notAfter"]) for each in certificates)
