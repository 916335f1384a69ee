"""The networks on which ``test_contract`` runs. To test another driver, subclass ``Testbed``."""

import asyncio
import math
from abc import ABC, abstractmethod
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, replace
from types import SimpleNamespace

import numpy as np

from geltrun.clock import node_clock
from geltrun.drivers.ovs.driver import OvsDriver
from geltrun.lab.dataplane.emulated import EmulatedDataPlane
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.device import DesiredState
from geltrun.model.flows import SiteConditions
from geltrun.model.ingress import IngressState
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import BYTES_PER_GIGABIT
from tests.drivers.fake_device import FakeNetwork
from tests.drivers.packet_network import PacketTestbed
from tests.topologies import build_topology

# Router 0 reaches router 3 by arcs 0 and 2, or by arcs 4 and 6. It alone is in slice 0.
TOPOLOGY = build_topology([(0, 1, 100, 1), (1, 3, 100, 1), (0, 2, 100, 1), (2, 3, 100, 1)])
NETWORK = Network(TOPOLOGY, 2, np.int32([0, 1, 1, 1]), 2, 100)
ROUTERS = range(TOPOLOGY.router_count)
SAMPLE_INTERVAL_S = 0.002


@dataclass(frozen=True)
class Traffic:
    """Of one second or so. The extremes are over the shortest periods that can be measured."""

    sent_gbps: np.ndarray  # [arc], after the policer
    delivered_gbps: np.ndarray  # [router]
    max_sent_gbps: np.ndarray
    min_delivered_gbps: np.ndarray


class Reports:
    """A ``DriverListener`` that keeps the last report of each kind."""

    def __init__(self):
        self.failed_links, self.offered_gbps, self._counters = None, None, None

    def set_conditions(self, offered_gbps, failed_links):
        self.offered_gbps, self.failed_links = offered_gbps, set(failed_links)

    def set_failed_links(self, failed_links):
        self.failed_links = set(failed_links)

    def receive_counters(self, offered_byte_count, counted_at_s):
        first_count, first_at_s = self._counters or (offered_byte_count, -math.inf)
        if (duration_s := counted_at_s - first_at_s) >= 0.5:
            self._counters = offered_byte_count, counted_at_s
            self.offered_gbps = (offered_byte_count - first_count) / BYTES_PER_GIGABIT / duration_s

    def receive_reading(self, reading_gbps):
        pass

    receive_short_reading = receive_reading

    def record_state_loss(self):
        pass


class Testbed(AsyncExitStack, ABC):
    """Runs a driver for each router of ``TOPOLOGY``, and stands in for the agents."""

    __test__ = False
    tolerance_gbps = 1e-6
    outlives_driver = True  # whether a device keeps its state when its driver ends

    async def __aenter__(self):
        self.states = list(map(build_initial_state, ROUTERS))
        self.drivers, self.reports, self._tasks = {}, {}, {}
        for router in ROUTERS:
            self.start_driver(router)
            self.push_async_callback(self.stop_driver, router)
            await self.apply_change(router)
        return self

    @abstractmethod
    def build_driver(self, config): ...

    @abstractmethod
    def set_offered(self, router, offered_gbps):
        """Offer ``offered_gbps[site]`` from now on."""

    @abstractmethod
    def set_failed_links(self, links): ...

    @abstractmethod
    async def measure_traffic(self):
        """Return the ``Traffic`` from now on, without asking a driver if that is possible."""

    def start_driver(self, router):
        self.drivers[router] = driver = self.build_driver(self.states[router].config)
        self.reports[router] = Reports()
        self._tasks[router] = asyncio.create_task(driver.run(self.reports[router]))

    async def stop_driver(self, router):
        self._tasks[router].cancel()
        with suppress(asyncio.CancelledError):
            await self._tasks[router]

    async def apply_change(self, router, **changes):
        self.states[router] = replace(self.states[router], **changes)
        await self.drivers[router].apply_state(self.states[router])


def build_initial_state(router):
    share = np.ones((2, TOPOLOGY.arc_count))
    own_share, routing = (
        share[:, TOPOLOGY.find_outgoing_arcs(router)],
        Routing(NO_POLICIES, NO_ALLOWANCE),
    )
    config = RouterConfig("square", NETWORK, router, share, own_share, routing)
    no_links = frozenset()
    return DesiredState(
        config, NO_POLICIES, math.inf, own_share, no_links, no_links, IngressState.READY
    )


async def sample_traffic(read_traffic, sample_count):
    samples = []
    for _ in range(sample_count):
        samples.append(read_traffic())
        await asyncio.sleep(SAMPLE_INTERVAL_S)
    sent_gbps, delivered_gbps = map(np.array, zip(*samples, strict=True))
    return Traffic(
        sent_gbps.mean(0), delivered_gbps.mean(0), sent_gbps.max(0), delivered_gbps.min(0)
    )


class FakeTestbed(Testbed):
    def __init__(self):
        super().__init__()
        self._network = FakeNetwork(NETWORK, write_duration_s=0.01, failure_probability=0.2)

    def build_driver(self, config):
        return self._network.build_driver(None, config)

    def set_offered(self, router, offered_gbps):
        self._network.count_bytes()
        self._network.devices[router].offered_gbps = offered_gbps

    def set_failed_links(self, links):
        self._network.failed_links = set(links)

    async def measure_traffic(self):
        return await sample_traffic(self._network.compute_traffic, 200)

    async def apply_change(self, router, **changes):
        while True:
            with suppress(ConnectionError):
                return await super().apply_change(router, **changes)


class EmulatorTestbed(Testbed):
    outlives_driver = False

    def __init__(self):
        super().__init__()
        settings = ClusterSettings(epoch_s=node_clock.read_time(), cycle_s=0.1)
        self._context = SimpleNamespace(settings=settings, event_log=[])
        self._offered_gbps, self._failed_links = np.zeros((len(ROUTERS),) * 2), set()

    async def __aenter__(self):
        await super().__aenter__()
        for tail, head in zip(TOPOLOGY.arc_tail.tolist(), TOPOLOGY.arc_head.tolist(), strict=True):
            self.callback(asyncio.create_task(self._carry_flows(tail, head)).cancel)
        self.set_failed_links(())
        return self

    def build_driver(self, config):
        return EmulatedDataPlane(self._context, config)

    def set_offered(self, router, offered_gbps):
        self._offered_gbps[router] = offered_gbps
        self.set_failed_links(self._failed_links)

    def set_failed_links(self, links):
        self._failed_links = set(links)
        for router, driver in self.drivers.items():
            own_links = tuple(self._failed_links.intersection(TOPOLOGY.find_router_links(router)))
            offered_gbps = self._offered_gbps[router].copy()
            driver.schedule_conditions(
                SiteConditions(node_clock.read_time(), offered_gbps, own_links)
            )

    async def measure_traffic(self):
        await asyncio.sleep(0.5)  # A change crosses one link in each step of 25 ms.
        return await sample_traffic(self._read_traffic, 200)

    def _read_traffic(self):
        sent_gbps, delivered_gbps = np.zeros(TOPOLOGY.arc_count), np.zeros(len(ROUTERS))
        for router, driver in self.drivers.items():
            each = driver.get_measurements(node_clock.read_time())
            load_gbps = (each.slice_load_gbps - each.policer_drop_gbps).sum(axis=0)
            sent_gbps[TOPOLOGY.find_outgoing_arcs(router)] = np.minimum(
                load_gbps, each.capacity_gbps
            )
            delivered_gbps[router] = each.delivered_gbps
        return sent_gbps, delivered_gbps

    async def _carry_flows(self, tail, head):
        async def stream_flows(generate_updates):
            async for update in generate_updates():
                receiver.forwarder.receive_update(tail, update, node_clock.read_time())
                receiver._reschedule_timer()

        receiver = self.drivers[head]
        await self.drivers[tail].stream_flows(head, SimpleNamespace(stream_flows=stream_flows))


class OvsTestbed(Testbed):
    """The kernel counts the packets. A meter admits its burst on top of its rate."""

    tolerance_gbps = 3.0

    async def __aenter__(self):
        self._packets = self.enter_context(PacketTestbed(TOPOLOGY))
        self._sender = asyncio.create_task(self._packets.send_traffic(3600))
        self.callback(lambda: self._sender.cancel())
        return await super().__aenter__()

    def build_driver(self, config):
        context = SimpleNamespace(settings=ClusterSettings())
        return OvsDriver(context, config, self._packets.network.layout.get_switch(config.site))

    def set_offered(self, router, offered_gbps):
        self._packets.senders[router].set_rates(offered_gbps)

    def set_failed_links(self, links):
        self._packets.network.set_failed_links(links)

    async def measure_traffic(self):
        """Count exactly one second of traffic, even on a busy machine."""
        self._sender.cancel()
        await asyncio.sleep(0.2)  # for the packets in queues
        with self._packets.measure_traffic() as traffic:
            await self._packets.send_traffic(1.0)
        self._sender = asyncio.create_task(self._packets.send_traffic(3600))
        return Traffic(*[traffic.offered, traffic.host_received] * 2)
