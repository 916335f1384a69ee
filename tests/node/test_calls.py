"""Whom a node calls and serves, and how many calls it serves for one caller."""

import asyncio
import math
import os
import socket
from dataclasses import replace

import grpc
import pytest

from geltrun.model.errors import InputError
from geltrun.model.messages import Fence
from geltrun.model.node import NodeId
from geltrun.node import context as context_module
from geltrun.node.authentication import USER_TOKEN_METADATA_KEY, MetadataChannel
from geltrun.node.inventory import Inventory, InventoryEntry, read_inventory
from geltrun.node.socket_owner import find_peer_user
from geltrun.protocols.rpc.clients import RouterClient, TelemetryClient
from geltrun.protocols.rpc.generated import control_pb2, control_pb2_grpc
from geltrun.storage.run_directory import write_json
from tests.router.loopback_cluster import TIMEOUT_S, LoopbackCluster, run_in_event_loop

ROUTER = NodeId.from_name("router-0")
FENCE = Fence("square", 0, 0, election_id=1)
ROUTERS = [f"router-{site}" for site in range(4)]


def test_an_unknown_host_gets_the_most_similar_one_of_the_inventory():
    entries = {
        f"router-{index}": InventoryEntry(f"{name}.example.net", 7000, "data")
        for index, name in enumerate(["ams", "fra", "par"])
    }
    with pytest.raises(InputError, match=r"host 'fra' has no node .* --host fra\.example\.net$"):
        Inventory(entries).find_host_nodes("fra")


@pytest.mark.parametrize("listen_host", ["127.0.0.1", "127.0.0.2", "localhost"])
def test_peer_user_is_known_only_while_the_connection_is_open(listen_host):
    with socket.create_server((listen_host, 0)) as server:
        address = f"{listen_host}:{server.getsockname()[1]}"
        with socket.create_connection(server.getsockname()) as client:
            peer = "ipv4:{}:{}".format(*client.getsockname())
            assert find_peer_user(peer, address) == os.geteuid()
        assert find_peer_user(peer, address) is None
        assert find_peer_user("unknown", address) is None


@run_in_event_loop
async def test_token_counts_only_from_the_user_who_computed_it(tmp_path, monkeypatch):
    async def send_fence(user_id, metadata):
        monkeypatch.setattr(context_module, "find_peer_user", lambda *_: user_id, raising=False)
        async with grpc.aio.insecure_channel(
            cluster.get_address("router-0"), [("grpc.enable_http_proxy", 0)]
        ) as channel:
            try:
                await RouterClient(MetadataChannel(channel, metadata)).send_request(
                    FENCE, TIMEOUT_S
                )
            except grpc.aio.AioRpcError as error:
                return error.code()
        return grpc.StatusCode.OK

    async with LoopbackCluster(tmp_path, ROUTERS, has_unix_streams=True) as cluster:
        authenticator, other_id = cluster._build_connector("controller-0").authenticator, 54321
        await cluster.install_plan()  # The routers have synchronized, as their own user.
        captured = authenticator.build_metadata(ROUTER)
        old_metadata = tuple(each for each in captured if each[0] != USER_TOKEN_METADATA_KEY)
        with monkeypatch.context() as patch:
            patch.setattr(os, "geteuid", lambda: other_id)
            computed = authenticator.build_metadata(ROUTER)
        for user_id, metadata in (other_id, captured), (other_id, old_metadata), (None, captured):
            assert await send_fence(user_id, metadata) is grpc.StatusCode.PERMISSION_DENIED
        for user_id, metadata in (other_id, computed), (os.geteuid(), old_metadata):
            assert await send_fence(user_id, metadata) is grpc.StatusCode.OK


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="beyond loopback, as with --insecure, a token counts from any user",
)
@run_in_event_loop
async def test_token_of_another_user_is_refused_beyond_loopback(tmp_path, monkeypatch):
    monkeypatch.setattr(context_module.NodeContext, "_is_on_loopback", False)
    async with LoopbackCluster(tmp_path, ROUTERS, has_unix_streams=True) as cluster:
        await cluster.install_plan()
        monkeypatch.setattr(context_module, "find_peer_user", lambda *_: 54321)
        with pytest.raises(grpc.aio.AioRpcError, match="PERMISSION_DENIED"):
            await cluster.install_plan(version=2)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="without certificates, a server does not prove that it is the node",
)
@run_in_event_loop
async def test_reply_of_a_server_without_the_cluster_key_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(context_module.NodeContext, "_identify_caller", lambda *_: "operator")
    async with LoopbackCluster(tmp_path, ["router-0"], has_unix_streams=True) as cluster:
        connector = cluster._build_connector("operator")
        authenticator = replace(connector.authenticator, key=b"a key that the server lacks")
        async with replace(connector, authenticator=authenticator).open_channel(ROUTER) as channel:
            await channel.channel_ready()
            with pytest.raises(grpc.aio.AioRpcError):
                await RouterClient(channel).get_state(TIMEOUT_S)


@run_in_event_loop
async def test_one_caller_cannot_hold_all_calls_of_a_router(tmp_path, monkeypatch):
    async def open_stream(caller):
        stub = control_pb2_grpc.RouterStub(await cluster.connect(caller, "router-0"))
        call = stub.WatchStatus(control_pb2.WatchStatusRequest(), wait_for_ready=True)
        try:
            await call.read()
        except grpc.aio.AioRpcError as error:
            assert error.code() is grpc.StatusCode.RESOURCE_EXHAUSTED
            return None
        return call

    monkeypatch.setattr("geltrun.node.caller_limits.MAX_CALLS_PER_NODE", 10)
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        calls = [await open_stream("controller-0") for _ in range(11)]
        assert [call is None for call in calls] == [False] * 10 + [True]
        assert await open_stream("observer")
        calls[0].cancel()
        while not await open_stream("controller-0"):
            await asyncio.sleep(0.02)


@run_in_event_loop
async def test_read_with_an_offset_that_is_not_a_number_is_refused(tmp_path):
    async with LoopbackCluster(tmp_path, ["replayer-0"]) as cluster:
        client = TelemetryClient(await cluster.connect("controller-0", "replayer-0"), 4)
        with pytest.raises(grpc.aio.AioRpcError, match="offset_s is nan"):
            await client.read(0, 0, TIMEOUT_S, math.nan)


def test_added_address_beyond_loopback_reaches_no_connector(tmp_path):
    context = LoopbackCluster(tmp_path, [], has_unix_streams=True)._build_context("router-0")
    context = replace(context, connector=replace(context.connector, is_loopback_only=True))
    known, path = context.connector.inventory, context.cluster_directory.inventory_path
    added = Inventory({"router-4": InventoryEntry("192.0.2.1", 7000, "data")})
    write_json(known, path)
    with pytest.raises(InputError, match="7000 of router-4 is beyond loopback"):
        context.store_addresses(added, replaces_entries=True)
    assert read_inventory(path) == known
    write_json(Inventory(known.entries | added.entries), path)
    assert context.reload_inventory().connector.inventory == known
    with pytest.raises(InputError, match="beyond loopback"):
        replace(context.connector, inventory=added).open_channel(NodeId.from_name("router-4"))
