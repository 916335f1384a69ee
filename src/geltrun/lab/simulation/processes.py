"""The adapters that connect a router or controller core to the virtual clock, network and disk.

A process object is one run of a node, from its start to its crash. Only its ``Machine`` survives.
"""

from __future__ import annotations

import math
import time
from abc import ABC, abstractmethod
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING

from geltrun.controller.core import BuildController
from geltrun.controller.read_schedule import Read, ReadSchedule
from geltrun.lab.simulation.environment import Machine, WriteOutcome
from geltrun.lab.simulation.flooding import Step
from geltrun.lab.simulation.scheduler import TIMER_RESOLUTION_S, Action
from geltrun.model.arrays import FloatArray
from geltrun.model.clock import NodeClock
from geltrun.model.events import CycleTimed, Event, RolloutFinished, StoreOpened
from geltrun.model.flows import TrafficReading
from geltrun.model.ingress import IngressState
from geltrun.model.messages import (
    Advertisement,
    LinkStateUpdate,
    RouterReply,
    RouterRequest,
    RouterStatus,
)
from geltrun.model.node import Instance, NodeId, Role
from geltrun.model.shares import MAX_SAVED_SHARES_AGE_S, ShareMessage
from geltrun.model.traffic import Telemetry
from geltrun.model.write_marker import WriteMarker
from geltrun.router.core import Router
from geltrun.router.sequencer import QueueFullError, Sequencer

if TYPE_CHECKING:
    from geltrun.lab.simulation.cluster import SimulatedCluster


class _CrashError(BaseException):
    """Unwinds a core from the middle of a step. A core cannot catch it."""


class Process(ABC):
    def __init__(self, cluster: SimulatedCluster, machine: Machine) -> None:
        self.cluster = cluster
        self.machine = machine
        self.node = machine.node
        self.is_alive = True
        self.step_count = 0
        self._wall_offset_s = cluster.environment.draw_clock_offset(self.node)
        self._wall_offset_s += machine.wall_clock_error_s
        self.boot_offset_s = 0.0  # of the boot clock from true time
        self.clock = NodeClock(
            lambda: cluster.scheduler.now_s + self.boot_offset_s,
            lambda: cluster.scheduler.now_s + self._wall_offset_s,
        )
        self._paused_steps: list[Step] | None = None
        self._timer_s = math.inf  # true time
        self._paused_at_s = self._total_pause_s = 0.0

    def read_clock(self) -> float:
        return self.clock.read_time()

    @property
    def _clock_offset_s(self) -> float:
        return self.read_clock() - self.cluster.scheduler.now_s

    @property
    def is_paused(self) -> bool:
        return self._paused_steps is not None

    def step_clock(self, step_s: float) -> None:
        self._wall_offset_s += step_s
        self.run_step(lambda _: None)

    def schedule_step(self, delay_s: float, step: Step) -> None:
        self.cluster.scheduler.call_later(delay_s, partial(self.run_step, step))

    def run_step(self, step: Step) -> None:
        if self._paused_steps is not None:
            self._paused_steps.append(step)
        elif self.is_alive:
            self.step_count += 1
            try:
                self._set_timer(self._execute_step(step, self.read_clock()))
                if self.cluster.environment.draw_crash(self.node):
                    raise _CrashError
            except _CrashError:
                self.cluster.crash_process(self)

    def set_paused(self, is_paused: bool) -> None:
        """A paused process receives its inputs when it resumes, as from socket buffers."""
        now_s = self.cluster.scheduler.now_s
        if self._paused_steps is not None:
            self._total_pause_s += now_s - self._paused_at_s
        self._paused_at_s = now_s
        steps, self._paused_steps = self._paused_steps or [], None
        if is_paused:
            self._paused_steps = [lambda _: None]
        for step in steps:
            self.schedule_step(0.0, step)

    @abstractmethod
    def _execute_step(self, step: Step, now_s: float) -> float:
        """Run ``step``, send the core's output, and return its next deadline."""

    def _set_timer(self, deadline_s: float) -> None:
        def fire_timer(now_s: float) -> None:
            if self._timer_s == timer_s:
                self._timer_s = math.inf

        scheduler = self.cluster.scheduler
        timer_s = max(deadline_s - self._clock_offset_s, scheduler.now_s + TIMER_RESOLUTION_S)
        if timer_s < self._timer_s:
            self._timer_s = timer_s
            scheduler.call_at(timer_s, partial(self.run_step, fire_timer))

    def _complete_write(self, record: bytes, outcome: WriteOutcome) -> bool:
        """Return whether the write call reports that ``record`` is durable."""
        if outcome.is_stored:
            self.machine.record = self.machine.marked_record = record
            self.machine.has_rebooted = False
        if outcome.crashes:
            raise _CrashError
        return outcome.is_reported


class RouterProcess(Process):
    def __init__(self, cluster: SimulatedCluster, machine: Machine, is_first_start: bool) -> None:
        super().__init__(cluster, machine)
        config = cluster.deployment.build_router_config(self.node.index)
        boot_nonce, now_s = cluster.create_nonce(self.node), self.read_clock()
        self.core = Router(
            config,
            cluster.settings,
            machine.record,
            machine.log,
            now_s,
            boot_nonce,
            is_first_start,
            partial(cluster.load_router_config, config.router),
            machine.marker,
            cluster.environment.device_limits,
        )
        has_valid_marker = machine.marker is not WriteMarker.INVALID
        machine.log(StoreOpened(now_s, str(machine.boot_count), has_valid_marker, ""))
        self.synchronizer = self.core.synchronizer
        self.slice_index = config.slice_index
        self.expires_at_s = math.inf  # true time; the data plane then stops admitting
        self._ingress_state: IngressState | None = None
        has_share_agent = cluster.share_network is not None
        is_recent = cluster.scheduler.now_s - machine.stopped_at_s < MAX_SAVED_SHARES_AGE_S
        is_same_boot = machine.device and machine.device.is_running()
        shares = machine.saved_shares if is_recent and is_same_boot else None
        has_gate = bool(machine.device)
        self.sequencer = Sequencer(self.core, self.clock, has_share_agent, has_gate, shares)

    @property
    def status(self) -> RouterStatus:
        return self.core.get_status()

    def receive_request(self, request: RouterRequest, sender: ControllerProcess) -> None:
        def submit_request(now_s: float) -> None:
            with suppress(QueueFullError):
                self.sequencer.submit_request(request, partial(self._send_reply, sender))

        self.run_step(submit_request)

    def set_down_links(self, own_down_links: list[int]) -> None:
        self.run_step(partial(self.core.set_down_links, own_down_links))

    def receive_update(self, neighbour: int, update: LinkStateUpdate, is_throttled: bool) -> None:
        def apply_update(now_s: float) -> None:
            self.synchronizer.record_update(neighbour, update, now_s)
            self.synchronizer.receive_advertisements(neighbour, update, now_s)
            self._merge_batch(now_s, is_forced=not is_throttled)

        self.run_step(apply_update)

    def receive_response(self, neighbour: int, response: LinkStateUpdate, sent_at_s: float) -> None:
        def apply_response(now_s: float) -> None:
            round_trip_s = self.cluster.scheduler.now_s - sent_at_s
            self.synchronizer.receive_advertisements(neighbour, response, now_s)
            self._merge_batch(now_s, is_forced=True)
            self.core.receive_response(neighbour, response, round_trip_s, now_s)

        self.run_step(apply_response)

    def release_response(self, neighbour: int, send_response: Action) -> None:
        self.run_step(lambda _: self.sequencer.release_response(neighbour, send_response))

    def finish_apply(self, error: str) -> None:
        assert self.sequencer.gate, "its machine has a device"
        self.run_step(partial(self.sequencer.gate.finish_apply, error))

    def originate_advertisements(self, advertisements: Sequence[Advertisement]) -> None:
        self.run_step(partial(self.core.receive_advertisements, advertisements))

    def receive_share_message(self, message: ShareMessage) -> None:
        self.run_step(lambda _: self.sequencer.receive_share_message(message))

    def receive_reading(self, reading_gbps: FloatArray) -> None:
        self.run_step(partial(self.sequencer.receive_reading, reading_gbps))

    def receive_short_reading(self, reading: TrafficReading) -> None:
        self.run_step(partial(self.sequencer.receive_short_reading, reading))

    def set_paused(self, is_paused: bool) -> None:
        if is_paused:
            self.run_step(lambda _: None)  # the last reading of the clocks
        super().set_paused(is_paused)

    def push_status(self, now_s: float) -> None:
        self.sequencer.request_status()

    def _execute_step(self, step: Step, now_s: float) -> float:
        # A simulated router does not poll its clock, so it counts as running unless paused.
        now_s = self.sequencer.observe_clock(self.cluster.scheduler.now_s - self._total_pause_s)
        step(now_s)
        self._merge_batch(now_s)
        output = self.sequencer.advance(now_s)
        self.expires_at_s = self.core.forwarding.expires_at_s - self._clock_offset_s
        if (ingress_state := self.core.ingress_state) is not self._ingress_state:
            self._ingress_state = ingress_state
            self.cluster.report_ingress_state(self.node.index, ingress_state)
        if output.record is not None:
            self._start_write(output.record)
        if (gate := self.sequencer.gate) and self.machine.device:
            self.machine.saved_shares = self.sequencer.saved_shares
            self.cluster.link_layer.set_withdrawn(self.node.index, gate.is_withdrawn)
            if output.state:
                self.machine.device.start_apply(output.state)
        if output.status and output.pushes_status:
            for controller in self.cluster.controllers[self.slice_index]:
                self._send_step(controller, partial(controller.core.receive_status, output.status))
        if self.cluster.share_network:
            self.cluster.share_network.send_messages(output.envelopes)
            if output.bid_job:
                result = self.cluster.share_network.run_bid_job(self.node.index, output.bid_job)
                duration_s = self.cluster.environment.draw_bid_duration(self.node.index)
                self.schedule_step(duration_s, partial(self.sequencer.receive_bid, result))
        self.cluster.link_layer.send_updates(self.node.index, self)
        return min(
            self.sequencer.get_next_deadline(), self.synchronizer.flooder.get_next_deadline()
        )

    def _merge_batch(self, now_s: float, is_forced: bool = False) -> None:
        if batch := self.synchronizer.flooder.take_batch(now_s, is_forced):
            self.core.receive_advertisements(batch, now_s)

    def _start_write(self, record: bytes) -> None:
        def finish_write(now_s: float) -> None:
            self.sequencer.finish_write(self._complete_write(record, outcome), now_s)

        outcome = self.cluster.environment.draw_write_outcome(self.node)
        self.schedule_step(outcome.duration_s, finish_write)

    def _send_reply(self, controller: ControllerProcess, reply: RouterReply) -> None:
        self._send_step(controller, partial(controller.core.receive_reply, reply))

    def _send_step(self, controller: ControllerProcess, step: Step) -> None:
        deliver_message = partial(controller.run_step, step)
        self.cluster.send_message(self.machine, controller.machine, deliver_message)


class ControllerProcess(Process):
    def __init__(self, cluster: SimulatedCluster, machine: Machine) -> None:
        super().__init__(cluster, machine)
        self._wall_s = 0.0  # spent in the core since the last rollout finished

    def start_core(
        self, build_controller: BuildController, now_s: float, was_leader: bool = False
    ) -> None:
        self._build_controller = build_controller
        self._read_schedule = ReadSchedule(self.cluster.settings)
        config = self.cluster.deployment.build_controller_config(self.node.index)
        nonce = self.cluster.create_nonce(self.node)
        self.instance = Instance(
            nonce, self.node.instance, self.cluster.scenario.controllers_per_slice, was_leader
        )
        self.core = build_controller(
            config, self.cluster.settings, self._log_event, now_s, self.instance
        )

    def read_telemetry(self, now_s: float) -> None:
        """Pass the core the read that is due, if any."""
        cluster, read = self.cluster, self._get_next_read()
        due_at_s = cluster.settings.get_time(read.last_cycle, read.offset_s)
        is_due = due_at_s < cluster.scheduler.now_s + TIMER_RESOLUTION_S
        if is_due and self.node not in cluster.partitioned_controllers:
            started_s = time.perf_counter()
            feed = cluster.feeds[self.node.index]

            def read_samples(read: Read) -> list[Telemetry]:
                self._read_schedule.record_read(read, now_s)
                return feed.read(read.first_cycle, read.last_cycle, read.offset_s, str(self.node))

            samples = read_samples(read)
            while self._read_schedule.is_warming_up:
                samples += read_samples(self._get_next_read())
            self._wall_s -= time.perf_counter() - started_s  # the feed is the replayer's work
            self.core.receive_telemetry(samples, now_s)

    def _get_next_read(self) -> Read:
        # The nanosecond keeps a rounding error at a cycle's start from selecting the previous one.
        return self._read_schedule.get_next_read(self.cluster.scheduler.now_s + 1e-9)

    def _get_read_deadline(self) -> float:
        """Return when a read is due. The cluster schedules the first, and each cycle's own."""
        read = self._get_next_read()
        is_scheduled = not read.offset_s or read.overdue_count > 0
        if is_scheduled or self.node in self.cluster.partitioned_controllers:
            return math.inf
        return self.cluster.settings.get_time(read.last_cycle, read.offset_s) + self._clock_offset_s

    def _execute_step(self, step: Step, now_s: float) -> float:
        started_s = time.perf_counter()
        step(now_s)
        if self.core.correct_clock(self.clock):
            now_s = self.read_clock()
            self.start_core(self._build_controller, now_s, was_leader=not self.core.is_standby)
            self.read_telemetry(now_s)
        if self._get_read_deadline() < now_s + TIMER_RESOLUTION_S:
            self.read_telemetry(now_s)
        for request in self.core.advance(now_s):
            router = self.cluster.machines[NodeId(Role.ROUTER, request.headend)]
            self.cluster.send_message(self.machine, router, partial(self._deliver_request, request))
        if job := self.core.start_planning(now_s):
            duration_s = self.cluster.environment.draw_solve_duration(self.node)
            self.schedule_step(duration_s, partial(self.core.finish_planning, job.run()))
        self._wall_s += time.perf_counter() - started_s
        return min(self.core.get_next_deadline(), self._get_read_deadline())

    def _deliver_request(self, request: RouterRequest) -> None:
        # Unlike on a TCP connection, a delayed request also reaches a router that has restarted.
        if router := self.cluster.routers.get(request.headend):
            router.receive_request(request, self)

    def _log_event(self, event: Event) -> None:
        self.machine.log(event)
        if isinstance(event, RolloutFinished):
            if event.trigger == "telemetry":
                self.machine.log(CycleTimed(event.time_s, event.cycle, max(self._wall_s, 0.0)))
            self._wall_s = 0.0
