"""Decides when to solve.

A plan is required once per cycle, and after a change of the link state or of the routers' state.
``replan_policy`` decides whether a change of demand or shares causes a further one.
``plan_budget`` delays replans while they are too frequent.

Work falls under overload. Only a cycle's own job starts while the routers install the last result,
and a job takes the newest inputs, so all changes meanwhile share one plan. A change that is undone
before its job starts causes none.
"""

import math
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from typing import NamedTuple, get_args

import numpy as np

from geltrun.controller.plan_budget import MAX_REPAIR_LOSS, PlanBudget
from geltrun.controller.planning_job import (
    PlanningInputs,
    PlanningJob,
    PlanningResult,
    RoutingPlanner,
)
from geltrun.controller.reachability import find_permitted_demands, find_reachable_pairs
from geltrun.controller.repair_gain import CurrentRoutings
from geltrun.controller.replan_policy import ReplanPolicy
from geltrun.controller.reported_shares import ReportedShares
from geltrun.controller.rollout import Rollout
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import ControllerConfig
from geltrun.model.events import Trigger
from geltrun.model.ingress import MOVE_DELAY_S, find_routers_with_exit
from geltrun.model.link_state import LinkState
from geltrun.model.plan import Routing
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.traffic import MIN_READ_INTERVAL_S, DemandEstimate

# How long a plan waits for a read that is due.
TELEMETRY_WAIT_S = 1.0
# Two phases take at most this long on routers that have enough CPU time. After a longer rollout,
# the next one waits for as long as the excess, so that load cannot feed itself.
PROMPT_ROLLOUT_S, MAX_PAUSE_S = 1.0, 2.0
# In scenario seconds: how long both phases of a share transfer take over wide-area delays.
SHARE_TRANSFER_S = 1.2
# The plan for a drain waits for one transfer. It is then paced like a repair, and waits while loans
# keep arriving, but at most this long in all.
MAX_DRAIN_DELAY_S = 5.0
STEP_COLLECTION_S = 0.15  # so that the routers' reports of one change share a plan
# A *repair* is the plan for new link state, or for the shares that follow it. It collects further
# changes for the first delay. Unless it is for a drain or for a failure in a stable network, it is
# then *paced*: it waits until the installed plans have lost its cost, in seconds of the slice's
# traffic, but at most for the second delay. See journal/recovery-of-controllers.md.
MIN_REPAIR_DELAY_S, MAX_REPAIR_DELAY_S = 0.1, 3.0
# A router's links are reported one by one when it stops or returns. While reports are missing, a
# job waits this long for the next change. Routers that return together start at different times.
FAILURE_REPORT_TIMEOUT_S, HEAL_REPORT_TIMEOUT_S = 0.5, 1.0
MAX_COLLECTION_S = 8.0
REPAIR_COST_S = 0.008
STABLE_DURATION_S = 8.0
REPAIR_DURATION_S = 7.0  # after a change of link state; a plan then waits for no transfer to end
MIN_REPAIR_BUDGET = 0.005  # the added fraction of the slice's budget that then requires a plan
MAX_FIRST_ADDED_BUDGET = 0.25  # of the current budget; see ``finish_job``
# If a cycle's first read shows no gain, its plan waits for the second read, which then needs no
# plan of its own. It does so only if that read is overdue within this fraction of the cycle.
MAX_DEFERRED_FRACTION = 0.1


class _Request(NamedTuple):
    triggered_at_s: float
    due_at_s: float
    is_paced: bool = False  # it may start later, by the loss of the installed plans


class PlanningScheduler:
    def __init__(
        self, config: ControllerConfig, settings: ClusterSettings, planner: RoutingPlanner
    ) -> None:
        self._network = config.network
        self._settings = settings
        self._planner = planner
        self._routers = config.network.find_slice_routers(config.slice_index)
        self._capacity_gbps = config.network.topology.compute_arc_capacity()
        self._inputs = PlanningInputs()
        self._is_reachable = self._find_reachable_pairs(self._inputs.link_state)
        self._was_reachable = self._is_reachable  # at the last job
        self._is_planned = self._is_reachable  # those, and the pairs with a backup policy
        self._is_permitted: BoolArray | None = None  # [index in the slice, class, site]; None: all
        self._healing_routers: set[int] = set()  # they have returned with only some of their links
        self._has_unconfirmed_failure = self._is_gain_outdated = self._is_gain_deferred = False
        self._estimate: DemandEstimate | None = None
        self._matrix: tuple[DemandEstimate, BoolArray, FloatArray] | None = None  # with its inputs
        self._shares, self._planned_share = ReportedShares(config, settings), config.share
        self._policy = ReplanPolicy(settings, config.network.arc_ceilings.soft)
        self._budget = PlanBudget(settings)
        self._gain_at_s = -math.inf  # up to when the budget has been charged for the current gain
        self._max_wait_until_s = math.inf  # for the budget
        self._requests: dict[Trigger, _Request] = {}  # for required plans
        self._job: PlanningJob | None = None  # the last one
        self._result: PlanningResult | None = None  # of that job; None while it runs
        self._change: Trigger | None = None  # the last of demand or shares since that job started
        self._replan_at_s = math.inf  # from when the changes justify a plan
        self._transfer_ends_at_s = self._idle_until_s = -math.inf
        self._drain_deadline_s = -math.inf  # of the pending plan, if it is only for a drain
        self._held_until_s = self._hold_deadline_s = -math.inf  # see ``wait_for_loans``
        self._event_at_s = -math.inf  # of the last change of link state in a stable network
        self._moved_at_s = -math.inf  # until then, a withdrawn router needs its allowance
        self._steps_collected_at_s: float | None = None  # None without a step since the last job
        self._has_discarded_result = self._has_reservation_change = self._has_rolled_out = False
        self._installing_since_s: float | None = None
        self.solve_s = 0.0  # of the last job that was not cancelled
        self._preempted_s = 0.0  # the duration of the jobs since the last result that was kept
        self._rollout_s = 0.0  # for how long most routers have installed the last result

    @property
    def inputs(self) -> PlanningInputs:
        """Those of the next job. The object is replaced when they change."""
        return self._inputs

    @property
    def running_job(self) -> PlanningJob | None:
        job = self._job
        return job if job and not (self._result or job.cancellation.is_requested) else None

    @property
    def has_dynamic_shares(self) -> bool:
        return bool(self._shares.granted_units)

    def wait_for_loans(self, now_s: float) -> None:
        """Delay the first job like that for a drain. The last deployment's plans still forward."""
        scale = self._settings.reaction_scale
        self._held_until_s = now_s + MAX_REPAIR_DELAY_S * scale
        self._hold_deadline_s = now_s + MAX_DRAIN_DELAY_S * scale

    def compute_capacity(self) -> FloatArray:
        """Return ``PlanningJob.capacity_gbps`` for the current link state and shares."""
        return self._shares.compute_capacity(self._inputs.link_state)

    def set_estimate(self, estimate: DemandEstimate, now_s: float) -> None:
        self._estimate = estimate
        self._policy.record_estimate(estimate)
        if estimate.cycle != self._inputs.cycle:
            self._inputs, self._change = replace(self._inputs, cycle=estimate.cycle), "demand"
            self._request_job("telemetry", now_s, self._compute_deferral(now_s))
            return
        self._record_change("demand", now_s)
        if "telemetry" in self._requests and self._requests["telemetry"].due_at_s > now_s:
            self._requests["telemetry"] = _Request(now_s, now_s)

    def revise_estimate(self, estimate: DemandEstimate, now_s: float) -> None:
        """Replace the last read's estimate, after a reported step. Its plan waits for no pause."""
        self._estimate = estimate
        self._record_change("demand", now_s)
        if self._steps_collected_at_s is None or now_s > self._steps_collected_at_s:
            self._steps_collected_at_s = now_s + STEP_COLLECTION_S * self._settings.reaction_scale

    def set_moved_estimate(self, estimate: DemandEstimate) -> None:
        """Replace the estimate for the next ``set_link_state``, which moves ingress traffic."""
        self._estimate = estimate

    def set_link_state(self, link_state: LinkState, now_s: float) -> None:
        if link_state == self._inputs.link_state:
            return
        previous, scale = self._inputs.link_state, self._settings.reaction_scale
        was_stable = now_s >= self._policy.link_state_at_s + STABLE_DURATION_S * scale
        self._event_at_s = now_s if was_stable else self._event_at_s
        is_first_failure = was_stable and not link_state.down_links <= previous.down_links
        is_paced = not (is_first_failure or link_state.has_other_drains(previous))
        self._policy.link_state_at_s = self._shares.follow_until_s = now_s
        if (link_state.withdrawn_routers - previous.withdrawn_routers).intersection(self._routers):
            self._moved_at_s = now_s + MOVE_DELAY_S * scale
        self._update_healing_routers(link_state.down_links)
        self._is_reachable = self._find_reachable_pairs(link_state)
        if self._network.get_operator_policy().exclusions:
            self._is_permitted = find_permitted_demands(
                self._network, self._routers, link_state.down_links
            )
        self._inputs = replace(self._inputs, link_state=link_state)
        # A drained link still forwards, so the plan for a drain waits for the detour's loans.
        is_drain = link_state.down_links == previous.down_links and (
            link_state.drained_links - previous.drained_links
            or link_state.drained_sites - previous.drained_sites
            or link_state.withdrawn_routers - previous.withdrawn_routers
        )
        delay_s, self._drain_deadline_s = MIN_REPAIR_DELAY_S, -math.inf
        if is_drain and self._shares.granted_units:
            delay_s, is_paced = SHARE_TRANSFER_S, True
            self._drain_deadline_s = now_s + MAX_DRAIN_DELAY_S * scale
        self._request_job("link_state", now_s, delay_s, is_paced)
        if (planned := self._get_planned_inputs()) and self._is_equivalent(planned.link_state):
            del self._requests["link_state"]
        self._update_gain(now_s)

    def set_unconfirmed_links(self, links: frozenset[int]) -> None:
        """Take the down links whose other end has yet to report them, or to be cut off."""
        self._has_unconfirmed_failure = not links <= self._get_planned_links()

    def set_granted_units(self, router: int, granted_units: bytes, now_s: float) -> bool:
        """Return False if the report is ignored."""
        inputs = self._inputs
        is_merged = router not in inputs.unresponsive_routers and self._shares.merge_report(
            router, granted_units, inputs.link_state, now_s
        )
        if is_merged:
            self._follow_shares(now_s)
        return is_merged

    def _follow_shares(self, now_s: float) -> None:
        scale = self._settings.reaction_scale
        self._record_change("shares", now_s)
        if now_s < self._held_until_s:
            held_until_s = min(now_s + SHARE_TRANSFER_S / 2 * scale, self._hold_deadline_s)
            self._held_until_s = max(self._held_until_s, held_until_s)
        if now_s > self._transfer_ends_at_s:
            self._transfer_ends_at_s = now_s + SHARE_TRANSFER_S * scale
        if (drain := self._requests.get("link_state")) and now_s < self._drain_deadline_s:
            due_at_s = min(now_s + SHARE_TRANSFER_S / 2 * scale, self._drain_deadline_s)
            self._requests["link_state"] = drain._replace(due_at_s=max(drain.due_at_s, due_at_s))
            return
        added_gbps = self._compute_added_budget()
        is_large = added_gbps > MIN_REPAIR_BUDGET * (self._planned_share @ self._capacity_gbps)
        if is_large and now_s < self._policy.link_state_at_s + REPAIR_DURATION_S * scale:
            self._request_job("shares", now_s, MIN_REPAIR_DELAY_S, is_paced=True)

    def set_unresponsive_routers(
        self, routers: frozenset[int], now_s: float, delay_s: float = 0.0
    ) -> None:
        """Every job excludes them from now on, but they require one only after ``delay_s``."""
        self._set_inputs(replace(self._inputs, unresponsive_routers=routers), now_s, delay_s)

    def record_reservation_change(self, now_s: float) -> None:
        self._has_reservation_change = True
        self._request_job("router_state", now_s)

    def set_frozen_routings(self, routings: Mapping[int, Routing] | None, now_s: float) -> None:
        self._set_inputs(replace(self._inputs, frozen_routings=routings), now_s)

    def get_start_time(self, now_s: float) -> float:
        """Return when the next job can start; ``math.inf`` if none is needed or one is running."""
        if self.running_job or self._estimate is None or self._inputs.frozen_routings == {}:
            return math.inf
        earliest_s = self._settings.get_cycle_start(self._inputs.cycle)
        next_cycle_s = self._settings.get_cycle_start(self._inputs.cycle + 1)
        if now_s >= next_cycle_s and "telemetry" not in self._requests:
            earliest_s = next_cycle_s + min(TELEMETRY_WAIT_S, self._settings.cycle_s / 2)
        earliest_s = max(earliest_s, self._moved_at_s, self._held_until_s)
        start_s = max(earliest_s, self._get_due_time(is_budgeted=True))
        collected_at_s = self._get_collection_end()  # The gain is estimated only then.
        return min(start_s, collected_at_s) if now_s < collected_at_s else start_s

    def record_sent(self, routers: Iterable[int], now_s: float) -> None:
        self._budget.record_sent(routers, now_s)

    def record_solve_end(self, now_s: float) -> None:
        self.solve_s = now_s - self._policy.start_times_s[-1]

    def defer_gain(self) -> None:
        """Let all changes until the next ``set_installing`` share one estimate of the gain."""
        self._is_gain_deferred = True

    def set_installing(self, is_installing: bool, now_s: float) -> None:
        """Record whether the routers are still working on the requests of the last result."""
        self._is_gain_deferred = False
        if is_installing and self._installing_since_s is None:
            self._installing_since_s = now_s
        elif not is_installing and self._installing_since_s is not None:
            self._rollout_s += now_s - self._installing_since_s
            self._idle_until_s = now_s + min(self._rollout_s - PROMPT_ROLLOUT_S, MAX_PAUSE_S)
            self._installing_since_s = None
        if self._is_gain_outdated and self._change:
            self._record_change(self._change, now_s)
        elif self._is_gain_outdated:
            self._update_gain(now_s)

    def start_job(
        self,
        compute_available_share: Callable[[frozenset[int], float], FloatArray],
        now_s: float,
        rollout: Rollout | None = None,
    ) -> PlanningJob | None:
        """A repair may keep the routings of ``rollout``; see ``repair_gain``."""
        if self._estimate is None or now_s < self.get_start_time(now_s):
            return None
        self._charge_wait(now_s)
        self._max_wait_until_s, self._steps_collected_at_s = math.inf, None
        inputs, requests, self._requests = self._inputs, self._requests, {}
        if "telemetry" in requests and requests["telemetry"].due_at_s > now_s:
            self._requests["telemetry"] = requests.pop("telemetry")
        partial = None if requests else self._policy.build_partial_replan(now_s)
        if self._change:
            requests.setdefault(self._change, _Request(now_s, now_s))
        trigger = next(each for each in get_args(Trigger) if each in requests)
        self._result = self._change = None
        self._was_reachable, self._is_planned = self._is_reachable, self._is_reachable.copy()
        self._healing_routers = set()
        self._has_reservation_change = self._has_unconfirmed_failure = False
        self._rollout_s, self._is_gain_outdated = 0.0, False
        self._replan_at_s, self._planned_share = math.inf, self._shares.share
        self._policy.record_start(now_s)
        self._job = PlanningJob(
            inputs,
            trigger,
            requests[trigger].triggered_at_s,
            self._planner,
            self._estimate,
            self._build_matrix(self._estimate),
            self.compute_capacity(),
            compute_available_share(inputs.unresponsive_routers, now_s),
            sorted(set(self._routers) - inputs.unresponsive_routers),
            partial,
            self._network if self._settings.mode is Mode.BUDGETED else None,
            self._select_current_routings(rollout, now_s)
            if trigger not in ("telemetry", "demand")
            else None,
        )
        return self._job

    def is_preempted(self, job_inputs: PlanningInputs) -> bool:
        """A failed link or router preempts a job, until such jobs have taken as long as a solve.

        So do new shares preempt an instance's first job. That may have been planned for the floor
        after a restart, and would replace the better plans that the routers have resumed.
        """
        if not self._may_preempt():
            return False
        inputs = self._inputs
        has_failure = not inputs.link_state.down_links <= job_inputs.link_state.down_links
        if has_failure or not inputs.unresponsive_routers <= job_inputs.unresponsive_routers:
            return True
        if self._has_rolled_out or not self._shares.granted_units:
            return False
        budget_gbps = float(self._shares.share @ self._capacity_gbps)
        return self._compute_added_budget() > MAX_FIRST_ADDED_BUDGET * budget_gbps

    def delays_cycle(self, job: PlanningJob) -> bool:
        """Return whether a new cycle's job is waiting, which can do the work of ``job`` too."""
        is_waiting = self._inputs.cycle > job.cycle and job.trigger != "telemetry"
        return is_waiting and self._may_preempt()

    def cancel_job(self, job: PlanningJob, now_s: float) -> None:
        """The next job can start before ``job`` has noticed."""
        job.cancellation.is_requested = self._has_discarded_result = True
        self._preempted_s += now_s - self._policy.start_times_s[-1]

    def repeat_request(self, trigger: Trigger, triggered_at_s: float) -> None:
        """Take those of a preempted job."""
        self._requests[trigger] = _Request(triggered_at_s, triggered_at_s)

    def finish_job(self, result: PlanningResult) -> bool:
        """Return whether to roll ``result`` out."""
        self._planner, self._result = result.planner, result
        for row, router in enumerate(self._routers):
            if (
                router in result.routings and self._was_reachable[row].sum() > 1
            ):  # not itself cut off
                endpoint = result.routings[router].policies.endpoint
                self._is_planned[row] |= np.isin(self._network.topology.router_site, endpoint)
        if self._job:
            self._policy.record_result(self._job, result.routings)
        if "has_failed" in result.diagnostics:  # The next read may give inputs that work.
            failed_at_s = self._policy.start_times_s[-1] + self.solve_s
            self._request_job(result.trigger, failed_at_s, MIN_READ_INTERVAL_S)
        if self._change:
            self._record_change(self._change, self._policy.start_times_s[-1])
        elif "link_state" in self._requests:
            self._update_gain(self._policy.start_times_s[-1])
        self._has_discarded_result = self.is_preempted(result.inputs)
        self._preempted_s = math.inf if self._has_discarded_result else 0.0
        if self._has_discarded_result:
            self.repeat_request(result.trigger, result.triggered_at_s)
        self._has_rolled_out |= not self._has_discarded_result
        return not self._has_discarded_result

    def _may_preempt(self) -> bool:
        return not self._has_discarded_result or self._preempted_s < self.solve_s

    def _select_current_routings(
        self, rollout: Rollout | None, now_s: float
    ) -> CurrentRoutings | None:
        """Return those of ``rollout``, if it is for this event and a job may keep them."""
        inputs, settings, topology = self._inputs, self._settings, self._network.topology
        is_repair = self._policy.has_new_link_state(now_s)
        if not (is_repair and rollout and rollout.planned_at_s >= self._event_at_s):
            return None
        result, link_state = rollout.result, inputs.link_state
        planned = result.inputs.link_state
        was_in_service = planned.find_routers_in_service(topology)
        is_moved = was_in_service != link_state.find_routers_in_service(topology)
        if (
            settings.mode is not Mode.BUDGETED
            or result.matrix_gbps is None
            or result.inputs.cycle != inputs.cycle
            or result.routings.keys() != set(self._routers) - inputs.unresponsive_routers
            or link_state.has_other_drains(planned)
            or is_moved[self._routers].any()
            or (self._is_reachable > self._find_reachable_pairs(planned)).any()
        ):
            return None
        remaining_s = max(settings.interval_s - settings.get_offset(inputs.cycle, now_s), 0.0)
        return CurrentRoutings(result.routings, REPAIR_COST_S / (remaining_s + MIN_READ_INTERVAL_S))

    def _compute_added_budget(self) -> float:
        """Return the Gbps by which the shares have grown since the last job started."""
        return float(
            np.maximum(self._shares.share - self._planned_share, 0.0) @ self._capacity_gbps
        )

    def _get_due_time(self, is_budgeted: bool) -> float:
        idle_until_s = self._steps_collected_at_s or self._idle_until_s
        replan_at_s = max(self._replan_at_s, idle_until_s, self._transfer_ends_at_s)
        if (drain := self._requests.get("link_state")) and self._drain_deadline_s > -math.inf:
            replan_at_s = max(replan_at_s, drain.due_at_s)  # The gain counts its traffic as lost.
        due_times_s = {
            trigger: self._compute_paced_time(request) if request.is_paced else request.due_at_s
            for trigger, request in self._requests.items()
        }
        due_times_s["demand"] = min(replan_at_s, due_times_s.get("demand", math.inf))
        earliest_s = self._get_collection_end() if self._installing_since_s is None else math.inf
        due_at_s = min(
            max(due_at_s, self._get_budget_time(trigger))
            if is_budgeted and due_at_s < math.inf
            else due_at_s
            for trigger, due_at_s in due_times_s.items()
        )
        cycle_due_at_s = due_times_s.get("telemetry", math.inf)
        if self._has_discarded_result:  # The next report would preempt the job again.
            cycle_due_at_s = max(cycle_due_at_s, self._get_collection_end())
        return min(max(due_at_s, earliest_s), cycle_due_at_s)

    def _compute_paced_time(self, request: _Request) -> float:
        gain = max(self._policy.gained_fraction, REPAIR_COST_S / MAX_REPAIR_DELAY_S)
        has_heal = not self._get_planned_links() <= self._inputs.link_state.down_links
        if has_heal or "shares" in self._requests:
            gain = max(gain, self._policy.loss_fraction)  # The estimate omits a returning arc.
        delay_s = 0.0 if self._has_unplanned_pairs() else REPAIR_COST_S / gain
        lost_at_s = request.triggered_at_s + delay_s * self._settings.reaction_scale
        return max(request.due_at_s, lost_at_s, self._idle_until_s)

    def _get_planned_links(self) -> frozenset[int]:
        return self._job.inputs.link_state.down_links if self._job else frozenset()

    def _get_collection_end(self) -> float:
        scale, request = self._settings.reaction_scale, self._requests.get("link_state")
        if not (request and (self._healing_routers or self._has_unconfirmed_failure)):
            return -math.inf
        timeout_s = HEAL_REPORT_TIMEOUT_S if self._healing_routers else FAILURE_REPORT_TIMEOUT_S
        end_s = self._policy.link_state_at_s + timeout_s * scale
        return min(end_s, request.triggered_at_s + MAX_COLLECTION_S * scale)

    def _is_equivalent(self, planned: LinkState) -> bool:
        """Return whether link state differs only in links that no planned router can use."""
        link_state, excluded_routers = self._inputs.link_state, self._inputs.unresponsive_routers
        rows = [row for row, router in enumerate(self._routers) if router not in excluded_routers]
        ends = self._find_ends(self._select_used_links(planned.down_links ^ link_state.down_links))
        is_relevant = self._is_reachable[rows][:, sorted(ends)].any()
        return not is_relevant and replace(planned, down_links=link_state.down_links) == link_state

    def _select_used_links(self, links: frozenset[int]) -> frozenset[int]:
        """Omit those of a withdrawn router, if a sibling has taken all of its traffic."""
        topology, link_state = self._network.topology, self._inputs.link_state
        unusable_links = link_state.down_links | link_state.drained_links
        for router in link_state.withdrawn_routers & self._find_ends(links):
            router_index = topology.router_site.item(router)
            routers = find_routers_with_exit(
                topology, router_index, unusable_links, link_state.drained_sites
            )
            if self._is_reachable[:, sorted(routers)].any():
                links = links.difference(topology.find_router_links(router))
        return links

    def _update_healing_routers(self, down_links: frozenset[int]) -> None:
        """A router that starts among stopped ones first reports its links to those as down."""
        previous_links, topology = self._inputs.link_state.down_links, self._network.topology
        was_cut_off = ~max(self._is_reachable, key=np.count_nonzero)
        is_inner = was_cut_off[topology.link_source] & was_cut_off[topology.link_target]
        links = frozenset(link for link in down_links - previous_links if is_inner[link])
        routers = self._find_ends(links | (previous_links - down_links))
        self._healing_routers |= {router for router in routers if was_cut_off[router]}
        self._healing_routers &= self._find_ends(down_links)

    def _find_ends(self, links: frozenset[int]) -> set[int]:
        topology, index = self._network.topology, list(links)
        return {*topology.link_source[index].tolist(), *topology.link_target[index].tolist()}

    def _has_unplanned_pairs(self) -> bool:
        """A reachable pair without a policy counts in no gain."""
        return bool(np.any(self._is_reachable & ~self._is_planned))

    def _get_planned_inputs(self) -> PlanningInputs | None:
        """Return those of the last job, if its result is or will be rolled out."""
        has_failed = self._result is not None and not self._result.routings
        is_void = has_failed or self._has_discarded_result or self._has_reservation_change
        return self._job.inputs if self._job and not is_void else None

    def _get_budget_time(self, trigger: Trigger) -> float:
        """Leases, routers that leave or return, and an operator's commands never wait."""
        if trigger in ("telemetry", "router_state") or self._job is None:
            return -math.inf
        has_other_drains = self._inputs.link_state.has_other_drains(self._job.inputs.link_state)
        if has_other_drains or np.any(self._is_reachable & ~self._was_reachable):
            return -math.inf
        available_at_s = self._budget.compute_available_time(is_repair=trigger != "demand")
        return min(available_at_s, self._max_wait_until_s)

    def _find_reachable_pairs(self, link_state: LinkState) -> BoolArray:
        """Return ``is_reachable[index in the slice, router]``."""
        topology = self._network.topology
        is_live = topology.compute_arc_capacity(link_state.down_links) > 0
        return find_reachable_pairs(topology, self._routers, is_live)

    def _build_matrix(self, estimate: DemandEstimate) -> FloatArray:
        """Omit the traffic that no plan could deliver, so that it counts as no loss."""
        if self._matrix and self._matrix[0] is estimate and self._matrix[1] is self._is_reachable:
            return self._matrix[2]
        topology = self._network.topology
        matrix_gbps = estimate.demands.to_dense(topology.site_count, topology.router_count)
        for row in np.flatnonzero(~self._is_reachable.all(axis=1)).tolist():
            matrix_gbps[self._routers[row]] *= topology.find_sites_with(self._is_reachable[row])
        if (is_permitted := self._is_permitted) is not None:
            has_classes = estimate.demands.has_classes
            matrix_gbps[self._routers] *= is_permitted[
                :, slice(None) if has_classes else TrafficClass.DEFAULT
            ]
        self._matrix = estimate, self._is_reachable, matrix_gbps
        return matrix_gbps

    def _charge_wait(self, now_s: float) -> None:
        since_s = max(self._gain_at_s, self._get_due_time(is_budgeted=False))
        if self._max_wait_until_s < math.inf and since_s < now_s:
            self._budget.record_wait(self._policy.gained_fraction, now_s - since_s)
        self._gain_at_s = now_s

    def _update_gain(self, now_s: float) -> None:
        """An estimate takes a tenth of a solve, so it is deferred while it decides nothing."""
        self._is_gain_outdated = (
            self._is_gain_deferred
            or self._installing_since_s is not None
            or now_s < self._get_collection_end()
            or ("link_state" in self._requests and self._has_unplanned_pairs())
        )
        if self._estimate and self._inputs.frozen_routings is None and not self._is_gain_outdated:
            self._charge_wait(now_s)
            self._policy.update_gain(self._build_matrix(self._estimate), self.compute_capacity())
            max_wait_s = self._budget.compute_max_wait(self._policy.gained_fraction, now_s)
            # The gain omits a returning arc, on which the installed plans have no allowance.
            if "link_state" in self._requests and self._policy.loss_fraction > MAX_REPAIR_LOSS:
                max_wait_s = 0.0
            self._max_wait_until_s = min(self._max_wait_until_s, now_s + max_wait_s)

    def _record_change(self, trigger: Trigger, now_s: float) -> None:
        self._update_gain(now_s)
        self._change, self._replan_at_s = trigger, math.inf
        if self._estimate and self._inputs.frozen_routings is None:
            may_cause_transfer = trigger == "demand" and bool(self._shares.granted_units)
            self._replan_at_s = self._policy.compute_replan_time(may_cause_transfer, now_s)

    def _compute_deferral(self, now_s: float) -> float:
        """Return the scenario seconds that the new cycle's plan may wait for the second read."""
        settings, cycle, result = self._settings, self._inputs.cycle, self._result
        if result is None or not result.routings or result.inputs.cycle != cycle - 1:
            return 0.0
        latest_s = settings.get_cycle_start(cycle) + MAX_DEFERRED_FRACTION * settings.cycle_s
        delay_s = MIN_READ_INTERVAL_S + TELEMETRY_WAIT_S / settings.reaction_scale
        due_at_s = now_s + delay_s * settings.reaction_scale
        if due_at_s > latest_s:
            return 0.0
        self._record_change("demand", now_s)
        return delay_s if due_at_s <= self._replan_at_s else 0.0

    def _set_inputs(self, inputs: PlanningInputs, now_s: float, delay_s: float = 0.0) -> None:
        if inputs == self._inputs:
            return
        self._inputs, planned = inputs, self._get_planned_inputs()
        self._request_job("router_state", now_s, delay_s / self._settings.reaction_scale)
        if planned and replace(planned, link_state=inputs.link_state) == inputs:
            del self._requests["router_state"]

    def _request_job(
        self, trigger: Trigger, now_s: float, scenario_delay_s: float = 0.0, is_paced: bool = False
    ) -> None:
        is_frozen = self._inputs.frozen_routings is not None
        if not (is_frozen and trigger == "shares"):
            due_at_s = now_s + scenario_delay_s * self._settings.reaction_scale
            first = self._requests.get(trigger, _Request(now_s, due_at_s, is_paced))
            is_paced = is_paced and first.is_paced and not is_frozen
            due_at_s = min(first.due_at_s, due_at_s)
            self._requests[trigger] = _Request(first.triggered_at_s, due_at_s, is_paced)
