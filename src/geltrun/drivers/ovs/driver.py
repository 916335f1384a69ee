"""Programs one switch, and reports its counters and the signals of its links."""

import asyncio
import logging
import time
from contextlib import closing

from geltrun.clock import node_clock
from geltrun.drivers.ovs.class_limits import ClassLimits
from geltrun.drivers.ovs.connection import OpenFlowConnection
from geltrun.drivers.ovs.counters import CounterHistory
from geltrun.drivers.ovs.pipeline import (
    BUCKET_COUNT,
    MAX_SEGMENT_DEPTH,
    Pipeline,
    Program,
)
from geltrun.drivers.ovs.programmer import SwitchProgrammer
from geltrun.drivers.ovs.switch import (
    ANNOUNCEMENT_INTERVAL_S,
    InterfaceMonitor,
    Switch,
    encode_announcement,
)
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import DesiredState, DeviceLimits, Measurements
from geltrun.model.errors import RunError
from geltrun.model.ingress import IngressState
from geltrun.model.settings import Mode
from geltrun.node.context import NodeContext
from geltrun.router.driver import Driver, DriverListener

POLL_INTERVAL_S = 0.1
# All routers poll at the same instants, shortly before their agents sample the measurements.
POLL_PHASE_S = 0.075
READ_TIMEOUT_S = 5.0
# A switch that has not responded for this long forwards nothing, although its interfaces keep
# their carriers. One that restarts sooner keeps its links.
OUTAGE_DELAY_S = 2.5
# In which that is counted. A late step does not count, since the agent itself was not reading.
OUTAGE_STEP_COUNT = 10

logger = logging.getLogger(__name__)


class OvsDriver(Driver):
    measures_deliveries = True

    def __init__(self, context: NodeContext, config: RouterConfig, switch: Switch) -> None:
        super().__init__(context, config)
        self._switch = switch
        self.limits = DeviceLimits(
            MAX_SEGMENT_DEPTH, bucket_count=BUCKET_COUNT, min_rate_gbps=1 / switch.kbps_per_gbps
        )
        self._pipeline = self._build_pipeline(config)
        self._programmer = SwitchProgrammer(switch)
        self._state: DesiredState | None = None  # of ``_program``
        self._program = Program()
        self._history: CounterHistory | None = None  # None while the switch cannot be read
        self._measurements: Measurements | None = None  # of the last sample, once computed
        self._class_limits: ClassLimits | None = None  # None unless the switch has their meters
        self._failed_links: frozenset[int] | None = None
        self._outage_timer: asyncio.TimerHandle | None = None  # each read restarts it
        self._is_switch_down = False

    async def apply_state(self, state: DesiredState) -> None:
        if state.config is not self._pipeline.config:
            self._pipeline, self._class_limits = self._build_pipeline(state.config), None
        previous, parts = self._state, ("config", "policies", "policer_share", "blocked_links")
        if any(getattr(state, name) is not getattr(previous, name, None) for name in parts):
            self._program = self._pipeline.build_program(state)
        self._state = state
        meter_ids = set[int]()
        if self._history and self._history.config is state.config:
            meter_ids = self._history.find_saturated_meters(self._program, state.policies)
        try:
            await self._programmer.install_program(self._program, state.expires_at_s, meter_ids)
        except BaseException:
            self._class_limits = None
            raise
        if self._pipeline.has_class_limits:
            self._class_limits = self._class_limits or ClassLimits()

    async def run(self, listener: DriverListener) -> None:
        loop, self._failed_links = asyncio.get_running_loop(), None
        with closing(InterfaceMonitor(self._switch.namespace_path)) as monitor:
            loop.add_reader(monitor.notifications, self._report_links, monitor, listener)
            try:
                self._outage_timer = self._outage_timer or self._start_outage_timer(listener)
                self._report_links(monitor, listener)
                async with asyncio.timeout(READ_TIMEOUT_S):
                    reader = await OpenFlowConnection.open(self._switch.openflow_path)
                with closing(reader):
                    await self._poll_switch(reader, monitor, listener)
            except asyncio.CancelledError:
                self._cancel_outage_timer()
                raise
            except Exception:
                self._record_state_loss(listener)
                raise
            finally:
                loop.remove_reader(monitor.notifications)
                self._history = None

    def get_measurements(self, now_s: float) -> Measurements:
        if not (self._history and self._history.has_rates):
            raise RunError(f"no counters have been read from {self._switch.openflow_path}")
        if not self._measurements:
            config = self._history.config
            topology = config.network.topology
            capacity_gbps = topology.compute_arc_capacity(self._failed_links or ())
            arcs = topology.find_outgoing_arcs(config.site)
            self._measurements = self._history.build_measurements(capacity_gbps[arcs])
        return self._measurements

    def _build_pipeline(self, config: RouterConfig) -> Pipeline:
        has_policers = self.context.settings.mode is Mode.BUDGETED
        return Pipeline(config, self._switch.kbps_per_gbps, has_policers)

    def _record_state_loss(self, listener: DriverListener) -> None:
        self._programmer.invalidate_state()
        self._class_limits = None
        listener.record_state_loss()

    def _list_links(self) -> list[int]:
        config = self._pipeline.config
        return config.network.topology.find_router_links(config.site)

    def _report_links(self, monitor: InterfaceMonitor, listener: DriverListener) -> None:
        failed_links = monitor.find_failed_links(links := self._list_links())
        self._set_failed_links(frozenset(links) if self._is_switch_down else failed_links, listener)

    def _start_outage_timer(self, listener: DriverListener, step: int = 1) -> asyncio.TimerHandle:
        def count_step() -> None:
            next_step = step + (time.monotonic() < late_at_s)
            if next_step <= OUTAGE_STEP_COUNT:
                self._outage_timer = self._start_outage_timer(listener, next_step)
                return
            logger.error("the switch does not respond, so its links count as failed")
            self._is_switch_down = True
            self._set_failed_links(frozenset(self._list_links()), listener)

        step_s = OUTAGE_DELAY_S / OUTAGE_STEP_COUNT
        late_at_s = time.monotonic() + step_s + POLL_INTERVAL_S
        return asyncio.get_running_loop().call_later(step_s, count_step)

    def _cancel_outage_timer(self) -> None:
        if self._outage_timer:
            self._outage_timer.cancel()
        self._outage_timer = None

    def _set_failed_links(self, failed_links: frozenset[int], listener: DriverListener) -> None:
        if failed_links != self._failed_links:
            self._failed_links, self._measurements = failed_links, None
            listener.set_failed_links(failed_links)

    async def _check_program(self, listener: DriverListener) -> None:
        try:
            await self._programmer.check_program()
        except (RunError, OSError, EOFError) as error:
            logger.warning("programming the switch again: %s", error)
            self._record_state_loss(listener)

    async def _poll_switch(
        self, connection: OpenFlowConnection, monitor: InterfaceMonitor, listener: DriverListener
    ) -> None:
        announced: tuple[IngressState, float] | None = None
        while True:
            async with asyncio.timeout(READ_TIMEOUT_S):
                meters = await connection.read_meters()
                now_s = node_clock.read_time() - (time.monotonic() - meters.time_s)
                if not self._history or self._history.config is not self._pipeline.config:
                    self._history = CounterHistory(
                        self._pipeline.config, self._switch.kbps_per_gbps
                    )
                self._history.add_sample(meters, monitor.read_sent_bytes())
                self._measurements = None
                self._cancel_outage_timer()
                self._outage_timer, self._is_switch_down = self._start_outage_timer(listener), False
                self._report_links(monitor, listener)
                listener.receive_counters(self._history.get_offered_counts(), now_s)
                await self._check_program(listener)
                if (limits := self._class_limits) and (
                    messages := limits.encode_changes(self._history, self._program.policer_kbps)
                ):
                    await connection.send_messages(messages)
                interval = now_s // ANNOUNCEMENT_INTERVAL_S
                if self._state and announced != (self._state.ingress_state, interval):
                    announced = self._state.ingress_state, interval
                    await connection.send_messages(encode_announcement(self._state.ingress_state))
            elapsed_s = (node_clock.read_time() - POLL_PHASE_S) % POLL_INTERVAL_S
            await asyncio.sleep(POLL_INTERVAL_S - elapsed_s)
