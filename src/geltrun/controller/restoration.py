"""Rolls out the routings from before a large outage as soon as it ends, without a solve.

Routers and links return over several seconds. A solve for a half-returned network is slow, since
that network is overloaded, and is outdated when it ends. The earlier routings need no link state:
a headend uses each path from the moment that its links are up. A solve follows them as usual.
See journal/returning-regions.md.
"""

import math
from collections.abc import Callable, Set
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.controller.planning_job import PlanningInputs, PlanningJob, PlanningResult
from geltrun.controller.reachability import find_reachable_pairs
from geltrun.controller.reservations import admits_traffic
from geltrun.model.arrays import BoolArray, FloatArray, sum_by_index
from geltrun.model.deployment import ControllerConfig
from geltrun.model.events import Trigger
from geltrun.model.outages import OutageOnset, is_outage
from geltrun.model.packing import EPSILON_GBPS

# What the wait for a solve may lose, in scenario seconds of the slice's traffic.
MAX_WAIT_LOSS_S = 0.1
# A solve for too little capacity takes this many times as long as another. While the earlier
# routings are in force and lack their capacity, no solve starts for that long, up to the maximum.
OVERLOAD_SOLVE_FACTOR, MAX_HOLD_S = 10.0, 6.0
MAX_REGAINED_FRACTION = 0.02  # of the budget, during a solve; see ``is_superseded``


class _Coverage(NamedTuple):
    """What routings can carry and use, if they are planned for some link state and routers."""

    is_served: BoolArray  # [index in the slice, router]
    capacity_gbps: FloatArray  # [arc]; 0 if no included router reaches it

    def intersect(self, other: "_Coverage") -> "_Coverage":
        capacity_gbps = np.minimum(self.capacity_gbps, other.capacity_gbps)
        return _Coverage(self.is_served & other.is_served, capacity_gbps)


class Restoration:
    def __init__(self, config: ControllerConfig, reaction_scale: float) -> None:
        network, forecast = config.network, config.planning_model.forecast
        self._topology = topology = network.topology
        self._routers = network.find_slice_routers(config.slice_index)
        self._max_loss_s = MAX_WAIT_LOSS_S * reaction_scale
        self._max_hold_s = MAX_HOLD_S * reaction_scale
        # The estimate omits the routers that are out of service, so the forecast weighs the pairs.
        fraction = forecast.rate_gbps * np.isin(forecast.source, self._routers)
        fraction = fraction / (fraction.sum() + EPSILON_GBPS)
        source_fraction = sum_by_index(forecast.source, fraction, topology.router_count)
        site_fraction = sum_by_index(forecast.target, fraction, topology.site_count)
        site_fraction = site_fraction / topology.site_router_count.clip(min=1)
        self._source_fraction = source_fraction[self._routers]
        self._target_fraction = site_fraction[topology.router_site]
        share = config.share.clip(max=1.0)  # An emulated rogue controller's is infinite.
        self._arc_weight = share / (share @ topology.compute_arc_capacity() + EPSILON_GBPS)
        self._inputs = PlanningInputs()
        self._earlier: tuple[PlanningResult, _Coverage] | None = None  # before the outage, if any
        self._installed: _Coverage | None = None  # of the last result; None without an outage
        self._stops_router = False  # the earlier routings have no allowance for one that has any
        self._onset = OutageOnset()
        self._gain = self._loss_s = 0.0
        self._updated_at_s = -math.inf
        self._restored_at_s = -math.inf  # while the earlier routings are in force

    @property
    def due_at_s(self) -> float:
        """When to call ``take_result``, unless a result has been recorded by then."""
        remaining_s = max(self._max_loss_s - self._loss_s, 0.0)
        return self._updated_at_s + remaining_s / self._gain if self._gain > 0 else math.inf

    @property
    def is_restored(self) -> bool:
        """Whether no solve has replaced the earlier routings yet. They can be many cycles old."""
        return self._restored_at_s > -math.inf

    def set_inputs(self, inputs: PlanningInputs, now_s: float) -> None:
        """Take those that a job would have now."""
        if inputs is not self._inputs:
            self._inputs = inputs
            self._update_gain(now_s)

    def record_result(self, result: PlanningResult, now_s: float) -> None:
        """Take each result that is rolled out."""
        coverage = self._build_coverage(result.inputs.link_state.down_links, result.routings.keys())
        lost_fraction, self._gain, self._loss_s = self._measure_loss(coverage), 0.0, 0.0
        self._installed = coverage if is_outage(lost_fraction) else None
        if not (self._earlier and result.routings is self._earlier[0].routings):
            self._restored_at_s = -math.inf
        if result.inputs.frozen_routings is not None:
            self._earlier = self._installed = None
        elif self._onset.record_solution(lost_fraction, now_s) or (
            self._installed is None and self._has_other_drains(result.inputs)
        ):
            self._earlier, self._installed = (result, coverage), None
        self._stops_router = any(
            admits_traffic(result.routings[router].allowance, router, self._topology)
            for router, routing in (self._earlier[0].routings.items() if self._earlier else ())
            if router in result.routings
            and not admits_traffic(routing.allowance, router, self._topology)
        )
        self._update_gain(now_s)

    def take_result(
        self, cycle: int, trigger: Trigger, triggered_at_s: float, now_s: float
    ) -> PlanningResult:
        assert self._earlier, "due_at_s is finite, or a result is superseded"
        self._installed, self._gain, self._loss_s, self._restored_at_s = None, 0.0, 0.0, now_s
        result = replace(self._earlier[0], trigger=trigger, triggered_at_s=triggered_at_s)
        return replace(result, inputs=replace(result.inputs, cycle=cycle))

    def compute_hold_time(
        self, compute_capacity: Callable[[], FloatArray], solve_s: float, now_s: float
    ) -> float:
        """Return until when no solve should start. The capacity is that which a job would have."""
        end_s = self._restored_at_s + min(OVERLOAD_SOLVE_FACTOR * solve_s, self._max_hold_s)
        if now_s >= end_s or (earlier_gbps := self._get_restored_capacity()) is None:
            return -math.inf
        missing_fraction = float((earlier_gbps - compute_capacity()) @ self._arc_weight)
        return end_s if is_outage(missing_fraction) else -math.inf

    def is_superseded(self, result: PlanningResult, capacity_gbps: FloatArray) -> bool:
        """Return whether the earlier routings or equal ones are in force, and serve much more.

        They also do if the slice has regained shares since the job started. ``capacity_gbps`` is
        that which a job would have now.
        """
        return self._supersedes(result, result.routings.keys(), capacity_gbps)

    def is_job_superseded(self, job: PlanningJob, capacity_gbps: FloatArray) -> bool:
        """Return whether ``is_superseded`` would hold for its result."""
        return self._supersedes(job, set(job.sites), capacity_gbps)

    def _supersedes(
        self, job: PlanningJob | PlanningResult, routers: Set[int], capacity_gbps: FloatArray
    ) -> bool:
        if self._installed is not None or not self._earlier:
            return False
        earlier_gbps = self._get_restored_capacity()
        if earlier_gbps is not None and job.capacity_gbps is not None:
            regained_gbps = np.minimum(earlier_gbps, capacity_gbps) - job.capacity_gbps
            if regained_gbps.clip(min=0.0) @ self._arc_weight > MAX_REGAINED_FRACTION:
                return True
        coverage = self._build_coverage(job.inputs.link_state.down_links, routers)
        return is_outage(self._compute_gain(coverage))

    def _get_restored_capacity(self) -> FloatArray | None:
        """Return what the earlier routings were planned for, if they are and may stay in force."""
        earlier = self._get_usable_result()
        return earlier.capacity_gbps if earlier and self.is_restored else None

    def _get_usable_result(self) -> PlanningResult | None:
        inputs = self._inputs
        is_usable = inputs.frozen_routings is None and not self._has_other_drains(inputs)
        return self._earlier[0] if self._earlier and is_usable and not self._stops_router else None

    def _update_gain(self, now_s: float) -> None:
        self._loss_s += self._gain and self._gain * max(now_s - self._updated_at_s, 0.0)
        self._gain = 0.0 if self._installed is None else self._compute_gain(self._installed)
        self._loss_s, self._updated_at_s = self._loss_s * (self._gain > 0), now_s

    def _compute_gain(self, coverage: _Coverage) -> float:
        """Return the fraction that the earlier routings would now serve beyond ``coverage``."""
        inputs = self._inputs
        if not (self._earlier and self._get_usable_result()):
            return 0.0
        routers, earlier = set(self._routers) - inputs.unresponsive_routers, self._earlier[1]
        current = self._build_coverage(inputs.link_state.down_links, routers)
        gain = self._measure_excess(current.intersect(earlier), coverage)
        return max(gain - self._measure_excess(current.intersect(coverage), earlier), 0.0)

    def _has_other_drains(self, inputs: PlanningInputs) -> bool:
        earlier = self._earlier[0].inputs if self._earlier else inputs
        return inputs.link_state.has_other_drains(earlier.link_state)

    def _measure_loss(self, coverage: _Coverage) -> float:
        return self._measure_excess(self._earlier[1], coverage) if self._earlier else 0.0

    def _measure_excess(self, coverage: _Coverage, other: _Coverage) -> float:
        """Return the fraction of the traffic that ``other`` lacks, or of the budget if larger."""
        target_fraction = (coverage.is_served > other.is_served) @ self._target_fraction
        added_gbps = np.maximum(coverage.capacity_gbps - other.capacity_gbps, 0.0)
        return float(max(self._source_fraction @ target_fraction, added_gbps @ self._arc_weight))

    def _build_coverage(self, down_links: frozenset[int], routers: Set[int]) -> _Coverage:
        capacity_gbps = self._topology.compute_arc_capacity(down_links)
        is_served = find_reachable_pairs(self._topology, self._routers, capacity_gbps > 0)
        is_served[[router not in routers for router in self._routers]] = False
        is_usable = np.take(is_served.any(axis=0), self._topology.arc_tail)
        return _Coverage(is_served, capacity_gbps * is_usable)
