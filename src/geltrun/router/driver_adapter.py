"""Makes the calls of a ``Driver`` that ``device_gate`` asks for, and survives their errors."""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Collection, Coroutine
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import DesiredState, Measurements, build_idle_measurements
from geltrun.model.errors import RunError, shorten_message
from geltrun.model.flows import TrafficReading
from geltrun.model.traffic import SHORT_READING_S
from geltrun.router.cached_counters import CachedCounterMeter
from geltrun.router.counter_meter import CounterMeter
from geltrun.router.counter_refreshes import MAX_REFRESH_INTERVAL_S
from geltrun.router.driver import DataPlaneListener, Driver

RESTART_DELAY_S = 1.0  # of ``Driver.run``
# The measurements are stale once a report of counters is this much later than the previous one was.
MAX_REPORT_DELAY_S = 2.0
TIMEOUT_STEP_COUNT = 16  # in which ``Driver.report_timeout_s`` is counted
MAX_TIMEOUT_FACTOR = 6  # up to which it grows for a slow ``run``
CACHE_PERIOD_FILE_NAME = "counter-cache-seconds"
CACHE_PERIOD_STORE_INTERVAL_S, CACHE_PERIOD_TOLERANCE = 1.0, 0.25
_DEMAND_FIELDS = "offered_gbps", "offered_byte_count", "admitted_byte_count"

logger = logging.getLogger(__name__)


class DriverAdapter:
    """It is the driver's listener, and passes the reports on to ``listener``."""

    def __init__(
        self,
        driver: Driver,
        listener: DataPlaneListener,
        finish_apply: Callable[[str], None],
        record_state_loss: Callable[[], None],
    ) -> None:
        self._driver, self._listener, self._finish_apply = driver, listener, finish_apply
        self._record_state_loss = record_state_loss
        self.states: asyncio.Queue[DesiredState] = asyncio.Queue(1)  # to apply
        self._report_error = ""  # of ``run``, until its next report
        self._silent_s, self._report_timeout_s = 0.0, driver.report_timeout_s  # of ``run``
        self._reported_at_s, self._report_interval_s = time.monotonic(), 0.0  # of counters
        self._meters_rates = False  # the driver does, so it need only report changes
        self._short_meter = CounterMeter(SHORT_READING_S)
        self._meter = CounterMeter(driver.context.settings.share_reading_interval_s)
        self._period_path = driver.context.data_directory / CACHE_PERIOD_FILE_NAME
        self._cached_meter = CachedCounterMeter(
            driver.context.settings.gnmi_cache_s, _read_cache_period(self._period_path)
        )
        self._has_reading = False
        self._has_rates = False  # ``_offered_gbps`` is a measurement
        self._has_zero_counters = False  # at the last report
        self._offered_gbps: FloatArray = np.zeros(driver.config.network.topology.site_count)
        self._failed_links: Collection[int] | None = None

    async def run_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._apply_states())
            tasks.create_task(self._run_driver())
            tasks.create_task(self._store_cache_periods())

    def set_conditions(self, offered_gbps: FloatArray, failed_links: Collection[int]) -> None:
        self._offered_gbps, self._has_rates = offered_gbps, True
        self._record_report(meters_rates=True)
        self.set_failed_links(failed_links)

    def receive_reading(self, reading_gbps: FloatArray) -> None:
        self._listener.receive_reading(reading_gbps)

    def receive_short_reading(self, reading: TrafficReading) -> None:
        self._listener.receive_short_reading(reading)

    def record_state_loss(self) -> None:
        self._record_state_loss()

    def set_failed_links(self, failed_links: Collection[int]) -> None:
        self._failed_links = frozenset(map(int, failed_links))  # It may be an array.
        self._listener.set_conditions(self._offered_gbps, self._failed_links)

    def receive_counters(self, offered_byte_count: IntArray, counted_at_s: float) -> None:
        self._record_report(meters_rates=False)
        self._has_zero_counters = not offered_byte_count.any()
        counters = offered_byte_count, counted_at_s
        cached_gbps = self._cached_meter.measure_rates(*counters)
        if (reading_gbps := self._meter.measure_rates(*counters)) is not None:
            self.receive_reading(self._cached_meter.select_rates(reading_gbps))
        if (rate_gbps := self._short_meter.measure_rates(*counters)) is None:
            return
        rate_gbps = self._cached_meter.select_rates(rate_gbps)
        if not (self._has_reading or np.isnan(rate_gbps).all()):
            self._has_reading = True
            self.receive_reading(rate_gbps)
        self.receive_short_reading(TrafficReading(counted_at_s, rate_gbps, cached_gbps is not None))
        is_comparable = self._offered_gbps.ndim == rate_gbps.ndim
        last_gbps = (
            resize_with_zeros(self._offered_gbps, rate_gbps.shape[-1]) if is_comparable else 0
        )
        self._offered_gbps = np.where(np.isnan(rate_gbps), last_gbps, rate_gbps)
        # The first refresh of an undeclared cache cannot be told from one packet on an idle device.
        self._has_rates = self._has_reading or not self._cached_meter.expected_period_s
        if self._failed_links is not None:
            self._listener.set_conditions(self._offered_gbps, self._failed_links)

    def get_measurements(self, config: RouterConfig, now_s: float) -> Measurements:
        """The device can be a migration step behind ``config``, whose shapes the result has.

        A driver may leave the idle values in place of the offered rates and the capacities. Its
        counters and its failed links then supply them. The rates are NaN until they are known.
        """
        if self._report_error:
            raise ConnectionError(self._report_error)
        age_s = time.monotonic() - self._reported_at_s
        if not self._meters_rates and age_s > self._report_interval_s + MAX_REPORT_DELAY_S:
            raise TimeoutError(f"the driver has reported no counters for {age_s:.0f} s")
        measurements = self._driver.get_measurements(now_s)
        measurements = _match_classes(measurements)
        has_same_classes = self._offered_gbps.ndim == measurements.offered_byte_count.ndim
        if not measurements.offered_gbps.any():
            if not (self._has_rates or self._has_zero_counters):
                measurements = replace(
                    measurements, offered_gbps=np.nan * measurements.offered_gbps
                )
            elif has_same_classes:
                measurements = replace(measurements, offered_gbps=self._offered_gbps)
        link_count = config.network.topology.link_count
        failed_links = [link for link in self._failed_links or () if link < link_count]
        idle = build_idle_measurements(config, failed_links)
        resized = {
            name: resize_with_zeros(getattr(measurements, name), array.shape[-1])
            for name, array in vars(idle).items()
            if isinstance(array, np.ndarray)
        }
        if np.isnan(measurements.capacity_gbps).all():
            resized["capacity_gbps"] = idle.capacity_gbps
        elif failed_links:
            resized["capacity_gbps"] = np.minimum(resized["capacity_gbps"], idle.capacity_gbps)
        if np.isnan(measurements.slice_load_gbps).all():
            resized["slice_load_gbps"] = np.full_like(idle.slice_load_gbps, np.nan)
        return replace(measurements, **resized)  # type: ignore[arg-type]  # all are arrays

    def _record_report(self, meters_rates: bool) -> None:
        previous_s, self._reported_at_s = self._reported_at_s, time.monotonic()
        self._report_interval_s = self._reported_at_s - previous_s
        self._meters_rates, self._report_error = meters_rates, ""
        self._extend_report_timeout(self._silent_s)
        self._silent_s = -math.inf if meters_rates else 0.0

    async def _store_cache_periods(self) -> None:
        """Until its first refresh, the next process could not tell a cache from an idle device."""
        stored_s = _read_cache_period(self._period_path)
        while True:
            await asyncio.sleep(CACHE_PERIOD_STORE_INTERVAL_S)
            period_s = self._cached_meter.cache_period_s
            if not math.isclose(period_s, stored_s, rel_tol=CACHE_PERIOD_TOLERANCE):
                with suppress(OSError):
                    await asyncio.to_thread(self._period_path.write_text, str(period_s))
                    stored_s = period_s

    async def _apply_states(self) -> None:
        last_error = ""
        while True:
            state, error, timeout_s = await self.states.get(), "", self._driver.apply_timeout_s
            try:
                async with asyncio.timeout(timeout_s) as timeout:
                    await _await_call(self._driver.apply_state(state))
            except Exception as exception:
                error = _describe_error(exception)
                if timeout.expired():
                    error = f"apply_state did not return within {timeout_s:g} s"
                if error != last_error:
                    logger.exception("cannot program the device: %s", error)
            if last_error and not error:
                logger.warning("the device accepts states again")
            last_error = error
            self._finish_apply(error)

    async def _run_driver(self) -> None:
        while True:
            try:
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(self._watch_reports())
                    await _await_call(self._driver.run(self))
                    raise RunError("run has returned; expected it to report until it is cancelled")
            except Exception as exception:
                if (error := _describe_error(exception)) != self._report_error:
                    logger.exception("the driver has stopped reporting: %s", error)
                self._report_error = error
            await asyncio.sleep(RESTART_DELAY_S)

    async def _watch_reports(self) -> None:
        """Raise ``TimeoutError`` if ``run`` hangs. A pause of the agent counts as one step.

        The next call gets more time, since one that is only slow would never reach its report.
        """
        self._silent_s, step_s = 0.0, self._driver.report_timeout_s / TIMEOUT_STEP_COUNT
        while self._silent_s < self._report_timeout_s:
            await asyncio.sleep(step_s)
            self._silent_s += step_s
        timeout_s = self._report_timeout_s
        self._extend_report_timeout(timeout_s)
        raise TimeoutError(f"run did not call receive_counters within {timeout_s:g} s")

    def _extend_report_timeout(self, silent_s: float) -> None:
        timeout_s = self._driver.report_timeout_s
        self._report_timeout_s = min(max(2 * silent_s, timeout_s), MAX_TIMEOUT_FACTOR * timeout_s)


def _read_cache_period(path: Path) -> float:
    """Return 0 if the file is missing or invalid."""
    with suppress(OSError, ValueError):
        if 0 < (period_s := float(path.read_text())) <= MAX_REFRESH_INTERVAL_S:
            return period_s
    return 0.0


def _match_classes(measurements: Measurements) -> Measurements:
    """The idle values have no classes, so they take the shape of a field that has them."""
    arrays = {name: getattr(measurements, name) for name in _DEMAND_FIELDS}
    shape = max((each.shape for each in arrays.values()), key=len)
    for name, array in arrays.items():
        if array.ndim < len(shape):
            if array.any():
                raise ValueError(f"{name} has shape {array.shape}; expected {shape}, with classes")
            measurements = replace(measurements, **{name: np.zeros(shape, array.dtype)})  # type: ignore[arg-type]  # all are arrays
    return measurements


async def _await_call(call: Coroutine[object, object, None]) -> None:
    """Raise ``RunError`` for a cancellation that the agent did not request.

    grpc.aio ends the calls of a closed channel that way. The call has a task of its own, so that
    the driver cannot cancel the agent's.
    """
    try:
        await asyncio.ensure_future(call)
    except asyncio.CancelledError as error:
        if (task := asyncio.current_task()) and task.cancelling():
            raise
        raise RunError("the driver's call raised CancelledError") from error


def _describe_error(exception: Exception) -> str:
    while isinstance(exception, ExceptionGroup):
        exception = exception.exceptions[0]
    return shorten_message(f"{type(exception).__name__}: {exception}")
