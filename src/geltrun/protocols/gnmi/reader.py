"""A controller's counter reads, taken from every router with gNMI Get."""

import asyncio
import logging
import time
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

import grpc
import numpy as np
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from geltrun.clock import node_clock
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import MIN_READ_INTERVAL_S, Telemetry
from geltrun.protocols.gnmi.cache_detector import CacheDetector
from geltrun.protocols.gnmi.counter_history import CounterHistory
from geltrun.protocols.gnmi.counter_samples import (
    CLOCK_PATH,
    DEMANDS_PATH,
    CounterSample,
    decode_sample,
)

# Of one Get. It is also capped at an eighth of the cycle.
READ_TIMEOUT_S = 2.0
# A starting controller reads twice, at least this far apart. The same cap applies.
BASELINE_INTERVAL_S = 0.5
# Timestamps that disagree more with the local clock, as in a wrong unit, date no cache.
MAX_TIMESTAMP_ERROR_S = 0.2
DEMANDS_REQUEST = gnmi_pb2.GetRequest(
    path=[{"elem": [{"name": name} for name in path]} for path in (DEMANDS_PATH, CLOCK_PATH)],
    encoding=gnmi_pb2.JSON,
)

logger = logging.getLogger(__name__)


class _Router:
    def __init__(self, channel: grpc.aio.Channel, site_count: int) -> None:
        channel.get_state(try_to_connect=True)
        self.clock_change_s = 0.0  # the largest correction of a timestamp in the last read
        self.detector = CacheDetector()
        self._stub = gnmi_pb2_grpc.gNMIStub(channel)
        self._site_count = site_count
        self._clock_offset_s = time.monotonic() - node_clock.read_time()

    async def read_counters(self, timeout_s: float, detects_cache: bool) -> CounterSample:
        self.clock_change_s, deadline_s = 0.0, time.monotonic() + timeout_s
        sample = await self._fetch_sample(timeout_s)
        has_valid_ages = self.clock_change_s < MAX_TIMESTAMP_ERROR_S
        if detects_cache and self.detector.add_sample(sample, has_valid_ages):
            with suppress(grpc.aio.AioRpcError, ValueError):  # A lost probe loses no read.
                probe = await self._fetch_sample(max(deadline_s - time.monotonic(), 0.0))
                self.detector.add_probe(sample, probe, has_valid_ages)
        return sample

    async def _fetch_sample(self, timeout_s: float) -> CounterSample:
        """Return a sample on the local monotonic clock."""
        sent_at_s = time.monotonic()
        try:
            response = await self._stub.Get(DEMANDS_REQUEST, timeout=timeout_s)
        except grpc.aio.AioRpcError as error:
            if error.code() is not grpc.StatusCode.NOT_FOUND:
                raise
            # The router has never been offered traffic.
            return CounterSample(time.monotonic(), np.zeros(0, np.int32), *np.zeros((2, 0)))
        sample = decode_sample(response, self._site_count)
        # The router's timestamp only locates the sample between the request and the response.
        claimed_time_s = sample.time_s + self._clock_offset_s
        time_s = min(max(claimed_time_s, sent_at_s), time.monotonic())
        self._clock_offset_s += time_s - claimed_time_s
        self.clock_change_s = max(self.clock_change_s, abs(time_s - claimed_time_s))
        return replace(sample, time_s=time_s)


class GnmiReader:
    def __init__(
        self,
        channels: Sequence[grpc.aio.Channel],
        settings: ClusterSettings,
        max_timeout_s: float = READ_TIMEOUT_S,
        site_count: int | None = None,
        previous: "GnmiReader | None" = None,
    ) -> None:
        """``channels`` has one per router, and by default each router is a site.

        Each channel connects ahead of the first read. The samples of ``previous``, the reader of
        this process's last core, spare a cache its warm-up.
        """
        self._routers = [_Router(channel, site_count or len(channels)) for channel in channels]
        read_interval_s = MIN_READ_INTERVAL_S * settings.reaction_scale
        self._history = CounterHistory(len(channels), settings.gnmi_cache_s, read_interval_s)
        self._settings = settings
        self._max_timeout_s = min(max_timeout_s, settings.cycle_s / 8)
        self._has_baseline = False
        self._cached_routers: set[int] = set()
        if previous:
            self._history, self._cached_routers = previous._history, previous._cached_routers
            self._history.start_deployment(len(channels), site_count or len(channels))
            for router, earlier in zip(self._routers, previous._routers, strict=False):
                router.detector = earlier.detector

    def record_steps(self, pair_key: IntArray, scenario_time_s: FloatArray) -> None:
        """Take the estimator's steps, which a mean over earlier samples would undo."""
        settings = self._settings
        start_s = settings.epoch_s - node_clock.read_time() + time.monotonic()
        time_s = start_s + scenario_time_s * settings.cycle_s / settings.interval_s
        self._history.record_steps(pair_key, time_s)

    async def read(
        self, first_cycle: int, last_cycle: int, timeout_s: float, offset_s: float = 0.0
    ) -> list[Telemetry]:
        """Return some earlier reads, then the counters at ``offset_s`` into ``last_cycle``.

        ``first_cycle`` is ignored, because routers keep no history. Without any answer, the list
        is empty.
        """
        settings, timeout_s = self._settings, min(timeout_s, self._max_timeout_s)
        read_at_s = settings.get_time(last_cycle, offset_s)
        all_sites = range(len(self._routers))
        if not self._has_baseline:
            self._has_baseline = bool(await self._read_routers(all_sites, timeout_s))
            read_at_s = max(read_at_s, node_clock.read_time() + min(BASELINE_INTERVAL_S, timeout_s))
        while (remaining_s := read_at_s - node_clock.read_time()) > 0:
            await asyncio.sleep(min(remaining_s, 1.0))
        time_s = settings.to_scenario_seconds(node_clock.read_time())
        sites = await self._read_routers(all_sites, timeout_s)
        if not sites:  # An empty read would renew the leases from an old estimate.
            return []
        history = self._history
        gbps, faulty_sites = history.measure_rates()
        earlier, reads = history.integrate_rates(
            gbps, sites, last_cycle, time_s, settings.interval_s
        )
        _log_fault(faulty_sites, "a counter was reset or has an impossible value")
        # The step after an impossible one is skipped too, so that one should be short.
        await self._read_routers(faulty_sites, timeout_s)
        empty_sites = tuple(np.setdiff1d(sites, reads.source).tolist())
        # At the start of a cluster, no router has been offered traffic yet.
        is_complete = history.is_warmed_up & (gbps > 0).any()
        complete_sites = tuple(site for site in sites if is_complete[site])
        return [earlier, replace(reads, empty_sites=empty_sites, complete_sites=complete_sites)]

    async def _read_routers(self, sites: Sequence[int], timeout_s: float) -> list[int]:
        """Return the sites whose read was not lost."""
        samples, failures = dict[int, CounterSample](), dict[int, str]()
        detects_cache = not self._settings.gnmi_cache_s

        async def read_router(site: int) -> None:
            try:
                samples[site] = await self._routers[site].read_counters(timeout_s, detects_cache)
            except grpc.aio.AioRpcError as error:
                failures[site] = str(error.details())
            except ValueError as error:
                failures[site] = f"malformed response: {error}"

        await asyncio.gather(*map(read_router, sites))
        cached_sites = {site for site, each in enumerate(self._routers) if each.detector.is_cached}
        self._history.add_samples(samples, cached_sites)
        _log_fault(
            sorted(cached_sites - self._cached_routers),
            "a counter is cached under new timestamps, so its rate is a mean of many reads;"
            " pass the cache period as --gnmi-cache-seconds to configure",
        )
        self._cached_routers = cached_sites
        if failures:
            site, reason = min(failures.items())
            logger.warning("lost %d gNMI reads; router-%d: %s", len(failures), site, reason)
        max_change_s = 2 * self._settings.clock_error_s
        _log_fault(
            [site for site in sites if self._routers[site].clock_change_s > max_change_s],
            "a timestamp disagrees with the local clock",
        )
        return sorted(samples)


def _log_fault(sites: Sequence[int], fault: str) -> None:
    if sites:
        logger.warning("in %d gNMI reads, first of router-%d, %s", len(sites), sites[0], fault)
