"""Decides when to solve.

A plan is required once per cycle, and after a change of the link state or of the routers' state.
A change of demand or shares causes a plan only if its estimated gain, multiplied by the mean time
between recent plans, reaches ``REPLAN_COST_S``. So a large loss is repaired at once, and a change
that the headends absorb causes no plan. Such a plan covers only a few routers if those suffice.
See journal/replan-deadband.md and journal/partial-replans.md.
"""

import math
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import NamedTuple, get_args

import numpy as np

from geltrun.controller.backoff import Backoff
from geltrun.controller.planning_job import (
    PartialReplan,
    PlanningInputs,
    PlanningJob,
    PlanningResult,
    RoutingPlanner,
)
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig
from geltrun.model.events import Trigger
from geltrun.model.link_state import LinkState
from geltrun.model.plan import Routing
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import decode_granted_share
from geltrun.model.traffic import MIN_READ_INTERVAL_S, DemandEstimate
from geltrun.te.replan_gain import GainEstimator, PlannedRouting, ReplanGain
from geltrun.te.shares.settings import MIN_SHARE_FRACTION
from geltrun.te.traffic_change import has_traffic_changed

# How long a plan waits for a read that is due.
TELEMETRY_WAIT_S = 1.0
MAX_PAUSE_S = 2.0
# In scenario seconds: how long both phases of a share transfer take over wide-area delays.
SHARE_TRANSFER_S = 1.2
SHARE_DELAY_S = 3.3  # from a read that shows a change of traffic to the transfer that it causes
REPAIR_DURATION_S = 7.0  # after a change of link state; a plan then waits for no transfer to end
MIN_REPAIR_BUDGET = 0.005  # the added fraction of the slice's budget that then requires a plan
# A replan must admit the slice's traffic of this many more scenario seconds than the last plan.
REPLAN_COST_S = 0.015
REPAIR_REPLAN_COST_S = 0.001  # for one cycle after a change of link state
RECENT_PLAN_COUNT = 3
# A slice is *paced* while even its new plans lose this fraction of its traffic, and its last plans
# were less than the interval apart on average. A replan then costs more.
MIN_PACED_LOSS = 0.005
PACED_PLAN_COUNT, PACED_INTERVAL_S = 8, 20.0
PACED_REPLAN_COST_S = 0.2
# A partial replan may leave a loss of this part of its gain, within these fractions of the traffic.
RESIDUAL_FRACTION = 0.1
RESIDUAL_RANGE = (5e-5, 3e-4)
# If a cycle's first read shows no gain, its plan waits for the second read, which then needs no
# plan of its own. It does so only if that read is overdue within this fraction of the cycle.
MAX_DEFERRED_FRACTION = 0.1


class _Request(NamedTuple):
    triggered_at_s: float
    due_at_s: float


class PlanningScheduler:
    def __init__(
        self, config: ControllerConfig, settings: ClusterSettings, planner: RoutingPlanner
    ) -> None:
        self._config = config
        self._settings = settings
        self._planner = planner
        self._sites = config.network.find_slice_sites(config.slice_index)
        self._capacity_gbps = config.network.topology.compute_arc_capacity()
        self._inputs = PlanningInputs()
        self._estimate: DemandEstimate | None = None
        self._granted_units, self._followed_site = b"", -1
        self._follow_until_s = self._idle_until_s = self._link_state_at_s = -math.inf
        self._share = self._planned_share = config.share
        self._backoff = Backoff()
        self._requests: dict[Trigger, _Request] = {}  # for required plans
        self._start_times_s = deque([-math.inf] * PACED_PLAN_COUNT, PACED_PLAN_COUNT)
        self._job: PlanningJob | None = None  # the last one
        self._result: PlanningResult | None = None  # of that job; None while it runs
        self._planned: dict[int, PlannedRouting] = {}  # of that result, by site
        self._gain_estimator: GainEstimator | None = None  # for those, built on first use
        self._gain = ReplanGain()
        self._change: Trigger | None = None  # the last of demand or shares since that job started
        self._replan_at_s = math.inf  # from when the changes justify a plan
        self._transfer_ends_at_s = -math.inf
        self._has_discarded_result = False

    def set_estimate(self, estimate: DemandEstimate, now_s: float) -> None:
        self._estimate = estimate
        self._record_change("demand", now_s)
        if estimate.cycle != self._inputs.cycle:
            self._inputs = replace(self._inputs, cycle=estimate.cycle)
            self._request_job("telemetry", now_s, self._compute_deferral(now_s))
        elif "telemetry" in self._requests and self._requests["telemetry"].due_at_s > now_s:
            self._requests["telemetry"] = _Request(now_s, now_s)

    def set_link_state(self, link_state: LinkState, now_s: float) -> None:
        previous = self._inputs.link_state
        if link_state != previous:
            delay_s = self._backoff.record_event(now_s / self._settings.reaction_scale)
            self._link_state_at_s = self._follow_until_s = now_s
            self._inputs = replace(self._inputs, link_state=link_state)
            self._request_job("link_state", now_s, delay_s)

    def set_granted_units(self, site: int, granted_units: bytes, now_s: float) -> None:
        """Follow one router at a time, since the others repeat its changes with other delays."""
        is_followed = site == self._followed_site or now_s >= self._follow_until_s
        is_followed &= site not in self._inputs.unresponsive_sites
        if granted_units == self._granted_units or not is_followed:
            return
        self._granted_units, self._followed_site = granted_units, site
        self._follow_until_s = now_s + self._settings.share_reading_interval_s / 4
        share = decode_granted_share(granted_units, len(self._share))
        if 2 * np.count_nonzero(share) > len(share):
            # The fault is then with the other arcs' owners, and not with this router.
            share = np.maximum(share, MIN_SHARE_FRACTION * np.minimum(self._config.share, 1.0))
        self._share = (
            np.where(share > 0, share, self._share) if granted_units else self._config.share
        )
        self._record_change("shares", now_s)
        if now_s > self._transfer_ends_at_s:
            self._transfer_ends_at_s = now_s + SHARE_TRANSFER_S * self._settings.reaction_scale
        min_budget_gbps = MIN_REPAIR_BUDGET * (self._planned_share @ self._capacity_gbps)
        if self._is_repairing(now_s) and self._compute_added_budget() > min_budget_gbps:
            delay_s = self._backoff.record_event(now_s / self._settings.reaction_scale)
            self._request_job("shares", now_s, delay_s)

    def set_unresponsive_sites(self, sites: frozenset[int], now_s: float) -> None:
        self._set_inputs(replace(self._inputs, unresponsive_sites=sites), "router_state", now_s)

    def set_frozen_routings(self, routings: Mapping[int, Routing] | None, now_s: float) -> None:
        self._set_inputs(replace(self._inputs, frozen_routings=routings), "router_state", now_s)

    def get_start_time(self, now_s: float) -> float:
        """Return when the next job can start; ``math.inf`` if none is needed or one is running."""
        is_running = self._job is not None and self._result is None
        if is_running or self._estimate is None or self._inputs.frozen_routings == {}:
            return math.inf
        earliest_s = self._settings.get_cycle_start(self._inputs.cycle)
        next_cycle_s = self._settings.get_cycle_start(self._inputs.cycle + 1)
        if now_s >= next_cycle_s and "telemetry" not in self._requests:
            earliest_s = next_cycle_s + min(TELEMETRY_WAIT_S, self._settings.cycle_s / 2)
        replan_at_s = max(self._replan_at_s, self._idle_until_s, self._transfer_ends_at_s)
        due_times_s = [replan_at_s, *(request.due_at_s for request in self._requests.values())]
        return max(earliest_s, min(due_times_s))

    def record_progress(self, now_s: float) -> None:
        """Pause for as long as the last solve and rollout took, so that load cannot feed itself."""
        duration_s = min(now_s - self._start_times_s[-1], MAX_PAUSE_S)
        self._idle_until_s = now_s + duration_s

    def start_job(
        self, compute_available_share: Callable[[frozenset[int], float], FloatArray], now_s: float
    ) -> PlanningJob | None:
        if self._estimate is None or now_s < self.get_start_time(now_s):
            return None
        inputs, requests, self._requests = self._inputs, self._requests, {}
        if "telemetry" in requests and requests["telemetry"].due_at_s > now_s:
            self._requests["telemetry"] = requests.pop("telemetry")
        partial = None if requests else self._build_partial_replan(now_s)
        if self._change:
            requests.setdefault(self._change, _Request(now_s, now_s))
        trigger = next(each for each in get_args(Trigger) if each in requests)
        self._result = self._gain_estimator = self._change = None
        self._replan_at_s, self._planned_share = math.inf, self._share
        self._start_times_s.append(now_s)
        self._job = PlanningJob(
            inputs,
            trigger,
            requests[trigger].triggered_at_s,
            self._planner,
            self._estimate,
            self._estimate.demands.to_dense(self._config.network.topology.site_count),
            self._compute_capacity(),
            compute_available_share(inputs.unresponsive_sites, now_s),
            sorted(set(self._sites) - inputs.unresponsive_sites),
            partial,
        )
        return self._job

    def finish_job(self, result: PlanningResult) -> bool:
        """Return whether to roll ``result`` out. A failure preempts it, but not twice in a row."""
        self._planner, self._result = result.planner, result
        if job := self._job:
            last = self._planned.items()
            self._planned = {
                site: PlannedRouting(routing, job.matrix_gbps[site], job.capacity_gbps)
                for site, routing in result.routings.items()
            } | {site: each for site, each in last if each.routing is result.routings.get(site)}
        if self._change:
            self._record_change(self._change, self._start_times_s[-1])
        is_stale = not self._inputs.link_state.down_links <= result.inputs.link_state.down_links
        self._has_discarded_result = is_stale and not self._has_discarded_result
        if self._has_discarded_result:
            self._requests[result.trigger] = _Request(result.triggered_at_s, result.triggered_at_s)
        return not self._has_discarded_result

    def _record_change(self, trigger: Trigger, now_s: float) -> None:
        self._change, self._gain, self._replan_at_s = trigger, self._estimate_gain(), math.inf
        gain, scale = self._gain.gained_fraction, self._settings.reaction_scale
        cost_s, earliest_s = REPLAN_COST_S, now_s
        if self._has_new_link_state(now_s):
            cost_s = REPAIR_REPLAN_COST_S
        elif self._is_paced(now_s):
            cost_s = PACED_REPLAN_COST_S
            if trigger == "demand" and self._granted_units and gain * SHARE_DELAY_S < cost_s:
                earliest_s += SHARE_DELAY_S * scale
        if gain * self._settings.interval_s >= cost_s:
            duration_s = RECENT_PLAN_COUNT * cost_s / gain * scale
            self._replan_at_s = max(
                self._start_times_s[-RECENT_PLAN_COUNT] + duration_s, earliest_s
            )

    def _is_paced(self, now_s: float) -> bool:
        duration_s = PACED_PLAN_COUNT * PACED_INTERVAL_S * self._settings.reaction_scale
        is_overloaded = self._gain.planned_loss_fraction > MIN_PACED_LOSS
        return is_overloaded and now_s < self._start_times_s[0] + duration_s

    def _has_new_link_state(self, now_s: float) -> bool:
        return now_s < self._link_state_at_s + self._settings.cycle_s

    def _estimate_gain(self) -> ReplanGain:
        job, result, estimate = self._job, self._result, self._estimate
        if not (job and result and estimate):
            return ReplanGain()
        if self._inputs.frozen_routings is not None or job.inputs.frozen_routings is not None:
            return ReplanGain()
        matrix_gbps, sites = estimate.demands.to_dense(len(job.matrix_gbps)), self._sites
        if self._settings.mode is not Mode.BUDGETED or not result.routings:
            return ReplanGain(has_traffic_changed(job.matrix_gbps[sites], matrix_gbps[sites]))
        self._gain_estimator = self._gain_estimator or GainEstimator(self._planned)
        return self._gain_estimator.estimate_gain(matrix_gbps, self._compute_capacity())

    def _build_partial_replan(self, now_s: float) -> PartialReplan | None:
        """Return None if only a plan for all routers can make the loss small enough."""
        gain = self._gain
        max_loss = np.clip(RESIDUAL_FRACTION * gain.gained_fraction, *RESIDUAL_RANGE)
        is_overloaded = gain.planned_loss_fraction > RESIDUAL_RANGE[1]
        if is_overloaded or not gain.ranked_sites or self._has_new_link_state(now_s):
            return None
        return PartialReplan({s: self._planned[s].routing for s in gain.ranked_sites}, max_loss)

    def _compute_deferral(self, now_s: float) -> float:
        """Return the scenario seconds that the new cycle's plan may wait for the second read."""
        settings, cycle, result = self._settings, self._inputs.cycle, self._result
        if result is None or not result.routings or result.inputs.cycle != cycle - 1:
            return 0.0
        latest_s = settings.get_cycle_start(cycle) + MAX_DEFERRED_FRACTION * settings.cycle_s
        delay_s = MIN_READ_INTERVAL_S + TELEMETRY_WAIT_S / settings.reaction_scale
        due_at_s = now_s + delay_s * settings.reaction_scale
        return delay_s if due_at_s <= min(latest_s, self._replan_at_s) else 0.0

    def _compute_added_budget(self) -> float:
        return float(np.maximum(self._share - self._planned_share, 0.0) @ self._capacity_gbps)

    def _compute_capacity(self) -> FloatArray:
        link_state, provisioned_share = self._inputs.link_state, self._config.share
        unusable_links = link_state.down_links | link_state.drained_links
        share_ratio = self._share / np.where(provisioned_share > 0, provisioned_share, 1.0)
        return self._config.network.topology.compute_arc_capacity(unusable_links) * share_ratio

    def _is_repairing(self, now_s: float) -> bool:
        return now_s < self._link_state_at_s + REPAIR_DURATION_S * self._settings.reaction_scale

    def _set_inputs(self, inputs: PlanningInputs, trigger: Trigger, now_s: float) -> None:
        if inputs != self._inputs:
            self._inputs = inputs
            self._request_job(trigger, now_s)

    def _request_job(self, trigger: Trigger, now_s: float, scenario_delay_s: float = 0.0) -> None:
        if self._inputs.frozen_routings is None or trigger != "shares":
            due_at_s = now_s + scenario_delay_s * self._settings.reaction_scale
            first = self._requests.get(trigger, _Request(now_s, due_at_s))
            self._requests[trigger] = _Request(first.triggered_at_s, min(first.due_at_s, due_at_s))
