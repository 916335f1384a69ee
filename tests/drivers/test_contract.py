"""What every driver must do, judged by the traffic that its devices carry."""

import asyncio
import itertools
import math
from contextlib import asynccontextmanager
from dataclasses import fields

import numpy as np
import pytest

from geltrun.clock import node_clock
from geltrun.model.device import build_idle_measurements
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.traffic import BYTES_PER_GIGABIT
from tests.drivers.testbeds import EmulatorTestbed, FakeTestbed, OvsTestbed
from tests.router.loopback_cluster import run_in_event_loop

PATH_ARCS = {0: [[0, 2], [4, 6]], 1: [[2]]}  # to router 3, by headend
LAST_ARCS = [2, 6]  # of router 0's paths


@pytest.fixture(params=[EmulatorTestbed, FakeTestbed, OvsTestbed])
def testbed(request):
    return request.param()


async def set_policy(testbed, router, splits, limit_gbps):
    weight = np.array(splits) * (testbed.drivers[router].limits.bucket_count or 1000)
    paths = PathSet.from_lists([PATH_ARCS[router]])
    policies = PolicyTable(np.int32([3]), np.array([limit_gbps], float), paths, np.uint32(weight))
    await testbed.apply_change(router, policies=policies)


async def start_flow(testbed, router, splits, offered_gbps, limit_gbps=100):
    await set_policy(testbed, router, splits, limit_gbps)
    testbed.set_offered(router, np.array([0, 0, 0, offered_gbps], float))


async def measure_delivery(testbed):
    return (await testbed.measure_traffic()).delivered_gbps[3]


@asynccontextmanager
async def repeat_changes(apply_change):
    """Call ``apply_change`` with 0, 1 and so on, and at least twice."""

    async def run_changes():
        for index in itertools.takewhile(lambda i: i < 2 or is_running, itertools.count()):
            await apply_change(index)
            await asyncio.sleep(0.05)

    is_running, task = True, asyncio.create_task(run_changes())
    yield
    is_running = False
    await task


def is_near(testbed, actual_gbps, expected_gbps):
    return actual_gbps == pytest.approx(expected_gbps, abs=testbed.tolerance_gbps)


def require_device(testbed):
    if not testbed.outlives_driver:
        pytest.skip("its data plane is part of the agent's process")


@run_in_event_loop
async def test_traffic_follows_the_weights_of_the_last_state(testbed):
    async with testbed:
        for splits in (1, 0), (0.25, 0.75), (0, 1):
            await start_flow(testbed, 0, splits, 64)
            traffic = await testbed.measure_traffic()
            assert is_near(testbed, traffic.sent_gbps[LAST_ARCS], 64 * np.array(splits))
            assert is_near(testbed, traffic.delivered_gbps, [0, 0, 0, 64])


@run_in_event_loop
async def test_a_policy_admits_up_to_its_rate_limit(testbed):
    async with testbed:
        for limit_gbps in 90, 30, 0:
            await start_flow(testbed, 0, (0.5, 0.5), 64, limit_gbps)
            assert is_near(testbed, await measure_delivery(testbed), min(limit_gbps, 64))


@run_in_event_loop
async def test_traffic_without_a_policy_is_dropped(testbed):
    async with testbed:
        await start_flow(testbed, 0, (1, 0), 40)
        await testbed.apply_change(0, policies=NO_POLICIES)
        assert not (await testbed.measure_traffic()).sent_gbps.any()


@run_in_event_loop
async def test_a_policer_holds_only_its_own_slice(testbed):
    async with testbed:
        await start_flow(testbed, 0, (1, 0), 60)
        await start_flow(testbed, 1, (1,), 30)
        await testbed.apply_change(1, policer_share=np.array([[1.0, 0.2], [1.0, 0.8]]))
        assert is_near(testbed, await measure_delivery(testbed), 20 + 30)


@pytest.mark.parametrize("router", [0, 1])
@run_in_event_loop
async def test_a_link_carries_nothing_while_either_end_blocks_it(testbed, router):
    async with testbed:
        await start_flow(testbed, 0, (0.5, 0.5), 64)
        for links, expected_gbps in ({0}, [0, 32]), ((), [32, 32]):
            await testbed.apply_change(router, blocked_links=frozenset(links))
            traffic = await testbed.measure_traffic()
            assert is_near(testbed, traffic.sent_gbps[LAST_ARCS], expected_gbps)


@run_in_event_loop
async def test_policies_expire_without_a_call_and_transit_traffic_continues(testbed):
    async with testbed:
        await start_flow(testbed, 0, (1, 0), 40)
        await start_flow(testbed, 1, (1,), 20)
        lead_s = testbed.drivers[1].limits.expiry_lead_s
        await testbed.apply_change(1, expires_at_s=node_clock.read_time() + lead_s + 3)
        if testbed.outlives_driver:
            await testbed.stop_driver(1)
        assert is_near(testbed, await measure_delivery(testbed), 60)
        await asyncio.sleep(testbed.states[1].expires_at_s - node_clock.read_time())
        assert is_near(testbed, await measure_delivery(testbed), 40)
        await testbed.apply_change(1, expires_at_s=math.inf)
        assert is_near(testbed, await measure_delivery(testbed), 60)


@run_in_event_loop
async def test_no_change_combines_the_limit_of_one_state_with_the_weights_of_another(testbed):
    async with testbed:
        await start_flow(testbed, 0, (1, 0), 80, 80)
        states = ((0, 1), 10), ((1, 0), 80)
        async with repeat_changes(lambda index: set_policy(testbed, 0, *states[index % 2])):
            traffic = await testbed.measure_traffic()
        assert 0 < traffic.max_sent_gbps[4] <= 10 + testbed.tolerance_gbps


@run_in_event_loop
async def test_new_drivers_and_new_weights_interrupt_no_traffic(testbed):
    async def replace_driver(index):
        await testbed.stop_driver(router := index % 4)
        testbed.start_driver(router)
        await asyncio.sleep(0.05)
        await testbed.apply_change(router)
        await set_policy(testbed, 0, np.roll([0.25, 0.75], index), 90 + index % 3)

    require_device(testbed)
    async with testbed:
        await start_flow(testbed, 0, (1, 0), 40)
        async with repeat_changes(replace_driver):
            traffic = await testbed.measure_traffic()
        tolerance = 0.003 if isinstance(testbed, OvsTestbed) else 1e-6  # It counts whole packets.
        assert traffic.min_delivered_gbps[3] == pytest.approx(40, rel=tolerance)


@run_in_event_loop
async def test_a_new_driver_removes_what_its_first_state_lacks(testbed):
    require_device(testbed)
    async with testbed:
        await start_flow(testbed, 0, (1, 0), 40)
        await testbed.stop_driver(0)
        testbed.start_driver(0)
        assert is_near(testbed, await measure_delivery(testbed), 40)
        await testbed.apply_change(0, policies=NO_POLICIES)
        assert not (await testbed.measure_traffic()).sent_gbps.any()


@run_in_event_loop
async def test_both_ends_report_the_signal_of_a_link(testbed):
    async with testbed:
        for links in set(), {0}, set():
            testbed.set_failed_links(links)
            expected = [links, links, set(), set()]
            while [each.failed_links for each in testbed.reports.values()] != expected:
                await asyncio.sleep(0.02)


@run_in_event_loop
async def test_measurements_count_traffic_before_and_after_the_limit(testbed):
    async with testbed:
        await start_flow(testbed, 0, (1, 0), 60, 30)
        await asyncio.sleep(1)
        driver, started_at_s = testbed.drivers[0], node_clock.read_time()
        first = driver.get_measurements(started_at_s)
        await asyncio.sleep(2.5)
        last = driver.get_measurements(ended_at_s := node_clock.read_time())

        idle = build_idle_measurements(driver.config)
        for name in (each.name for each in fields(idle)):
            actual, expected = np.asarray(getattr(last, name)), np.asarray(getattr(idle, name))
            assert (name, actual.shape, actual.dtype) == (name, expected.shape, expected.dtype)
        offered_gbps, admitted_gbps = (
            (getattr(last, name) - getattr(first, name))
            / BYTES_PER_GIGABIT
            / (ended_at_s - started_at_s)
            for name in ("offered_byte_count", "admitted_byte_count")
        )
        assert offered_gbps == pytest.approx([0, 0, 0, 60], rel=0.1)
        assert admitted_gbps == pytest.approx([0, 0, 0, 30], rel=0.1)
        assert testbed.reports[0].offered_gbps == pytest.approx([0, 0, 0, 60], rel=0.1)
