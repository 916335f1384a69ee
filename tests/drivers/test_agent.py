"""Four real agents, each with a slow or failing device."""

import asyncio
import math
import os
import time
from contextlib import asynccontextmanager
from dataclasses import replace
from itertools import count, groupby
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from geltrun.model.device import DeviceLimits
from geltrun.model.errors import InputError
from geltrun.model.events import DriverStatusChanged
from geltrun.model.plan import ForwardingKind
from geltrun.model.settings import ClusterSettings
from geltrun.node.transport import OBSERVER
from geltrun.protocols.rpc.clients import RouterClient
from geltrun.protocols.rpc.generated import operations_pb2
from geltrun.protocols.rpc.generated.operations_pb2_grpc import RouterOperationsStub
from geltrun.router import device_gate, driver_adapter
from geltrun.router.service import RouterService
from geltrun.storage.event_log import read_events
from tests.drivers.fake_device import FakeDriver, FakeNetwork
from tests.router.loopback_cluster import (
    DEPLOYMENT,
    OFFERED_GBPS,
    ROUTING,
    LoopbackCluster,
    run_in_event_loop,
)

ROUTERS = [f"router-{index}" for index in range(4)]


class FakeCluster(LoopbackCluster):
    def __init__(self, root, cycle_s):
        super().__init__(root, ROUTERS, cycle_s=cycle_s)
        self.network = FakeNetwork(DEPLOYMENT.network, write_duration_s=0.01)
        self.device = self.network.devices[0]
        self.device.offered_gbps[3] = OFFERED_GBPS

    def start_node(self, name):
        service = RouterService(self._build_context(name), math.inf, self.network.build_driver)
        self._tasks[name] = asyncio.create_task(service.run_forever())

    def get_delivered_rate(self):
        return self.network.compute_traffic()[1][3]

    async def wait_for_delivery(self, gbps=OFFERED_GBPS):
        await wait_until(lambda: self.get_delivered_rate() == pytest.approx(gbps, rel=1e-3))

    def install_limit(self, version, gbps):
        """The allowance is as small as the limit, so the router cannot raise that."""
        policies = replace(ROUTING.policies, rate_limit_gbps=np.array([float(gbps)]))
        fraction = np.isin(ROUTING.allowance.arc, policies.paths.arc[:2]) * gbps / 100
        routing = replace(
            ROUTING, policies=policies, allowance=replace(ROUTING.allowance, fraction=fraction)
        )
        return asyncio.create_task(self.install_plan(version, routing=routing))


async def wait_until(is_done):
    while not is_done():
        await asyncio.sleep(0.01)


@asynccontextmanager
async def start_cluster(root, cycle_s=60.0):
    async with FakeCluster(root, cycle_s) as cluster:
        assert not (await cluster.install_plan()).refusal
        await cluster.wait_for_delivery()
        yield cluster


@run_in_event_loop
async def test_a_plan_is_acknowledged_only_once_a_slow_device_has_it(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.device.write_duration_s = 0.3
        assert not (await cluster.install_limit(2, 10)).refusal
        assert cluster.get_delivered_rate() == pytest.approx(10, rel=1e-3)


@run_in_event_loop
async def test_a_failing_device_keeps_forwarding_and_then_gets_only_the_newest_plan(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.device.failure_probability, installs = 1.0, []
        for version, gbps in (2, 5), (3, 20), (4, 10):
            installs.append(cluster.install_limit(version, gbps))
            state = await cluster.wait_for_state(
                "router-0", lambda e, v=version: e.status.version == v and e.device_error
            )
        assert state.device_error == "ConnectionError: the device rejected the write"
        assert state.device_lag_s > 0
        assert state.policies.rate_limit_gbps >= OFFERED_GBPS
        assert not any(each.done() for each in installs)
        assert cluster.get_delivered_rate() == pytest.approx(OFFERED_GBPS)

        cluster.device.failure_probability, cluster.network.peak_gbps[:] = 0.0, 0.0
        await asyncio.gather(*installs)
        assert cluster.network.peak_gbps.max() == pytest.approx(10, rel=1e-3)
        await cluster.wait_for_state("router-0", lambda e: not (e.device_error or e.device_lag_s))


@run_in_event_loop
async def test_a_command_reads_a_state_only_once_the_device_has_it(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.device.write_duration_s, install = 0.3, cluster.install_limit(2, 10)
        await cluster.wait_for_state("router-0", lambda state: state.status.version == 2)
        stub = RouterOperationsStub(await cluster.connect(OBSERVER, "router-0"))
        await stub.GetOperationalState(operations_pb2.GetOperationalStateRequest())
        assert cluster.get_delivered_rate() == pytest.approx(10, rel=1e-3)
        await install


@run_in_event_loop
async def test_a_call_that_never_returns_is_cancelled_and_repeated(tmp_path, monkeypatch):
    monkeypatch.setattr(FakeDriver, "apply_timeout_s", 0.5)
    async with start_cluster(tmp_path) as cluster:
        cluster.device.write_duration_s = 3600.0
        install = cluster.install_limit(2, 10)
        state = await cluster.wait_for_state("router-0", lambda state: state.device_error)
        assert state.device_error == "apply_state did not return within 0.5 s"
        cluster.device.write_duration_s = 0.0
        assert not (await install).refusal


@run_in_event_loop
async def test_traffic_continues_while_each_agent_restarts(tmp_path):
    async def sample_deliveries():
        while True:
            rates_gbps.append(cluster.get_delivered_rate())
            await asyncio.sleep(0.002)

    async with start_cluster(tmp_path) as cluster:
        rates_gbps, sampler = [], asyncio.create_task(sample_deliveries())
        for name, device in zip(ROUTERS, cluster.network.devices, strict=True):
            await cluster.stop_node(name)
            old_config = device.state.config
            cluster.start_node(name)
            await wait_until(lambda d=device, old=old_config: d.state.config is not old)
            await cluster.wait_for_state(name, lambda state: not state.device_lag_s)
        sampler.cancel()
        assert min(rates_gbps) == pytest.approx(OFFERED_GBPS)


@run_in_event_loop
async def test_the_log_marks_the_time_in_which_a_device_lacks_its_policies(tmp_path):
    def list_changes():
        path = cluster.directory.get_event_log_path("router-0")
        values = (each.is_readable for each in read_events(path, [DriverStatusChanged]))
        return [value for value, _ in groupby(values)]  # A start is unreadable, and then behind.

    async with start_cluster(tmp_path) as cluster:
        await wait_until(lambda: list_changes() == [False, True])  # until its first state
        cluster.device.failure_probability, install = 1.0, cluster.install_limit(2, 10)
        await wait_until(lambda: list_changes()[2:] == [False])
        cluster.device.failure_probability = 0.0
        await install
        await wait_until(lambda: list_changes()[2:] == [False, True])


@run_in_event_loop
async def test_a_device_that_has_restarted_gets_its_state_again(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        device = cluster.network.devices[1]
        device.state, device.boot_count = None, 1
        assert cluster.get_delivered_rate() == 0
        await cluster.wait_for_delivery()


@run_in_event_loop
async def test_a_cut_link_is_repaired(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.network.failed_links.add(1)
        assert cluster.get_delivered_rate() == 0
        await cluster.wait_for_delivery()


@run_in_event_loop
async def test_a_device_that_misses_link_state_is_cut_off_until_it_recovers(tmp_path, monkeypatch):
    async with start_cluster(tmp_path) as cluster:
        monkeypatch.setattr(device_gate, "MAX_LAG_S", 0.5)
        cluster.device.failure_probability = 1.0
        cluster.network.failed_links.add(3)
        await wait_until(lambda: 0 in cluster.network.devices[1].state.blocked_links)
        assert cluster.get_delivered_rate() == 0
        cluster.device.failure_probability = 0.0
        await cluster.wait_for_delivery()


@run_in_event_loop
async def test_a_driver_that_stops_reporting_is_started_again(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.device.is_readable = False
        client = RouterClient(await cluster.connect(OBSERVER, "router-0"))
        while not (error := (await client.get_state(allows_unmeasured=True)).data_plane_error):
            await asyncio.sleep(0.01)
        assert "the device closed the session" in error
        cluster.device.is_readable = True
        while (await client.get_state(allows_unmeasured=True)).data_plane_error:
            await asyncio.sleep(0.01)


async def raise_cancellation():
    raise asyncio.CancelledError


async def cancel_own_task():
    asyncio.current_task().cancel()
    await asyncio.sleep(1)


async def wait_for_read_error(client, text):
    while text not in (await client.get_state(allows_unmeasured=True)).data_plane_error:
        await asyncio.sleep(0.01)


@pytest.mark.parametrize("fail_call", [raise_cancellation, cancel_own_task])
@run_in_event_loop
async def test_a_cancelled_call_is_reported_and_repeated(tmp_path, monkeypatch, fail_call):
    async with start_cluster(tmp_path) as cluster:
        monkeypatch.setattr(FakeDriver, "apply_state", lambda *_: fail_call())
        install = cluster.install_limit(2, 10)
        await cluster.wait_for_state("router-0", lambda e: "CancelledError" in e.device_error)
        monkeypatch.undo()
        assert not (await install).refusal
        await cluster.wait_for_delivery(10)


@pytest.mark.parametrize(
    ("fail_call", "expected_error"),
    [
        (raise_cancellation, "CancelledError"),
        (lambda: asyncio.sleep(0), "run has returned"),
        (lambda: asyncio.sleep(3600), "did not call receive_counters within 0.5 s"),
    ],
)
@run_in_event_loop
async def test_a_run_that_ends_or_hangs_is_reported_and_repeated(
    tmp_path, monkeypatch, fail_call, expected_error
):
    monkeypatch.setattr(FakeDriver, "run", lambda *_: fail_call())
    monkeypatch.setattr(FakeDriver, "report_timeout_s", 0.5)
    async with start_cluster(tmp_path) as cluster:
        client = RouterClient(await cluster.connect(OBSERVER, "router-0"))
        await wait_for_read_error(client, expected_error)
        monkeypatch.undo()
        while (await client.get_state(allows_unmeasured=True)).data_plane_error:
            await asyncio.sleep(0.01)


@asynccontextmanager
async def run_adapter(run_driver, report_timeout_s):
    """Yield a driver whose ``run`` is ``run_driver``, while an adapter calls it."""
    driver = Mock(config=DEPLOYMENT.build_router_config(0), report_timeout_s=report_timeout_s)
    driver.context.settings, driver.run = ClusterSettings(), Mock(side_effect=run_driver)
    driver.context.data_directory = Path(os.devnull)
    adapter = driver_adapter.DriverAdapter(driver, Mock(), Mock(), Mock())
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(adapter.run_forever())
        yield driver
        task.cancel()


@run_in_event_loop
async def test_a_run_that_is_slower_than_its_timeout_gets_a_longer_one(monkeypatch):
    async def report_slowly(listener):
        while True:
            await asyncio.sleep(0.15)
            listener.receive_counters(np.zeros(4, np.uint64), time.time())
            call_counts.append(driver.run.call_count)

    call_counts = []
    monkeypatch.setattr(driver_adapter, "RESTART_DELAY_S", 0.0)
    async with run_adapter(report_slowly, 0.1) as driver:
        await wait_until(lambda: len(call_counts) >= 3 or driver.run.call_count > 20)
    assert len(call_counts) >= 3


@run_in_event_loop
async def test_a_pause_of_the_agent_is_no_timeout_of_its_driver(monkeypatch):
    async def report_counters(listener):
        for index in count():
            listener.receive_counters(np.zeros(4, np.uint64), time.time())
            indexes.append(index)
            time.sleep(0.6 * (len(indexes) == 2))  # the pause
            await asyncio.sleep(0.01)

    indexes = []
    monkeypatch.setattr(driver_adapter, "RESTART_DELAY_S", 0.0)
    async with run_adapter(report_counters, 0.5) as driver:
        await wait_until(lambda: len(indexes) >= 5)
    assert driver.run.call_count == 1


@run_in_event_loop
async def test_stale_counters_are_no_measurements(tmp_path, monkeypatch):
    async def report_once(driver, listener):
        listener.set_failed_links(())
        listener.receive_counters(np.zeros(4, np.uint64), time.time())
        await asyncio.Future()

    monkeypatch.setattr(FakeDriver, "run", report_once)
    monkeypatch.setattr(FakeDriver, "report_timeout_s", 3600.0)
    monkeypatch.setattr(driver_adapter, "MAX_REPORT_DELAY_S", 0.2)
    async with start_cluster(tmp_path) as cluster:
        client = RouterClient(await cluster.connect(OBSERVER, "router-0"))
        await wait_for_read_error(client, "has reported no counters")


@run_in_event_loop
async def test_counters_make_a_router_follow_its_traffic(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.network.count_bytes()
        cluster.device.offered_gbps[3] = 80.0  # The plan's limit is 40, and each path allows 50.
        await cluster.wait_for_delivery(80.0)
        assert cluster.device.state.policies.weight.sum() == FakeDriver.limits.bucket_count


@run_in_event_loop
async def test_the_bridge_reaches_a_slow_device_before_its_plan_expires(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        bridge_at_s = time.time() + 2.0
        await cluster.install_plan(2, bridge_at_s=bridge_at_s)
        assert cluster.device.state.expires_at_s == bridge_at_s
        await wait_until(lambda: cluster.device.state.expires_at_s == math.inf)
        state = await cluster.wait_for_state("router-0", lambda _: True)
        assert state.status.kind is ForwardingKind.BRIDGE
        assert state.time_s < bridge_at_s


@run_in_event_loop
async def test_a_router_refuses_a_deployment_that_its_device_cannot_hold(tmp_path, monkeypatch):
    monkeypatch.setattr(FakeDriver, "limits", DeviceLimits(max_segment_depth=3))
    with pytest.raises(InputError, match="--max-segment-depth 3"):
        FakeCluster(tmp_path, 60.0).start_node("router-0")


@run_in_event_loop
async def test_counters_and_failed_links_supply_what_a_driver_does_not_measure(
    tmp_path, monkeypatch
):
    def get_counters(driver, now_s):
        return replace(get_measurements(driver, now_s), offered_gbps=np.zeros(4))

    get_measurements = FakeDriver.get_measurements
    monkeypatch.setattr(FakeDriver, "get_measurements", get_counters)
    async with start_cluster(tmp_path) as cluster:
        expected_gbps = pytest.approx(OFFERED_GBPS, rel=0.2)
        await cluster.wait_for_state("router-0", lambda e: e.offered_gbps[3] == expected_gbps)
        cluster.network.failed_links.add(0)
        await cluster.wait_for_state("router-0", lambda state: not state.capacity_gbps.all())


@run_in_event_loop
async def test_the_unchanged_parts_of_a_state_are_the_same_objects(tmp_path):
    async with start_cluster(tmp_path) as cluster:
        cluster.network.failed_links.add(2)
        await wait_until(lambda: cluster.device.state.down_links == {2})
        previous = cluster.device.state
        cluster.network.failed_links.add(3)
        await wait_until(lambda: cluster.device.state.down_links == {2, 3})
        assert cluster.device.state.blocked_links is previous.blocked_links
        previous = cluster.device.state
        await cluster.install_limit(2, 10)
        assert cluster.device.state.down_links is previous.down_links


@run_in_event_loop
async def test_a_loan_is_returned_as_early_as_the_device_needs(tmp_path, monkeypatch):
    monkeypatch.setattr(FakeDriver, "limits", DeviceLimits(expiry_lead_s=13.0))
    cluster = FakeCluster(tmp_path, 60.0)
    context = cluster._build_context("router-0")
    sequencer = RouterService(context, math.inf, cluster.network.build_driver)._runtime._sequencer
    sequencer._router.is_first_start = True
    sequencer._start_share_agent(start_s := context.settings.epoch_s)
    held, end_s = sequencer.share_agent._held, start_s + context.settings.share_lease_s
    assert not held.find_ungranted_owners(end_s - 13.1).any()
    assert held.find_ungranted_owners(end_s - 12.9).all()
    assert held.compute_units(start_s, -math.inf, np.full(4, -math.inf))[2] == end_s - 13
