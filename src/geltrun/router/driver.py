"""The interface between a router's agent and the device that forwards its traffic."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection
from typing import Protocol

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import DesiredState, DeviceLimits, Measurements
from geltrun.model.flows import TrafficReading
from geltrun.node.context import NodeContext


class DataPlaneListener(Protocol):
    """For a driver that meters rates itself. They are ``[site]`` or ``[class, site]``."""

    def set_conditions(self, offered_gbps: FloatArray, failed_links: Collection[int]) -> None:
        """Take the rate offered to each endpoint, and the router's links that have no signal."""

    def receive_reading(self, reading_gbps: FloatArray) -> None:
        """Take a measurement of the offered rates that other nodes may learn; NaN where lost."""

    def receive_short_reading(self, reading: TrafficReading) -> None:
        """Take such a measurement of under a second. With these, plans follow steps sooner."""


class DriverListener(DataPlaneListener, Protocol):
    """What a driver reports. The first two methods replace the three of ``DataPlaneListener``."""

    def set_failed_links(self, failed_links: Collection[int]) -> None:
        """Take the router's links that have no signal: at the start, and at each change."""

    def receive_counters(self, offered_byte_count: IntArray, counted_at_s: float) -> None:
        """Take ``Measurements.offered_byte_count`` and its node time, at least twice a second."""

    def record_state_loss(self) -> None:
        """The device has restarted or was reconfigured, so the agent applies its state again."""


class Driver(ABC):
    """Every method runs on the agent's event loop, which none may block.

    The constructor leaves the device as it is: after a restart of the agent, the device forwards
    by its last state until the first ``apply_state``. Nor does the end of ``run`` clear it.
    """

    limits = DeviceLimits()  # the constructor may replace them
    apply_timeout_s = 10.0  # the agent then cancels ``apply_state``, and counts it as failed
    report_timeout_s = 10.0  # without ``receive_counters``, the agent then cancels ``run``
    # Without a report for this long after a restart, every link counts as having a signal.
    first_report_timeout_s = 3.0
    measures_deliveries = False  # otherwise ``delivered_gbps`` is unknown until it is positive
    is_emulated = False  # it logs its own measurements, and carries the scenario's traffic

    def __init__(self, context: NodeContext, config: RouterConfig) -> None:
        self.context = context
        self.config = config  # at the start; ``DesiredState.config`` follows migrations

    @abstractmethod
    async def apply_state(self, state: DesiredState) -> None:
        """Return once the device forwards by ``state``, or raise any exception.

        Calls never overlap. States that arise during a call are skipped, except for the newest.
        After a failure, the agent calls again with its newest state.

        1. At the first call, and after a failure, the device's state is unknown. The call
           reconciles: it removes what ``state`` lacks, and interrupts no traffic that both admit.
        2. At each instant, also of a call that fails, the policies admit no more than those of
           one whole state: the previous one or ``state``. Lowering the rate limits first, then
           replacing all weights atomically, and then raising the limits satisfies this.
        3. No write of a failed or cancelled call takes effect after a later call has returned.
        """

    @abstractmethod
    async def run(self, listener: DriverListener) -> None:
        """Report to ``listener`` until cancelled. If it ends, the agent calls it again."""

    @abstractmethod
    def get_measurements(self, now_s: float) -> Measurements:
        """Return cached values, or raise any exception if the device cannot be read."""


BuildDriver = Callable[[NodeContext, RouterConfig], Driver]
