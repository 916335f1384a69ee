"""A slice's controller, without I/O: telemetry, replies and time in; router requests out.

After each input, and at ``get_next_deadline()``, the adapter calls ``advance`` and sends the
requests, then calls ``start_planning`` and runs the job. A lost message needs no handling.

The parts, each with its invariants: ``scheduler`` (when to solve), ``rollout`` (what to send),
``reservations`` (how much is safe), ``election`` (who may send), ``monitor`` (when to take over),
``restoration`` (plans for the end of an outage) and ``session`` (retries).
"""

import logging
import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace

import numpy as np

from geltrun.controller.election import Election, ElectionState
from geltrun.controller.estimator import Estimator
from geltrun.controller.last_routings import LastRoutings
from geltrun.controller.monitor import RouterMonitor
from geltrun.controller.planning_job import (
    PlanningInputs,
    PlanningJob,
    PlanningResult,
    RoutingPlanner,
)
from geltrun.controller.read_schedule import RECENT_READ_COUNT
from geltrun.controller.reported_link_state import ReportedLinkState
from geltrun.controller.reservations import ROUNDING_MARGIN, ReservationTable
from geltrun.controller.restoration import Restoration
from geltrun.controller.rollout import Rollout
from geltrun.controller.scheduler import PlanningScheduler
from geltrun.controller.session import RouterSession
from geltrun.model import events
from geltrun.model.arrays import FloatArray, IntArray, resize_with_zeros
from geltrun.model.clock import NodeClock
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import ControllerConfig
from geltrun.model.intent import IntentRecord
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.messages import Refusal, RouterReply, RouterRequest, RouterStatus, StepReport
from geltrun.model.node import Instance
from geltrun.model.plan import ForwardingKind, Plan, Routing
from geltrun.model.settings import LEASE_CYCLES, ClusterSettings, Mode
from geltrun.model.traffic import MIN_READ_INTERVAL_S, DemandEstimate, Telemetry
from geltrun.te.planner import Planner

# Replies are acted on together: after the last one, or once none has arrived for as long as the
# previous one took, within these bounds. So a rollout takes a few passes, however slow they are.
MIN_BATCH_DELAY_S, MAX_BATCH_DELAY_S = 0.5, 1.5
# Above the rate of plans. An instance's versions start at this rate times the cluster's age, so
# that none repeats even if the routers that held the highest ones have lost their stores too.
MAX_VERSIONS_PER_S = 1000
FIRST_STATUS_TIMEOUT_S = 1.0  # from an instance's start; see ``_compute_hold_time``

logger = logging.getLogger(__name__)


class Controller:
    def __init__(
        self,
        config: ControllerConfig,
        settings: ClusterSettings,
        log: events.EventSink,
        now_s: float,
        instance: Instance,
        planner: RoutingPlanner | None = None,
    ) -> None:
        self.config = config
        self._settings = settings
        self._log = log
        self._now_s = now_s
        self._estimator = Estimator(config, settings.interval_s)
        self._estimated_cycle = -1
        self._logged_estimate: DemandEstimate | None = None
        self._link_state = ReportedLinkState(config.network.topology)
        self._monitor = RouterMonitor(config, settings, instance)
        self._last_routings = LastRoutings(config, settings.mode)
        self._planner = planner or Planner(config, settings.mode)
        self._scheduler = PlanningScheduler(config, settings, self._planner)
        self._restoration = Restoration(config, settings.reaction_scale)
        version = max(int((now_s - settings.epoch_s) * MAX_VERSIONS_PER_S), 0)
        self._reservation_table = ReservationTable(config, settings, version)
        self._election = Election(
            config, settings, self._reservation_table, self._link_state, log, instance
        )
        self._sessions = self._election.sessions
        self._rollout: Rollout | None = None
        self._unlogged_rollout: Rollout | None = None
        self._has_result = self._has_new_link_state = self._has_new_steps = False
        self._granted_units: dict[int, bytes] = {}  # by router, until the next ``advance``
        self._result_expires_at_s = -math.inf
        self._unwritable_routers: set[int] = set()
        self._idle_routers: set[int] = set()  # by their last status: empty, or on an idle plan
        self._status_deadline_s = now_s + FIRST_STATUS_TIMEOUT_S
        self._awaited_routers: set[int] = set()
        self._excluded_routers: frozenset[int] = frozenset()  # from the next job
        self._absent_routers: frozenset[int] = frozenset()  # disconnected, in the estimate
        self._deployment_ids: dict[int, str] = {}  # by router
        self._batch_at_s, self._timer_at_s = now_s, math.inf

        if instance.follows_reduction:
            self._scheduler.wait_for_loans(now_s)
        log(events.ControllerStarted(now_s, instance.is_new_process))
        if instance.count == 1 or instance.was_leader:
            self._election.start_term(now_s)
        else:
            log(events.LeadershipChanged(now_s, is_standby=True))

    @property
    def election_id(self) -> int:
        return self._election.election_id

    @property
    def is_standby(self) -> bool:
        return self._election.state is ElectionState.STANDBY

    @property
    def is_frozen(self) -> bool:
        return self.config.slice_index in self._link_state.database.intent.frozen_slices

    @property
    def is_leading(self) -> bool:
        return not (self.is_standby or self._monitor.may_be_replaced)

    @property
    def disconnected_routers(self) -> frozenset[int]:
        return self._monitor.disconnected_routers

    @property
    def has_router_status(self) -> bool:
        """Without one, ``is_frozen`` does not reflect the routers' records."""
        return bool(self._deployment_ids)

    def get_frozen_routings(self) -> Mapping[int, Routing]:
        """Return by router those that this instance renews, or would renew in a freeze."""
        return {} if self.is_standby else self._last_routings.by_router

    def get_link_state_database(self) -> LinkStateDatabase:
        return self._link_state.database

    def find_next_deployment(self) -> str | None:
        """Return the deployment to which most answering routers have moved, to restart on it."""
        routers = self._monitor.answering_routers
        for deployment_id, router_count in Counter(map(self._deployment_ids.get, routers)).items():
            if 2 * router_count > len(routers) and deployment_id != self.config.deployment_id:
                return deployment_id
        return None

    def is_reduced_by(self, config: ControllerConfig) -> bool:
        """Return whether the next deployment takes capacity away, for which loans may make up."""
        old_gbps, new_gbps = (
            each.network.topology.compute_arc_capacity() for each in (self.config, config)
        )
        is_reduced = resize_with_zeros(new_gbps, len(old_gbps)) < old_gbps
        return self._scheduler.has_dynamic_shares and bool(is_reduced.any())

    def correct_clock(self, clock: NodeClock) -> bool:
        """Make ``clock`` follow the routers. Return True if it stepped: this core is then void."""
        clock.peers = self._monitor.clocks
        if step_s := self._monitor.compute_clock_correction():
            clock.correct_offset(step_s)
            logger.warning("corrected the clock by %+.3f s", step_s)
            self._log(events.ClockStepped(clock.read_time(), step_s))
        return bool(step_s)

    def receive_stored_intent(self, records: list[IntentRecord], now_s: float) -> None:
        self._link_state.merge_stored_intent(records)
        self._apply_link_state(now_s)

    def receive_telemetry(self, samples: Iterable[Telemetry], now_s: float) -> None:
        """Take samples, oldest first. Those before cycle 0 only warm up the estimator."""
        settings, cycle = self._settings, self._estimated_cycle
        max_time_s = settings.to_scenario_seconds(now_s + 2 * settings.clock_error_s)
        for sample in samples:
            self._estimator.update(sample, max_time_s)
            cycle = max(cycle, sample.cycle)
        if cycle >= 0:
            estimate = self._estimator.compute_estimate(cycle)
            if cycle > self._estimated_cycle:
                self._log_estimate(estimate, now_s)
                self._timer_at_s = now_s
            self._estimated_cycle = cycle
            self._scheduler.set_estimate(estimate, now_s)

    def list_steps(self) -> tuple[IntArray, FloatArray]:
        return self._estimator.list_steps()

    def receive_reply(self, reply: RouterReply, now_s: float) -> None:
        status, session = reply.status, self._sessions[reply.status.router]
        polled_at_s = self._monitor.record_reply(reply, now_s)
        if not reply.election_id:
            self.receive_status(status, now_s, polled_at_s)
        if not session.is_awaited_reply(reply):
            return
        allowances = reply.safe_allowance, reply.routing.allowance if reply.routing else None
        if not all(each.is_valid(len(self.config.share)) for each in allowances if each):
            logger.error(
                "ignored a reply of router-%d: an allowance is out of range", status.router
            )
            return
        self._merge_status(status, session.sent.time_s, now_s)
        round_trip_s = now_s - session.sent.time_s
        self._awaited_routers.discard(status.router)
        session.has_replied, is_returning = True, session.is_revoked and not session.is_fenced
        if reply.refusal is Refusal.FOREIGN or self._election.inspect_status(status, now_s):
            self._close_request(session, reply, now_s)
        else:
            self._awaited_routers.clear()
        batch_delay_s = min(max(round_trip_s, MIN_BATCH_DELAY_S), MAX_BATCH_DELAY_S)
        batch_delay_s = min(batch_delay_s, self._settings.cycle_s / 8)
        batch_at_s = now_s + batch_delay_s if self._awaited_routers else now_s
        # Routers that return one by one would postpone the votes for the first until the last.
        self._batch_at_s = min(self._batch_at_s, batch_at_s) if is_returning else batch_at_s

    def receive_status(
        self, status: RouterStatus, now_s: float, polled_at_s: float = -math.inf
    ) -> None:
        """Take a pushed or polled status. It may be outdated, so it releases no reservation."""
        self._merge_status(status, polled_at_s, now_s)
        if polled_at_s == -math.inf:
            self._monitor.record_push(status)
        if status.step_report:
            self._apply_steps(status.router, status.step_report, now_s)
        self._granted_units[status.router] = status.granted_units
        session = self._sessions[status.router]
        # A successor's generation would start a campaign, and an earlier start's may be forgotten.
        if session.status and session.status.boot_nonce == status.boot_nonce:
            self._election.record_generation(status)
        if self.is_standby or (session.status and status.election_id > self._election.election_id):
            self._election.inspect_status(status, now_s)
        elif session.inspect_status(status, now_s):
            self._timer_at_s = now_s

    def record_disconnection(self, router: int, now_s: float) -> None:
        """The connection to the router has closed, so its polls need not time out first."""
        self._monitor.record_disconnection(router, now_s)

    def start_planning(self, now_s: float) -> PlanningJob | None:
        """A standby plans too, so that it has a result when it takes over."""
        self._now_s = now_s
        if now_s < self._compute_hold_time():
            return None
        if not self.is_frozen and self.config.network.topology.has_routers:
            self._anticipate_returns(now_s)
        rollout = None if self._restoration.is_restored else self._rollout
        job = self._scheduler.start_job(self._compute_available_share, now_s, rollout)
        if job:
            self._log_estimate(job.estimate, now_s)
            if self._election.end_revocation_delay():  # The job counts on the revocation.
                self._timer_at_s = now_s
        return job

    def finish_planning(self, result: PlanningResult, now_s: float) -> None:
        """Roll ``result`` out. After a failure the last plans stay, and their leases run down."""
        if result.cancellation.is_requested:
            return
        self._scheduler.record_solve_end(now_s)
        self._scheduler.set_installing(True, now_s)  # No estimate of a gain delays the plans.
        if not self._scheduler.finish_job(result):
            return
        capacity_gbps = self._scheduler.compute_capacity()
        if result.routings and self._restoration.is_superseded(result, capacity_gbps):
            self._keep_restored_routings(result, now_s)
        else:
            self._start_rollout(result, now_s)

    def advance(self, now_s: float) -> list[RouterRequest]:
        """Return the requests to send now."""
        self._now_s, monitor = now_s, self._monitor
        self._scheduler.defer_gain()
        has_new_shares = self._apply_statuses(now_s)
        if now_s >= monitor.takeover_at_s:
            self._take_over(now_s)
        polls = monitor.advance(self._election.election_id, self._has_telemetry(now_s), now_s)
        if self._link_state.set_answering_routers(monitor.answering_routers):
            self._apply_link_state(now_s)
        cut = monitor.disconnected_routers, monitor.cut_at_s, monitor.revocable_at_s
        if self._election.set_cut(*cut):
            self._timer_at_s = now_s
        is_due = now_s >= min(self._batch_at_s, self._timer_at_s)
        requests = self._advance_sessions(now_s) if is_due else []
        if is_due or has_new_shares:
            self._cancel_outdated_job(now_s)
        self._scheduler.set_installing(self._is_installing(), now_s)
        return [*polls, *requests]

    def get_next_deadline(self) -> float:
        """Return when to call ``advance`` and ``start_planning``."""
        start_s = max(self._scheduler.get_start_time(self._now_s), self._compute_hold_time())
        return min(self._batch_at_s, self._timer_at_s, self._monitor.get_next_deadline(), start_s)

    def _start_rollout(self, result: PlanningResult, now_s: float) -> None:
        rollout = self._build_rollout(result, now_s)
        predates_freeze = self.is_frozen and result.inputs.frozen_routings is None
        if result.routings and not predates_freeze and now_s <= rollout.bridge_at_s:
            self._result_expires_at_s = rollout.bridge_at_s
            self._log_rollout(now_s)
            self._rollout = self._unlogged_rollout = rollout
            self._has_result, self._timer_at_s = True, now_s
            self._restoration.record_result(result, now_s)
        elif not self.is_standby:
            self._log(rollout.build_event(now_s))

    def _keep_restored_routings(self, job: PlanningJob | PlanningResult, now_s: float) -> None:
        """They supersede ``job``, and renew the leases in its place."""
        self._scheduler.record_reservation_change(now_s)
        if not (self._rollout and self._rollout.result.inputs.cycle == job.inputs.cycle):
            origin = job.inputs.cycle, job.trigger, job.triggered_at_s
            self._start_rollout(self._restoration.take_result(*origin, now_s), now_s)

    def _cancel_outdated_job(self, now_s: float) -> None:
        """Cancel the running job if its result would be discarded, or replaced at once."""
        scheduler = self._scheduler
        if not (job := scheduler.running_job):
            return
        if scheduler.is_preempted(job.inputs) or scheduler.delays_cycle(job):
            scheduler.cancel_job(job, now_s)
            scheduler.repeat_request(job.trigger, job.triggered_at_s)
            return
        is_held = now_s < self._compute_restoration_end(now_s)
        if is_held or self._restoration.is_job_superseded(job, scheduler.compute_capacity()):
            scheduler.cancel_job(job, now_s)
            self._keep_restored_routings(job, now_s)

    def _compute_hold_time(self) -> float:
        """Only a status shows a recent return, or that a router without traffic is idle."""
        if self._now_s < self._status_deadline_s and self.config.network.topology.has_routers:
            unknown_routers = self._sessions.keys() - self._deployment_ids.keys()
            is_underloaded = self._estimator.select_underloaded_routers(unknown_routers)
            if is_underloaded.any() or not self.has_router_status:
                return self._status_deadline_s
        return self._compute_restoration_end(self._now_s)

    def _compute_restoration_end(self, now_s: float) -> float:
        """Until then the restored routings await links or shares, and no job may replace them."""
        scheduler = self._scheduler
        return self._restoration.compute_hold_time(
            scheduler.compute_capacity, scheduler.solve_s, now_s
        )

    def _is_installing(self) -> bool:
        """Return whether most routers have an open request, or are about to get a next phase.

        A campaign sends no plans, so solves run beside it until its timeout. For a standby, late
        replies show that the routers could use no further result, and may need its CPU time.
        """
        election, rollout = self._election, self._rollout
        if not (rollout and self._has_result):
            return False
        if self.is_standby:
            busy_routers = self._monitor.find_late_routers()
        elif (
            election.state is ElectionState.LEADING or self._now_s >= election.campaign_timeout_at_s
        ):
            busy_routers = {router for router, each in self._sessions.items() if each.request}
            if self._batch_at_s < math.inf:
                busy_routers.update(rollout.find_unfinished_routers())
        else:
            return False
        connected_routers = self._sessions.keys() - self._monitor.disconnected_routers
        return 2 * len(busy_routers & connected_routers) > len(connected_routers)

    def _has_telemetry(self, now_s: float) -> bool:
        return self._estimated_cycle >= self._settings.get_cycle(now_s) - 1

    def _apply_steps(self, router: int, report: StepReport, now_s: float) -> None:
        """A report renews no lease, and one that is dated in the future would hide later reads."""
        settings, cycle = self._settings, self._estimated_cycle
        if cycle < 0 or not report.time_s <= now_s + 2 * settings.clock_error_s:
            return
        time_s = settings.to_scenario_seconds(report.time_s)
        self._has_new_steps |= self._estimator.apply_steps(router, report, time_s)

    def _advance_sessions(self, now_s: float) -> list[RouterRequest]:
        self._election.advance(now_s)
        self._reuse_last_routings(now_s)
        self._restore_routings(now_s)
        confirm_since_s, is_phase_over = -math.inf, not now_s < self._batch_at_s < math.inf
        if self._rollout:
            self._rollout.update_targets(self._link_state.database.routing_state, now_s)
        if self._rollout and self._rollout.find_unfinished_routers():
            self._open_plans(self._rollout, is_phase_over, now_s)
            confirm_since_s = min(self._rollout.cycle_start_s, now_s)
        else:
            self._log_rollout(now_s)
            if self._settings.get_cycle(now_s) == -1:  # The first plans then need no further votes.
                confirm_since_s = self._settings.get_cycle_start(-1)
        if not self.is_standby:
            self._election.open_fences(confirm_since_s, is_phase_over, now_s)
        requests = [session.poll_request(now_s) for session in self._sessions.values()]
        self._update_unresponsive_routers(now_s)
        self._restoration.set_inputs(self._scheduler.inputs, now_s)
        next_cycle_s = self._settings.get_cycle_start(self._settings.get_cycle(now_s) + 1)
        deadlines_s = [math.inf, next_cycle_s, self._election.campaign_timeout_at_s]
        deadlines_s.append(self._election.member_timeout_at_s)
        deadlines_s += self._election.revocable_at_s, self._election.revocation_due_at_s
        deadlines_s += self._election.repetition_at_s, self._restoration.due_at_s
        deadlines_s += self._rollout.list_deadlines() if self._rollout else ()
        for session in self._sessions.values():
            deadlines_s += session.list_deadlines()
        self._timer_at_s = min(each for each in deadlines_s if each > now_s)
        if now_s >= self._batch_at_s or not self._awaited_routers:
            self._batch_at_s = math.inf
        return [request for request in requests if request is not None]

    def _take_over(self, now_s: float) -> None:
        self._log(events.LeadershipChanged(now_s, is_standby=False))
        self._election.start_term(now_s)
        self._timer_at_s = now_s
        if self._rollout and self._has_result:
            result = replace(self._rollout.result, trigger="router_state", triggered_at_s=now_s)
            self._rollout = self._unlogged_rollout = self._build_rollout(result, now_s)

    def _build_rollout(self, result: PlanningResult, now_s: float) -> Rollout:
        table, routings = self._reservation_table, self._last_routings.by_router
        return Rollout(
            self.config,
            self._settings,
            table,
            self._election,
            result,
            routings,
            now_s,
            self._rollout,
        )

    def _compute_available_share(
        self, excluded_routers: frozenset[int], now_s: float
    ) -> FloatArray:
        """Count on the revocation of disconnected routers, except on the arcs that they reach."""
        if not self._election.find_revocable_routers():
            return self._reservation_table.compute_available_share(excluded_routers, now_s)
        is_connected = self._monitor.is_connected[self.config.network.topology.arc_tail]
        return np.where(is_connected, self.config.share - ROUNDING_MARGIN, 0.0).clip(min=0.0)

    def _merge_status(self, status: RouterStatus, requested_at_s: float, now_s: float) -> None:
        self._deployment_ids[status.router] = status.deployment_id
        is_idle = status.has_idle_plan or status.kind is ForwardingKind.EMPTY
        if is_idle != (status.router in self._idle_routers):
            self._idle_routers ^= {status.router}
        if status.has_failed_write != (status.router in self._unwritable_routers):
            self._unwritable_routers ^= {status.router}
            self._timer_at_s = now_s
        self._has_new_link_state |= self._link_state.merge_status(status, requested_at_s, now_s)

    def _apply_statuses(self, now_s: float) -> bool:
        """Return whether the shares have changed. Statuses that arrive together share the work."""
        if self._has_new_steps:
            self._has_new_steps = False
            estimate = self._estimator.compute_estimate(self._estimated_cycle)
            self._scheduler.revise_estimate(estimate, now_s)
        if self._has_new_link_state:
            self._apply_link_state(now_s)
        reports, self._granted_units = self._granted_units.items(), {}
        is_merged = [self._scheduler.set_granted_units(*report, now_s) for report in reports]
        return any(is_merged)

    def _apply_link_state(self, now_s: float) -> None:
        database, self._has_new_link_state = self._link_state.database, False
        ends = self._link_state.find_silent_ends()
        self._scheduler.set_unconfirmed_links(self._link_state.select_unconfirmed_links(ends))
        self._monitor.set_down_links(database.link_state.down_links, now_s, set(ends.values()))
        self._move_ingress_traffic(database.link_state, now_s)
        self._scheduler.set_link_state(database.routing_state, now_s)
        self._timer_at_s = now_s

    def _move_ingress_traffic(self, link_state: LinkState, now_s: float) -> None:
        topology, cycle = self.config.network.topology, self._estimated_cycle
        if not topology.has_routers:
            return
        is_in_service = link_state.find_routers_in_service(topology)
        # Nobody advertises the link between two failed routers as down.
        self._absent_routers = self._monitor.disconnected_routers
        is_in_service[list(self._absent_routers)] = False
        time_s = self._settings.to_scenario_seconds(now_s)
        if self._estimator.set_routers_in_service(is_in_service, time_s) and cycle >= 0:
            self._scheduler.set_moved_estimate(self._estimator.compute_estimate(cycle))

    def _anticipate_returns(self, now_s: float) -> None:
        """An idle or starting router has no traffic to measure, but the next plan attracts it.

        A new instance has also missed each return that its last reads may precede.
        """
        if now_s < self._scheduler.get_start_time(now_s):
            return
        routers: set[int] = set()
        if self._idle_routers:
            is_waiting = self._estimator.select_underloaded_routers(self._idle_routers)
            routers.update(np.flatnonzero(is_waiting).tolist())
        if not self._has_result:
            age_s = RECENT_READ_COUNT * MIN_READ_INTERVAL_S * self._settings.reaction_scale
            read_s = max(now_s - age_s, self._settings.epoch_s)
            changed_routers = self._link_state.select_changed_routers(self._sessions, read_s)
            has_returned = self._estimator.select_unsettled_routers(changed_routers)
            routers.update(np.flatnonzero(has_returned).tolist())
        routers -= self._excluded_routers
        time_s, cycle = self._settings.to_scenario_seconds(now_s), self._estimated_cycle
        if routers and self._estimator.anticipate_returns(routers, time_s):
            self._scheduler.set_moved_estimate(self._estimator.compute_estimate(cycle))

    def _close_request(self, session: RouterSession, reply: RouterReply, now_s: float) -> None:
        router, request = reply.status.router, session.request
        if session.has_clock_fault(reply.status, now_s):
            logger.error(
                "the clock of router-%d is %+.3f s off", router, reply.status.clock_s - now_s
            )
            self._reservation_table.record_clock_fault(reply)
            self._monitor.expedite_polls()
            session.close_clock_fault(now_s)
            return
        if reply.refusal:
            logger.info("router-%d refused a request (%s): %s", router, reply.refusal, reply.detail)
            # The next fence names the election ID that this one failed to name.
            is_outdated = reply.refusal is Refusal.FENCED and not isinstance(request, Plan)
            session.close_refused(now_s, is_counted=not is_outdated)
            return
        if isinstance(request, Plan):
            self._reservation_table.record_acknowledged(request)
            self._log(events.PlanAcknowledged(now_s, router, request.election_id, request.version))
        else:
            is_resumable = reply.status.resumable_bridge_at_s is not None
            if is_resumable and router not in self._reservation_table.resumptions:
                self._scheduler.record_reservation_change(now_s)
            was_neutral = session.is_neutral or not session.fenced_sequence
            session.is_neutral = was_neutral and self._reservation_table.is_neutral_report(
                reply.status
            )
            self._reservation_table.record_fenced(reply, session.has_plan_in_flight, now_s)
            self._last_routings.record_fenced(reply, self._election.term)
            if not session.is_fenced:
                session.fenced_sequence = self._election.take_stamp(now_s).sequence
        session.close_acknowledged(reply.status, now_s)

    def _reuse_last_routings(self, now_s: float) -> None:
        """A frozen slice renews them. Empty routers get them while there is no usable result."""
        link_state, last_routings = self._link_state.database.routing_state, self._last_routings
        kinds = {session.status and session.status.kind for session in self._sessions.values()}
        lacks_result = now_s > self._result_expires_at_s and not self.is_standby
        needs_interim = ForwardingKind.EMPTY in kinds and lacks_result
        if self.is_frozen or needs_interim:
            last_routings.prepare_routings(link_state, self._excluded_routers)
        if self.is_frozen and self._reservation_table.resumptions:
            last_routings.release_share(self._reservation_table.compute_resumed_shares(now_s))
        routings = last_routings.by_router
        self._scheduler.set_frozen_routings(routings if self.is_frozen else None, now_s)
        if needs_interim:
            cycle, routings = self._select_interim_routings(now_s)
            inputs = PlanningInputs(cycle, link_state, frozen_routings=routings)
            if self._rollout is None or self._rollout.result.inputs != inputs:
                result = PlanningResult(inputs, "router_state", now_s, routings, {}, self._planner)
                self._rollout = self._build_rollout(result, now_s)

    def _restore_routings(self, now_s: float) -> None:
        """They have the cycle of the last result, and so renew no lease."""
        self._restoration.set_inputs(self._scheduler.inputs, now_s)
        if self._rollout and self._restoration.due_at_s <= now_s <= self._result_expires_at_s:
            cycle = self._rollout.result.inputs.cycle
            result = self._restoration.take_result(cycle, "router_state", now_s, now_s)
            self._log_rollout(now_s)
            self._rollout = self._unlogged_rollout = self._build_rollout(result, now_s)
            self._scheduler.record_reservation_change(now_s)

    def _select_interim_routings(self, now_s: float) -> tuple[int, dict[int, Routing]]:
        """Also return the cycle of their leases. Only a pending first solve justifies a renewal."""
        settings, table = self._settings, self._reservation_table
        routings = dict(self._last_routings.by_router)
        # The routers' clocks are within clock_error_s, but this one may be ahead of them all.
        offset_s = max(each.min_clock_offset_s for each in self._sessions.values())
        lead_s = min(max(-offset_s, 0.0), 2 * settings.clock_error_s)
        cycle = max(settings.get_cycle(now_s - lead_s - settings.clock_error_s), 0)
        if self._has_telemetry(now_s) and not self._has_result:
            return cycle, routings
        statuses = [each.status for each in self._sessions.values() if each.status]
        empty_routers = {each.site for each in statuses if each.kind is ForwardingKind.EMPTY}
        routers = set(empty_routers)
        if table.bridge_at_s > now_s and not table.is_bridge_behind:
            cycle = round(settings.to_cycles(table.bridge_at_s)) - LEASE_CYCLES
            routers |= {each.site for each in statuses if each.bridge_at_s > now_s}
        if len(routers) < len(statuses) and not self.is_frozen:  # The others hold safe allowances.
            routings |= {s: self._last_routings.get_interim_routing(s) for s in empty_routers}
        return cycle, {router: routing for router, routing in routings.items() if router in routers}

    def _open_plans(self, rollout: Rollout, is_phase_over: bool, now_s: float) -> None:
        """Withhold a result that predates a freeze. Its successor is being planned."""
        routings = rollout.result.routings
        if self.is_frozen and not routings.items() <= self._last_routings.by_router.items():
            return
        if plans := rollout.build_plans(now_s, is_phase_over):
            self._last_routings.record_sent(routings, {plan.headend for plan in plans})
            self._scheduler.record_sent([plan.headend for plan in plans], now_s)
            for plan in plans:
                self._reservation_table.record_sent(plan)
                self._sessions[plan.headend].open_request(plan, self._election.take_stamp(now_s))
                digest = compute_digest(plan)
                self._log(
                    events.PlanSent(now_s, plan.headend, plan.election_id, plan.version, digest)
                )

    def _update_unresponsive_routers(self, now_s: float) -> None:
        sessions, disconnected = self._sessions.items(), self._monitor.disconnected_routers
        if disconnected != self._absent_routers:
            self._move_ingress_traffic(self._link_state.database.link_state, now_s)
        routers = disconnected | {router for router, each in sessions if each.is_unresponsive}
        self._awaited_routers = {router for router, each in sessions if each.request} - routers
        # Without a quorum no plan is sent, so the useful one is for when the routers return.
        has_quorum = self._monitor.is_quorum(self._sessions.keys() - routers)
        # These still vote, but each plan that they refuse would extend their reservations.
        routers |= {
            router for router in self._unwritable_routers if self._sessions[router].is_refusing
        }
        if (
            self._settings.mode is not Mode.BUDGETED
            or not has_quorum
            or len(routers) == len(sessions)
        ):
            routers = frozenset()
        is_leaving = (
            routers > self._excluded_routers and routers - self._excluded_routers <= disconnected
        )
        delay_s = max(self._election.revocation_due_at_s - now_s, 0.0) if is_leaving else 0.0
        self._excluded_routers = routers
        self._scheduler.set_unresponsive_routers(routers, now_s, delay_s)

    def _log_estimate(self, estimate: DemandEstimate, now_s: float) -> None:
        if estimate is not self._logged_estimate:
            self._logged_estimate = estimate
            self._log(events.DemandEstimated.from_demands(now_s, estimate.cycle, estimate.demands))

    def _log_rollout(self, now_s: float) -> None:
        if self._unlogged_rollout and not self.is_standby:
            self._log(self._unlogged_rollout.build_event(now_s))
        self._unlogged_rollout = None


BuildController = Callable[
    [ControllerConfig, ClusterSettings, events.EventSink, float, Instance], Controller
]
