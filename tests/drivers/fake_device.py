"""A network of slow and failing devices in memory, and their driver.

A device outlives its driver. It takes a state in three separate writes, each of which takes time
and can fail, before or after it has taken effect.
"""

import asyncio
import random
from dataclasses import dataclass, field, replace

import numpy as np

from geltrun.clock import node_clock
from geltrun.model.device import DesiredState, DeviceLimits, build_idle_measurements
from geltrun.model.traffic import BYTES_PER_GIGABIT
from geltrun.router.driver import Driver

POLL_INTERVAL_S = 0.02


@dataclass
class FakeDevice:
    offered_gbps: np.ndarray  # [site]
    state: DesiredState | None = None
    write_duration_s: float = 0.0
    failure_probability: float = 0.0  # of each write
    is_readable: bool = True
    apply_count: int = 0
    boot_count: int = 0
    byte_count: np.ndarray = field(default_factory=lambda: np.zeros(()))  # offered and admitted

    def compute_path_flow(self):
        is_expired = node_clock.read_time() >= self.state.expires_at_s
        return self.state.policies.compute_path_flow(self.offered_gbps) * (not is_expired)

    def compute_admitted_rates(self):
        if not self.state:
            return 0 * self.offered_gbps
        policies = self.state.policies
        policy_gbps = policies.paths.sum_by_demand(self.compute_path_flow())
        return policies.scatter_rates(policy_gbps, self.offered_gbps.shape)


class FakeNetwork:
    def __init__(self, network, **device_options):
        self._network, self._topology = network, network.topology
        self.devices = [
            FakeDevice(np.zeros(self._topology.site_count), **device_options)
            for _ in range(self._topology.router_count)
        ]
        self.failed_links = set()
        self.generator = random.Random(1)
        self.peak_gbps = np.zeros(self._topology.arc_count)  # sent, after any write
        self._counted_at_s = node_clock.read_time()

    def build_driver(self, context, config):
        return FakeDriver(context, config, self)

    def count_bytes(self):
        previous_s, self._counted_at_s = self._counted_at_s, node_clock.read_time()
        for device in self.devices:
            rate_gbps = np.array([device.offered_gbps, device.compute_admitted_rates()])
            duration_s = self._counted_at_s - previous_s
            device.byte_count = device.byte_count + rate_gbps * BYTES_PER_GIGABIT * duration_s

    def compute_traffic(self):
        """Return the Gbps that each arc sends, and that each router delivers."""
        topology, flows = self._topology, []
        for router, device in enumerate(self.devices):
            if device.state:
                paths = device.state.policies.paths
                arcs = np.split(paths.arc, paths.path_offset[1:-1])[: paths.path_count]
                slice_index = self._network.router_slice[router]
                rates_gbps = device.compute_path_flow()
                flows += [[slice_index, *each] for each in zip(arcs, rates_gbps, strict=True)]
        sent_gbps, delivered_gbps = np.zeros(topology.arc_count), np.zeros(topology.router_count)
        limit_gbps = self._compute_policer_limits()
        while flows:  # The square's paths reach each arc after the same number of hops.
            load_gbps = np.zeros(limit_gbps.shape)
            for slice_index, arcs, gbps in flows:
                load_gbps[slice_index, arcs[0]] += gbps
            fraction = np.minimum(limit_gbps / np.maximum(load_gbps, 1e-30), 1.0)
            sent_gbps += (load_gbps * fraction).sum(axis=0)
            for flow in flows:
                arc, flow[1] = flow[1][0], flow[1][1:]
                head = topology.arc_head[arc]
                flow[2] *= fraction[flow[0], arc] * (self._compute_capacity(head)[arc] > 0)
                delivered_gbps[head] += flow[2] * (len(flow[1]) == 0)
            flows = [flow for flow in flows if len(flow[1])]
        return sent_gbps, delivered_gbps

    def _compute_capacity(self, router):
        state = self.devices[router].state
        links = (
            state.blocked_links | self.failed_links if state else range(self._topology.link_count)
        )
        return self._topology.compute_arc_capacity(links)

    def _compute_policer_limits(self):
        limit_gbps = np.zeros((self._network.slice_count, self._topology.arc_count))
        for router, device in enumerate(self.devices):
            if device.state:
                arcs = self._topology.find_outgoing_arcs(router)
                capacity_gbps = self._compute_capacity(router)[arcs]
                limit_gbps[:, arcs] = device.state.policer_share * capacity_gbps
        return limit_gbps


class FakeDriver(Driver):
    limits = DeviceLimits(8, 4, 16, 0.01, expiry_lead_s=0.5)

    def __init__(self, context, config, network):
        super().__init__(context, config)
        self._network, self._device = network, network.devices[config.site]

    async def apply_state(self, state):
        self._device.apply_count += 1
        if old := self._device.state:
            await self._write_state(replace(old, policies=_lower_limits(old, state)))
            await self._write_state(replace(state, policies=_lower_limits(state, old)))
        await self._write_state(state)

    async def run(self, listener):
        own_links = set(self.config.network.topology.find_router_links(self.config.site))
        reported_links, boot_count = None, self._device.boot_count
        while True:
            if not self._device.is_readable:
                raise ConnectionResetError("the device closed the session")
            if boot_count != (boot_count := self._device.boot_count):
                listener.record_state_loss()
            if reported_links != (reported_links := own_links & self._network.failed_links):
                listener.set_failed_links(reported_links)
            now_s = node_clock.read_time()
            listener.receive_counters(self.get_measurements(now_s).offered_byte_count, now_s)
            await asyncio.sleep(POLL_INTERVAL_S)

    def get_measurements(self, now_s):
        self._network.count_bytes()
        offered_byte_count, admitted_byte_count = self._device.byte_count.astype(np.uint64)
        return replace(
            build_idle_measurements(self.config),
            offered_gbps=self._device.offered_gbps,
            offered_byte_count=offered_byte_count,
            admitted_byte_count=admitted_byte_count,
        )

    async def _write_state(self, state):
        device, network = self._device, self._network
        await asyncio.sleep(device.write_duration_s)
        has_failed = network.generator.random() < device.failure_probability
        if not has_failed or (device.failure_probability < 1 and network.generator.random() < 0.5):
            network.count_bytes()
            device.state = state
            network.peak_gbps = np.maximum(network.peak_gbps, network.compute_traffic()[0])
        if has_failed:
            raise ConnectionError("the device rejected the write")


def _lower_limits(state, other):
    """Return the policies of ``state``, each with the lower of its two limits."""
    policies, shape = state.policies, (state.config.network.topology.site_count,)
    other_gbps = policies.select_rates(
        other.policies.scatter_rates(other.policies.rate_limit_gbps, shape)
    )
    return replace(policies, rate_limit_gbps=np.minimum(policies.rate_limit_gbps, other_gbps))
