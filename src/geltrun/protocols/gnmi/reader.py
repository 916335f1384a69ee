"""A controller's counter reads, taken from every router with gNMI Get.

The estimator receives the integral of each counter's accepted rates, not the router's own values.
It needs two values for a rate, so a counter's first rate comes with a 0 from one cycle earlier.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

import grpc
import numpy as np
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from geltrun.clock import node_clock
from geltrun.model.classes import CLASS_COUNT, NO_CLASSES, TrafficClass
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import CounterReads, Telemetry
from geltrun.protocols.gnmi.counter_samples import DEMANDS_PATH, CounterSample, decode_sample
from geltrun.protocols.gnmi.rate_meter import BURST_SAMPLE_COUNT, MAX_CACHE_S, RateMeter

# Of one Get. It is also capped at an eighth of the cycle.
READ_TIMEOUT_S = 2.0
# A starting controller reads twice, at least this far apart. The same cap applies.
BASELINE_INTERVAL_S = 0.5
# A timestamp that is set for each response follows the local clock within this error.
MAX_TIMESTAMP_ERROR_S = 0.2
DEMANDS_REQUEST = gnmi_pb2.GetRequest(
    path=[{"elem": [{"name": name} for name in DEMANDS_PATH]}], encoding=gnmi_pb2.JSON
)

# A counter as the estimator receives it, in scenario seconds.
_TOTAL = np.dtype(
    [("site", "i4"), ("key", "i4"), ("byte_count", "f8"), ("time_s", "f8"), ("is_idle", "?")]
)
_Totals = np.ndarray[tuple[int, ...], np.dtype[np.void]]
# The estimator takes an omitted pair for idle and ignores a repeated read, so a counter without a
# rate repeats its total. Until its first rate that is 1 byte at this time, and the 0 is a reset.
_UNMEASURED_TIME_S = -1e9

logger = logging.getLogger(__name__)


class _Router:
    def __init__(self, channel: grpc.aio.Channel, site: int, site_count: int) -> None:
        channel.get_state(try_to_connect=True)
        self.site = site
        self.meter = RateMeter()
        self.clock_change_s = 0.0  # the largest correction of a timestamp in the last read
        self._stub = gnmi_pb2_grpc.gNMIStub(channel)
        self._site_count = site_count
        self._clock_offset_s = time.monotonic() - node_clock.read_time()
        self._totals = np.zeros(0, _TOTAL)
        self._last_timestamp_s = 0.0
        self._has_stale_timestamps = False

    async def measure_rates(self, timeout_s: float) -> None:
        self.clock_change_s = 0.0
        samples = [await self._fetch_sample(timeout_s)]
        if self.meter.needs_burst(samples[0]):
            samples += [await self._fetch_sample(timeout_s) for _ in range(BURST_SAMPLE_COUNT - 1)]
        self.meter.update(samples)

    def integrate_rates(self, time_s: float, interval_s: float) -> tuple[_Totals, _Totals]:
        """Return some earlier reads, and the totals at ``time_s``.

        A first rate needs a read of 0. The estimator accepts a stop after two equal reads.
        """
        key, rate = self.meter.key, self.meter.bytes_per_s
        if len(key) > len(self._totals):
            totals = np.full(
                len(key), np.array((self.site, 0, 1, _UNMEASURED_TIME_S, False), _TOTAL)
            )
            totals[np.searchsorted(key, self._totals["key"])] = self._totals
            totals["key"] = key
            self._totals = totals
        totals, has_rate = self._totals, ~np.isnan(rate)
        is_first = has_rate & (totals["time_s"] == _UNMEASURED_TIME_S)
        totals["byte_count"][is_first], totals["time_s"][is_first] = 0.0, time_s - interval_s
        stopped = totals[(rate == 0) & ~is_first & ~totals["is_idle"]]
        stopped["time_s"] = (stopped["time_s"] + time_s) / 2
        earlier = np.sort(np.concatenate([totals[is_first], stopped]), order="key")
        totals["is_idle"][has_rate] = rate[has_rate] == 0
        totals["byte_count"][has_rate] += (rate * (time_s - totals["time_s"]))[has_rate]
        totals["time_s"][has_rate] = time_s
        return earlier, totals[self.meter.is_listed]

    async def _fetch_sample(self, timeout_s: float) -> CounterSample:
        """Return a sample on the local monotonic clock."""
        sent_at_s = time.monotonic()
        try:
            response = await self._stub.Get(DEMANDS_REQUEST, timeout=timeout_s)
        except grpc.aio.AioRpcError as error:
            if error.code() is not grpc.StatusCode.NOT_FOUND:
                raise
            # The router has never been offered traffic.
            return CounterSample(time.monotonic(), np.zeros(0, np.int32), np.zeros(0))
        sample = decode_sample(response, self._site_count)
        # The router's timestamp only locates the sample between the request and the response.
        claimed_time_s = sample.time_s + self._clock_offset_s
        time_s = min(max(claimed_time_s, sent_at_s), time.monotonic())
        self._clock_offset_s += time_s - claimed_time_s
        self.clock_change_s = max(self.clock_change_s, abs(time_s - claimed_time_s))
        has_old_timestamp = 0 < sample.time_s == self._last_timestamp_s
        if self._last_timestamp_s and abs(time_s - claimed_time_s) > MAX_TIMESTAMP_ERROR_S:
            self._has_stale_timestamps = True
        self._last_timestamp_s = sample.time_s
        # The rounded time of the response can also repeat within a burst.
        unit_s = 1.0 if self._has_stale_timestamps else 1e-3
        is_rounded = abs(math.remainder(sample.time_s % 1, unit_s)) < 1e-6
        if not is_rounded and abs(sample.time_s - node_clock.read_time()) < MAX_CACHE_S:
            sample = replace(sample, cached_at_s=sample.time_s)
        return replace(sample, time_s=time_s, has_old_timestamp=has_old_timestamp)


class GnmiReader:
    def __init__(
        self,
        channels: Sequence[grpc.aio.Channel],
        settings: ClusterSettings,
        max_timeout_s: float = READ_TIMEOUT_S,
    ) -> None:
        """``channels`` has one channel per site. Each connects ahead of the first read."""
        self._routers = [_Router(each, site, len(channels)) for site, each in enumerate(channels)]
        self._settings = settings
        self._max_timeout_s = min(max_timeout_s, settings.cycle_s / 8)
        self._has_baseline = False
        self._has_live_counter = False  # of any router, in the last read

    async def read(
        self, first_cycle: int, last_cycle: int, timeout_s: float, offset_s: float = 0.0
    ) -> list[Telemetry]:
        """Return some earlier reads, then the counters at ``offset_s`` into ``last_cycle``.

        ``first_cycle`` is ignored, because routers keep no history. Without any answer, the list
        is empty.
        """
        settings, timeout_s = self._settings, min(timeout_s, self._max_timeout_s)
        read_at_s = settings.get_time(last_cycle, offset_s)
        if not self._has_baseline:
            self._has_baseline = bool(await self._read_routers(timeout_s))
            read_at_s = max(read_at_s, node_clock.read_time() + min(BASELINE_INTERVAL_S, timeout_s))
        while (remaining_s := read_at_s - node_clock.read_time()) > 0:
            await asyncio.sleep(min(remaining_s, 1.0))
        time_s = settings.to_scenario_seconds(node_clock.read_time())
        routers = await self._read_routers(timeout_s)
        if not routers:  # An empty read would renew the leases from an old estimate.
            return []
        results = [router.integrate_rates(time_s, settings.interval_s) for router in routers]
        reads = _merge_totals(last_cycle, [totals for _, totals in results])
        empty_sites = tuple(router.site for router in routers if not router.meter.is_listed.any())
        complete_sites = tuple(router.site for router in routers if self._has_live_counter)
        return [
            _merge_totals(last_cycle, [earlier for earlier, _ in results]),
            replace(reads, empty_sites=empty_sites, complete_sites=complete_sites),
        ]

    async def _read_routers(self, timeout_s: float) -> list[_Router]:
        """Return the routers whose read was not lost."""
        failures: dict[int, str] = {}

        async def read_router(router: _Router) -> None:
            try:
                await router.measure_rates(timeout_s)
            except grpc.aio.AioRpcError as error:
                failures[router.site] = str(error.details())
            except ValueError as error:
                failures[router.site] = f"malformed response: {error}"

        await asyncio.gather(*map(read_router, self._routers))
        if failures:
            site, reason = min(failures.items())
            logger.warning("lost %d gNMI reads; router-%d: %s", len(failures), site, reason)
        routers = [router for router in self._routers if router.site not in failures]
        self._has_live_counter = any(router.meter.has_live_counter for router in routers)
        if self._has_live_counter and self._has_baseline:
            for router in routers:
                router.meter.mark_unchanged_counters_idle()
        self._log_anomalies(routers)
        return routers

    def _log_anomalies(self, routers: list[_Router]) -> None:
        sites_by_anomaly = defaultdict(list)
        for router in routers:
            has_clock_step = router.clock_change_s > 2 * self._settings.clock_error_s
            if has_clock_step and not router.meter.has_cache_timestamps:
                sites_by_anomaly["a timestamp disagrees with the local clock"].append(router.site)
            for anomaly in router.meter.anomalies:
                sites_by_anomaly[anomaly].append(router.site)
        for anomaly, sites in sites_by_anomaly.items():
            logger.warning(
                "in %d gNMI reads, first of router-%d, %s", len(sites), sites[0], anomaly
            )


def _merge_totals(cycle: int, router_totals: list[_Totals]) -> CounterReads:
    totals = np.concatenate([np.zeros(0, _TOTAL), *router_totals])
    pair_class = (totals["key"] % CLASS_COUNT).astype(np.int8)
    return CounterReads(
        cycle,
        totals["site"].copy(),
        totals["key"] // CLASS_COUNT,
        (totals["byte_count"] % 2.0**64).astype(np.uint64),
        totals["time_s"].copy(),
        pair_class if np.any(pair_class != TrafficClass.DEFAULT) else NO_CLASSES,
    )
