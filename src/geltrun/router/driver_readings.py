"""Logs what a driver measures, so that verdicts and past states rest on the real traffic."""

import asyncio
import logging
import math
from collections.abc import Callable

import numpy as np

from geltrun.clock import node_clock
from geltrun.model.events import (
    DriverStarted,
    EventSink,
    LinkLoadChanged,
    LogGap,
    OfferedRatesChanged,
)
from geltrun.model.messages import RouterState

SAMPLE_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


async def log_driver_readings(get_state: Callable[[], RouterState], log: EventSink) -> None:
    """``delivered_gbps`` is NaN until the driver reports some, since it need not measure that."""
    log(DriverStarted(node_clock.read_time()))
    logged_rates, logged_loads, has_deliveries = None, None, False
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
        await asyncio.sleep(SAMPLE_INTERVAL_S)


async def _wait_for_state(get_state: Callable[[], RouterState], log: EventSink) -> RouterState:
    """A device that cannot be read leaves a gap in the log, and does not stop its router."""
    failed_at_s = None
    while True:
        try:
            state = get_state()
        except Exception:
            if failed_at_s is None:
                failed_at_s = node_clock.read_time()
                logger.exception("cannot read the data plane's state")
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        else:
            if failed_at_s is not None:
                log(LogGap(state.time_s, failed_at_s))
            return state
