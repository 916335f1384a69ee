"""A failure to reach one peer is that peer's alone, ends its reads, and names its cause."""

import asyncio
import os
import select
import socket
import struct
import threading
from contextlib import closing
from dataclasses import replace

import grpc
import pytest

from geltrun.model.errors import InputError
from geltrun.node.certificates import issue_certificates
from geltrun.node.frames.channel import NodeChannel
from geltrun.node.frames.connection import CallHeader, Connection, FrameKind, encode_frame
from geltrun.node.frames.grpc_relay import _copy_bytes
from geltrun.node.frames.sockets import connect_tcp
from geltrun.node.inventory import Inventory, InventoryEntry
from geltrun.node.timer import NodeEventLoop
from geltrun.node.transport import read_credentials
from geltrun.ops.formats.inventory_csv import _parse_host
from geltrun.protocols.rpc.clients import RouterClient
from tests.node.test_frames import ROUTER, EchoRouter
from tests.router.loopback_cluster import TIMEOUT_S, LoopbackCluster, run_in_event_loop

STREAM_HEADER = CallHeader("/geltrun.v1.Forwarding/StreamLinkState")
INVALID_HOSTS = ["fra..backbone.test", "x" * 64 + ".backbone.test"]


def run_on_node_loop(coroutine, timeout_s=TIMEOUT_S):
    with asyncio.Runner(loop_factory=NodeEventLoop) as runner:
        return runner.run(asyncio.wait_for(coroutine, timeout_s))


async def generate_one_message():
    yield b""
    await asyncio.Future()


def connect_pair():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender = socket.create_connection(listener.getsockname())
        receiver = listener.accept()[0]
    receiver.setblocking(False)
    return sender, receiver


def send_and_reset(sender, receiver, content):
    """Block the event loop until both have arrived."""
    sender.sendall(content)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    sender.close()
    (poller := select.poll()).register(receiver, select.POLLERR)
    assert poller.poll(1000 * TIMEOUT_S)


@pytest.mark.parametrize("is_reading", [True, False])
def test_frames_before_a_reset_are_read_and_the_next_read_fails(is_reading):
    async def read_frames():
        sender, receiver = connect_pair()
        with closing(Connection(receiver)) as connection:
            reading = connection.read_frames(lambda _, content: not contents.append(content))
            reading = asyncio.create_task(reading) if is_reading else reading
            await asyncio.sleep(0.01)
            send_and_reset(sender, receiver, encode_frame(FrameKind.MESSAGE, b"status") * 2)
            await asyncio.sleep(0.01)
            with pytest.raises(ConnectionError):
                await reading

    contents = []
    run_on_node_loop(read_frames(), 10)
    assert contents == [b"status"] * 2


def test_relayed_connection_ends_at_a_reset_after_data():
    async def relay_bytes():
        (sender, source), (reader, target) = connect_pair(), connect_pair()
        with source, reader, target:
            copy = asyncio.create_task(_copy_bytes(source, target))
            await asyncio.sleep(0.01)
            send_and_reset(sender, source, b"request")
            await copy
            return reader.recv(100)

    assert run_on_node_loop(relay_bytes(), 10) == b"request"


def test_lookups_that_hang_delay_no_other_name_and_are_shared(monkeypatch):
    def look_up(host, port, *_):
        hosts.append(host)
        if host.startswith("silent"):
            is_released.wait()
        return [(socket.AF_INET, 0, 0, "", ("127.0.0.1", port))]

    async def connect_to_all():
        hanging = [connect_tcp(f"silent-{index % 8}.test", port) for index in range(64)]
        tasks = list(map(asyncio.create_task, hanging))
        (await connect_tcp("healthy.test", port)).close()
        is_released.set()
        for stream in await asyncio.gather(*tasks):
            stream.close()

    hosts, is_released = [], threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    with socket.create_server(("127.0.0.1", 0), backlog=128) as server:
        port = server.getsockname()[1]
        run_on_node_loop(connect_to_all())
    assert len(hosts) == 9


def test_slow_lookup_leaves_the_previous_address_in_use_until_it_ends(monkeypatch):
    def look_up(*_):
        is_released.wait()
        return [(socket.AF_INET, 0, 0, "", addresses[0])]

    async def find_peer_address():
        with await connect_tcp("moved.test", port) as stream:
            return stream.getpeername()

    async def follow_move():
        old_address = await find_peer_address()
        is_released.clear()
        del addresses[0]
        assert await find_peer_address() == old_address
        is_released.set()
        while await find_peer_address() != addresses[0]:
            await asyncio.sleep(0.05)

    (is_released := threading.Event()).set()
    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    with (
        socket.create_server(("127.0.0.1", 0)) as old,
        socket.create_server(("127.0.0.1", 0)) as new,
    ):
        addresses, port = [old.getsockname(), new.getsockname()], old.getsockname()[1]
        run_on_node_loop(follow_move())


@pytest.mark.parametrize("host", INVALID_HOSTS)
def test_invalid_host_name_fails_only_the_calls_to_it(tmp_path, caplog, host):
    async def call_router():
        async with NodeChannel(connector, ROUTER) as channel:
            for _ in range(2):
                await channel.send_stream(STREAM_HEADER, generate_one_message)
            with pytest.raises(grpc.aio.AioRpcError, match=f"cannot resolve '{host}'"):
                await RouterClient(channel).get_state(TIMEOUT_S)

    connector = LoopbackCluster(tmp_path, [])._build_connector("router-1")
    inventory = Inventory({str(ROUTER): InventoryEntry(host, 7000, "data")})
    connector = replace(connector, inventory=inventory)
    run_on_node_loop(call_router())
    assert [f"router-0: cannot resolve '{host}'" in each for each in caplog.messages] == [True]


@pytest.mark.parametrize("host", INVALID_HOSTS)
def test_inventory_refuses_an_empty_or_long_label(host):
    class HostRow:
        def get_text(self, _):
            return host

        def build_error(self, *fields):
            return InputError(fields)

    with pytest.raises(InputError, match="a host name"):
        _parse_host(HostRow())


@run_in_event_loop
async def test_both_ends_name_a_certificate_of_another_authority_once(tmp_path, caplog):
    cluster = LoopbackCluster(tmp_path, [])
    connector = cluster._build_connector("router-1")
    issue_certificates({"router-1": 0}, tmp_path / "other", tmp_path / "other-authority", 1)
    other = read_credentials(tmp_path / "other", "router-1")
    credentials = replace(other, authority=connector.credentials.authority)
    async with (
        cluster._build_context("router-0").serve(EchoRouter().add_to_server),
        NodeChannel(replace(connector, credentials=credentials), ROUTER) as channel,
    ):
        for _ in range(2):
            with pytest.raises(grpc.aio.AioRpcError, match="alert"):
                await RouterClient(channel).get_state(TIMEOUT_S)
            await channel.send_stream(STREAM_HEADER, generate_one_message)
    server_message, client_message = caplog.messages
    assert server_message.startswith("TLS with 127.0.0.1 failed")
    assert "certificate verify failed" in server_message
    assert client_message.startswith("router-0 refused") and "alert" in client_message


@run_in_event_loop
async def test_call_that_waits_for_a_connection_names_why_it_has_none(tmp_path):
    async with (
        LoopbackCluster(tmp_path, [])._build_context("router-1").open_channel(ROUTER) as channel
    ):
        call = asyncio.create_task(RouterClient(channel).get_time(TIMEOUT_S))
        while not channel._backoff_s:
            await asyncio.sleep(0.01)
        with pytest.raises(grpc.aio.AioRpcError, match=r"Deadline Exceeded; .* refused"):
            await RouterClient(channel).get_time(0.1)
        call.cancel()
        await asyncio.wait([call])


@run_in_event_loop
async def test_refused_stream_is_logged_by_its_sender(tmp_path, caplog):
    async with LoopbackCluster(tmp_path, ["router-0"]) as cluster:
        await cluster.connect("router-3", "router-0")
        channel = cluster._build_context("router-3").open_channel(ROUTER)
        header = STREAM_HEADER._replace(metadata=(("geltrun-sender", "router-3"),))
        await channel.send_stream(header, generate_one_message)
    assert "sender 'router-3' may not make this call on router-0" in caplog.text


@run_in_event_loop
async def test_stream_over_tcp_finds_the_process_of_a_router_on_its_own_host(tmp_path):
    cluster, process_ids = LoopbackCluster(tmp_path, []), []
    async with cluster._build_context("router-0").serve(EchoRouter().add_to_server):
        channel = cluster._build_context("router-1").open_channel(ROUTER)
        await channel.send_stream(STREAM_HEADER, generate_one_message, process_ids.append)
    assert process_ids == [os.getpid(), 0]
