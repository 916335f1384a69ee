"""A slice's controller, without I/O: telemetry, replies and time in; router requests out.

After each input, and at ``get_next_deadline()``, the adapter calls ``advance`` and sends the
requests, then calls ``start_planning`` and runs the job. A lost message needs no handling.

The parts, each with its invariants: ``scheduler`` (when to solve), ``rollout`` (what to send),
``reservations`` (how much is safe), ``election`` (who may send) and ``session`` (retries).
"""

import logging
import math
from collections import Counter
from collections.abc import Callable, Iterable

import numpy as np

from geltrun.controller.election import Election
from geltrun.controller.estimator import Estimator
from geltrun.controller.interim_routing import build_interim_routing
from geltrun.controller.planning_job import (
    PlanningInputs,
    PlanningJob,
    PlanningResult,
    RoutingPlanner,
)
from geltrun.controller.reported_intent import ReportedIntent
from geltrun.controller.reservations import ReservationTable
from geltrun.controller.rollout import Rollout
from geltrun.controller.scheduler import PlanningScheduler
from geltrun.controller.session import RouterSession
from geltrun.model import events
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import ControllerConfig
from geltrun.model.intent import IntentKey, IntentKind, IntentRecord
from geltrun.model.link_state import LinkStateDatabase
from geltrun.model.messages import Refusal, RouterReply, RouterRequest, RouterStatus
from geltrun.model.node import Instance
from geltrun.model.plan import ForwardingKind, Plan, Routing
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.traffic import MIN_READ_INTERVAL_S, DemandEstimate, Telemetry
from geltrun.te.planner import Planner

# Replies are acted on together: after the last one, or once none has arrived for this long. So a
# rollout takes a few passes over the routers, whatever their number.
BATCH_DELAY_S = 0.5
# Above the rate of waves. An instance's versions start at this rate times the cluster's age, so
# that none repeats even if the routers that held the highest ones have lost their stores too.
MAX_VERSIONS_PER_S = 1000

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
        self._config = config
        self._settings = settings
        self._log = log
        self._now_s = now_s
        self._estimator = Estimator(config, settings.interval_s)
        self._estimated_cycle, self._read_at_s = -1, now_s
        self._logged_estimate: DemandEstimate | None = None
        self._database = LinkStateDatabase(config.network.topology)
        self._reported_intent = ReportedIntent(config.network.topology)
        self._planner = planner or Planner(config, settings.mode)
        self._scheduler = PlanningScheduler(config, settings, self._planner)
        self._rollout: Rollout | None = None
        self._is_rollout_logged = False
        self._awaited_sites: set[int] = set()
        self._restarted_sites: set[int] = set()  # since their last reply
        self._last_routings: dict[int, Routing] = {}  # by site; what a freeze keeps
        self._routings_election_id = 0
        self._migrated_sites: dict[int, str] = {}  # the ID of each one's other deployment
        self._batch_at_s = now_s
        self._timer_at_s = math.inf

        self._stored_intent: list[IntentRecord] = []
        self.is_frozen = False

        log(events.ControllerStarted(now_s))
        version = max(int((now_s - settings.epoch_s) * MAX_VERSIONS_PER_S), 0)
        self._reservation_table = ReservationTable(config, settings, version)
        self._election = Election(config, settings, self._reservation_table, instance.nonce)
        self._sessions = self._election.sessions
        self._election.start_campaign(now_s)
        self._update_frozen_routings(now_s)

    def find_next_deployment(self) -> str | None:
        """Return the deployment to which most responding routers have moved, to restart on it."""
        if not self._migrated_sites:
            return None
        sites = {
            site for site, each in self._sessions.items() if not each.is_unresponsive(self._now_s)
        }
        for deployment_id, site_count in Counter(self._migrated_sites.values()).items():
            if 2 * site_count > len(sites.union(self._migrated_sites)):
                return deployment_id
        return None

    def receive_stored_intent(self, records: list[IntentRecord], now_s: float) -> None:
        self._stored_intent = records
        self._database.merge_advertisements(records)
        self._apply_database(now_s)

    def receive_telemetry(self, samples: Iterable[Telemetry], now_s: float) -> None:
        """Take samples, oldest first. Those before cycle 0 only warm up the estimator."""
        cycle = self._estimated_cycle
        for sample in samples:
            self._estimator.update(sample)
            cycle = max(cycle, sample.cycle)
        if cycle >= 0:
            estimate = self._estimator.compute_estimate(cycle)
            if cycle > self._estimated_cycle:
                self._log_estimate(estimate, now_s)
            self._estimated_cycle, self._read_at_s = cycle, now_s
            self._scheduler.set_estimate(estimate, now_s)

    def receive_reply(self, reply: RouterReply, now_s: float) -> None:
        status, session = reply.status, self._sessions.get(reply.status.site)
        if session is None or not session.is_awaited_reply(reply):
            return
        allowances = reply.safe_allowance, reply.routing.allowance if reply.routing else None
        if not all(each.is_valid(len(self._config.share)) for each in allowances if each):
            logger.error("ignored a reply of router-%d: an allowance is out of range", status.site)
            return
        self._merge_status(status, now_s)
        has_discarded = self._reported_intent.discard_earlier_boots(status, session.sent.time_s)
        if has_discarded or status.site in self._restarted_sites:
            self._rebuild_database(status, now_s)
        self._awaited_sites.discard(status.site)
        if reply.refusal is Refusal.FOREIGN or self._election.inspect_status(status, now_s):
            self._close_request(session, reply, now_s)
        elif self._election.election_id:
            self._awaited_sites.clear()
        batch_delay_s = min(BATCH_DELAY_S, self._settings.cycle_s / 8)
        self._batch_at_s = now_s + batch_delay_s if self._awaited_sites else now_s

    def receive_status(self, status: RouterStatus, now_s: float) -> None:
        """Take a pushed status. It may be out of date, so at most it prompts a request."""
        session = self._sessions.get(status.site)
        if session is None:
            return
        self._merge_status(status, now_s)
        self._scheduler.set_granted_units(status.site, status.granted_units, now_s)
        has_restarted = session.status is None or session.status.boot_nonce != status.boot_nonce
        is_deposed = status.election_id > self._election.election_id
        is_clock_ahead = status.clock_s > now_s and session.has_clock_fault(status, now_s)
        if session.request is not None and (has_restarted or session.is_unresponsive(now_s)):
            session.expedite_retry()
            self._timer_at_s = now_s
        if session.fenced_sequence and (has_restarted or is_deposed or is_clock_ahead):
            session.fenced_sequence = None
            self._timer_at_s = now_s

    def start_planning(self, now_s: float) -> PlanningJob | None:
        self._now_s = now_s
        job = self._scheduler.start_job(self._reservation_table.compute_available_share, now_s)
        if job:
            self._log_estimate(job.estimate, now_s)
        return job

    def finish_planning(self, result: PlanningResult, now_s: float) -> None:
        """Roll ``result`` out. After a failure the last plans stay, and their leases run down."""
        self._scheduler.record_progress(now_s)
        if not self._scheduler.finish_job(result):
            return
        rollout = Rollout(
            self._config, self._settings, self._reservation_table, self._election, result, now_s
        )
        if not result.routings or (self.is_frozen and result.inputs.frozen_routings is None):
            self._log(rollout.build_event(now_s))
            return
        self._log_rollout(now_s)
        self._rollout, self._is_rollout_logged, self._timer_at_s = rollout, False, now_s

    def advance(self, now_s: float) -> list[RouterRequest]:
        """Return the requests to send now."""
        self._now_s = now_s
        if now_s < min(self._batch_at_s, self._timer_at_s):
            return []
        self._election.advance(now_s)
        if self._rollout is None:
            self._start_interim_rollout(now_s)
        confirm_since_s = -math.inf
        if self._rollout and self._rollout.find_unfinished_sites():
            self._open_plans(self._rollout, now_s)
            confirm_since_s = min(self._rollout.cycle_start_s, now_s)
        else:
            self._log_rollout(now_s)
        self._election.open_fences(confirm_since_s, now_s)
        requests = [session.poll_request(now_s) for session in self._sessions.values()]
        self._update_unresponsive_sites(now_s)
        self._update_frozen_routings(now_s)
        self._batch_at_s, self._timer_at_s = math.inf, self._election.get_next_deadline(now_s)
        return [request for request in requests if request is not None]

    def get_next_deadline(self) -> float:
        """Return when to call ``advance`` and ``start_planning``; ``math.inf`` for never."""
        return min(self._batch_at_s, self._timer_at_s, self._scheduler.get_start_time(self._now_s))

    def get_next_read_time(self) -> float:
        """Return when the adapter is to read the feed. It also reads at each cycle's start."""
        interval_s = MIN_READ_INTERVAL_S * self._settings.reaction_scale
        start_s = self._settings.get_cycle_start(self._estimated_cycle)
        return start_s + (round((self._read_at_s - start_s) / interval_s) + 1) * interval_s

    def _merge_status(self, status: RouterStatus, now_s: float) -> None:
        previous = self._sessions[status.site].status
        if previous is None or previous.boot_nonce != status.boot_nonce:
            self._restarted_sites.add(status.site)
        self._migrated_sites.pop(status.site, None)
        if status.deployment_id != self._config.deployment_id:
            self._migrated_sites[status.site] = status.deployment_id
        self._reported_intent.record_status(status, now_s)
        if self._database.merge_advertisements(status.advertisements):
            self._apply_database(now_s)

    def _apply_database(self, now_s: float) -> None:
        self._scheduler.set_link_state(self._database.link_state, now_s)
        self._update_isolated_sites(now_s)
        key = IntentKey(IntentKind.FREEZE, self._config.slice_index)
        freeze = self._database.advertisements.get(key)
        is_frozen = isinstance(freeze, IntentRecord) and freeze.is_set
        if is_frozen != self.is_frozen:
            self.is_frozen, self._timer_at_s = is_frozen, now_s

    def _close_request(self, session: RouterSession, reply: RouterReply, now_s: float) -> None:
        site, request = reply.status.site, session.request
        if session.has_clock_fault(reply.status, now_s):
            logger.error(
                "the clock of router-%d is %+.3f s off", site, reply.status.clock_s - now_s
            )
            self._reservation_table.record_clock_fault(reply)
            session.close_refused(now_s, is_persistent=True)
            return
        if reply.refusal:
            logger.info("router-%d refused a request (%s): %s", site, reply.refusal, reply.detail)
            session.close_refused(now_s)
            return
        if isinstance(request, Plan):
            self._reservation_table.record_acknowledged(request)
            self._scheduler.record_progress(now_s)
            self._log(events.PlanAcknowledged(now_s, site, request.election_id, request.version))
        else:
            self._reservation_table.record_fenced(reply, session.has_plan_in_flight, now_s)
            if reply.election_id != self._routings_election_id:
                # Another instance may have installed other routings since.
                self._last_routings, self._routings_election_id = {}, reply.election_id
            if reply.routing:
                self._last_routings.setdefault(site, reply.routing)
            self._election.record_fenced(site, now_s)
        session.close_acknowledged(reply.status, now_s)

    def _start_interim_rollout(self, now_s: float) -> None:
        """A slice without stores, as after a late first start, must not wait for a cold solve."""
        link_state = self._database.link_state
        kinds = {session.status and session.status.kind for session in self._sessions.values()}
        if kinds == {ForwardingKind.EMPTY} and not (self.is_frozen or link_state.drained_sites):
            cycle = self._settings.get_cycle(now_s - self._settings.clock_error_s)
            inputs = PlanningInputs(max(cycle, 0), link_state)
            routings = {site: build_interim_routing(self._config, site) for site in self._sessions}
            result = PlanningResult(inputs, "router_state", now_s, routings, {}, self._planner)
            self._rollout = Rollout(
                self._config, self._settings, self._reservation_table, self._election, result, now_s
            )
            self._is_rollout_logged = True  # It is no sample of the cycle latency.

    def _open_plans(self, rollout: Rollout, now_s: float) -> None:
        """Withhold a result that predates a drain or a freeze. Its successor is being planned."""
        routings = rollout.result.routings
        breaks_freeze = self.is_frozen and not routings.items() <= self._last_routings.items()
        if breaks_freeze or not rollout.avoids_drains(self._database.link_state):
            return
        if plans := rollout.build_wave(now_s):
            self._last_routings |= routings
        for plan in plans:
            self._reservation_table.record_sent(plan)
            self._sessions[plan.headend].open_request(plan, self._election.take_stamp(now_s))
            digest = compute_digest(plan)
            self._log(events.PlanSent(now_s, plan.headend, plan.election_id, plan.version, digest))

    def _rebuild_database(self, status: RouterStatus, now_s: float) -> None:
        """Forget advertisements that only stopped routers held: no origin would supersede them."""
        self._restarted_sites.discard(status.site)
        entries = {
            *self._stored_intent,
            *self._reported_intent.collect_records(),
            *status.advertisements,
        }
        for site, session in self._sessions.items():
            if session.status and site != status.site:
                entries.update(session.status.advertisements)
        if not entries.issuperset(self._database.advertisements.values()):
            self._database = LinkStateDatabase(self._config.network.topology)
            self._database.merge_advertisements(entries)
            self._apply_database(now_s)

    def _update_isolated_sites(self, now_s: float) -> None:
        topology = self._config.network.topology
        is_live = topology.compute_arc_capacity(self._database.link_state.down_links) > 0
        isolated_sites = set(np.setdiff1d(topology.arc_tail, topology.arc_tail[is_live]).tolist())
        for site, session in self._sessions.items():
            if session.is_isolated != (site in isolated_sites):
                session.is_isolated, self._timer_at_s = site in isolated_sites, now_s

    def _update_unresponsive_sites(self, now_s: float) -> None:
        sessions = self._sessions.items()
        unresponsive_sites = frozenset(
            site
            for site, session in sessions
            if session.is_isolated or session.is_unresponsive(now_s)
        )
        self._awaited_sites = {
            site for site, session in sessions if session.request
        } - unresponsive_sites
        # Without a quorum no plan is sent, so the useful one is for when the routers return.
        if self._settings.mode is not Mode.BUDGETED or 2 * len(unresponsive_sites) > len(sessions):
            unresponsive_sites = frozenset()
        self._scheduler.set_unresponsive_sites(unresponsive_sites, now_s)

    def _update_frozen_routings(self, now_s: float) -> None:
        if self.is_frozen and not self._database.link_state.drained_sites:
            # No copy remains of a plan that a router lost before this instance could read it.
            for site in self._sessions.keys() - self._last_routings.keys():
                if (status := self._sessions[site].status) and status.kind is ForwardingKind.EMPTY:
                    self._last_routings[site] = build_interim_routing(self._config, site)
        routings = dict(self._last_routings) if self.is_frozen else None
        self._scheduler.set_frozen_routings(routings, now_s)

    def _log_estimate(self, estimate: DemandEstimate, now_s: float) -> None:
        if estimate is not self._logged_estimate:
            self._logged_estimate = estimate
            self._log(events.DemandEstimated.from_demands(now_s, estimate.cycle, estimate.demands))

    def _log_rollout(self, now_s: float) -> None:
        if self._rollout and not self._is_rollout_logged:
            self._is_rollout_logged = True
            self._log(self._rollout.build_event(now_s))


BuildController = Callable[
    [ControllerConfig, ClusterSettings, events.EventSink, float, Instance], Controller
]
