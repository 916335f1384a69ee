"""Makes the calls of a ``Driver`` that ``device_gate`` asks for, and survives their errors."""

import asyncio
import logging
from collections.abc import Callable, Collection
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import DesiredState, Measurements, build_idle_measurements
from geltrun.model.errors import shorten_message
from geltrun.model.flows import TrafficReading
from geltrun.model.traffic import SHORT_READING_S
from geltrun.router.counter_meter import CounterMeter
from geltrun.router.driver import DataPlaneListener, Driver

RESTART_DELAY_S = 1.0  # of ``Driver.run``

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
        self._short_meter = CounterMeter(SHORT_READING_S)
        self._meter = CounterMeter(driver.context.settings.share_reading_interval_s)
        self._has_reading = False
        self._offered_gbps: FloatArray = np.zeros(driver.config.network.topology.site_count)
        self._failed_links: Collection[int] | None = None

    async def run_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._apply_states())
            tasks.create_task(self._run_driver())

    def set_conditions(self, offered_gbps: FloatArray, failed_links: Collection[int]) -> None:
        self._offered_gbps, self._failed_links = offered_gbps, failed_links
        self._report_error = ""
        self._listener.set_conditions(offered_gbps, failed_links)

    def receive_reading(self, reading_gbps: FloatArray) -> None:
        self._listener.receive_reading(reading_gbps)

    def receive_short_reading(self, reading: TrafficReading) -> None:
        self._listener.receive_short_reading(reading)

    def record_state_loss(self) -> None:
        self._record_state_loss()

    def set_failed_links(self, failed_links: Collection[int]) -> None:
        self.set_conditions(self._offered_gbps, failed_links)

    def receive_counters(self, offered_byte_count: IntArray, counted_at_s: float) -> None:
        self._report_error = ""
        counters = offered_byte_count, counted_at_s
        if (reading_gbps := self._meter.measure_rates(*counters)) is not None:
            self.receive_reading(reading_gbps)
        if (rate_gbps := self._short_meter.measure_rates(*counters)) is None:
            return
        if not self._has_reading:
            self._has_reading = True
            self.receive_reading(rate_gbps)
        self.receive_short_reading(TrafficReading(counted_at_s, rate_gbps))
        is_comparable = self._offered_gbps.shape == rate_gbps.shape
        last_gbps = self._offered_gbps if is_comparable else 0.0
        self._offered_gbps = np.where(np.isnan(rate_gbps), last_gbps, rate_gbps)
        if self._failed_links is not None:
            self._listener.set_conditions(self._offered_gbps, self._failed_links)

    def get_measurements(self, config: RouterConfig, now_s: float) -> Measurements:
        """The device can be a migration step behind ``config``, whose shapes the result has.

        A driver may leave the idle values in place of the offered rates and the capacities. Its
        counters and its failed links then supply them.
        """
        if self._report_error:
            raise ConnectionError(self._report_error)
        measurements = self._driver.get_measurements(now_s)
        has_same_classes = self._offered_gbps.ndim == measurements.offered_byte_count.ndim
        if has_same_classes and not measurements.offered_gbps.any():
            measurements = replace(measurements, offered_gbps=self._offered_gbps)
        link_count = config.network.topology.link_count
        failed_links = [link for link in self._failed_links or () if link < link_count]
        idle = build_idle_measurements(config, failed_links)
        resized = {
            name: resize_with_zeros(getattr(measurements, name), array.shape[-1])
            for name, array in vars(idle).items()
            if isinstance(array, np.ndarray)
        }
        if failed_links:
            resized["capacity_gbps"] = np.minimum(resized["capacity_gbps"], idle.capacity_gbps)
        return replace(measurements, **resized)  # type: ignore[arg-type]  # all are arrays

    async def _apply_states(self) -> None:
        last_error = ""
        while True:
            state, error, timeout_s = await self.states.get(), "", self._driver.apply_timeout_s
            try:
                async with asyncio.timeout(timeout_s) as timeout:
                    await self._driver.apply_state(state)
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
                return await self._driver.run(self)
            except Exception as exception:
                if (error := _describe_error(exception)) != self._report_error:
                    logger.exception("the driver has stopped reporting: %s", error)
                self._report_error = error
            await asyncio.sleep(RESTART_DELAY_S)


def _describe_error(exception: Exception) -> str:
    while isinstance(exception, ExceptionGroup):
        exception = exception.exceptions[0]
    return shorten_message(f"{type(exception).__name__}: {exception}")
