"""A node's streams and tasks follow its core, and none ends silently."""

import asyncio
import math
import time
from collections import defaultdict
from dataclasses import replace
from unittest.mock import Mock

import grpc
import numpy as np
import pytest

from geltrun.controller.service import serve_controller
from geltrun.model.errors import InputError
from geltrun.model.messages import Generation, LinkStateUpdate
from geltrun.model.node import NodeId
from geltrun.node.frames.channel import _GrpcClient
from geltrun.node.frames.connection import CallHeader
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.router.data_plane import DataPlane
from geltrun.router.runtime import RouterRuntime
from geltrun.router.sequencer import Sequencer
from geltrun.router.service import RouterService
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop
from tests.topologies import build_topology


@run_in_event_loop
async def test_status_stream_drops_a_generation_that_the_router_has_discarded(tmp_path):
    cluster = LoopbackCluster(tmp_path, [])
    service = RouterService(context := cluster._build_context("router-0"), math.inf, DataPlane)
    runtime, generations = service._runtime, [Generation(0, 4, 9.0), Generation(1, 5, 9.0)]
    runtime.is_synchronized.set()

    def push_status(*entries):
        runtime._status = replace(runtime._core.get_status(), advertisements=entries)
        runtime._status_changed.set()
        runtime._status_changed = asyncio.Event()

    async with (
        context.serve(service._add_to_server),
        cluster._build_context("controller-0").open_channel(
            NodeId.from_name("router-0")
        ) as channel,
    ):
        statuses = RouterClient(channel).watch_status()
        for expected in generations, generations[1:], generations[::-1], []:
            push_status(*expected)
            assert set((await anext(statuses)).advertisements) == set(expected)
        await statuses.aclose()


@run_in_event_loop
async def test_neighbours_follow_a_migration_step_before_its_output_is_published(tmp_path):
    context = LoopbackCluster(tmp_path, [])._build_context("router-0")
    runtime = RouterService(context, math.inf, DataPlane)._runtime
    links = [(0, 1, 100, 1), (1, 3, 100, 1), (0, 3, 100, 1), (2, 3, 100, 1)]
    runtime._synchronizer.set_topology(build_topology(links))
    runtime._update_own_links(0.0)
    runtime._send_link_state()
    assert runtime.adjacencies.keys() == {1, 3}
    with pytest.raises(InputError, match="router-2 is no longer a neighbour"):
        runtime.receive_link_state(2, LinkStateUpdate(), None)


class LostCall:
    """What grpc.aio returns for a call that it has cancelled by itself."""

    def __aiter__(self):
        return self

    async def read(self):
        raise asyncio.CancelledError

    __anext__ = wait_for_connection = read

    def bind_method(self, _):
        return lambda *_, **__: self

    unary_stream = stream_stream = bind_method


@run_in_event_loop
async def test_cancellation_by_grpc_is_a_lost_connection():
    client, header = _GrpcClient(LostCall()), CallHeader("/test/Call")
    await client.send_stream(header, None)
    with pytest.raises(grpc.aio.AioRpcError, match="UNAVAILABLE"):
        await anext(client.run_call(header, b""))


@run_in_event_loop
async def test_failure_of_a_controllers_background_task_ends_the_controller(tmp_path, monkeypatch):
    async def log_pauses(_):
        raise ValueError("the task has failed")

    monkeypatch.setattr("geltrun.controller.service.log_pauses", log_pauses)
    context = LoopbackCluster(tmp_path, [])._build_context("controller-0")
    with pytest.RaisesGroup(pytest.RaisesExc(ValueError, match="the task has failed")):
        await serve_controller(context)


@run_in_event_loop
async def test_a_poll_without_an_input_or_a_deadline_does_not_advance_the_core(
    tmp_path, monkeypatch
):
    poll_neighbours, advance = RouterRuntime._poll_neighbours, Sequencer.advance
    calls = defaultdict(str)  # by sequencer

    def record_poll(runtime, now_s):
        calls[runtime._sequencer] += "poll "
        return poll_neighbours(runtime, now_s)

    def record_advance(sequencer, *arguments):
        calls[sequencer] += "advance "
        return advance(sequencer, *arguments)

    monkeypatch.setattr(RouterRuntime, "_poll_neighbours", record_poll)
    monkeypatch.setattr(Sequencer, "advance", record_advance)
    async with LoopbackCluster(tmp_path, [f"router-{site}" for site in range(4)]) as cluster:
        await cluster.wait_for_state(
            "router-0", lambda _: any("poll poll" in each for each in calls.values())
        )


@run_in_event_loop
async def test_a_link_without_a_signal_can_be_removed(tmp_path):
    """A driver reports it until its next state, and it is damped after its third failure."""
    context = LoopbackCluster(tmp_path, [])._build_context("router-2")
    runtime = RouterService(context, math.inf, DataPlane)._runtime
    synchronizer, offered_gbps = runtime._synchronizer, np.zeros(4)
    for failed_links in [[], [3]] * 4:
        runtime.set_conditions(offered_gbps, failed_links)
    assert 3 in synchronizer.down_links
    synchronizer.set_topology(build_topology([(0, 1, 100, 1), (1, 3, 100, 1), (0, 2, 100, 1)]))
    assert 3 not in synchronizer.blocked_links
    runtime._follow_bundles()
    runtime._core, runtime._publish_changes = Mock(), Mock()  # The core lacks that topology.
    runtime._core.set_down_links = lambda links, _: synchronizer.set_failed_links(links)
    runtime.set_conditions(offered_gbps, [3])
    synchronizer.advance(time.time())
    assert 3 not in synchronizer.blocked_links
