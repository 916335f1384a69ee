"""Decides when to solve, and describes one solve for an adapter to run outside the core.

Invariant: every job of a cycle starts from a copy of the planner as the previous cycle left it. A
job's result therefore depends on its inputs alone, and not on how many jobs preceded it in the
cycle, which varies with the timing of messages.
"""

import copy
import logging
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Literal, Protocol

from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import ControllerConfig
from geltrun.model.link_state import LinkState
from geltrun.model.plan import Routing
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import DemandEstimate
from geltrun.te.planner import PlanningError, SliceRouting

# How long after a cycle's start a replan waits for that cycle's telemetry.
TELEMETRY_WAIT_S = 1.0

Trigger = Literal["telemetry", "link_state", "router_state"]
logger = logging.getLogger(__name__)


class RoutingPlanner(Protocol):
    """A planner replaces its warm-start state and never mutates it, so ``copy.copy`` forks it."""

    def compute_routings(
        self,
        estimate: DemandEstimate,
        capacity_gbps: FloatArray,
        available_share: FloatArray,
        sites: list[int],
        drained_sites: frozenset[int],
        /,
    ) -> SliceRouting: ...


@dataclass(frozen=True)
class PlanningInputs:
    cycle: int = -1
    link_state: LinkState = LinkState()  # noqa: RUF009 (immutable)
    unresponsive_sites: frozenset[int] = frozenset()
    frozen_routings: Mapping[int, Routing] | None = None  # by site; None unless frozen


@dataclass(frozen=True, eq=False)
class PlanningResult:
    inputs: PlanningInputs
    trigger: Trigger
    triggered_at_s: float
    routings: dict[int, Routing]  # by site; empty if the planner failed
    diagnostics: dict[str, float]
    planner: RoutingPlanner  # after the solve


@dataclass(frozen=True, eq=False)
class PlanningJob:
    inputs: PlanningInputs
    trigger: Trigger
    triggered_at_s: float
    planner: RoutingPlanner
    estimate: DemandEstimate
    capacity_gbps: FloatArray  # [arc]
    available_share: FloatArray  # [arc]
    sites: list[int]

    @property
    def cycle(self) -> int:
        return self.inputs.cycle

    def run(self) -> PlanningResult:
        """Solve. This touches no state of the core, so any thread may call it."""
        planner = copy.copy(self.planner)
        try:
            solution = self._compute_routings(planner)
            routings, diagnostics = solution.routings, solution.diagnostics
        except PlanningError as error:
            logger.error("planning of cycle %d failed: %s", self.cycle, error)
            planner, routings, diagnostics = self.planner, {}, {"has_failed": 1.0}
        return PlanningResult(
            self.inputs, self.trigger, self.triggered_at_s, routings, diagnostics, planner
        )

    def _compute_routings(self, planner: RoutingPlanner) -> SliceRouting:
        if (frozen := self.inputs.frozen_routings) is not None:
            routings = {site: frozen[site] for site in self.sites if site in frozen}
            return SliceRouting(routings, {"is_frozen": 1.0})
        drained_sites = self.inputs.link_state.drained_sites
        return planner.compute_routings(
            self.estimate, self.capacity_gbps, self.available_share, self.sites, drained_sites
        )


class PlanningScheduler:
    """Starts a job whenever none is running and the inputs differ from the last job's."""

    def __init__(
        self, config: ControllerConfig, settings: ClusterSettings, planner: RoutingPlanner
    ) -> None:
        self._config = config
        self._settings = settings
        self._base_planner = self._latest_planner = planner
        self._inputs = self._started_inputs = PlanningInputs()
        self._estimate: DemandEstimate | None = None
        self._changed_at_s: dict[Trigger, float] = {}
        self._is_running = False

    def set_estimate(self, estimate: DemandEstimate, now_s: float) -> None:
        self._estimate = estimate
        self._set_inputs(replace(self._inputs, cycle=estimate.cycle), "telemetry", now_s)

    def set_link_state(self, link_state: LinkState, now_s: float) -> None:
        self._set_inputs(replace(self._inputs, link_state=link_state), "link_state", now_s)

    def set_unresponsive_sites(self, sites: frozenset[int], now_s: float) -> None:
        self._set_inputs(replace(self._inputs, unresponsive_sites=sites), "router_state", now_s)

    def set_frozen_routings(self, routings: Mapping[int, Routing] | None, now_s: float) -> None:
        self._set_inputs(replace(self._inputs, frozen_routings=routings), "router_state", now_s)

    def get_start_time(self, now_s: float) -> float:
        """Return when the next job can start; ``math.inf`` if none is needed or one is running."""
        if self._is_running or self._estimate is None or self._inputs == self._started_inputs:
            return math.inf
        if self._inputs.frozen_routings == {}:
            return math.inf
        next_cycle_s = self._settings.get_cycle_start(self._inputs.cycle + 1)
        if now_s >= next_cycle_s and "telemetry" not in self._changed_at_s:
            return next_cycle_s + min(TELEMETRY_WAIT_S, self._settings.cycle_s / 2)
        return self._settings.get_cycle_start(self._inputs.cycle)

    def start_job(
        self, compute_available_share: Callable[[frozenset[int], float], FloatArray], now_s: float
    ) -> PlanningJob | None:
        if self._estimate is None or now_s < self.get_start_time(now_s):
            return None
        inputs, link_state = self._inputs, self._inputs.link_state
        if inputs.cycle != self._started_inputs.cycle:
            self._base_planner = self._latest_planner
        triggers: tuple[Trigger, ...] = ("telemetry", "link_state", "router_state")
        trigger = next(trigger for trigger in triggers if trigger in self._changed_at_s)
        triggered_at_s = self._changed_at_s[trigger]
        self._started_inputs, self._changed_at_s, self._is_running = inputs, {}, True
        unusable_links = link_state.down_links | link_state.drained_links
        return PlanningJob(
            inputs,
            trigger,
            triggered_at_s,
            self._base_planner,
            self._estimate,
            self._config.network.topology.compute_arc_capacity(unusable_links),
            compute_available_share(inputs.unresponsive_sites, now_s),
            sorted(self._config.safe_allowances.keys() - inputs.unresponsive_sites),
        )

    def finish_job(self, result: PlanningResult) -> None:
        self._latest_planner, self._is_running = result.planner, False

    def _set_inputs(self, inputs: PlanningInputs, trigger: Trigger, now_s: float) -> None:
        if inputs != self._inputs:
            self._inputs = inputs
            self._changed_at_s.setdefault(trigger, now_s)
