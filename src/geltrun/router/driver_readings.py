"""Logs what a driver measures, so that verdicts and past states rest on the real traffic."""

import asyncio
import logging
import math
from collections.abc import Callable

import numpy as np

from geltrun.clock import node_clock
from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.events import (
    DriverStarted,
    DriverStatusChanged,
    EventSink,
    LinkLoadChanged,
    OfferedRatesChanged,
)
from geltrun.model.messages import RouterState
from geltrun.model.settings import SAMPLE_INTERVAL_S

# A bundle may be overloaded for one second after a member fails, so that second is read densely.
REPAIR_SAMPLE_INTERVAL_S = 0.05

logger = logging.getLogger(__name__)


async def log_driver_readings(get_state: Callable[[], RouterState], log: EventSink) -> None:
    """``delivered_gbps`` is NaN until the driver reports some, since it need not measure that."""
    log(DriverStarted(node_clock.read_time()))
    logged_rates, logged_loads, has_deliveries = None, None, False
    capacity_gbps: FloatArray = np.zeros(0)
    failed_at_s = -math.inf
    while True:
        state = await _wait_for_state(get_state, log)
        offered_gbps = state.offered_gbps.astype(np.float32)
        if (rates := offered_gbps.tobytes()) != logged_rates:
            log(OfferedRatesChanged(state.time_s, offered_gbps))
        arrays = state.capacity_gbps, state.slice_load_gbps, state.policer_drop_gbps
        has_deliveries |= state.delivered_gbps > 0
        if (loads := (state.delivered_gbps, *(each.tobytes() for each in arrays))) != logged_loads:
            delivered_gbps = state.delivered_gbps if has_deliveries else math.nan
            log(LinkLoadChanged(state.time_s, *arrays, delivered_gbps))
        logged_rates, logged_loads = rates, loads
        if (state.capacity_gbps < resize_with_zeros(capacity_gbps, len(state.capacity_gbps))).any():
            failed_at_s = state.time_s
        capacity_gbps = state.capacity_gbps.copy()
        if 0 <= state.time_s - failed_at_s < SAMPLE_INTERVAL_S:
            await asyncio.sleep(REPAIR_SAMPLE_INTERVAL_S)
        else:  # All routers read at the same instants, so their readings form one matrix.
            await asyncio.sleep(SAMPLE_INTERVAL_S - node_clock.read_time() % SAMPLE_INTERVAL_S)


async def _wait_for_state(get_state: Callable[[], RouterState], log: EventSink) -> RouterState:
    """A device that cannot be read does not stop its router."""
    is_readable = True
    while True:
        try:
            state = get_state()
        except Exception:
            if is_readable:
                log(DriverStatusChanged(node_clock.read_time(), is_readable := False))
                logger.exception("cannot read the data plane's state")
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        else:
            if not is_readable:
                log(DriverStatusChanged(state.time_s, is_readable=True))
            return state
