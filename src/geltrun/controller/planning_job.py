"""One solve, described so that an adapter can run it outside the core."""

import copy
import logging
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Protocol

from geltrun.model.arrays import FloatArray
from geltrun.model.events import Trigger
from geltrun.model.link_state import LinkState
from geltrun.model.plan import Routing
from geltrun.model.traffic import DemandEstimate
from geltrun.te.planner import PlanningError, SliceRouting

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
    capacity_gbps: FloatArray  # [arc], times the slice's current share over its provisioned one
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
