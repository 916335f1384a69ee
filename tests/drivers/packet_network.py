"""Open vSwitch drivers on a packet network, without agents. The kernel measures the traffic."""

import asyncio
import math
import os
import time
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import UNSET

from checking.kernel_counters import KernelCounters
from geltrun.drivers.ovs.driver import OvsDriver
from geltrun.lab.packets.network import create_network
from geltrun.lab.packets.sender import BATCH_INTERVAL_S, PacketSender
from geltrun.lab.packets.system import list_missing_requirements
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.device import DesiredState
from geltrun.model.ingress import IngressState
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, Routing
from geltrun.model.settings import ClusterSettings, Mode

KBPS_PER_GBPS = 80.0  # 10 packets a second
BYTES_PER_GIGABIT = KBPS_PER_GBPS * 125


def require_packet_network():
    """Skip the test on a machine that cannot run one. In CI as root, nothing may be missing."""
    if missing := list_missing_requirements():
        is_required = os.environ.get("CI") == "true" and any("package" in each for each in missing)
        (pytest.fail if is_required else pytest.skip)(f"it needs {' and '.join(missing)}")


class PacketTestbed(ExitStack):
    """Router 0 is in slice 0, and the others are in slice 1."""

    def __init__(self, topology, mode=Mode.BUDGETED, latency_bound=UNSET):
        super().__init__()
        require_packet_network()
        self.topology, self._mode = topology, mode
        routers = range(topology.router_count)
        network = Network(topology, 2, np.minimum(routers, 1), 12, 100, latency_bound)
        share = np.ones((2, topology.arc_count))
        self.states = []
        for router in routers:
            own_share = share[:, topology.find_outgoing_arcs(router)]
            routing = Routing(NO_POLICIES, NO_ALLOWANCE)
            config = RouterConfig("id", network, router, share, own_share, routing)
            none = frozenset()
            self.states.append(
                DesiredState(
                    config, NO_POLICIES, math.inf, own_share, none, none, IngressState.READY
                )
            )
        self.network = self.enter_context(create_network(topology, KBPS_PER_GBPS))
        layout = self.network.layout
        self.counters = self.enter_context(KernelCounters(layout, topology))
        self.senders = [
            self.enter_context(closing(PacketSender(layout, topology, each))) for each in routers
        ]
        self.drivers = [self.build_driver(router) for router in routers]

    def build_driver(self, router):
        context = SimpleNamespace(settings=ClusterSettings(self._mode))
        switch = self.network.layout.get_switch(router)
        return OvsDriver(context, self.states[router].config, switch)

    async def apply_all(self):
        for router in range(len(self.drivers)):
            await self.apply_change(router)

    async def apply_change(self, router, **changes):
        self.states[router] = replace(self.states[router], **changes)
        await self.drivers[router].apply_state(self.states[router])

    async def send_traffic(self, duration_s):
        """Send that many seconds of each sender's traffic, even if a busy machine takes longer."""
        started_at_s = time.monotonic()
        for index in range(round(duration_s / BATCH_INTERVAL_S)):
            for sender in self.senders:
                sender.send_packets(BATCH_INTERVAL_S)
            await asyncio.sleep(started_at_s + (index + 1) * BATCH_INTERVAL_S - time.monotonic())

    @contextmanager
    def measure_traffic(self):
        """Yield an object that afterwards has the gigabits of each field of ``KernelSample``."""
        result, first = SimpleNamespace(), self.counters.read_sample()
        yield result
        time.sleep(0.3)  # for the packets in queues
        last = self.counters.read_sample()
        for name in "offered", "dropped", "host_sent", "host_received":
            setattr(result, name, (getattr(last, name) - getattr(first, name)) / BYTES_PER_GIGABIT)
