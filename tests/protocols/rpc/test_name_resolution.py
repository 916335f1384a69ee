import asyncio
import socket
import struct

import grpc

from geltrun.node.transport import CHANNEL_OPTIONS
from tests.router.loopback_cluster import run_in_event_loop


class NameServer(asyncio.DatagramProtocol):
    """Responds to every A query with ``address``, and any other with no record (RFC 1035)."""

    address = None

    def connection_made(self, transport):
        self._transport = transport

    def datagram_received(self, query, sender):
        question = query[12 : query.index(0, 12) + 5]
        record_count = int(question[-4:-2] == b"\0\1")
        header = query[:2] + struct.pack("!5H", 0x8180, 1, record_count, 0, 0)
        record = struct.pack("!3HIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(self.address)
        self._transport.sendto(header + question + record * record_count, sender)


@run_in_event_loop
async def test_a_channel_follows_a_host_name_to_its_new_address():
    loop = asyncio.get_running_loop()
    transport, name_server = await loop.create_datagram_endpoint(NameServer, ("127.0.0.1", 0))
    old_server, new_server = grpc.aio.server(), grpc.aio.server()
    port = old_server.add_insecure_port("127.0.0.1:0")
    new_server.add_insecure_port(f"127.0.0.2:{port}")
    target = f"dns://127.0.0.1:{transport.get_extra_info('sockname')[1]}/router.test.:{port}"
    async with grpc.aio.insecure_channel(target, list(CHANNEL_OPTIONS.items())) as channel:
        for server, address in (old_server, "127.0.0.1"), (new_server, "127.0.0.2"):
            name_server.address = address
            await server.start()
            # Below gRPC's default of 30 s between resolutions. Only a server sends UNIMPLEMENTED.
            call = channel.unary_unary("/test/Call")(b"", timeout=25, wait_for_ready=True)
            assert await call.code() is grpc.StatusCode.UNIMPLEMENTED
            await server.stop(None)
            await channel.wait_for_state_change(grpc.ChannelConnectivity.READY)
    transport.close()
