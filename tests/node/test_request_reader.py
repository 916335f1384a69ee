"""A caller's large requests leave a node's event loop time for its other work."""

import asyncio
import gc
import time
import tracemalloc

import grpc

from geltrun.node.transport import OBSERVER, OPERATOR
from geltrun.protocols.rpc.generated import control_pb2
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop

ROUTERS = ["router-0", "router-1", "router-2"]
METHOD = "/geltrun.v1.Router/GetState"


@run_in_event_loop
async def test_parallel_large_requests_are_paced_and_delay_no_other_caller(tmp_path):
    content = control_pb2.RouterState(policer_share=bytes(10**7)).SerializeToString()
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        send_large, send_small = [
            (await cluster.connect(caller, "router-0")).unary_unary(METHOD)
            for caller in (OPERATOR, OBSERVER)
        ]
        await asyncio.gather(*(send(b"", wait_for_ready=True) for send in (send_large, send_small)))
        start_s, calls = time.monotonic(), asyncio.gather(*(send_large(content) for _ in range(21)))
        await send_small(b"")
        assert not calls.done()
        await calls
        assert time.monotonic() - start_s > 4


@run_in_event_loop
async def test_a_request_that_never_arrives_does_not_block_its_callers_next_one(tmp_path):
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        channel = await cluster.connect("controller-0", "router-0")
        await channel.unary_unary(METHOD)(b"", wait_for_ready=True)
        stalled_call = channel.stream_unary(METHOD)()
        await asyncio.sleep(0.2)
        assert await channel.unary_unary(METHOD)(b"")
        await stalled_call.done_writing()
        assert await stalled_call.code() is grpc.StatusCode.INVALID_ARGUMENT


@run_in_event_loop
async def test_a_callers_waiting_requests_count_toward_its_limit(tmp_path, monkeypatch):
    monkeypatch.setattr("geltrun.node.caller_limits.MAX_CALLS_PER_NODE", 4)
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        channel = await cluster.connect("controller-1", "router-0")
        calls = [channel.stream_unary(METHOD)() for _ in range(5)]
        codes = asyncio.as_completed([call.code() for call in calls], timeout=20)
        assert await next(codes) is grpc.StatusCode.RESOURCE_EXHAUSTED


@run_in_event_loop
async def test_a_controller_cannot_send_on_parallel_subscriptions(tmp_path):
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        channel = await cluster.connect("controller-0", "router-0")
        calls = [channel.stream_stream("/gnmi.gNMI/Subscribe")() for _ in range(2)]
        codes = asyncio.as_completed([call.code() for call in calls], timeout=20)
        assert await next(codes) is grpc.StatusCode.RESOURCE_EXHAUSTED


@run_in_event_loop
async def test_a_waiting_grpc_request_stays_with_its_sender(tmp_path, monkeypatch):
    monkeypatch.setattr("geltrun.node.request_reader.TRANSFER_TIMEOUT_S", 600)
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        channel = await cluster.connect(OBSERVER, "router-0")
        await channel.unary_unary(METHOD)(b"", wait_for_ready=True)
        stalled_call = channel.stream_unary(METHOD)()
        await asyncio.sleep(0.5)
        call = channel.stream_unary(METHOD)()
        write = asyncio.create_task(call.write(bytes(4 * 2**20)))
        assert not (await asyncio.wait([write], timeout=1))[0]
        await stalled_call.done_writing()
        assert await call.code() is grpc.StatusCode.RESOURCE_EXHAUSTED
        await asyncio.gather(write, return_exceptions=True)


@run_in_event_loop
async def test_oversized_grpc_requests_are_freed_without_a_garbage_collection(tmp_path):
    content = bytes(4 * 2**20)
    async with LoopbackCluster(tmp_path, ROUTERS) as cluster:
        send_request = (await cluster.connect(OBSERVER, "router-0")).unary_unary(METHOD)
        await send_request(b"", wait_for_ready=True)
        gc.disable()
        tracemalloc.start()
        try:
            for _ in range(5):
                assert await send_request(content).code() is grpc.StatusCode.RESOURCE_EXHAUSTED
            traces = tracemalloc.take_snapshot().traces
        finally:
            tracemalloc.stop()
            gc.enable()
    assert sum(trace.size >= len(content) for trace in traces) <= 1
