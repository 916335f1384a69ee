"""Logs what a driver measures, so that verdicts and past states rest on the real traffic."""

import asyncio
import logging
import math
from collections.abc import AsyncIterator, Callable
from contextlib import suppress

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
from geltrun.router.state_reader import check_offered_rates

# A bundle may be overloaded for one second after a member fails, which a driver may report late.
# So each poll looks for a failure, and all polls of the second after one are logged.
POLL_INTERVAL_S = 0.05
FIRST_POLL_COUNT = 20
MAX_KNOWN_LAG_S = 1.0  # of the device behind the logged policies

logger = logging.getLogger(__name__)


class _DriverStatus:
    """The traffic is unknown while the device is unreadable, or lacks the logged policies.

    After a restart it has those of the previous process, until the first call returns.
    """

    def __init__(self, log: EventSink) -> None:
        self._log, self._flags, self._max_lag_s = log, (True, False), 0.0

    def record_state(self, state: RouterState | None) -> None:
        is_known = state is not None and state.device_lag_s <= self._max_lag_s
        if is_known:
            self._max_lag_s = MAX_KNOWN_LAG_S
        if (flags := (is_known, state is not None and not is_known)) != self._flags:
            self._flags = flags
            self._log(
                DriverStatusChanged(state.time_s if state else node_clock.read_time(), *flags)
            )


async def log_driver_readings(get_state: Callable[[], RouterState], log: EventSink) -> None:
    log(DriverStarted(node_clock.read_time()))
    status = _DriverStatus(log)
    await _wait_for_first_state(get_state, status)
    logged_rates, logged_loads, has_warned = None, None, False
    async for state in _sample_states(get_state, status):
        offered_gbps = state.offered_gbps.astype(np.float32)
        admitted_gbps = None if (gbps := state.admitted_gbps) is None else gbps.astype(np.float32)
        rates = [each.tobytes() for each in (offered_gbps, admitted_gbps) if each is not None]
        if rates != logged_rates:
            log(OfferedRatesChanged(state.time_s, offered_gbps, admitted_gbps))
        arrays = state.capacity_gbps, state.slice_load_gbps, state.policer_drop_gbps
        loads = [each.tobytes() for each in (*arrays, np.array(state.delivered_gbps))]
        if loads != logged_loads:
            log(LinkLoadChanged(state.time_s, *arrays, state.delivered_gbps))
        logged_rates, logged_loads = rates, loads
        has_loads = not np.isnan(state.slice_load_gbps).all()  # A driver need not measure them.
        if (
            has_loads
            and not has_warned
            and (has_warned := not all(np.isfinite(a).all() for a in arrays))
        ):
            logger.warning("the data plane's link readings are not all finite; verify omits those")


async def _sample_states(
    get_state: Callable[[], RouterState], status: _DriverStatus
) -> AsyncIterator[RouterState]:
    """All routers sample at the same instants, so their readings form one matrix."""
    capacity_gbps: FloatArray = np.zeros(0)
    failed_at_s, sampled_at_s = -math.inf, math.nan
    while True:
        state = await _wait_for_state(get_state, status)
        previous_gbps = resize_with_zeros(capacity_gbps, len(state.capacity_gbps))
        capacity_gbps = np.where(
            np.isfinite(state.capacity_gbps), state.capacity_gbps, previous_gbps
        )
        if (capacity_gbps < previous_gbps).any():
            failed_at_s = state.time_s
        if (
            state.time_s // SAMPLE_INTERVAL_S != sampled_at_s // SAMPLE_INTERVAL_S
            or (capacity_gbps != previous_gbps).any()
            or 0 <= sampled_at_s - failed_at_s < SAMPLE_INTERVAL_S
        ):
            sampled_at_s = state.time_s
            yield state
        await asyncio.sleep(POLL_INTERVAL_S - node_clock.read_time() % POLL_INTERVAL_S)


async def _wait_for_first_state(
    get_state: Callable[[], RouterState], status: _DriverStatus
) -> None:
    """A driver has no measurements until it has polled its device, which is no error."""
    for _ in range(FIRST_POLL_COUNT):
        with suppress(Exception):
            check_offered_rates(get_state())
            return
        status.record_state(None)
        await asyncio.sleep(POLL_INTERVAL_S)


async def _wait_for_state(
    get_state: Callable[[], RouterState], status: _DriverStatus
) -> RouterState:
    """A device that cannot be read does not stop its router."""
    has_failed = False
    while True:
        try:
            status.record_state(state := check_offered_rates(get_state()))
        except Exception:
            status.record_state(None)
            if not has_failed:
                has_failed = True
                logger.exception("cannot read the data plane's state")
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        else:
            return state
