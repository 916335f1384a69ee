"""What a switch does with real packets, by the state that its driver has applied."""

import asyncio
import itertools
import math
import signal
import socket
import time
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest
from pytest import approx

from geltrun.clock import node_clock
from geltrun.drivers.ovs.namespaces import enter_namespace
from geltrun.model.classes import LatencyBound, TrafficClass
from geltrun.model.paths import PathSet
from geltrun.model.plan import NO_POLICIES, PolicyTable
from geltrun.model.settings import Mode
from tests.drivers.packet_network import BYTES_PER_GIGABIT, PacketTestbed
from tests.topologies import build_topology

# Three paths from site 0 to site 3: direct, through 1 and through 2.
DIAMOND = build_topology(
    [(0, 3, 100, 1), (0, 1, 100, 1), (1, 3, 100, 1), (0, 2, 100, 1), (2, 3, 100, 1), (0, 3, 100, 1)]
)
DIAMOND_PATHS = [[0], [2, 4], [6, 8]]
FIRST_ARCS = [0, 2, 6]


def build_policy(weights, limit_gbps=math.inf, paths=DIAMOND_PATHS, endpoint=3):
    return PolicyTable(
        np.array([endpoint], np.int32),
        np.array([float(limit_gbps)]),
        PathSet.from_lists([paths]),
        np.array(weights, np.uint32),
    )


async def start_diamond(testbed, policies, offered_gbps):
    await testbed.apply_all()
    await testbed.apply_change(0, policies=policies)
    testbed.senders[0].set_rates(np.array([0, 0, 0, offered_gbps]))


async def measure_for(testbed, duration_s):
    with testbed.measure_traffic() as traffic:
        await testbed.send_traffic(duration_s)
    return traffic


def test_each_path_carries_its_weight():
    async def run(testbed):
        await start_diamond(testbed, NO_POLICIES, 102.4)
        for weights in (100, 155, 1), (0, 0, 256), (77, 0, 179), (255, 1, 0):
            await testbed.apply_change(0, policies=build_policy(weights))
            traffic = await measure_for(testbed, 0.5)  # 2 packets per bucket
            assert traffic.offered[FIRST_ARCS] == approx(np.array(weights) / 5, abs=0.11)
            assert traffic.host_received == approx([0, 0, 0, 51.2], abs=0.11)

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_a_path_of_twelve_segments_is_followed():
    async def run(testbed):
        await testbed.apply_all()
        await testbed.apply_change(0, policies=build_policy([256], paths=[path], endpoint=12))
        testbed.senders[0].set_rates(np.eye(13)[12] * 10)
        traffic = await measure_for(testbed, 1)
        assert traffic.offered[path] == approx(10, abs=0.11)
        assert traffic.offered.sum() == approx(12 * traffic.host_received[12])

    path = list(range(0, 24, 2))
    links = [(site, site + 1, 100, 1) for site in range(12)] + [(0, 12, 100, 1), (3, 7, 100, 1)]
    with PacketTestbed(build_topology(links)) as testbed:
        asyncio.run(run(testbed))


def test_a_policy_admits_its_rate_limit():
    async def run(testbed):
        await start_diamond(testbed, NO_POLICIES, 80)
        for limit_gbps in 40, 20, 0, 60:
            await testbed.apply_change(0, policies=build_policy((256, 0, 0), limit_gbps))
            traffic = await measure_for(testbed, 2)
            assert traffic.host_received[3] / 2 == approx(limit_gbps, rel=0.1)

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


@pytest.mark.parametrize(("mode", "expected_gbps"), [(Mode.BUDGETED, 30), (Mode.LP, 60)])
def test_a_transit_policer_holds_only_its_own_slice(mode, expected_gbps):
    async def run(testbed):
        await start_diamond(testbed, build_policy((0, 256, 0)), 60)
        policies, share = build_policy([256], paths=[[4]]), np.array([[1, 0.3], [1, 0.7]])
        await testbed.apply_change(1, policies=policies, policer_share=share)
        testbed.senders[1].set_rates(np.array([0, 0, 0, 35]))
        traffic = await measure_for(testbed, 2)
        assert traffic.offered[4] / 2 - 35 == approx(expected_gbps, rel=0.1)

    with PacketTestbed(DIAMOND, mode) as testbed:
        asyncio.run(run(testbed))


def test_the_backlog_of_a_paused_switch_adds_under_five_percent_to_a_second():
    async def run(testbed):
        await start_diamond(testbed, build_policy((0, 256, 0)), 50)
        await testbed.send_traffic(0.2)
        (switch := testbed.network._daemons[1]).send_signal(signal.SIGSTOP)
        await testbed.send_traffic(0.6)
        time.sleep(0.1)
        first = testbed.counters.read_sample()
        switch.send_signal(signal.SIGCONT)
        while testbed.counters.read_sample().offered[4] == first.offered[4]:
            await asyncio.sleep(0.001)
        await asyncio.sleep(0.01)
        last = testbed.counters.read_sample()
        gigabits = (last.offered - first.offered)[4] / BYTES_PER_GIGABIT
        assert gigabits - 100 * (last.time_s - first.time_s)[4] < 5

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_a_full_link_drops_the_lowest_class():
    """Each class goes to a site of its own, behind the same link."""

    async def run(testbed):
        await testbed.apply_all()
        policies = PolicyTable(
            np.array([2, 3, 4], np.int32),
            np.full(3, math.inf),
            PathSet.from_lists([[[0, 2]], [[0, 4]], [[0, 6]]]),
            np.full(3, 256, np.uint32),
            np.array(TrafficClass, np.int8),
        )
        await testbed.apply_change(0, policies=policies)
        testbed.senders[0].set_rates(np.eye(3, 5, 2) * 45)
        traffic = await measure_for(testbed, 3)
        assert traffic.host_received[2:4] == approx(135, abs=0.11)
        assert 25 < traffic.host_received[4] < 70  # 30, and the queue
        assert traffic.offered[0] == approx(405, abs=0.31)

    star = build_topology([(0, 1, 100, 1), (1, 2, 100, 1), (1, 3, 100, 1), (1, 4, 100, 1)])
    with PacketTestbed(star, Mode.LP, LatencyBound()) as testbed:
        asyncio.run(run(testbed))


def test_policies_expire_without_the_agent_and_transit_traffic_continues():
    async def run(testbed):
        await start_diamond(testbed, build_policy((0, 256, 0)), 50)
        await testbed.apply_change(1, policies=build_policy([256], paths=[[4]]))
        await testbed.apply_change(1, expires_at_s=(expires_at_s := node_clock.read_time() + 3.5))
        testbed.senders[1].set_rates(np.array([0, 0, 0, 20]))
        assert (await measure_for(testbed, 0.5)).host_received[3] == approx(35, abs=0.21)
        await testbed.send_traffic(expires_at_s - node_clock.read_time())
        assert (await measure_for(testbed, 0.5)).host_received[3] == approx(25, abs=0.21)
        await testbed.apply_change(1, expires_at_s=math.inf)
        assert (await measure_for(testbed, 0.5)).host_received[3] == approx(35, abs=0.21)

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_changes_and_a_new_driver_lose_no_packet():
    async def change_state(testbed):
        for index in range(20):
            if index % 5 == 0:
                testbed.drivers[0] = testbed.build_driver(0)
            weights = np.roll([200, 56, 0], index)
            await testbed.apply_change(0, policies=build_policy(weights, 90 + index % 3))
            await asyncio.sleep(0.05)

    async def run(testbed):
        await start_diamond(testbed, build_policy((256, 0, 0), 90), 40)
        with testbed.measure_traffic() as traffic:
            await asyncio.gather(testbed.send_traffic(2), change_state(testbed))
        assert traffic.host_received[3] == traffic.host_sent[0] > 0

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_a_new_driver_removes_the_policies_that_its_state_lacks():
    async def run(testbed):
        await start_diamond(testbed, build_policy((256, 0, 0)), 40)
        await testbed.build_driver(0).apply_state(replace(testbed.states[0], policies=NO_POLICIES))
        assert not (await measure_for(testbed, 0.5)).offered.any()

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_a_blocked_bundle_neither_sends_nor_accepts_packets():
    async def run(testbed):
        await start_diamond(testbed, build_policy((0, 128, 128)), 51.2)
        await testbed.apply_change(1, blocked_links=frozenset({1}))
        await testbed.apply_change(0, blocked_links=frozenset({3}))
        traffic = await measure_for(testbed, 1)
        assert traffic.offered[[2, 4, 6]] == approx([25.6, 0, 0], abs=0.11)

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_a_failed_member_takes_its_capacity_from_the_bundle():
    async def run(testbed):
        await start_diamond(testbed, build_policy((256, 0, 0)), 150)
        for failed_links, expected_gbps in ([5], 100), ([0, 5], 0), ([], 150):
            testbed.network.set_failed_links(failed_links)
            traffic = await measure_for(testbed, 2)
            assert traffic.host_received[3] / 2 == approx(expected_gbps, rel=0.15)

    with PacketTestbed(DIAMOND, Mode.LP) as testbed:
        asyncio.run(run(testbed))


def test_no_cached_flow_keeps_a_replaced_path():
    """Cached flows have as many bits of the port as their split needs, so they can overlap."""

    async def run(testbed):
        await start_diamond(testbed, NO_POLICIES, 102.4)
        rng = np.random.default_rng(2)
        for _ in range(24):
            weight = rng.integers(257)
            weights = np.roll([weight, 256 - weight, 0], rng.integers(3))
            await testbed.apply_change(0, policies=build_policy(weights))
            traffic = await measure_for(testbed, 0.25)
            assert traffic.offered[FIRST_ARCS] == approx(weights / 10, abs=0.11)

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_excess_traffic_overloads_no_path_of_its_policy():
    async def run(testbed):
        await start_diamond(testbed, build_policy((200, 56, 0), 64), 160)
        started_at_s = time.monotonic()
        traffic = await measure_for(testbed, 2)
        rate_gbps = traffic.offered[FIRST_ARCS] / (time.monotonic() - started_at_s - 0.3)
        assert rate_gbps == approx([50, 14, 0], rel=0.1)

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


@pytest.mark.parametrize("other_weights", [(200, 56, 0), (199, 57, 0)], ids=["limit", "split"])
def test_frequent_changes_admit_no_excess_traffic(other_weights):
    """A meter's token bucket is full after each change, which alone would admit 15% more."""

    async def change_policy(testbed):
        for policies in itertools.cycle([build_policy(other_weights, 101), initial_policies]):
            await asyncio.sleep(0.15)
            await testbed.apply_change(0, policies=policies)

    async def run(testbed):
        await start_diamond(testbed, initial_policies, 160)
        reporting = asyncio.create_task(testbed.drivers[0].run(Mock()))
        await testbed.send_traffic(0.5)
        changing, started_at_s = asyncio.create_task(change_policy(testbed)), time.monotonic()
        traffic = await measure_for(testbed, 3)
        rate_gbps = traffic.host_received[3] / (time.monotonic() - started_at_s - 0.3)
        assert not (reporting.done() or changing.done())
        assert 90 < rate_gbps < 105

    initial_policies = build_policy((200, 56, 0), 100)
    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_frequent_changes_of_a_share_pass_no_excess_traffic():
    """The policer's token bucket is full after each change, which alone would pass 60% more."""

    async def change_share(testbed):
        for share in itertools.cycle([0.5, 0.51]):
            await asyncio.sleep(0.15)
            await testbed.apply_change(0, policer_share=np.full((2, 3), share))

    async def run(testbed):
        await start_diamond(testbed, build_policy((256, 0, 0)), 190)
        reporting = asyncio.create_task(testbed.drivers[0].run(Mock()))
        changing = asyncio.create_task(change_share(testbed))
        await testbed.send_traffic(0.7)
        started_at_s, traffic = time.monotonic(), await measure_for(testbed, 3)
        assert not (reporting.done() or changing.done())
        assert 90 < traffic.offered[0] / (time.monotonic() - started_at_s - 0.3) < 108

    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


def test_a_slice_policer_drops_the_lowest_class():
    """Routers 1 and 2 are in one slice, and share its policer on the link from 1 to 0."""

    async def run(testbed):
        await testbed.apply_all()
        await testbed.apply_change(1, policer_share=np.full((2, 2), 0.5))
        for router, endpoint, path, traffic_class, rate_gbps in (
            (1, 0, [1], TrafficClass.BULK, 200),
            (2, 3, [3, 1, 4], TrafficClass.INTERACTIVE, 40),
        ):
            policies = build_policy([256], paths=[path], endpoint=endpoint)
            policies = replace(policies, traffic_class=np.array([traffic_class], np.int8))
            await testbed.apply_change(router, policies=policies)
            testbed.senders[router].set_rates(policies.scatter_rates(np.array([rate_gbps]), (3, 4)))
        reporting = asyncio.create_task(testbed.drivers[1].run(Mock()))
        await testbed.send_traffic(0.5)
        started_at_s, traffic = time.monotonic(), await measure_for(testbed, 2)
        assert traffic.host_received[3] == approx(80, rel=0.02)
        assert 40 < traffic.offered[1] / (time.monotonic() - started_at_s - 0.3) < 55

        testbed.senders[1].set_rates(np.eye(3, 4, -2) * 45)  # It fits without the other class.
        testbed.senders[2].set_rates(np.zeros((3, 4)))
        await testbed.send_traffic(2)
        assert (await measure_for(testbed, 1)).host_received[0] == approx(45, rel=0.02)
        assert not reporting.done()

    chain = build_topology([(0, 1, 100, 1), (1, 2, 100, 1), (0, 3, 100, 1)])
    with PacketTestbed(chain, latency_bound=LatencyBound()) as testbed:
        asyncio.run(run(testbed))


def test_packets_without_ports_take_the_heaviest_path():
    async def run(testbed):
        await testbed.apply_all()
        for path, (socket_type, protocol, payload_bytes) in itertools.product(range(3), packets):
            await testbed.apply_change(0, policies=build_policy(np.roll([254, 1, 1], path)))
            with enter_namespace(testbed.network.layout.get_host_namespace(0)):
                sender = socket.socket(type=socket_type, proto=protocol)
            with sender, testbed.measure_traffic() as traffic:
                sender.sendto(bytes(payload_bytes), ("10.0.3.2", 5000))
            assert np.flatnonzero(traffic.offered[FIRST_ARCS]).tolist() == [path]

    packets = (socket.SOCK_DGRAM, 0, 4000), (socket.SOCK_RAW, socket.IPPROTO_GRE, 500)
    with PacketTestbed(DIAMOND) as testbed:
        asyncio.run(run(testbed))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fragments have no source port")
def test_all_fragments_of_a_datagram_take_the_path_of_its_connection():
    async def find_used_arcs(testbed, port, payload_bytes):
        with enter_namespace(testbed.network.layout.get_host_namespace(0)):
            sender = socket.socket(type=socket.SOCK_DGRAM)
        with sender, testbed.measure_traffic() as traffic:
            sender.bind(("", port))
            sender.sendto(bytes(payload_bytes), ("10.0.3.1", 5000))
            received = await asyncio.get_running_loop().sock_recv(receiver, 10_000)
            assert len(received) == payload_bytes
        return tuple(np.flatnonzero(traffic.offered[FIRST_ARCS]))

    async def run(testbed):
        await start_diamond(testbed, build_policy((64, 64, 128)), 0)
        used_arcs = set()
        for port in 40_000, 40_002, 40_004:
            used_arcs.add(arcs := await find_used_arcs(testbed, port, 500))
            assert await find_used_arcs(testbed, port, 4000) == arcs
        assert used_arcs == {(0,), (1,), (2,)}

    with PacketTestbed(DIAMOND) as testbed:
        with enter_namespace(testbed.network.layout.get_host_namespace(3)):
            receiver = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        with receiver:
            receiver.bind(("", 5000))
            asyncio.run(asyncio.wait_for(run(testbed), 60))
