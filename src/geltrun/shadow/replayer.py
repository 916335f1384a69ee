"""The replayer of a shadow cluster. It polls Prometheus for one controller and its routers.

While polls fail, the routers keep their last traffic and the controller's read stays open. Its
plans then expire, as they would in a deployment without telemetry.
"""

import asyncio
import logging
import math
from collections.abc import AsyncGenerator, Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np

from geltrun.clock import node_clock
from geltrun.lab.ingress.announcements import AnnouncementWatcher
from geltrun.model.errors import InputError, RunError
from geltrun.model.events import TrafficPolled
from geltrun.model.flows import SiteConditions
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Scenario
from geltrun.model.topology import Topology
from geltrun.model.traffic import CounterReads
from geltrun.node.context import NodeContext
from geltrun.node.metrics import Metric, Sample, label_samples
from geltrun.protocols.rpc.streams import ForwardingClient
from geltrun.protocols.rpc.telemetry_service import TelemetryService
from geltrun.shadow.emulated_network import has_same_routers, read_emulated_network
from geltrun.shadow.live_traffic import LiveTraffic
from geltrun.shadow.prometheus.matrix import Measurement, build_demands
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.shadow.site_limits import SiteLimits
from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import read_json, write_json
from geltrun.storage.selection import DeploymentCatalog

# Traffic is stale after this many poll intervals, even if no query has timed out yet.
STALE_POLL_COUNT = 3
# While more of the offered traffic is held, the traffic is unknown and the report omits it.
MAX_HELD_FRACTION = 0.05
DEPLOYMENT_POLL_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


async def serve_live_replayer(context: NodeContext, source_path: Path) -> None:
    """Run the replayer until the task is cancelled."""
    source = read_json(source_path, TrafficSource)
    network = read_emulated_network(context.cluster_directory)
    sites = network.find_slice_routers(context.node.index)
    replayer = _LiveReplayer(context, source, sites, network.topology)
    context.sample_sources.append(replayer.collect_samples)
    service = TelemetryService(context, replayer.read_counters, replayer.get_error)
    async with context.serve(service.add_to_server), asyncio.TaskGroup() as tasks:
        tasks.create_task(replayer.poll_forever())
        tasks.create_task(replayer.watcher.run())
        tasks.create_task(replayer.follow_circuits(network.topology))
        for site in sites:
            tasks.create_task(replayer.stream_conditions(site))
            tasks.create_task(replayer.follow_moves(site))


class _LiveReplayer:
    def __init__(
        self,
        context: NodeContext,
        source: TrafficSource,
        sites: list[int],
        topology: Topology,
    ) -> None:
        self._site_names = topology.site_names
        no_traffic = build_demands(np.zeros((0, 0))).build_series(np.zeros((0, 0)), 0.0, 1.0)
        self.watcher = AnnouncementWatcher(
            context, Scenario(topology, no_traffic, no_traffic), sites
        )
        self._moved_at_s = dict.fromkeys(sites, -math.inf)  # by router
        self._context = context
        self._source = source
        self._stored_series_count = source.series_count
        self._site_limits = SiteLimits(source, context.deployment_directory)
        self._sites = sites
        self._traffic = LiveTraffic(source.mapping.shape, topology, context.settings, source.poll_s)
        self._has_polled = asyncio.Condition()
        self._series_counts: dict[str, int] = {}
        self._warnings: list[str] = []
        self._error: str | None = "the first poll of Prometheus is in progress"
        self._has_served_read = False

    async def poll_forever(self) -> None:
        while True:
            started_at_s = node_clock.read_time()
            try:
                await asyncio.to_thread(self._site_limits.update_source)
                measurement = await self._source.measure_traffic()
                await asyncio.to_thread(self._store_series_count)
                self._record_poll(measurement)
                self._error = next(iter(measurement.label_errors), None)
            except (InputError, RunError) as error:
                logger.warning("%s", error)
                self._error = str(error)
            async with self._has_polled:
                self._has_polled.notify_all()
            poll_s = self._source.poll_s
            await asyncio.sleep(
                min(self._get_due_time(started_at_s) + poll_s - node_clock.read_time(), poll_s)
            )

    def get_error(self) -> str | None:
        age_s = node_clock.read_time() - self._traffic.polled_at_s
        if self._error is None and age_s > STALE_POLL_COUNT * self._source.poll_s:
            return f"Prometheus has not responded for {age_s:.0f} s"
        return self._error or self._describe_held_traffic()

    def _describe_held_traffic(self) -> str | None:
        held_gbps, offered_gbps = self._traffic.held_gbps, self._traffic.offered_gbps.sum()
        if held_gbps.sum() <= MAX_HELD_FRACTION * offered_gbps:
            return None
        source, *_, target = map(int, np.unravel_index(held_gbps.argmax(), held_gbps.shape))
        return (
            f"{held_gbps.sum() / offered_gbps:.0%} of the traffic is unknown and keeps its last"
            f" rate, most of all {self._site_names[source]} > {self._site_names[target]}:"
            " a counter is unchanged, missing or invalid"
        )

    async def read_counters(
        self, first_cycle: int, last_cycle: int, offset_s: float, _reader: str
    ) -> list[CounterReads]:
        """A controller that may lack an earlier read of these counters gets two."""
        settings = self._context.settings
        read_at_s = settings.get_time(last_cycle, offset_s)
        await asyncio.sleep(read_at_s - node_clock.read_time())
        await self._wait_for_poll(self._get_due_time(node_clock.read_time()))
        has_earlier_read = self._has_served_read and first_cycle == last_cycle
        self._has_served_read = True
        reads = self._traffic.list_reads(
            max(last_cycle, settings.get_cycle(node_clock.read_time()))
        )
        return reads[-1:] if has_earlier_read else reads

    async def stream_conditions(self, site: int) -> None:
        async def generate_conditions() -> AsyncGenerator[SiteConditions]:
            await self._wait_for_poll(-math.inf)
            while True:
                conditions = self._traffic.build_conditions(site, self._moved_at_s[site])
                yield conditions
                await self._wait_for_change(site, conditions.effective_at_s)

        context = self._context
        async with context.open_channel(NodeId(Role.ROUTER, site)) as channel:
            await ForwardingClient(channel, context.node).stream_conditions(generate_conditions)

    async def follow_circuits(self, first_topology: Topology) -> None:
        """A router takes traffic only while the deployment in force gives it a way out."""
        catalog, read_directory = DeploymentCatalog(self._context.deployment_directory), None
        while first_topology.has_routers:
            with suppress(InputError, OSError):  # Its files may still be arriving.
                if (directory := catalog.find_active_directory()) != read_directory:
                    topology = (await asyncio.to_thread(read_network, directory)).topology
                    if has_same_routers(topology, first_topology):
                        self.watcher.set_circuits(topology)
                    read_directory = directory
            await asyncio.sleep(DEPLOYMENT_POLL_INTERVAL_S)

    async def follow_moves(self, router: int) -> None:
        """Apply each change of the router's part of its site's traffic, as after a drain."""
        emulator, has_moved = self.watcher.emulator, self.watcher.move_events[router]
        while emulator.has_moves:
            now_s = self._moved_at_s[router] = node_clock.read_time()
            fractions = emulator.timeline.get_fractions(self._context.settings.get_offset(0, now_s))
            self._traffic.ingress_fraction[router] = fractions[router]
            async with self._has_polled:
                self._has_polled.notify_all()
            await has_moved.wait()
            has_moved.clear()
            await asyncio.sleep(emulator.delay_s)

    def collect_samples(self) -> Iterator[Sample]:
        yield Sample(Metric.SHADOW_POLL_TIMESTAMP_SECONDS, max(self._traffic.polled_at_s, 0.0))
        yield Sample(Metric.SHADOW_HELD_PAIRS, self._traffic.held_pair_count)
        yield from label_samples(Metric.SHADOW_SERIES, self._series_counts.items())

    def _get_due_time(self, now_s: float) -> float:
        """Return the time at which the latest poll was due."""
        return now_s - (now_s - self._context.settings.epoch_s) % self._source.poll_s

    async def _wait_for_poll(self, after_s: float) -> None:
        async with self._has_polled:
            await self._has_polled.wait_for(lambda: self._traffic.polled_at_s > after_s)

    async def _wait_for_change(self, router: int, after_s: float) -> None:
        async with self._has_polled:
            await self._has_polled.wait_for(
                lambda: max(self._traffic.polled_at_s, self._moved_at_s[router]) > after_s
            )

    def _store_series_count(self) -> None:
        """After a restart, a partial result is compared with the stored count."""
        if self._source.series_count != self._stored_series_count:
            try:
                write_json(self._source, self._context.cluster_directory.traffic_source_path)
                self._stored_series_count = self._source.series_count
            except (OSError, RunError) as error:  # A full disk must not fail the poll.
                logger.warning("cannot store the number of series: %s", error)

    def _record_poll(self, measurement: Measurement) -> None:
        warnings = measurement.messages
        for warning in warnings:
            if warning not in self._warnings:
                logger.warning("%s", warning)
        self._series_counts, self._warnings = measurement.series_counts, warnings
        self._traffic.add_poll(measurement.rate_gbps, measurement.held_gbps, node_clock.read_time())
        router_gbps = self._traffic.compute_offered_rates()
        own_gbps = np.zeros(router_gbps.shape, np.float32)
        own_gbps[self._sites] = router_gbps[self._sites]
        demands = build_demands(np.where(own_gbps > 0, own_gbps, np.nan))
        self._context.event_log.append(TrafficPolled(self._traffic.polled_at_s, demands))
