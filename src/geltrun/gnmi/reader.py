"""A controller's counter reads, taken from every router with one gNMI Get per cycle."""

import asyncio
import logging
import time
from collections.abc import Sequence

import grpc
import msgspec
import numpy as np
from pygnmi.spec.v080 import gnmi_pb2, gnmi_pb2_grpc

from geltrun.model.arrays import IntArray
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import CounterReads, Telemetry

# The most that a silent router delays a cycle. It is also capped at an eighth of the cycle.
READ_TIMEOUT_S = 2.0
DEMANDS_REQUEST = gnmi_pb2.GetRequest(
    path=[{"elem": [{"name": "geltrun"}, {"name": "demands"}]}], encoding=gnmi_pb2.JSON
)

logger = logging.getLogger(__name__)


class _Demand(msgspec.Struct, rename="kebab", gc=False):
    site: int
    offered_octets: int


class _Demands(msgspec.Struct):
    demand: list[_Demand]


class _RouterRead(msgspec.Struct):
    target: IntArray  # [demand], ascending
    byte_count: IntArray  # [demand]
    time_s: float


_EMPTY_READ = _RouterRead(np.zeros(0, np.int32), np.zeros(0, np.uint64), 0.0)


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
        for channel in channels:
            channel.get_state(try_to_connect=True)

    async def read(self, first_cycle: int, last_cycle: int, timeout_s: float) -> list[Telemetry]:
        """Return one sample once ``last_cycle`` has started. Routers keep no earlier values."""
        settings = self._settings
        while (remaining_s := settings.get_cycle_start(last_cycle) - time.time()) > 0:
            await asyncio.sleep(min(remaining_s, 1.0))
        timeout_s = min(timeout_s, self._max_timeout_s)
        failures: dict[int, str] = {}
        reads = await asyncio.gather(
            *(self._read_router(site, timeout_s, failures) for site in range(len(self._stubs)))
        )
        if failures:
            logger.warning(
                "lost %d gNMI reads; router-%d: %s", len(failures), *min(failures.items())
            )
        demand_counts = [len(read.target) for read in reads]
        # Routers count on the node clock, and the estimator divides by scenario seconds.
        byte_count = np.concatenate([read.byte_count for read in reads])
        scenario_byte_count = byte_count * (settings.interval_s / settings.cycle_s) % 2.0**64
        read_time_s = [settings.to_scenario_seconds(read.time_s) for read in reads]
        return [
            CounterReads(
                last_cycle,
                np.repeat(np.arange(len(reads), dtype=np.int32), demand_counts),
                np.concatenate([read.target for read in reads]),
                scenario_byte_count.astype(np.uint64),
                np.repeat(read_time_s, demand_counts),
            )
        ]

    async def _read_router(
        self, site: int, timeout_s: float, failures: dict[int, str]
    ) -> _RouterRead:
        try:
            response = await self._stubs[site].Get(DEMANDS_REQUEST, timeout=timeout_s)
            return _decode_read(response, len(self._stubs))
        except grpc.aio.AioRpcError as error:
            # A router that has never been offered traffic has no counter.
            if error.code() is not grpc.StatusCode.NOT_FOUND:
                failures[site] = str(error.details())
        except (IndexError, OverflowError, ValueError, msgspec.DecodeError) as error:
            failures[site] = f"malformed response: {error}"
        return _EMPTY_READ


def _decode_read(response: gnmi_pb2.GetResponse | None, site_count: int) -> _RouterRead:
    if response is None:
        raise ValueError("the message is not a GetResponse")
    notification = response.notification[0]
    demands = msgspec.json.decode(notification.update[0].val.json_val, type=_Demands).demand
    target = np.array([demand.site for demand in demands], np.int32)
    if np.any(np.diff(target, prepend=-1, append=site_count) <= 0):
        raise ValueError(f"the sites are not ascending indexes below {site_count}")
    byte_count = np.array([demand.offered_octets for demand in demands], np.uint64)
    return _RouterRead(target, byte_count, notification.timestamp / 1e9)
