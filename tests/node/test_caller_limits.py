"""No caller takes a node's event loop, calls, connections or memory from the others."""

import asyncio
import gc
import time
import weakref
from contextlib import AsyncExitStack
from dataclasses import replace

import grpc
import numpy as np
import pytest

from geltrun.model.classes import CLASS_COUNT
from geltrun.model.limits import MAX_PATHS_PER_POLICY
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, Plan, PolicyTable, Routing
from geltrun.node import caller_limits
from geltrun.node.cpu_budget import BURST_CPU_S, CpuBudget
from geltrun.node.frames import grpc_relay, server
from geltrun.node.frames.channel import NodeChannel
from geltrun.node.frames.connection import PREFACE
from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.protocols.rpc.control_messages import compute_max_plan_bytes, encode_request
from geltrun.protocols.rpc.deployment_files import (
    MAX_OPEN_READS,
    DeploymentFileService,
    fetch_file,
)
from geltrun.protocols.rpc.generated import control_pb2, control_pb2_grpc
from geltrun.storage.selection import DeploymentCatalog
from tests.node.test_frames import ROUTER, EchoRouter, bind_bytes, find_code
from tests.router.loopback_cluster import DEPLOYMENT, TIMEOUT_S, LoopbackCluster, run_in_event_loop

STEP_CPU_S = 0.005
MAX_PLAN_BYTES = 3 * 2**20
on_both_transports = pytest.mark.parametrize("is_grpc", [False, True])


def use_cpu():
    end_s = time.thread_time() + STEP_CPU_S
    while time.thread_time() < end_s:
        pass


def open_channel(cluster, caller, is_grpc):
    connector = cluster._build_connector(caller)
    return connector.open_channel(ROUTER) if is_grpc else NodeChannel(connector, ROUTER)


class BusyRouter(EchoRouter):
    """Each status after the first takes ``STEP_CPU_S``."""

    def __init__(self):
        super().__init__()
        self.has_changed, self.status_count = asyncio.Event(), 0

    async def WatchStatus(self, _, call):  # noqa: N802 (gRPC dictates the name)
        yield control_pb2.RouterStatus()
        await self.has_changed.wait()
        use_cpu()
        self.status_count += 1
        yield control_pb2.RouterStatus()


@on_both_transports
@run_in_event_loop
async def test_streams_that_wake_together_delay_no_other_caller(tmp_path, monkeypatch, is_grpc):
    monkeypatch.setattr("geltrun.node.context.CPU_FRACTION", 0.05)
    cluster = LoopbackCluster(tmp_path, [], has_unix_streams=True)
    router, stream_count = BusyRouter(), 60
    async with (
        cluster._build_context("router-0").serve(router.add_to_server),
        open_channel(cluster, OBSERVER, is_grpc) as busy_channel,
        open_channel(cluster, "controller-0", is_grpc) as channel,
    ):
        watch = control_pb2_grpc.RouterStub(busy_channel).WatchStatus
        calls = [aiter(watch(control_pb2.WatchStatusRequest())) for _ in range(stream_count)]
        await asyncio.gather(*map(anext, calls))
        router.has_changed.set()
        assert await RouterClient(channel).get_time(TIMEOUT_S) == 1
        assert router.status_count < stream_count


@run_in_event_loop
async def test_steps_take_their_fraction_and_all_finish():
    async def run_step(index):
        await asyncio.sleep(0)
        use_cpu()
        return index

    async def run_within_budget(index):
        return await budget.run_steps(run_step(index))

    budget, start_s = CpuBudget(0.25), time.monotonic()
    assert await asyncio.gather(*map(run_within_budget, range(40))) == list(range(40))
    assert 0.25 * (time.monotonic() - start_s) > 38 * STEP_CPU_S - BURST_CPU_S


@run_in_event_loop
async def test_steps_that_wait_for_a_core_leave_the_rest_to_later_passes():
    async def run_step():
        time.sleep(STEP_CPU_S)  # It takes no CPU time, so the bucket stays full.
        finished_steps.append(True)

    async def run_within_budget():
        await budget.run_steps(run_step())

    budget, finished_steps = CpuBudget(0.25), []
    tasks = [asyncio.create_task(run_within_budget()) for _ in range(40)]
    await asyncio.sleep(0)
    assert 1 <= len(finished_steps) <= BURST_CPU_S / STEP_CPU_S + 1
    await asyncio.gather(*tasks)
    assert len(finished_steps) == 40


@run_in_event_loop
async def test_abandoned_call_is_freed_without_a_garbage_collection(tmp_path):
    class SilentRouter(EchoRouter):
        async def WatchStatus(self, _, call):  # noqa: N802 (gRPC dictates the name)
            tasks.append(weakref.ref(task := asyncio.current_task()))
            task.add_done_callback(lambda _: has_ended.set())
            yield control_pb2.RouterStatus()
            await asyncio.Future()

    cluster, tasks, has_ended = LoopbackCluster(tmp_path, []), [], asyncio.Event()
    async with cluster._build_context("router-0").serve(SilentRouter().add_to_server):
        gc.disable()
        try:
            async with open_channel(cluster, OPERATOR, False) as channel:
                stream = bind_bytes(channel, "Router/WatchStatus")(b"")
                await anext(stream)
                await stream.aclose()
            await has_ended.wait()
            await asyncio.sleep(0)
            assert tasks[0]() is None
        finally:
            gc.enable()


@run_in_event_loop
async def test_cancellation_does_not_wait_for_the_budget():
    async def wait_forever():
        try:
            budget.record_cpu_time(1.0)
            await asyncio.Future()
        finally:
            cleanups.append(True)

    async def run_within_budget():
        await budget.run_steps(wait_forever())

    budget, cleanups = CpuBudget(0.25), []
    task = asyncio.create_task(run_within_budget())
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.sleep(0)
    assert task.cancelled() and cleanups


@run_in_event_loop
async def test_short_calls_that_wait_for_the_budget_count_as_open(tmp_path, monkeypatch):
    class SlowRouter(EchoRouter):
        async def GetTime(self, request, call):  # noqa: N802 (gRPC dictates the name)
            use_cpu()
            return await super().GetTime(request, call)

    monkeypatch.setattr("geltrun.node.context.CPU_FRACTION", 0.05)
    monkeypatch.setattr(caller_limits, "MAX_CALLS_PER_NODE", 4)
    cluster = LoopbackCluster(tmp_path, [], has_unix_streams=True)
    async with (
        cluster._build_context("router-0").serve(SlowRouter().add_to_server),
        open_channel(cluster, "controller-0", False) as channel,
    ):
        codes = await asyncio.gather(*(find_code(channel, "Router/GetTime") for _ in range(60)))
    assert set(codes) == {grpc.StatusCode.OK, grpc.StatusCode.RESOURCE_EXHAUSTED}


@on_both_transports
@pytest.mark.parametrize(
    ("caller", "method", "max_bytes"),
    [
        (OBSERVER, "SendRequest", caller_limits.MAX_READ_REQUEST_BYTES),
        ("controller-0", "GetTime", caller_limits.MAX_READ_REQUEST_BYTES),
        ("controller-0", "SendRequest", MAX_PLAN_BYTES),
    ],
)
@run_in_event_loop
async def test_oversized_request_is_not_parsed(tmp_path, is_grpc, caller, method, max_bytes):
    cluster = LoopbackCluster(tmp_path, [], has_unix_streams=caller != OBSERVER)
    async with (
        cluster._build_context("router-0").serve(
            EchoRouter().add_to_server, lambda: MAX_PLAN_BYTES
        ),
        open_channel(cluster, caller, is_grpc) as channel,
    ):
        call_method = channel.unary_unary(
            f"/geltrun.v1.Router/{method}", request_serializer=bytes, response_deserializer=bytes
        )
        for size, code in (max_bytes, "INVALID_ARGUMENT"), (max_bytes + 1, "RESOURCE_EXHAUSTED"):
            with pytest.raises(grpc.aio.AioRpcError, match=code):
                await call_method(b"\xff" * size)


@run_in_event_loop
async def test_leaked_connections_are_closed_and_other_callers_keep_theirs(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTIONS_PER_OWNER", 4)
    cluster, router = LoopbackCluster(tmp_path, []), BusyRouter()
    async with cluster._build_context("router-0").serve(router.add_to_server):
        stream = bind_bytes(open_channel(cluster, OPERATOR, False), "Router/WatchStatus")(b"")
        await anext(stream)
        channels = [open_channel(cluster, "controller-0", False) for _ in range(10)]
        for channel in channels:
            await RouterClient(channel).get_time(TIMEOUT_S)
        while [each._idle_clients[0].is_open for each in channels] != [False] * 6 + [True] * 4:
            await asyncio.sleep(0.01)
        router.has_changed.set()
        assert len([each async for each in stream]) == 1
        for channel in channels:
            await channel.close()


@run_in_event_loop
async def test_connections_without_a_call_are_limited_by_host(tmp_path, monkeypatch):
    monkeypatch.setattr(server, "MAX_CONNECTIONS_PER_OWNER", 4)
    cluster, streams = LoopbackCluster(tmp_path, [], has_unix_streams=True), []
    async with cluster._build_context("router-0").serve(EchoRouter().add_to_server):
        for _ in range(5):
            streams.append(
                await asyncio.open_connection(*cluster.get_address("router-0").split(":"))
            )
            streams[-1][1].write(PREFACE)
            assert await streams[-1][0].readexactly(len(PREFACE)) == PREFACE
        assert await streams[0][0].read() == b""
        assert not any(reader.at_eof() for reader, _ in streams[1:])
    for _, writer in streams:
        writer.close()


@run_in_event_loop
async def test_leaked_grpc_channels_are_closed(tmp_path, monkeypatch):
    monkeypatch.setattr(grpc_relay, "MAX_CONNECTIONS_PER_OWNER", 2)
    cluster, channels = LoopbackCluster(tmp_path, []), []
    async with (
        cluster._build_context("router-0").serve(EchoRouter().add_to_server),
        AsyncExitStack() as stack,
    ):
        for caller in OPERATOR, *["controller-0"] * 3:
            channels.append(await stack.enter_async_context(open_channel(cluster, caller, True)))
            await RouterClient(channels[-1]).get_time(TIMEOUT_S)
        await channels[1].wait_for_state_change(grpc.ChannelConnectivity.READY)
        is_ready = [each.get_state() is grpc.ChannelConnectivity.READY for each in channels]
        assert is_ready == [True, False, True, True]


@on_both_transports
@run_in_event_loop
async def test_caller_has_few_files_in_memory_at_once(tmp_path, monkeypatch, is_grpc):
    def read_file(*_):
        open_reads.append(None)
        open_counts.append(len(open_reads))
        time.sleep(0.05)
        open_reads.pop()
        return b"content"

    open_reads, open_counts, cluster = [], [], LoopbackCluster(tmp_path, [])
    monkeypatch.setattr(DeploymentCatalog, "read_file", read_file)
    context = cluster._build_context("router-0")
    async with (
        context.serve(DeploymentFileService(context).add_to_server),
        open_channel(cluster, OBSERVER, is_grpc) as channel,
    ):
        calls = (fetch_file(channel, "square", "manifest.json", TIMEOUT_S) for _ in range(12))
        assert await asyncio.gather(*calls) == [b"content"] * 12
    assert max(open_counts) <= MAX_OPEN_READS


@run_in_event_loop
async def test_new_handshake_precedes_the_backlog_of_its_host():
    async def shake_hands(index):
        await budget.wait_until_ready()
        indexes.append(index)

    budget, indexes = caller_limits.CallerLimits(None, 0.25).get_host_budget("host"), []
    while budget._ready_at_s < time.monotonic() + 0.9:
        budget.record_cpu_time(1.0)
    await asyncio.gather(*map(shake_hands, range(100)))
    assert indexes[0] == 99
    assert sorted(indexes) == list(range(100))


def test_largest_valid_plan_fits_the_limit_of_its_network():
    network = replace(DEPLOYMENT.network, max_segment_depth=30)
    topology, count = network.topology, CLASS_COUNT * network.topology.site_count
    paths = PathSet.from_lists([[[0] * network.max_segment_depth] * MAX_PATHS_PER_POLICY] * count)
    indexes, weight = np.ones(count, np.int32), np.ones(paths.path_count, np.uint32)
    policies = PolicyTable(indexes, np.ones(count), paths, weight, indexes)
    routing = Routing(policies, Allowance.from_dense(np.ones(topology.arc_count)))
    plan = Plan("0" * 16, 1, 3, 2**62, 2**62, 2**40, 1.0, 1.0, 2**63, routing)
    plan = replace(plan, settled_allowance=routing.allowance)
    size = encode_request(replace(plan, drained_links=tuple(range(topology.link_count)))).ByteSize()
    assert size <= compute_max_plan_bytes(network) < 1.1 * size
