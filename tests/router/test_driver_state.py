"""What observers get from a router whose driver lacks some measurements."""

import asyncio
import math
from dataclasses import replace

import numpy as np
import pytest

from geltrun.model import events
from geltrun.node.metrics import Metric
from geltrun.protocols.rpc.control_messages import decode_state
from geltrun.protocols.rpc.generated.control_pb2 import GetStateRequest
from geltrun.router.data_plane import DataPlane
from geltrun.router.service import RouterService
from geltrun.storage.event_log import read_events
from tests.router.loopback_cluster import LoopbackCluster, run_in_event_loop


async def observe_router(directory, monkeypatch, change_state, allows_unmeasured=False):
    """Return the metrics, the reply to ``GetState`` or its error, and the logged loads."""

    class Driver(DataPlane):
        def read_state(self, *arguments):
            return change_state(super().read_state(*arguments))

    cluster = LoopbackCluster(directory, [])
    context = cluster._build_context("router-0")
    monkeypatch.setattr(type(context), "authorize", lambda *_: asyncio.sleep(0))
    router = RouterService(context, math.inf, Driver)
    task = asyncio.create_task(router.run_forever())
    request = GetStateRequest(allows_unmeasured=allows_unmeasured)
    [reply] = await asyncio.gather(router.GetState(request, None), return_exceptions=True)
    path, types = cluster.directory.get_event_log_path("router-0"), (events.DriverStarted,)
    while not list(read_events(path, types)):
        await asyncio.sleep(0.05)
    await asyncio.to_thread(context.event_log.sync)
    try:
        metrics = {each.metric: each.value for each in context.sample_sources[-1]()}
    finally:
        task.cancel()
        await asyncio.wait([task])
    return metrics, reply, list(read_events(path, (events.LinkLoadChanged,)))


@pytest.mark.parametrize("value", [math.nan, math.inf, -1.0])
@run_in_event_loop
async def test_a_missing_link_reading_keeps_the_rest_of_the_state(tmp_path, monkeypatch, value):
    def change_state(state):
        state.slice_load_gbps[0] = value, 30
        state.capacity_gbps[0] = value
        return replace(state, offered_gbps=np.array([0, 0, 0, 150.0]))

    _, reply, _ = await observe_router(tmp_path, monkeypatch, change_state)
    state = decode_state(reply)
    assert state.offered_gbps.sum() == 150
    np.testing.assert_equal(state.slice_load_gbps[0], [math.nan, 30])
    assert np.isfinite(state.capacity_gbps).all()


@pytest.mark.parametrize(("reported_gbps", "expected_gbps"), [(0.0, math.nan), (5.0, 5.0)])
@run_in_event_loop
async def test_deliveries_are_unknown_unless_the_driver_reports_some(
    tmp_path, monkeypatch, reported_gbps, expected_gbps
):
    metrics, reply, loads = await observe_router(
        tmp_path, monkeypatch, lambda state: replace(state, delivered_gbps=reported_gbps)
    )
    np.testing.assert_equal([reply.delivered_gbps, loads[0].delivered_gbps], [expected_gbps] * 2)
    assert (Metric.ROUTER_DELIVERED_BYTES_PER_SECOND in metrics) == (reported_gbps > 0)


@run_in_event_loop
async def test_no_deliveries_are_a_measurement_if_the_driver_says_so(tmp_path, monkeypatch):
    monkeypatch.setattr(DataPlane, "measures_deliveries", True)
    _, reply, _ = await observe_router(tmp_path, monkeypatch, lambda state: state)
    assert reply.delivered_gbps == 0


@run_in_event_loop
async def test_an_unreadable_device_keeps_the_metrics_of_the_lease(tmp_path, monkeypatch):
    def raise_timeout(_):
        raise TimeoutError

    metrics, reply, _ = await observe_router(tmp_path, monkeypatch, raise_timeout)
    assert isinstance(reply, TimeoutError)  # A client of 0.4.0 would take zeros for counters.
    assert {Metric.ROUTER_LEASE_STATE, Metric.ROUTER_LEASE_REMAINING_SECONDS} <= metrics.keys()
    assert not metrics[Metric.ROUTER_DATA_PLANE_READABLE]
    assert Metric.ROUTER_OFFERED_BYTES_TOTAL not in metrics


@run_in_event_loop
async def test_an_unreadable_device_keeps_the_state_of_the_lease(tmp_path, monkeypatch):
    def raise_timeout(_):
        raise TimeoutError("the device did not respond")

    _, reply, _ = await observe_router(tmp_path, monkeypatch, raise_timeout, allows_unmeasured=True)
    assert not isinstance(reply, Exception), reply
    assert decode_state(reply).status.kind == "safe"
    assert "the device did not respond" in decode_state(reply).data_plane_error
