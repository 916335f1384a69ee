"""A controller's counter reads, taken from every router with one gNMI Get per cycle.

The estimator needs two values of a counter for a rate. So that neither a starting controller nor a
new demand waits a cycle for the second, a counter's first value comes with an inferred earlier one.
"""

import asyncio
import logging
import time
from collections.abc import Sequence
from dataclasses import dataclass

import grpc
import msgspec
import numpy as np
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_COUNT, CLASS_NAMES, NO_CLASSES, TrafficClass
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import CounterReads, Telemetry

# The most that a silent router delays a cycle. It is also capped at an eighth of the cycle.
READ_TIMEOUT_S = 2.0
# A starting controller reads twice, at least this far apart. The same cap applies.
BASELINE_INTERVAL_S = 0.5
DEMANDS_REQUEST = gnmi_pb2.GetRequest(
    path=[{"elem": [{"name": "geltrun"}, {"name": "demands"}]}], encoding=gnmi_pb2.JSON
)
# Added to every counter, so that an inferred value from before its start is not negative.
_COUNTER_OFFSET = 2.0**56
_NO_COUNTERS = np.zeros(0, np.int32)

logger = logging.getLogger(__name__)


class _ClassCounter(msgspec.Struct, rename="kebab", gc=False):
    name: str
    offered_octets: int


class _Demand(msgspec.Struct, rename="kebab", gc=False):
    site: int
    offered_octets: int
    classes: tuple[_ClassCounter, ...] = msgspec.field(default=(), name="class")


class _Demands(msgspec.Struct):
    demand: list[_Demand]


@dataclass(frozen=True, eq=False)
class _RouterRead:
    """A router's counters at ``time_s``. An unlisted counter is 0."""

    time_s: float
    counter: IntArray  # [demand], int32, ascending: target * CLASS_COUNT + class
    byte_count: FloatArray  # [demand]


class GnmiReader:
    def __init__(
        self,
        channels: Sequence[grpc.aio.Channel],
        settings: ClusterSettings,
        max_timeout_s: float = READ_TIMEOUT_S,
    ) -> None:
        """``channels`` has one channel per site. Each connects ahead of the first read."""
        self._stubs = [gnmi_pb2_grpc.gNMIStub(channel) for channel in channels]
        self._settings = settings
        self._max_timeout_s = min(max_timeout_s, settings.cycle_s / 8)
        self._last_reads: dict[int, _RouterRead] = {}  # by site
        self._reported_sites: set[int] = set()  # those that the estimator has had a read of
        for channel in channels:
            channel.get_state(try_to_connect=True)

    async def read(
        self, first_cycle: int, last_cycle: int, timeout_s: float, offset_s: float = 0.0
    ) -> list[Telemetry]:
        """Return the inferred earlier values, then the counters once ``last_cycle`` has started.

        ``first_cycle`` is ignored, because routers keep no history.
        """
        timeout_s = min(timeout_s, self._max_timeout_s)
        read_at_s = self._settings.get_time(last_cycle, offset_s)
        if not self._last_reads:
            read_at_s = max(read_at_s, time.time() + min(BASELINE_INTERVAL_S, timeout_s))
            self._last_reads = await self._read_routers(timeout_s)
        while (remaining_s := read_at_s - time.time()) > 0:
            await asyncio.sleep(min(remaining_s, 1.0))
        reads = await self._read_routers(timeout_s)
        earlier_reads = {
            site: self._infer_earlier_read(last, reads[site], site not in self._reported_sites)
            for site, last in sorted(self._last_reads.items())
            if site in reads and reads[site].time_s > last.time_s
        }
        self._last_reads |= reads
        self._reported_sites |= reads.keys()
        return [self._merge_reads(last_cycle, each) for each in (earlier_reads, reads)]

    async def _read_routers(self, timeout_s: float) -> dict[int, _RouterRead]:
        """Return the reads that were not lost, by ascending site."""
        reads, failures = {}, {}

        async def read_router(site: int) -> None:
            try:
                response = await self._stubs[site].Get(DEMANDS_REQUEST, timeout=timeout_s)
                reads[site] = _decode_read(response, len(self._stubs))
            except grpc.aio.AioRpcError as error:
                if error.code() is grpc.StatusCode.NOT_FOUND:
                    # The router has never been offered traffic.
                    reads[site] = _RouterRead(time.time(), _NO_COUNTERS, np.zeros(0))
                else:
                    failures[site] = str(error.details())
            except (IndexError, OverflowError, ValueError, msgspec.DecodeError) as error:
                failures[site] = f"malformed response: {error}"

        await asyncio.gather(*map(read_router, range(len(self._stubs))))
        if failures:
            site, reason = min(failures.items())
            logger.warning("lost %d gNMI reads; router-%d: %s", len(failures), site, reason)
        return dict(sorted(reads.items()))

    def _infer_earlier_read(
        self, last: _RouterRead, current: _RouterRead, is_first_read: bool
    ) -> _RouterRead:
        """Extrapolate the counters that the estimator has not seen to one cycle earlier."""
        last_byte_count = np.zeros(len(self._stubs) * CLASS_COUNT)
        last_byte_count[last.counter] = last.byte_count
        is_new = (last_byte_count[current.counter] == 0) | is_first_read
        counter, byte_count = current.counter[is_new], current.byte_count[is_new]
        bytes_per_s = (byte_count - last_byte_count[counter]) / (current.time_s - last.time_s)
        cycle_s = self._settings.cycle_s
        return _RouterRead(current.time_s - cycle_s, counter, byte_count - bytes_per_s * cycle_s)

    def _merge_reads(self, cycle: int, reads: dict[int, _RouterRead]) -> CounterReads:
        """Routers count on the node clock, and the estimator divides by scenario seconds."""
        settings = self._settings
        demand_counts = np.array([len(read.counter) for read in reads.values()], np.int64)
        read_time_s = [settings.to_scenario_seconds(read.time_s) for read in reads.values()]
        byte_count = np.concatenate([[], *(read.byte_count for read in reads.values())])
        byte_count = byte_count * (settings.interval_s / settings.cycle_s) + _COUNTER_OFFSET
        counter = np.concatenate([_NO_COUNTERS, *(read.counter for read in reads.values())])
        pair_class = (counter % CLASS_COUNT).astype(np.int8)
        return CounterReads(
            cycle,
            np.repeat(np.array(list(reads), np.int32), demand_counts),
            counter // CLASS_COUNT,
            (byte_count % 2.0**64).astype(np.uint64),
            np.repeat(read_time_s, demand_counts),
            pair_class if np.any(pair_class != TrafficClass.DEFAULT) else NO_CLASSES,
        )


def _decode_read(response: gnmi_pb2.GetResponse | None, site_count: int) -> _RouterRead:
    if response is None:
        raise ValueError("the message is not a GetResponse")
    notification = response.notification[0]
    demands = msgspec.json.decode(notification.update[0].val.json_val, type=_Demands).demand
    padded_target = np.array([-1, *[demand.site for demand in demands], site_count], np.int32)
    if (padded_target[1:] <= padded_target[:-1]).any():
        raise ValueError(f"the sites are not ascending indexes below {site_count}")
    counter = padded_target[1:-1] * CLASS_COUNT + int(TrafficClass.DEFAULT)
    byte_count = np.array([demand.offered_octets for demand in demands], np.uint64)
    if class_counts := {
        demand.site * CLASS_COUNT + CLASS_NAMES.index(each.name): each.offered_octets
        for demand in demands
        for each in demand.classes
    }:
        counter = np.array(sorted(class_counts), np.int32)
        byte_count = np.array([class_counts[index] for index in counter.tolist()], np.uint64)
    time_s = notification.timestamp / 1e9
    return _RouterRead(time_s, counter, byte_count.astype(np.float64))
