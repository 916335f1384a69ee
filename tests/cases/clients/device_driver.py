"""A driver for an emulated device, and the harness for a cluster of one slice that uses it.

Every device reads ``schedule.json`` and shares its flows with the others through files, so loads,
deliveries and counters follow the policies in force. The schedule has the lists ``traffic``
(start_s, end_s, source, target, Gbps) and ``failures`` (start_s, end_s, link), in seconds from
cycle 0. Its optional keys are ``detection_delay_s``, ``has_deliveries`` and ``unreadable_periods``
(start_s, end_s), in which ``read_state`` raises an error.
"""

import asyncio
import json
import time
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.model.arrays import resize_with_zeros
from geltrun.router.data_plane import DataPlane

BYTES_PER_GIGABIT = 1.25e8
POLL_INTERVAL_S = 0.02


class Device(DataPlane):
    def __init__(self, context, config):
        super().__init__(context, config)
        self._schedule = json.loads(Path("schedule.json").read_text())
        self._unreadable_periods = self._schedule.get("unreadable_periods", ())
        self._topology = config.network.topology
        self._offered_gbps = np.zeros(self._topology.site_count)
        self._admitted_gbps = np.zeros(self._topology.site_count)
        self._byte_counts = np.zeros((2, self._topology.site_count))
        self._counted_at_s, self._flows = time.time(), None

    async def run(self, listener):
        reported, read_at_s = None, 0.0
        while True:
            self._count_bytes()
            elapsed_s = time.time() - self.context.settings.epoch_s
            self._offered_gbps = np.zeros(self._topology.site_count)
            for start_s, end_s, source, target, gbps in self._schedule["traffic"]:
                is_routable = source == self.config.site and target < self._topology.site_count
                if is_routable and start_s <= elapsed_s < end_s:
                    self._offered_gbps[target] += gbps
            self._update_flows()
            failed_links = self._list_failed_links(self._schedule.get("detection_delay_s", 0))
            if (conditions := (self._offered_gbps.tolist(), failed_links)) != reported:
                reported = conditions
                listener.set_conditions(self._offered_gbps, failed_links)
            if time.time() > read_at_s + 1:
                read_at_s = time.time()
                listener.receive_reading(self._offered_gbps)
            await asyncio.sleep(POLL_INTERVAL_S)

    def set_config(self, config, now_s):
        super().set_config(config, now_s)
        self._topology = config.network.topology
        self._offered_gbps, self._admitted_gbps, self._byte_counts = (
            resize_with_zeros(each, self._topology.site_count)
            for each in (self._offered_gbps, self._admitted_gbps, self._byte_counts)
        )

    def set_policies(self, policies, expires_at_s, now_s):
        super().set_policies(policies, expires_at_s, now_s)
        self._count_bytes()
        self._update_flows()

    def read_state(self, status, allowance, now_s):
        elapsed_s = time.time() - self.context.settings.epoch_s
        if any(start_s <= elapsed_s < end_s for start_s, end_s in self._unreadable_periods):
            raise ConnectionError("the device's telemetry does not respond")
        state = super().read_state(status, allowance, now_s)
        self._count_bytes()
        flows = [json.loads(path.read_text()) for path in Path().glob("flows-*.json")]
        load_gbps, delivered_gbps = (
            sum(resize_with_zeros(np.array(each[index]), length) for each in flows)
            for index, length in enumerate((self._topology.arc_count, self._topology.site_count))
        )
        down_links = {*self.down_links, *self._list_failed_links()}
        has_deliveries = self._schedule.get("has_deliveries", False)
        return replace(
            state,
            offered_gbps=self._offered_gbps,
            offered_byte_count=self._byte_counts[0].astype(np.uint64),
            admitted_byte_count=self._byte_counts[1].astype(np.uint64),
            capacity_gbps=self._topology.compute_arc_capacity(down_links)[state.outgoing_arc],
            slice_load_gbps=load_gbps[None, state.outgoing_arc],
            delivered_gbps=float(delivered_gbps[self.config.site]) * has_deliveries,
        )

    def _list_failed_links(self, delay_s=0.0):
        elapsed_s = time.time() - self.context.settings.epoch_s
        own_links = self._topology.find_site_links(self.config.site)
        return [
            link
            for start_s, end_s, link in self._schedule.get("failures", ())
            if link in own_links and start_s + delay_s <= elapsed_s < end_s
        ]

    def _count_bytes(self):
        previous_s, self._counted_at_s = self._counted_at_s, time.time()
        rate_gbps = np.array([self._offered_gbps, self._admitted_gbps])
        self._byte_counts += rate_gbps * BYTES_PER_GIGABIT * (self._counted_at_s - previous_s)

    def _update_flows(self):
        paths = self.policies.paths
        flow_gbps = self.policies.compute_path_flow(self._offered_gbps)
        self._admitted_gbps = self.policies.scatter_rates(
            paths.sum_by_demand(flow_gbps), self._offered_gbps.shape
        )
        load_gbps = paths.compute_arc_load(flow_gbps, self._topology.arc_count)
        if (flows := [load_gbps.tolist(), self._admitted_gbps.tolist()]) != self._flows:
            self._flows, path = flows, Path(f"flows-{self.config.site}.tmp")
            path.write_text(json.dumps(flows))
            path.replace(path.with_suffix(".json"))


def start_devices(cluster, **schedule):
    """Start the controller of ``cluster``, and each router with the driver. No replayer runs."""
    (cluster.workspace.root / "schedule.json").write_text(json.dumps(schedule))
    environment = {"PYTHONPATH": str(Path(__file__).parent), "PYTHONDONTWRITEBYTECODE": "1"}
    cluster.start_node("controller-0")
    for name in cluster.routers:
        cluster.start_node(name, "--data-plane", "device_driver:Device", environment=environment)
    cluster.wait_for_plans()
