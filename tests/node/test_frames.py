"""Calls between nodes over the framed transport, and its fallback to gRPC."""

import asyncio
import os
import socket
import time
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import replace
from functools import partial

import grpc
import pytest

from geltrun.model.limits import MAX_MESSAGE_BYTES
from geltrun.model.messages import Fence
from geltrun.model.node import NodeId
from geltrun.model.settings import ClusterSettings
from geltrun.node import context as context_module
from geltrun.node.authentication import Authenticator, write_cluster_key
from geltrun.node.caller_limits import CallerLimits
from geltrun.node.certificates import issue_certificates
from geltrun.node.frames import channel as channel_module
from geltrun.node.frames.channel import NodeChannel
from geltrun.node.frames.connection import FRAME_HEADER, PREFACE, CallHeader, FrameKind, encode_call
from geltrun.node.frames.grpc_relay import GrpcRelay
from geltrun.node.frames.server import FrameServer
from geltrun.node.frames.sockets import TCP_RTO_MAX_MS, connect_tcp, create_socket
from geltrun.node.transport import OBSERVER, OPERATOR, read_credentials
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.protocols.rpc.generated import control_pb2, control_pb2_grpc
from geltrun.protocols.rpc.streams import SENDER_METADATA_KEY, StreamReceiver
from geltrun.storage.run_directory import RunDirectory, RunManifest
from tests.router.loopback_cluster import NODES, TIMEOUT_S, LoopbackCluster, run_in_event_loop
from tests.router.test_service import METHODS, ROUTERS

ROUTER = NodeId.from_name("router-0")
POLL = Fence("square", 0, 0, election_id=0)
with_and_without_tls = pytest.mark.parametrize("has_tls", [False, True])


def bind_bytes(channel, method):
    path = f"/geltrun.v1.{method}"
    return channel.unary_stream(path, request_serializer=bytes, response_deserializer=bytes)


async def find_code(channel, method, request=b"", **options):
    """Return the status code, or OK at the first response."""
    call = bind_bytes(channel, method)(request, **options)
    try:
        await anext(call)
    except grpc.aio.AioRpcError as error:
        return error.code()
    finally:
        await call.aclose()
    return grpc.StatusCode.OK


class EchoRouter(control_pb2_grpc.RouterServicer):
    """Its clock is the number of calls. ``GetState`` never returns."""

    def __init__(self):
        self.call_count, self.is_waiting, self.is_cancelled = 0, asyncio.Event(), asyncio.Event()

    def add_to_server(self, server):
        control_pb2_grpc.add_RouterServicer_to_server(self, server)

    async def GetTime(self, _, call):  # noqa: N802 (gRPC dictates the name)
        self.call_count += 1
        return control_pb2.RouterTime(clock_s=self.call_count)

    async def GetState(self, _, call):  # noqa: N802 (gRPC dictates the name)
        self.is_waiting.set()
        try:
            await asyncio.Future()
        finally:
            self.is_cancelled.set()


@asynccontextmanager
async def serve_only_grpc(context, add_services):
    """Listen as version 0.5.0 does."""
    server, credentials = grpc.aio.server(), context.connector.credentials
    add_services(server)
    if credentials:
        pairs = [(credentials.private_key, credentials.certificate)]
        secure = grpc.ssl_server_credentials(pairs, credentials.authority, True)
        server.add_secure_port(context.listen_address, secure)
    else:
        server.add_insecure_port(context.listen_address)
    await server.start()
    try:
        yield
    finally:
        await server.stop(None)


@with_and_without_tls
@run_in_event_loop
async def test_each_method_accepts_only_its_callers(tmp_path, monkeypatch, has_tls):
    async def generate_message():
        yield b""
        await asyncio.Future()

    async def is_denied(channel, method, sender):
        metadata = ((SENDER_METADATA_KEY, sender),)
        if "Stream" not in method:
            code = await find_code(channel, method, metadata=metadata, wait_for_ready=True)
            return code is grpc.StatusCode.PERMISSION_DENIED
        is_accepted.clear()
        header = CallHeader(f"/geltrun.v1.{method}", metadata)
        stream = asyncio.create_task(channel.send_stream(header, generate_message))
        acceptance = asyncio.create_task(is_accepted.wait())
        await asyncio.wait([stream, acceptance], return_when=asyncio.FIRST_COMPLETED)
        stream.cancel(), acceptance.cancel()
        return not is_accepted.is_set()

    def record_stream(receiver, *arguments):
        is_accepted.set()
        return open_stream(receiver, *arguments)

    is_accepted, open_stream = asyncio.Event(), StreamReceiver.open_stream
    names = ["router-0", "replayer-0"]
    async with LoopbackCluster(tmp_path, ROUTERS, has_unix_streams=not has_tls) as cluster:
        await cluster.install_plan()
        for name in ROUTERS[1:]:  # Their own streams would count as accepted ones.
            await cluster.stop_node(name)
        cluster.start_node(names[1])
        await cluster.wait_for_state(names[0], lambda state: state.offered_gbps.any())
        monkeypatch.setattr(StreamReceiver, "open_stream", record_stream)
        for method, (server, allowed) in METHODS.items():
            for caller in [*map(str, NODES), OBSERVER, OPERATOR]:
                connector = cluster._build_connector(caller)
                async with NodeChannel(connector, NodeId.from_name(server)) as channel:
                    for sender in [caller] if caller in allowed else [caller, allowed[0]]:
                        result = await is_denied(channel, method, sender)
                        assert result == (caller not in allowed), (method, caller, sender)


@pytest.mark.parametrize("fault", ["key", "cluster", "user"])
@run_in_event_loop
async def test_a_wrong_token_is_refused(tmp_path, monkeypatch, fault):
    async with LoopbackCluster(tmp_path, ROUTERS, has_unix_streams=True) as cluster:
        await cluster.install_plan()
        connector = cluster._build_connector("controller-0")
        changes = {"key": {"key": b"another key"}, "cluster": {"cluster_id": "other"}, "user": {}}
        authenticator = replace(connector.authenticator, **changes[fault])
        if fault == "user":
            monkeypatch.setattr(context_module, "find_peer_user", lambda *_: 54321)
        async with NodeChannel(replace(connector, authenticator=authenticator), ROUTER) as channel:
            with pytest.raises(grpc.aio.AioRpcError, match="PERMISSION_DENIED"):
                await RouterClient(channel).send_request(POLL, TIMEOUT_S)


@pytest.mark.parametrize("fault", ["client's authority", "server's name", "no certificate"])
@run_in_event_loop
async def test_both_ends_need_their_own_certificate(tmp_path, fault):
    cluster, router = LoopbackCluster(tmp_path, []), EchoRouter()
    context, connector = cluster._build_context("router-0"), cluster._build_connector("replayer-0")
    if fault == "client's authority":
        issue_certificates({"replayer-0": 0}, tmp_path / "other", tmp_path / "other-authority", 1)
        other = read_credentials(tmp_path / "other", "replayer-0")
        credentials = replace(other, authority=connector.credentials.authority)
        connector = replace(connector, credentials=credentials)
    elif fault == "server's name":
        context = replace(context, connector=cluster._build_connector("router-1"))
    else:
        connector = replace(connector, credentials=None)
    async with context.serve(router.add_to_server), NodeChannel(connector, ROUTER) as channel:
        assert await find_code(channel, "Router/GetTime") is grpc.StatusCode.UNAVAILABLE
    assert router.call_count == 0


@with_and_without_tls
@run_in_event_loop
async def test_a_server_is_called_by_grpc_only_until_it_is_upgraded(tmp_path, monkeypatch, has_tls):
    cluster, router = LoopbackCluster(tmp_path, [], has_unix_streams=not has_tls), EchoRouter()
    context = cluster._build_context("router-0")
    async with cluster._build_context("replayer-0").open_channel(ROUTER) as channel:
        client = RouterClient(channel)
        async with serve_only_grpc(context, router.add_to_server):
            assert [await client.get_time(TIMEOUT_S) for _ in range(2)] == [1, 2]
            assert await find_code(channel, "Router/Absent") is grpc.StatusCode.UNIMPLEMENTED
            assert await client.get_time(TIMEOUT_S) == 3
        while channel._idle_clients[0].is_open:
            await asyncio.sleep(0.01)
        monkeypatch.delattr(GrpcRelay, "relay_connection")
        async with context.serve(router.add_to_server):
            assert await client.get_time(TIMEOUT_S) == 4


@with_and_without_tls
@run_in_event_loop
async def test_a_stream_reaches_a_server_of_only_grpc(tmp_path, has_tls):
    async def receive_messages(messages, _):
        async for message in messages:
            received.put_nowait(message)

    async def generate_messages():
        yield b"first"
        yield b"second"
        await asyncio.Future()

    handlers = {"Stream": grpc.stream_unary_rpc_method_handler(receive_messages)}
    services, received = [grpc.method_handlers_generic_handler("test", handlers)], asyncio.Queue()
    cluster = LoopbackCluster(tmp_path, [], has_unix_streams=not has_tls)
    channel = cluster._build_context("router-1").open_channel(ROUTER)
    context = cluster._build_context("router-0")
    async with serve_only_grpc(context, lambda server: server.add_generic_rpc_handlers(services)):
        task = asyncio.create_task(
            channel.send_stream(CallHeader("/test/Stream"), generate_messages)
        )
        assert [await received.get(), await received.get()] == [b"first", b"second"]
    await task


@with_and_without_tls
@run_in_event_loop
async def test_calls_in_sequence_share_a_connection(tmp_path, monkeypatch, has_tls):
    async def count_connection(*address):
        addresses.append(address)
        return await connect_tcp(*address)

    addresses = []
    monkeypatch.setattr(channel_module, "connect_tcp", count_connection)
    cluster, router = LoopbackCluster(tmp_path, [], has_unix_streams=not has_tls), EchoRouter()
    async with (
        cluster._build_context("router-0").serve(router.add_to_server),
        cluster._build_context("replayer-0").open_channel(ROUTER) as channel,
    ):
        large = control_pb2.RouterState(policer_share=bytes(10**7)).SerializeToString()
        for request in b"", large, b"":
            assert len([each async for each in bind_bytes(channel, "Router/GetTime")(request)]) == 1
        assert len(addresses) == 1
        for request in b"\xff", bytes(MAX_MESSAGE_BYTES + 1):
            assert await find_code(channel, "Router/GetTime", request) is not grpc.StatusCode.OK
        assert await RouterClient(channel).get_time(TIMEOUT_S) == 4


@run_in_event_loop
async def test_calls_that_have_waited_for_a_server_connect_together(tmp_path, monkeypatch):
    """After the first connection, the other handshakes end only once all have begun."""

    async def connect_after_outage(*address):
        if not has_healed.is_set():
            attempts.put_nowait(None)
            raise ConnectionRefusedError
        addresses.append(address)
        if len(addresses) > 1:
            await handshakes.wait()
        return await connect_tcp(*address)

    addresses, attempts, has_healed = [], asyncio.Queue(), asyncio.Event()
    handshakes, cluster = asyncio.Barrier(3), LoopbackCluster(tmp_path, [])
    monkeypatch.setattr(channel_module, "connect_tcp", connect_after_outage)
    async with (
        cluster._build_context("router-0").serve(EchoRouter().add_to_server),
        cluster._build_context("replayer-0").open_channel(ROUTER) as channel,
    ):
        calls = [asyncio.create_task(channel._take_client(True)) for _ in range(4)]
        await attempts.get(), await attempts.get()
        has_healed.set()
        for client in await asyncio.wait_for(asyncio.gather(*calls), TIMEOUT_S):
            await client.aclose()
    assert len(addresses) == 4


@pytest.mark.parametrize("expected_code", ["DEADLINE_EXCEEDED", "CANCELLED"])
@run_in_event_loop
async def test_a_call_that_ends_is_cancelled_and_delays_no_other(tmp_path, expected_code):
    cluster, router = LoopbackCluster(tmp_path, []), EchoRouter()
    async with cluster._build_context("router-0").serve(router.add_to_server):
        channel = cluster._build_context("replayer-0").open_channel(ROUTER)
        timeout_s = TIMEOUT_S if expected_code == "CANCELLED" else 3.0
        call = asyncio.create_task(find_code(channel, "Router/GetState", timeout=timeout_s))
        await router.is_waiting.wait()
        assert await RouterClient(channel).get_time(TIMEOUT_S) == 1
        if expected_code == "CANCELLED":
            await channel.close()
        assert (await call).name == expected_code
        await router.is_cancelled.wait()
        await channel.close()


@run_in_event_loop
async def test_a_caller_that_exits_before_the_response_is_no_error_of_the_method(caplog):
    class ClosingRouter(EchoRouter):
        async def GetTime(self, request, call):  # noqa: N802 (gRPC dictates the name)
            client_socket.close()  # The server's event loop reads nothing before it responds.
            return await super().GetTime(request, call)

    client_socket, server_socket = socket.socketpair()
    server_socket.setblocking(False)
    limits = CallerLimits(lambda call: call.caller, 1.0)
    server, router = FrameServer(None, None, limits, None), ClosingRouter()
    router.add_to_server(server)
    client_socket.send(encode_call(CallHeader("/geltrun.v1.Router/GetTime")))
    client_socket.send(FRAME_HEADER.pack(0, FrameKind.MESSAGE))
    await server._serve_calls(server_socket, lambda _: "replayer-0")
    assert router.call_count == 1
    assert not caplog.records


@run_in_event_loop
async def test_only_a_call_that_waits_for_its_server_outlasts_an_outage(tmp_path):
    cluster, router = LoopbackCluster(tmp_path, []), EchoRouter()
    async with cluster._build_context("replayer-0").open_channel(ROUTER) as channel:
        call = asyncio.create_task(RouterClient(channel).get_time(TIMEOUT_S))
        assert await find_code(channel, "Router/GetTime") is grpc.StatusCode.UNAVAILABLE
        async with cluster._build_context("router-0").serve(router.add_to_server):
            assert await call == 1


@run_in_event_loop
async def test_parallel_large_requests_are_paced_and_delay_no_other_caller(tmp_path):
    large = control_pb2.RouterState(policer_share=bytes(10**7)).SerializeToString()
    cluster, router = LoopbackCluster(tmp_path, []), EchoRouter()
    async with (
        cluster._build_context("router-0").serve(router.add_to_server),
        cluster._build_context("router-1").open_channel(ROUTER) as busy_channel,
        cluster._build_context("replayer-0").open_channel(ROUTER) as channel,
    ):
        start_s = time.monotonic()
        calls = asyncio.gather(
            *(find_code(busy_channel, "Router/GetTime", large) for _ in range(21))
        )
        assert await find_code(channel, "Router/GetTime") is grpc.StatusCode.OK
        assert not calls.done()
        assert set(await calls) == {grpc.StatusCode.OK}
        assert time.monotonic() - start_s > 4


@run_in_event_loop
async def test_a_message_outside_a_call_is_refused_before_it_is_buffered(tmp_path):
    """It has no caller, so neither the pacing nor the limit of unread requests applies to it."""
    cluster = LoopbackCluster(tmp_path, [], has_unix_streams=True)
    async with cluster._build_context("router-0").serve(EchoRouter().add_to_server):
        reader, writer = await asyncio.open_connection(*cluster.get_address("router-0").split(":"))
        writer.write(PREFACE + FRAME_HEADER.pack(MAX_MESSAGE_BYTES, FrameKind.MESSAGE))
        assert b"expected at most" in await asyncio.wait_for(reader.read(), TIMEOUT_S / 3)
        writer.close()


@run_in_event_loop
async def test_one_caller_cannot_hold_all_calls_of_a_router(tmp_path, monkeypatch):
    async def open_stream():
        calls.append(bind_bytes(channel, "Router/WatchStatus")(b"", wait_for_ready=True))
        await anext(calls[-1])

    monkeypatch.setattr("geltrun.node.caller_limits.MAX_CALLS_PER_NODE", 10)
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        calls, channel = [], cluster._build_context("controller-0").open_channel(ROUTER)
        for _ in range(10):
            await open_stream()
        with pytest.raises(grpc.aio.AioRpcError, match="RESOURCE_EXHAUSTED"):
            await open_stream()
        await calls[0].aclose()
        while await find_code(channel, "Router/WatchStatus") is not grpc.StatusCode.OK:
            await asyncio.sleep(0.02)
        for call in calls:
            await call.aclose()


@run_in_event_loop
async def test_a_host_is_reached_although_its_first_address_is_silent(monkeypatch):
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as silent,
        socket.create_connection(silent.getsockname()),  # The full backlog drops the next SYN.
        socket.create_server(("127.0.0.1", 0)) as server,
    ):
        infos = [(socket.AF_INET, 0, 0, "", each.getsockname()) for each in (silent, server)]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_: infos)
        with await connect_tcp("router.test", 7000) as stream:
            assert stream.getpeername() == server.getsockname()


def test_a_socket_retransmits_every_second_during_a_partition():
    with create_socket(socket.AF_INET) as stream:
        try:
            interval_ms = stream.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS)
        except OSError:
            pytest.skip("the kernel is older than Linux 6.15")
    assert interval_ms == 1000


@run_in_event_loop
async def test_server_of_the_key_files_owner_needs_no_token(tmp_path, monkeypatch):
    """A node of version 0.6.0 has none, and root's commands must reach it during an upgrade."""
    directory, user_id = RunDirectory(tmp_path / "cluster"), os.geteuid() or 54321
    directory.key_path.parent.mkdir()
    directory.write_manifest(RunManifest(ClusterSettings(), 0, False, cluster_id="square"))
    write_cluster_key(directory.key_path)
    os.chown(directory.key_path, user_id, -1)
    cluster = LoopbackCluster(tmp_path, [], has_unix_streams=True)
    context = cluster._build_context("router-0")
    authenticator = Authenticator.from_directory(directory, "operator")
    channel = channel_module.NodeChannel(
        replace(context.connector, authenticator=authenticator), ROUTER
    )
    host, port = context.listen_address.split(":")
    async with serve_only_grpc(context, EchoRouter().add_to_server):
        monkeypatch.setattr(channel_module, "can_find_peer_user", lambda: True)
        monkeypatch.setattr(os, "geteuid", lambda: 0)
        monkeypatch.setattr(channel_module, "find_listening_user", lambda *_: user_id)
        await channel._verify_listener(host, int(port))
        monkeypatch.setattr(channel_module, "find_listening_user", lambda *_: user_id + 1)
        with pytest.raises(PermissionError):
            await channel._verify_listener(host, int(port))


@pytest.mark.parametrize("server", ["node", "another key", "another user's token", "only gRPC"])
@run_in_event_loop
async def test_another_users_server_must_prove_the_cluster_key(tmp_path, monkeypatch, server):
    cluster, router, user_id = (
        LoopbackCluster(tmp_path, [], has_unix_streams=True),
        EchoRouter(),
        54321,
    )
    context = cluster._build_context("router-0")
    if server == "another key":
        authenticator = replace(context.connector.authenticator, key=b"another key")
        context = replace(
            context, connector=replace(context.connector, authenticator=authenticator)
        )
    serve = partial(serve_only_grpc, context) if server == "only gRPC" else context.serve
    async with AsyncExitStack() as stack:
        with monkeypatch.context() as patch:
            patch.setattr(os, "geteuid", lambda: user_id + (server == "another user's token"))
            await stack.enter_async_context(serve(router.add_to_server))
        host, port = context.listen_address.split(":")
        assert channel_module.find_listening_user(host, int(port)) == os.geteuid()
        monkeypatch.setattr(channel_module, "find_listening_user", lambda *_: user_id)
        channel = await stack.enter_async_context(
            cluster._build_context("replayer-0").open_channel(ROUTER)
        )
        if server == "node":
            assert await find_code(channel, "Router/GetTime") is grpc.StatusCode.OK
        else:
            with pytest.raises(grpc.aio.AioRpcError, match="user 54321 listens there"):
                await RouterClient(channel).get_state(TIMEOUT_S)
