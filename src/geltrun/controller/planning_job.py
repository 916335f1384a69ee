"""One solve, described so that an adapter can run it outside the core."""

import copy
import logging
import math
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Protocol

import numpy as np

from geltrun.controller.backup_policies import add_backup_policies
from geltrun.controller.repair_gain import NO_LOSS, CurrentRoutings, PredictedLoss, predict_loss
from geltrun.controller.reservations import admits_traffic
from geltrun.model.arrays import FloatArray
from geltrun.model.deployment import Network
from geltrun.model.events import Trigger
from geltrun.model.ingress import find_routers_in_service
from geltrun.model.link_state import LinkState
from geltrun.model.plan import NO_ALLOWANCE, Routing
from geltrun.model.traffic import DemandEstimate
from geltrun.solver.cancellation import Cancellation, SolveCancelledError, allow_cancellation
from geltrun.te.planner import PlanningError, SliceRouting

# A partial replan tries these fractions of the routers in turn, and then all of them.
PARTIAL_FRACTIONS = (0.18, 0.4)
MIN_PARTIAL_SLICE_SIZE = 8
_SHARE_TOLERANCE = 1e-6  # a smaller part of an arc's share is left over only by rounding

logger = logging.getLogger(__name__)


class RoutingPlanner(Protocol):
    """A planner replaces its warm-start state and never mutates it, so ``copy.copy`` forks it."""

    def compute_routings(
        self,
        estimate: DemandEstimate,
        capacity_gbps: FloatArray,
        available_share: FloatArray,
        routers: list[int],
        link_state: LinkState,
        /,
    ) -> SliceRouting: ...


@dataclass(frozen=True)
class PlanningInputs:
    cycle: int = -1
    link_state: LinkState = LinkState()  # noqa: RUF009 (immutable)
    unresponsive_routers: frozenset[int] = frozenset()
    frozen_routings: Mapping[int, Routing] | None = None  # by router; None unless frozen


@dataclass(frozen=True, eq=False)
class PlanningResult:
    inputs: PlanningInputs
    trigger: Trigger
    triggered_at_s: float
    routings: dict[int, Routing]  # by router; empty if the planner failed
    diagnostics: dict[str, float]
    planner: RoutingPlanner  # after the solve
    # Those of the job; None for routings that were not solved for them.
    matrix_gbps: FloatArray | None = None
    capacity_gbps: FloatArray | None = None
    cancellation: Cancellation = field(default_factory=Cancellation)  # if requested, this is void


class PartialReplan(NamedTuple):
    """Lets a job keep the routings of most routers, which then get no plan."""

    routings: Mapping[int, Routing]  # the last ones, by router; the first are replaced first
    max_loss_fraction: float  # of the slice's traffic, that the result may still lose


@dataclass(frozen=True, eq=False)
class PlanningJob:
    inputs: PlanningInputs
    trigger: Trigger
    triggered_at_s: float
    planner: RoutingPlanner
    estimate: DemandEstimate
    matrix_gbps: FloatArray  # its rates, by source; 0 for unreachable pairs
    capacity_gbps: FloatArray  # [arc], times the slice's current share over its provisioned one
    available_share: FloatArray  # [arc]
    sites: list[int]
    partial: PartialReplan | None
    budgeted_network: Network | None  # None in the modes without allowances
    current: CurrentRoutings | None = None
    cancellation: Cancellation = field(default_factory=Cancellation)  # the core requests it

    @property
    def cycle(self) -> int:
        return self.inputs.cycle

    def run(self) -> PlanningResult:
        """Solve. This touches no state of the core, so any thread may call it."""
        try:
            with allow_cancellation(self.cancellation):
                planner, solution = self._compute_routings()
            routings, diagnostics = solution.routings, solution.diagnostics
        except SolveCancelledError:
            planner, routings, diagnostics = self.planner, {}, {}
        except PlanningError as error:
            logger.error("planning of cycle %d failed: %s", self.cycle, error)
            planner, routings, diagnostics = self.planner, {}, {"has_failed": 1.0}
        result = PlanningResult(
            self.inputs, self.trigger, self.triggered_at_s, routings, diagnostics, planner
        )
        result = replace(result, cancellation=self.cancellation)
        if self.inputs.frozen_routings is not None:
            return result
        return replace(result, matrix_gbps=self.matrix_gbps, capacity_gbps=self.capacity_gbps)

    def _compute_routings(self) -> tuple[RoutingPlanner, SliceRouting]:
        if (frozen := self.inputs.frozen_routings) is not None:
            routings = {router: frozen[router] for router in self.sites if router in frozen}
            return self.planner, SliceRouting(routings, {"is_frozen": 1.0})
        if (partial := self.partial) and len(self.sites) >= MIN_PARTIAL_SLICE_SIZE:
            for fraction in PARTIAL_FRACTIONS:
                count = math.ceil(fraction * len(self.sites))
                planner, solution = self._plan_around(dict(list(partial.routings.items())[count:]))
                loss = self._predict_loss(solution.routings)
                if not loss.underserved_count and loss.fraction[-1] <= partial.max_loss_fraction:
                    return planner, solution
        if self.current and self._fits_share(self.current.routings):
            return self._improve_routings(self.current)
        return self._plan_around({})

    def _improve_routings(self, current: CurrentRoutings) -> tuple[RoutingPlanner, SliceRouting]:
        loss = self._predict_loss(current.routings)
        if loss.exceeds(NO_LOSS, current.min_gain_fraction):
            planner, solution = self._plan_around({})
            if loss.exceeds(self._predict_loss(solution.routings), current.min_gain_fraction):
                return planner, solution
        return self.planner, SliceRouting(dict(current.routings), {"is_kept": 1.0})

    def _fits_share(self, routings: Mapping[int, Routing]) -> bool:
        share = self._compute_unused_share(routings)
        return bool((share >= -_SHARE_TOLERANCE * self.available_share).all())

    def _compute_unused_share(self, routings: Mapping[int, Routing]) -> FloatArray:
        share = self.available_share.copy()
        for routing in routings.values():
            share[routing.allowance.arc] -= routing.allowance.fraction
        return share

    def _plan_around(self, kept: dict[int, Routing]) -> tuple[RoutingPlanner, SliceRouting]:
        """Plan the other routers inside the share that the ``kept`` routings leave."""
        planner, share = copy.copy(self.planner), self._compute_unused_share(kept)
        share[share < _SHARE_TOLERANCE * self.available_share] = 0.0
        routers = [router for router in self.sites if router not in kept]
        link_state = self.inputs.link_state
        solution = planner.compute_routings(
            self.estimate, self.capacity_gbps, share, routers, link_state
        )
        planned = {
            router: self._drop_residue(router, each) for router, each in solution.routings.items()
        }
        routings = dict(sorted((kept | self._clear_idle_limits(planned)).items()))
        if self.budgeted_network and link_state.down_links:
            topology = self.budgeted_network.topology
            matrix_gbps = self.estimate.demands.to_dense(topology.site_count, topology.router_count)
            routings = add_backup_policies(
                self.budgeted_network, routings, link_state, self.available_share, matrix_gbps
            )
        return planner, SliceRouting(routings, solution.diagnostics)

    def _clear_idle_limits(self, routings: dict[int, Routing]) -> dict[int, Routing]:
        """Set the rate limits of the routers that are out of service to 0.

        Such a router attracts no traffic while it holds this plan, also if it is renewed: see
        ``router.ingress``. It raises the limits for traffic that still arrives.
        """
        network, link_state = self.budgeted_network, self.inputs.link_state
        if not (network and network.topology.has_routers):
            return routings
        is_in_service = find_routers_in_service(
            network.topology,
            link_state.down_links | link_state.drained_links,
            link_state.withdrawn_routers,
        )
        for router in (router for router in routings if not is_in_service[router]):
            policies = routings[router].policies
            policies = replace(policies, rate_limit_gbps=np.zeros(len(policies.endpoint)))
            routings[router] = replace(routings[router], policies=policies)
        return routings

    def _drop_residue(self, router: int, routing: Routing) -> Routing:
        """The solver can leave an allowance to a router that has none on its own arcs."""
        network, allowance = self.budgeted_network, routing.allowance
        is_held = allowance.fraction.any()
        if network and is_held and not admits_traffic(allowance, router, network.topology):
            return Routing(routing.policies, NO_ALLOWANCE)
        return routing

    def _predict_loss(self, routings: Mapping[int, Routing]) -> PredictedLoss:
        ceiling = self.budgeted_network.arc_ceilings.soft if self.budgeted_network else 1.0
        return predict_loss(routings, self.matrix_gbps, ceiling * self.capacity_gbps)
