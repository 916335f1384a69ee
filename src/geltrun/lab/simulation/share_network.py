"""Carries share messages between routers, and gives each router its readings.

A message follows the lowest-latency route of the adjacencies that are up when it is sent.
"""

from dataclasses import replace
from functools import lru_cache, partial
from typing import Protocol

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import dijkstra

from geltrun.lab.emulator.readings import RouterReadings
from geltrun.lab.emulator.share_faults import apply_share_faults
from geltrun.lab.simulation.environment import Environment
from geltrun.lab.simulation.flooding import HOP_PROCESSING_S, LinkLayer, Step, TransitSpeaker
from geltrun.lab.simulation.scheduler import TIMER_RESOLUTION_S, Scheduler
from geltrun.lab.simulation.share_timeline import ShareChange
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network, RouterConfig
from geltrun.model.flows import TrafficReading
from geltrun.model.messages import Advertisement
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import Envelope, RouterShares, ShareMessage
from geltrun.router.shares.agent import ShareAgent
from geltrun.router.shares.inputs import ShareInputs
from geltrun.router.synchronization import Synchronizer
from geltrun.te.shares.bidder import BidSolver
from geltrun.te.shares.jobs import BidJob, BidResult


class ShareSpeaker(Protocol):
    def receive_share_message(self, message: ShareMessage) -> None: ...

    def receive_reading(self, reading_gbps: FloatArray) -> None: ...

    def receive_short_reading(self, reading: TrafficReading) -> None: ...


class ShareNetwork:
    def __init__(
        self,
        network: Network,
        settings: ClusterSettings,
        environment: Environment,
        link_layer: LinkLayer,
        scheduler: Scheduler,
        readings: RouterReadings,
    ) -> None:
        self._network = network
        self.settings = settings
        self.environment = environment
        self.link_layer = link_layer
        self.scheduler = scheduler
        self.readings = readings
        self._delay_s: dict[int, FloatArray] = {}  # by sender, then [receiver]
        self._adjacency_change_count = -1
        self.speakers: dict[int, ShareSpeaker] = {}  # the running routers, by index
        self._solvers: dict[int, BidSolver] = {}
        self.slice_faults: list[set[str]] = [set() for _ in range(network.slice_count)]
        self.changes: list[ShareChange] = []  # of the transit speakers
        self._reading_index: int | None = None
        self._schedule_reading(0)

    def attach_speaker(self, router: int, speaker: ShareSpeaker) -> None:
        """A router that starts gets the latest reading from its data plane."""
        self.speakers[router] = speaker
        self._solvers[router] = BidSolver(self.settings.class_priority)
        if self._reading_index is not None:
            reading_gbps = self.readings.read_site(router, self._reading_index)
            self.scheduler.call_later(0.0, partial(speaker.receive_reading, reading_gbps))

    def run_bid_job(self, router: int, job: BidJob) -> BidResult | None:
        """The caller delays the result by ``draw_bid_duration``."""
        return self._solvers[router].run_job(job)

    def send_messages(self, envelopes: list[Envelope]) -> None:
        for receiver, sent in envelopes:
            delay_s = float(self._compute_delays(sent.sender)[receiver])
            if delay_s < np.inf and (message := self._apply_faults(sent, sent.sender)):
                deliver_message = partial(self._deliver_message, receiver, message)
                for extra_s in self.environment.draw_share_delays(receiver, message):
                    self.scheduler.call_later(delay_s + extra_s, deliver_message)

    def _deliver_message(self, receiver: int, message: ShareMessage) -> None:
        if (speaker := self.speakers.get(receiver)) and self._apply_faults(message, receiver):
            speaker.receive_share_message(message)

    def _apply_faults(self, message: ShareMessage, router: int) -> ShareMessage | None:
        faults = self.slice_faults[self._network.router_slice[router]]
        return apply_share_faults(message, router, faults, self._network)

    def _compute_delays(self, sender: int) -> FloatArray:
        if self._adjacency_change_count != self.link_layer.adjacency_change_count:
            self._adjacency_change_count = self.link_layer.adjacency_change_count
            topology, is_up = (
                self._network.topology,
                np.array(self.link_layer.find_adjacent_arcs(), bool),
            )
            delay_s = topology.arc_latency_ms[is_up] / 1000 + HOP_PROCESSING_S
            ends = topology.arc_tail[is_up], topology.arc_head[is_up]
            self._graph = csr_array((delay_s, ends), shape=(topology.router_count,) * 2)
            self._delay_s = {}
        if sender not in self._delay_s:
            self._delay_s[sender] = dijkstra(self._graph, indices=sender)
        return self._delay_s[sender]

    def _schedule_reading(self, index: int) -> None:
        def deliver_readings() -> None:
            self._reading_index = index
            self._schedule_reading(index + 1)
            for router, speaker in list(self.speakers.items()):
                speaker.receive_reading(self.readings.read_site(router, index))

        arrival_s = self.settings.get_time(0, self.readings.get_arrival_time(index))
        self.scheduler.call_at(arrival_s, deliver_readings)
        times_s = map(self.readings.get_arrival_time, (index, index + 1))
        for time_s, rate_gbps in self.readings.list_short_readings(*times_s):
            reading = TrafficReading(self.settings.get_time(0, time_s), rate_gbps)
            deliver_reading = partial(self._deliver_short_readings, reading)
            self.scheduler.call_at(reading.arrives_at_s, deliver_reading)

    def _deliver_short_readings(self, reading: TrafficReading) -> None:
        """``reading`` has the rates of all pairs."""
        arrival_s = self.settings.get_offset(0, reading.arrives_at_s)
        for router, speaker in list(self.speakers.items()):
            rate_gbps = self.readings.select_short_reading(router, arrival_s, reading.rate_gbps)
            speaker.receive_short_reading(TrafficReading(reading.arrives_at_s, rate_gbps))


@lru_cache
def _intern_units(granted_units: bytes) -> bytes:
    """A slice's routers hold equal grants, which pickle stores once if they are one object."""
    return granted_units


class TransitShareSpeaker(TransitSpeaker):
    """A router without plans that runs the share protocol, on a true clock."""

    def __init__(
        self,
        config: RouterConfig,
        synchronizer: Synchronizer,
        network: ShareNetwork,
        is_first_start: bool,
    ) -> None:
        super().__init__(config.router, synchronizer, network.link_layer, network.scheduler)
        self._config = config
        self._network = network
        self._is_first_start = is_first_start
        self.agent: ShareAgent | None = None  # until it is synchronized, as in a router
        self._reading_gbps: FloatArray | None = None  # until the agent has it
        self._recorded_shares = RouterShares(b"", np.zeros(0))
        self._timer_at_s = np.inf
        self._inputs: tuple[object, ShareInputs] | None = None  # with what they depend on
        network.attach_speaker(config.router, self)

    def run_step(self, step: Step) -> None:
        """As in ``Sequencer``, the agent's timers run before each input, and again after it.

        Each change of its inputs can make a relay solve, so the order changes the later bids.
        """
        now_s = self.read_clock()
        # The timer is overdue only after a pause, which the agent must hear of first.
        is_running = self._paused_steps is None and now_s <= self._timer_at_s
        if is_running and self.agent and now_s >= self.agent.get_safety_deadline():
            self._update_agent(now_s)
        super().run_step(step)

    def receive_share_message(self, message: ShareMessage) -> None:
        if self.agent:
            self.run_step(partial(self._advance_agent, message=message))

    def receive_reading(self, reading_gbps: FloatArray) -> None:
        def record_reading(now_s: float) -> None:
            self._reading_gbps = reading_gbps
            self._advance_agent(now_s)

        self.run_step(record_reading)

    def receive_short_reading(self, reading: TrafficReading) -> None:
        def record_reading(now_s: float) -> None:
            if self.agent:
                self.agent.record_short_reading(reading.rate_gbps, now_s)
                self._advance_agent(now_s)

        self.run_step(record_reading)

    def _receive_bid(self, agent: ShareAgent, result: BidResult | None) -> None:
        def record_result(now_s: float) -> None:
            agent.receive_bid(result, now_s)
            self._advance_agent(now_s)

        self.run_step(record_result)

    def _advance_protocols(self, now_s: float) -> None:
        super()._advance_protocols(now_s)
        self._advance_agent(now_s)

    def _update_agent(self, now_s: float) -> ShareAgent | None:
        """Return None if the router has stopped or is starting."""
        network, synchronizer = self._network, self.synchronizer
        if network.speakers.get(self._router) is not self or synchronizer.is_starting:
            return None
        self.agent = self.agent or ShareAgent(
            self._build_inputs(), network.settings, now_s, self._is_first_start
        )
        if advertisements := self.agent.advertisements:
            synchronizer.merge_advertisements(advertisements)
            self._flush_updates()
        self.agent.update_inputs(self._build_inputs(), now_s)
        if advertisements:
            self._record_change(self.agent.shares, advertisements, now_s)
        return self.agent

    def _record_change(
        self, shares: RouterShares, advertisements: list[Advertisement], now_s: float
    ) -> None:
        units = _intern_units(shares.granted_units)
        self._recorded_shares = shares = replace(shares, granted_units=units, expires_at_s=np.inf)
        self._network.changes.append(ShareChange(now_s, self._router, shares, advertisements))

    def _advance_agent(self, now_s: float, message: ShareMessage | None = None) -> None:
        if not (agent := self._update_agent(now_s)):
            return
        if self._reading_gbps is not None:
            agent.record_reading(self._reading_gbps, now_s)
            self._reading_gbps = None
        if message:
            agent.receive_message(message, now_s)
        self._network.send_messages(agent.run_protocol(now_s))
        if job := agent.take_bid_job():
            result = self._network.run_bid_job(self._router, job)
            duration_s = self._network.environment.draw_bid_duration(self._router)
            self._scheduler.call_later(duration_s, partial(self._receive_bid, agent, result))
        if _have_shares_changed(self._recorded_shares, agent.shares):
            self._record_change(agent.shares, [], now_s)
        deadline_s = max(agent.get_next_deadline(), now_s + TIMER_RESOLUTION_S)
        if not now_s < self._timer_at_s <= deadline_s:
            self._timer_at_s = deadline_s
            self._scheduler.call_at(deadline_s, partial(self.run_step, self._advance_agent))

    def _build_inputs(self) -> ShareInputs:
        database, settings = self.synchronizer.database, self._network.settings
        key = database.version, database.link_state, self.synchronizer.has_joined
        if self._inputs is None or self._inputs[0] != key:
            self._inputs = key, ShareInputs.from_database(self._config, settings, database, key[2])
        return self._inputs[1]


def _have_shares_changed(recorded: RouterShares, shares: RouterShares) -> bool:
    """An agent keeps the array of an unchanged policer. A later expiry is no change."""
    if shares.policer_share is not recorded.policer_share:
        return True
    return vars(shares) | {"expires_at_s": recorded.expires_at_s} != vars(recorded)
