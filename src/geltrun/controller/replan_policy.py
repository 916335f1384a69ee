"""Decides whether a change of demand or shares is worth new plans, and for which routers.

It is if its estimated gain, multiplied by the mean time between recent plans, reaches the cost of a
replan. So a large loss is repaired at once, and a change that the headends absorb causes no plan.
See journal/replan-deadband.md and journal/partial-replans.md.
"""

import math
from collections import deque
from collections.abc import Mapping

import numpy as np

from geltrun.controller.planning_job import PartialReplan, PlanningJob
from geltrun.model.arrays import FloatArray
from geltrun.model.plan import Routing
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.traffic import DemandEstimate
from geltrun.te.replan_gain import GainEstimator, NoiseMeter, PlannedRouting, ReplanGain
from geltrun.te.traffic_change import has_traffic_changed

# Times are in scenario seconds. A cost is in such seconds of the slice's traffic.
REPLAN_COST_S = 0.015
REPAIR_REPLAN_COST_S = 0.001  # for one cycle after a change of link state
RECENT_PLAN_COUNT = 3
# A slice is *paced* while even new plans lose this fraction of its traffic, and its last plans were
# less than the interval apart on average.
MIN_PACED_LOSS = 0.005
PACED_PLAN_COUNT = 8
PACED_INTERVAL_S = 11.0
PACED_REPLAN_COST_S = 0.2
SHARE_DELAY_S = 3.3  # from a read that shows a change of traffic to the transfer that it causes
# Below this mean interval, such a slice ignores gains under this part of its loss, also in repairs.
NOISE_INTERVAL_S = 18.0
NOISE_FRACTION = 0.04
# A partial replan may leave a loss of this part of its gain, within these fractions of the traffic.
RESIDUAL_FRACTION = 0.1
MIN_RESIDUAL_LOSS, MAX_RESIDUAL_LOSS = 5e-5, 3e-4


class ReplanPolicy:
    def __init__(self, settings: ClusterSettings, ceiling: FloatArray | float = 1.0) -> None:
        """Traffic above ``ceiling[arc]`` times an allowance counts as lost."""
        self._settings, self._ceiling = settings, ceiling
        self.start_times_s = deque([-math.inf] * PACED_PLAN_COUNT, PACED_PLAN_COUNT)  # of jobs
        self.link_state_at_s = -math.inf  # of its last change
        self._job: PlanningJob | None = None  # the last one, once it has finished
        self._planned: dict[int, PlannedRouting] = {}  # its result, by router
        self._estimator: GainEstimator | None = None  # for that result, built on first use
        self._gain = ReplanGain()
        self._noise_meter = NoiseMeter()

    @property
    def gained_fraction(self) -> float:
        """Of the traffic that new plans would carry."""
        gain, _, _, loss_fraction = self._gain
        return gain and gain / min(max(1 - loss_fraction, 0.0) + gain, 1.0)

    @property
    def loss_fraction(self) -> float:
        return self._gain.loss_fraction

    def has_new_link_state(self, now_s: float) -> bool:
        return now_s < self.link_state_at_s + self._settings.cycle_s

    def record_estimate(self, estimate: DemandEstimate) -> None:
        self._noise_meter.record_rates(estimate.demands.rate_gbps)

    def record_start(self, now_s: float) -> None:
        self.start_times_s.append(now_s)
        self._job, self._gain = None, ReplanGain()

    def record_result(self, job: PlanningJob, routings: Mapping[int, Routing]) -> None:
        """Routings that ``job`` has kept as a whole were as good as new ones for its inputs."""
        last = self._planned.items() if job.partial else ()
        capacity_gbps = self._ceiling * job.capacity_gbps
        self._job, self._estimator = job, None
        self._planned = {
            router: PlannedRouting(routing, job.matrix_gbps[router].copy(), capacity_gbps)
            for router, routing in routings.items()
        } | {router: each for router, each in last if each.routing is routings.get(router)}

    def update_gain(self, matrix_gbps: FloatArray, capacity_gbps: FloatArray) -> None:
        if (job := self._job) is None or job.inputs.frozen_routings is not None:
            return
        if self._settings.mode is Mode.BUDGETED and self._planned:
            self._estimator = self._estimator or GainEstimator(self._planned)
            self._gain = self._estimator.estimate_gain(
                matrix_gbps, self._ceiling * capacity_gbps, self._noise_meter.noise_fraction
            )
        else:
            has_changed = has_traffic_changed(job.matrix_gbps[job.sites], matrix_gbps[job.sites])
            self._gain = ReplanGain(float(has_changed), loss_fraction=1.0)

    def compute_replan_time(self, may_cause_transfer: bool, now_s: float) -> float:
        """Return from when the gain justifies a plan; ``math.inf`` if not within a cycle."""
        gain, scale = self._gain.gained_fraction, self._settings.reaction_scale
        cost_s, earliest_s = REPLAN_COST_S, now_s
        is_noise = gain < NOISE_FRACTION * self._gain.planned_loss_fraction
        if is_noise and self._is_overloaded_and_busy(NOISE_INTERVAL_S, now_s):
            return math.inf
        if self.has_new_link_state(now_s):
            cost_s = REPAIR_REPLAN_COST_S
        elif self._is_overloaded_and_busy(PACED_INTERVAL_S, now_s):
            cost_s = PACED_REPLAN_COST_S
            if may_cause_transfer and gain * SHARE_DELAY_S < cost_s:
                earliest_s += SHARE_DELAY_S * scale
        if gain * self._settings.interval_s < cost_s:
            return math.inf
        duration_s = RECENT_PLAN_COUNT * cost_s / gain * scale
        return max(self.start_times_s[-RECENT_PLAN_COUNT] + duration_s, earliest_s)

    def build_partial_replan(self, now_s: float) -> PartialReplan | None:
        """Return None if all routers need new plans."""
        gain = self._gain
        is_overloaded = gain.planned_loss_fraction > MAX_RESIDUAL_LOSS
        if is_overloaded or not gain.ranked_routers or self.has_new_link_state(now_s):
            return None
        return PartialReplan(
            {router: self._planned[router].routing for router in gain.ranked_routers},
            np.clip(RESIDUAL_FRACTION * gain.gained_fraction, MIN_RESIDUAL_LOSS, MAX_RESIDUAL_LOSS),
        )

    def _is_overloaded_and_busy(self, interval_s: float, now_s: float) -> bool:
        duration_s = PACED_PLAN_COUNT * interval_s * self._settings.reaction_scale
        is_overloaded = self._gain.planned_loss_fraction > MIN_PACED_LOSS
        return is_overloaded and now_s < self.start_times_s[0] + duration_s
